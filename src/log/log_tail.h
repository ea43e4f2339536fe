// Reading and sealing the log of another writer (S6-S8).
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "format/control.pb.h"
#include "log/log_fence.h"
#include "log/segment.h"
#include "runtime/coalescer.h"

namespace deed {

// A log at one instant: its checkpoint and the segments after it. A retired log has neither.
struct LogView {
  pb::Head head;
  // The default value if the head names no checkpoint.
  std::shared_ptr<const pb::Checkpoint> checkpoint = std::make_shared<pb::Checkpoint>();
  // The segments that are in effect, from the floor on.
  std::vector<SegmentPointer> segments;
  // The first slot that has neither a segment nor a copy. Slots between `segments` and this one
  // hold the start of an unfinished record.
  uint64_t end_position = 0;
  // The objects that a listing has shown after that slot. They take no effect yet.
  uint64_t later_object_count = 0;
  // The slot at `end_position` holds a seal, and no slot that could repeat it is empty (S7).
  bool is_sealed = false;
  std::vector<uint64_t> extra_seals;  // The seals in those later slots.
  std::vector<uint64_t> empty_slots;  // Those that a sealer has yet to fill.
  std::set<uint64_t> copied_slots;    // Their segments were read from copies.
};

// Follows one log. Concurrent callers share the reads, and a refresh reads only new slots. The
// reads continue after the deadlines of their callers, while they make progress.
class LogTail {
 public:
  // Returns the entry of the log in the collector's committed cut, or the default value.
  using CutReader = std::function<Task<Result<pb::LogCut>>(PoolAccess&, LogId, TimePoint)>;

  // A step that must succeed before a seal is created.
  using SealCheck = std::function<Task<Status>(TimePoint)>;

  // With `read_cut`, the first refresh checks the head and the end of the log against it (S30).
  LogTail(PoolAccess& pool, LogId log, CutReader read_cut = nullptr);
  ~LogTail();

  // Returns a view that includes every segment that was in effect when the call began. Fails with
  // kCorrupt if the head, a segment or the checkpoint is damaged or lost.
  Task<Result<std::shared_ptr<const LogView>>> Refresh(TimePoint deadline);

  // The same for a caller that only waits for a release or a seal. It sends far fewer requests for
  // an open zonal log, but may take a gap for its end.
  Task<Result<std::shared_ptr<const LogView>>> PollView(TimePoint deadline);

  // Returns a view with the segments below `position`, which the writer has acknowledged. It may
  // lack later ones, so the call need not catch up with a busy writer.
  Task<Result<std::shared_ptr<const LogView>>> ReadUpTo(uint64_t position, TimePoint deadline);

  // Returns a checkpoint that the head has named, without waiting for the first walk.
  Task<Result<std::shared_ptr<const pb::Checkpoint>>> GetCheckpoint(TimePoint deadline);

  // Fences the head, creates the seal unless one exists, and returns the final view. An ignored
  // condition would let the seal replace a segment, so `check` precedes it (S99). A caller may omit
  // that only for its own log, or if it has just checked the store. `witness_query` runs beside
  // `check`, and may raise the acknowledged position, below which no seal is created (S134).
  Task<Result<std::shared_ptr<const LogView>>> Seal(TimePoint deadline, SealCheck check = nullptr,
                                                    SealCheck witness_query = nullptr);

  // Records that this process is the writer, and has ended the log. A seal then needs no
  // revocation.
  void RecordStoppedWriter() { is_writer_stopped_ = true; }

  // Returns true if `view` is sealed, and no position that this node has heard contradicts it.
  bool HasFinalView() const;
  // Returns the view of the latest refresh, or null.
  const std::shared_ptr<const LogView>& view() const { return view_; }

 private:
  using SlotReads = std::deque<Future<Result<SlotObject>>>;

  // What the last walk found after `segments_`, in the slots that could hold the next segment.
  struct End {
    bool has_seal = false;
    bool has_foreign_segment = false;
    bool is_forked = false;
    bool follows_fence = false;  // These slots were read after `has_fence_` was set.
    uint64_t later_object_count = 0;
    std::vector<uint64_t> empty_slots;
    std::vector<uint64_t> extra_seals;
  };

  Task<Status> RunWhileProgressing(Task<Status> read);
  Task<Status> ReadFirstHead();
  Task<Status> ReadView(TimePoint deadline);
  Task<Result<bool>> ExtendView(uint64_t position, TimePoint deadline);
  Task<Status> CreateSeal();
  Task<Status> WaitForNextView();
  Task<> StoreWitnessedPosition(uint64_t position);
  Task<Status> FollowHead(TimePoint deadline);
  Task<Result<SlotReads>> Walk(TaskScope& scope, TimePoint deadline,
                               uint64_t max_position = UINT64_MAX);
  Task<bool> HasTwoVersions(const SegmentPointer& segment, const SlotReads& later_reads);
  Task<Result<SegmentPointer>> LoadCopy(const SlotReads& later_reads, TimePoint deadline);
  pb::SegmentLink GetLastLink() const;
  bool FollowsLastSegment(const pb::Segment& segment) const;
  Task<Status> ReadOwnSeals(TimePoint deadline);
  Task<Status> CreateSealAt(uint64_t sequence, uint64_t end_position, TimePoint deadline);
  Status InspectSlotAfterEnd(const Result<SlotObject>& slot);
  Task<Status> InspectSlotsAfterEnd(SlotReads reads);
  Task<Result<std::set<uint64_t>>> ListLastSlots();
  Task<Status> InspectMirrors(TimePoint deadline);
  void ExtendReadsAfterZonalEnd(TaskScope& scope, bool is_poll, SlotReads& reads,
                                TimePoint deadline);
  Task<Status> InspectListedSlots(std::set<uint64_t> slots, TimePoint deadline);
  uint64_t GetEndPosition() const { return checkpoint_->position() + segments_.size(); }
  void PublishView();

  PoolAccess& pool_;
  const LogId log_;
  const CutReader read_cut_;
  SealCheck condition_check_;
  SealCheck witness_query_;
  pb::Head head_;
  std::shared_ptr<const pb::Checkpoint> checkpoint_ = std::make_shared<pb::Checkpoint>();
  std::vector<SegmentPointer> segments_;
  bool has_head_ = false;
  bool is_writer_stopped_ = false;
  bool has_fence_ = false;  // This sealer has completed the write of the head and the revocation.
  bool view_follows_fence_ = false;
  std::map<uint64_t, SlotObject> own_seals_;  // By slot. They are proven, so no walk reads them.
  bool has_refresh_request_ = false;          // A caller of Refresh waits for the next walk.
  bool has_poll_request_ = false;             // So does a caller of Refresh or PollView.
  uint64_t requested_position_ = 0;           // The greatest argument of ReadUpTo.
  std::set<uint64_t> copied_slots_;
  End end_;
  // The greatest position that any segment or mirror reports as durable.
  uint64_t reported_position_ = 0;
  std::shared_ptr<const LogView> view_;
  Condition view_published_;
  Coalescer first_head_reader_;
  Coalescer refresher_;
  Coalescer sealer_;
};

}  // namespace deed
