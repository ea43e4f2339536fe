#pragma once

#include <cstdint>

#include "format/records.pb.h"

namespace deed {

// The positions that a shard has had, as far back as its history is retained. A restored pool
// reaches the same version indexes again, but in another log, so they are other positions.
class Lineage {
 public:
  // TrimOldLogs keeps this many logs, whatever their age.
  static constexpr int kMinLogCount = 256;
  // Each takeover needs several store writes, so a retention period holds fewer.
  static constexpr int kMaxLogCount = 1 << 16;

  // Records that a transaction in `log_id` raised the version index to `index`. Repeating earlier
  // calls has no effect.
  void Advance(uint64_t index, uint64_t log_id);
  void Merge(const pb::Lineage& later);

  // Forgets the positions below `min_index`.
  void Trim(uint64_t min_index);
  // Forgets the logs beyond the latest kMinLogCount, but no position from `min_index` on.
  void TrimOldLogs(uint64_t min_index);
  bool HasOldLogs() const { return message_.log_starts_size() > kMinLogCount; }

  // Requires that `index` is at least min_index().
  pb::ShardPosition GetPosition(uint64_t index) const;

  uint64_t min_index() const { return message_.min_index(); }
  const pb::Lineage& message() const { return message_; }

 private:
  pb::Lineage message_;
};

}  // namespace deed
