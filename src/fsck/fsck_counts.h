#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "data/semaphore.h"
#include "format/fsck.pb.h"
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
  kCorrectionGroup,  // The corrections that no round has folded yet.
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
  // Brackets the entries and the change of `progress()` that a checkpoint has either both or
  // neither of (S70). No checkpoint follows a step that is destroyed before Complete.
  class Step {
   public:
    Step(TracedCounts& counts, std::optional<Semaphore::Permit> permit)
        : counts_(&counts), permit_(std::move(permit)) {}
    Step(Step&& other) noexcept
        : counts_(std::exchange(other.counts_, nullptr)), permit_(std::move(other.permit_)) {}
    Step& operator=(Step&&) = delete;
    ~Step() {
      if (counts_ != nullptr) {
        counts_->is_resumable_ = false;
      }
    }

    void Complete() { ++std::exchange(counts_, nullptr)->completed_step_count_; }

   private:
    TracedCounts* counts_;
    std::optional<Semaphore::Permit> permit_;
  };

  // Discards everything.
  TracedCounts() = default;

  // Continues from `progress`. With `may_spill`, a pin must keep the index of its state. Otherwise
  // all stays in memory.
  TracedCounts(FsckContext& context, pb::FsckCheckpoint progress, bool may_spill);

  Task<Step> BeginStep();

  // Waits for the running steps. No step begins while the result exists.
  Task<std::optional<Semaphore::Permit>> PauseSteps();

  // Adds the references of a part that a namespace has now.
  void AddReachablePart(const pb::Part& part);
  void AddReachableSpan(const pb::Span& span);

  // Together these undo `change`. `is_selected` takes the name of a part.
  void UndoRunEdits(const pb::Change& change);
  void UndoPartChanges(const pb::Change& change,
                       absl::FunctionRef<bool(const std::string&)> is_selected);
  void Add(const std::string& object_id, const IndexValue& change);

  // Adds the objects of `page` as one step. Adding an object twice changes nothing.
  Task<Status> AddListedObjects(std::vector<ListedObject> page);

  // Bounds the memory. Call it after every few thousand objects; calls may be concurrent.
  Task<Status> Flush();

  // Makes `progress()` name every entry. Steps must be paused.
  Task<Status> SpillAll();

  // Lets checkpoints continue during Merge, which ends them if an entry is only in memory.
  Task<Status> PrepareResumableMerge();

  // Moves everything that was added into `merger`, and calls `visit` for each of its batches after
  // `merged_key`, as one step.
  Task<Status> Merge(TierMerger& merger, std::string_view phase,
                     std::function<Task<Status>(std::vector<MergedEntry>)> visit);

  // The sweep finds what this fails to delete.
  Task<> DeleteTemporaryRuns();

  // Each phase records its completed steps here.
  pb::FsckCheckpoint& progress() { return progress_; }
  const pb::FsckCheckpoint& progress() const { return progress_; }
  uint64_t completed_step_count() const { return completed_step_count_; }
  bool is_resumable() const { return is_resumable_; }

 private:
  void AddEntry(TraceGroup group, const std::string& object_id, const IndexValue& value);
  void AddSpan(const pb::Span& span, int64_t count);
  size_t CountUnspilledEntries() const;
  bool IsFull() const;
  Task<Status> AddMergeInputs(TierMerger& merger);
  Task<> Spill();
  Task<Status> SpillGroup(size_t group, std::vector<Chunk> chunks);

  static constexpr uint64_t kMaxStepCount = uint64_t{1} << 20;

  FsckContext* const context_ = nullptr;
  const bool may_spill_ = false;
  pb::FsckCheckpoint progress_;
  Semaphore steps_{kMaxStepCount};
  bool is_resumable_ = true;
  uint64_t completed_step_count_ = 0;
  std::deque<EntrySorter> sorters_;  // By group.
  Status spill_error_;
  std::optional<TaskScope> spills_;
};

}  // namespace deed
