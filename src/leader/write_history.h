#pragma once

#include <cstdint>
#include <vector>

#include "format/shards.pb.h"

namespace deed {

// The names that the latest transactions of one term of a shard have written, whether or not they
// have changed them (S92). Each name advances the count. It records nothing until it is started.
class WriteHistory {
 public:
  bool is_started() const { return id_ != 0; }
  // `id` is random and not 0, so that no other history accepts the counts of this one.
  void Start(uint64_t id) { id_ = id; }

  void RecordWrite(const pb::Scope& scope);

  // Returns false only if no write since the history had `count` has overlapped with `scope`.
  bool MayHaveWriteSince(uint64_t count, const pb::Scope& scope) const;

  uint64_t id() const { return id_; }
  uint64_t count() const { return count_; }

 private:
  static constexpr uint64_t kMaxNameCount = 1024;

  uint64_t id_ = 0;
  uint64_t count_ = 0;
  uint64_t min_count_ = 0;  // The names before it are unknown.
  // A ring buffer, whose index is the count before the name.
  std::vector<uint32_t> name_hashes_;
};

// Returns `scope` without the names that it only reads.
pb::Scope GetWrittenScope(const pb::Scope& scope);

}  // namespace deed
