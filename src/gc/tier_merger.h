#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/collector.pb.h"
#include "gc/entry_sorter.h"
#include "gc/run_cache.h"

namespace deed {

inline constexpr size_t kMaxGroupCount = 7;

struct MergedEntry {
  std::string object_id;
  // The sum of the object's entries in each group of inputs. Unset if the group has none.
  std::array<std::optional<IndexValue>, kMaxGroupCount> sums = {};
};

// Iterates in key order over any number of tiers and chunks, and merges on a worker thread.
class TierMerger {
 public:
  // The tiers share twice `buffer_bytes`, but each has at least two blocks in memory.
  TierMerger(RunCache& cache, size_t buffer_bytes);

  // All inputs are added before the first read. The damaged runs of an optional tier are skipped.
  void AddTier(size_t group, pb::Tier tier, bool is_optional = false);
  void AddChunk(size_t group, Chunk chunk);

  // Omits the entries below `key` of the tiers that were added. It precedes the first read.
  void SkipBelow(const std::string& key);

  // Stops reading the inputs of `group`.
  void CloseGroup(size_t group);

  // Returns the next entries; none at the end. Fails with kCorrupt if a run is damaged or missing.
  // The merger is unusable after an error or a cancellation.
  Task<Result<std::vector<MergedEntry>>> ReadBatch(TimePoint deadline);

  // The error of the last run that was skipped.
  const Status& skipped_error() const { return skipped_error_; }

 private:
  struct Piece {
    pb::Run run;
    Chunk bytes;  // Whole blocks.
  };
  using Pieces = Result<std::vector<Piece>>;
  struct Input;
  struct Batcher;
  struct Source {
    pb::Tier tier;
    bool is_optional = false;
    int run_index = 0;
    int block_index = 0;
    RunCache::MetadataPointer metadata = nullptr;  // While the run is read in several requests.
    std::optional<Future<Pieces>> next_pieces = std::nullopt;
  };

  size_t GetReadBytes() const { return buffer_bytes_ / sources_.size(); }
  Task<Status> Refill(TimePoint deadline);
  void StartRead(Source& source, TimePoint deadline);
  Task<Pieces> ReadRuns(Source& source, TimePoint deadline);
  Task<Pieces> ReadBlocks(Source& source, TimePoint deadline);

  RunCache& cache_;
  const size_t buffer_bytes_;
  std::deque<Source> sources_;
  std::shared_ptr<Batcher> batcher_;
  Status skipped_error_;
  TaskScope reads_;
};

}  // namespace deed
