// The encoding of a run. Its payload is a sequence of entries in key order:
//
//   the key, as in sorted/key_codec.h | count, referenced bytes, object size (zigzag varints)
//
// The first entry of a block shares no prefix, so decoding can start at any block.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "format/collector.pb.h"
#include "format/ids.h"
#include "gc/collector_tuning.h"
#include "gc/index_entry.h"

namespace deed {

// The kind and the hash: the part of an encoded blob id that all its generations share.
inline constexpr size_t kBlobPrefixBytes = 1 + sizeof(Sha256Digest);

inline bool HasKind(std::string_view object_id, ObjectId::Kind kind) {
  return object_id.starts_with(static_cast<char>(kind));
}

// Compares as many bytes as both strings have, because either may be a prefix of a key.
inline int ComparePrefixes(std::string_view a, std::string_view b) {
  return a.substr(0, b.size()).compare(b.substr(0, a.size()));
}

// Returns false only if the run with `metadata` adds no referenced bytes to `blob_prefix`.
bool MayContainBlob(const pb::RunMetadata& metadata, std::string_view blob_prefix);

struct BuiltRun {
  pb::Run run;  // Without `object`.
  pb::RunMetadata metadata;
  std::string payload;
  // Over its entries, for a GarbageList.
  uint64_t count_sum = 0;
  uint64_t size_sum = 0;
};

// Encodes entries with rising keys as runs. Performs no I/O.
class RunBuilder {
 public:
  RunBuilder(const IndexTuning& tuning, bool has_filter)
      : tuning_(tuning), has_filter_(has_filter) {}

  void Add(const IndexEntry& entry);

  // Completes the open run, if it has entries.
  void CloseRun();

  std::vector<BuiltRun> TakeCompletedRuns() { return std::exchange(completed_runs_, {}); }
  const std::string& last_key() const { return last_key_; }

 private:
  void CloseBlock();

  const IndexTuning tuning_;
  const bool has_filter_;
  BuiltRun open_run_;
  pb::RunMetadata::Block* open_block_ = nullptr;
  std::vector<uint64_t> blob_hashes_;
  std::string last_key_;
  std::vector<BuiltRun> completed_runs_;
};

// Decodes one or more whole blocks.
class RunCursor {
 public:
  // `bytes` must outlive the cursor.
  explicit RunCursor(std::string_view bytes = {}) : remaining_(bytes) {}

  // Moves to the next entry. Returns false at the end, or at bytes that are not an entry with
  // a valid, greater key.
  bool Advance();

  // Makes Advance continue with the first key that is not less than `key`.
  void SkipBelow(std::string_view key);

  // Replaces the remaining bytes with later blocks.
  void Continue(std::string_view bytes) { remaining_ = bytes; }

  const IndexEntry& entry() const { return entry_; }
  bool is_malformed() const { return is_malformed_; }

 private:
  std::string_view remaining_;
  IndexEntry entry_;
  bool is_entry_unread_ = false;
  bool is_malformed_ = false;
};

}  // namespace deed
