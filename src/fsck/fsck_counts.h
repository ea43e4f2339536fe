#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "format/records.pb.h"
#include "fsck/fsck_context.h"
#include "gc/tier_merger.h"

namespace deed {

// The groups of the merge that joins everything that fsck knows about an object.
enum TraceGroup : size_t {
  kReachableGroup,   // The present references. `object_size` is the end of the last span.
  kAdjustmentGroup,  // The difference between those and the references at the cut.
  kListedGroup,      // `object_size` includes the metadata and the trailer.
  kIndexGroup,
  kMarkerGroup,
  kCandidateGroup,
};

// With 900 million objects, a merge has about 400 tiers.
inline constexpr size_t kMergeBufferBytes = size_t{512} << 20;

// Returns the value that the index must have at the cut, without its size.
IndexValue GetTracedValue(const MergedEntry& entry);

// Returns true if a traced part has bytes in the object.
inline bool IsReachable(const MergedEntry& entry) {
  return entry.sums[kReachableGroup].value_or(IndexValue()).object_size > 0;
}

// An external sort of the traced references and the listed objects. A node has no disk, so what
// exceeds `max_objects_per_pass` goes to temporary runs in the store.
class TracedCounts {
 public:
  // Discards everything.
  TracedCounts() = default;

  // The temporary runs belong to `spill_round`, which a pin must keep. Without one, all stays in
  // memory.
  TracedCounts(FsckContext& context, std::optional<Epoch> spill_round);

  // Adds the references of a part that a namespace has now.
  void AddReachablePart(const pb::Part& part);
  void AddReachableSpan(const pb::Span& span);

  void UndoChange(const pb::Change& change);
  void Add(const std::string& object_id, const IndexValue& change);
  void AddListedObject(const ListedObject& listed);

  // Bounds the memory. Call it after every few thousand objects; calls may be concurrent.
  Task<Status> Flush();

  // Moves everything that was added into `merger`, and calls `visit` for each of its batches.
  Task<Status> Merge(TierMerger& merger, std::string_view phase,
                     std::function<Task<Status>(std::vector<MergedEntry>)> visit);

  // The sweep finds what this fails to delete.
  Task<> DeleteTemporaryRuns();

  // The referenced ids that are not valid, and so were not added.
  const std::vector<std::string>& invalid_ids() const { return invalid_ids_; }
  uint64_t listed_object_count() const { return listed_object_count_; }
  uint64_t listed_blob_count() const { return listed_blob_count_; }

 private:
  void AddEntry(TraceGroup group, const std::string& object_id, const IndexValue& value);
  void AddSpan(const pb::Span& span, int64_t count);
  bool IsFull() const;
  Task<> Spill();
  Task<Status> SpillGroup(size_t group, std::vector<Chunk> chunks);

  FsckContext* const context_ = nullptr;
  const std::optional<Epoch> spill_round_;
  std::deque<EntrySorter> sorters_;  // By group.
  std::vector<std::pair<size_t, pb::Tier>> spilled_tiers_;
  std::vector<std::string> invalid_ids_;
  uint64_t listed_object_count_ = 0;
  uint64_t listed_blob_count_ = 0;
  Status spill_error_;
  std::optional<TaskScope> spills_;
};

}  // namespace deed
