#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "fsck/fsck_context.h"
#include "log/checkpoint.h"
#include "log/segment.h"

namespace deed {

// Reads whichever checkpoints and segments of a log are intact. Unlike LogTail, it continues past
// damage, and it also reads below the floor.
class PartialLog {
 public:
  using CheckpointPointer = std::shared_ptr<const pb::Checkpoint>;
  using SegmentMap = std::map<uint64_t, SegmentPointer>;

  PartialLog(FsckContext& context, LogId id, SurveyedLog surveyed);

  // Finds the end of the log, and the terms in its newest intact checkpoint and after it. Keeps no
  // checkpoint or segment in memory.
  Task<Status> Scan();

  // Reads the head again, since the writer may have named a checkpoint, and scans.
  Task<Status> Refresh();

  // Fences the head, creates a seal after the last segment unless one exists, and scans again.
  Task<Status> Seal();

  // Returns null if the checkpoint is damaged or missing, or lies beyond the end of the log.
  Task<Result<CheckpointPointer>> FindCheckpoint(uint64_t number);

  // Returns the intact segments from `position` to the end of the log, or to a slot of which a
  // restored process has left two versions (S29).
  Task<Result<SegmentMap>> ReadSegments(uint64_t position);

  // Visits the intact segments that the collector has not folded, and those just before them that
  // it has not deleted yet, in any order.
  Task<Status> VisitRecentSegments(std::function<void(const pb::Segment&)> visit);

  // Returns true if a slot that a sealer must fill is empty.
  bool lacks_required_seal() const { return lacks_required_seal_; }

  // Makes Seal leave an empty slot before its seals, which state that slot to be durable. So later
  // repairs and loads still find that the end of the log is lost.
  void RecordLostEnd() { is_end_lost_ = true; }

  LogId id() const { return id_; }
  const pb::Head& head() const { return surveyed_.head; }
  const pb::Member& member() const { return surveyed_.member; }
  const std::set<uint64_t>& checkpoint_numbers() const { return surveyed_.checkpoint_numbers; }
  const std::set<TermKey>& terms() const { return terms_; }
  uint64_t end_position() const { return surveyed_.min_end_position; }
  bool is_sealed() const { return unsealed_slots_.empty(); }
  // Returns the seals and the copies of a sealed log, without its terms and checkpoints.
  pb::LogCut::Sealed DescribeEnd() const;

 private:
  enum class SlotState { kEmpty, kDamaged, kSeal, kSegment };

  Task<Status> FindEnd();
  Task<Result<std::optional<uint32_t>>> FindRepeatDistance(uint64_t slot);
  Task<Status> FindTerms();
  Task<Status> ReadSlots(std::vector<uint64_t> slots);
  Task<Status> ReadCopies();
  void FindFork();
  void ClearCaches();
  Task<Status> ReadRange(uint64_t first_slot, uint64_t end_slot);

  FsckContext& context_;
  const LogId id_;
  SurveyedLog surveyed_;
  pb::LogCut::Sealed sealed_;
  std::vector<uint64_t> unsealed_slots_;
  bool lacks_required_seal_ = false;
  bool is_end_lost_ = false;
  std::vector<uint64_t> damaged_seals_;  // After the end.
  std::set<uint64_t> copied_slots_;
  std::map<uint64_t, uint64_t> durable_positions_;  // What the object in each slot states.
  std::set<TermKey> terms_;
  std::map<uint64_t, SlotState> slots_;
  SegmentMap segments_;
  std::map<uint64_t, CheckpointPointer> checkpoints_;
  uint64_t fork_position_ = UINT64_MAX;
  uint64_t first_loaded_position_ = UINT64_MAX;  // `segments_` is complete from here on.
};

}  // namespace deed
