#include "fsck/fsck_context.h"

#include "attempt/replacement.h"
#include "format/keys.h"
#include "log/log_evidence.h"
#include "runtime/combinators.h"

namespace deed {

std::string_view GetProblemName(FsckProblemKind kind) {
  switch (kind) {
    case FsckProblemKind::kMissingObject:
      return "missing_object";
    case FsckProblemKind::kCorruptData:
      return "corrupt_data";
    case FsckProblemKind::kCorruptManifest:
      return "corrupt_manifest";
    case FsckProblemKind::kUnreadableNamespace:
      return "unreadable_namespace";
    case FsckProblemKind::kUnreadableLog:
      return "unreadable_log";
    case FsckProblemKind::kUnregisteredLog:
      return "unregistered_log";
    case FsckProblemKind::kUnreadableIndex:
      return "unreadable_index";
    case FsckProblemKind::kUndercount:
      return "undercount";
    case FsckProblemKind::kOvercount:
      return "overcount";
    case FsckProblemKind::kCondemnedObject:
      return "condemned_object";
    case FsckProblemKind::kCollectorStopped:
      return "collector_stopped";
    case FsckProblemKind::kDamagedControlObject:
      return "damaged_control_object";
    case FsckProblemKind::kDamagedTrailer:
      return "damaged_trailer";
    case FsckProblemKind::kLostReceipts:
      return "lost_receipts";
    case FsckProblemKind::kDamagedCopy:
      return "damaged_copy";
    case FsckProblemKind::kMisplacedPart:
      return "misplaced_part";
    case FsckProblemKind::kHiddenPart:
      return "hidden_part";
  }
  return "unknown";
}

void FsckContext::AddProblem(FsckProblem problem) {
  if (++report.problem_count <= options.max_listed_problem_count) {
    report.problems.push_back(std::move(problem));
  }
}

bool FsckContext::IsDamage(const Status& status) const {
  return pool.guard->status().ok() &&
         (deed::IsDamage(status.code()) ||
          (repair_checks.treats_forks_as_damage && IsForkError(status)));
}

Status FsckContext::AddDamage(const Status& status, FsckProblem problem) {
  if (!IsDamage(status)) {
    return status;
  }
  problem.message = status.message();
  if (const std::optional<ObjectId> segment = ObjectId::ParseKey(FindObjectKey(problem.message));
      segment && IsLostSegmentError(status)) {
    uint64_t& position = min_end_positions[segment->GetLog()];
    position = std::max(position, segment->GetNumber() + 1);
  }
  if (problem.object_key.empty()) {
    problem.object_key = FindObjectKey(problem.message);
  }
  AddProblem(std::move(problem));
  return {};
}

void FsckContext::ReportProgress(std::string_view phase, uint64_t completed_count,
                                 uint64_t total_count) const {
  if (options.on_progress) {
    options.on_progress({phase, completed_count, total_count});
  }
}

Task<Status> FsckContext::RunPhase(std::string_view phase, size_t count, size_t concurrency,
                                   std::function<Task<Status>(size_t)> function) const {
  size_t completed_count = 0;
  ReportProgress(phase, 0, count);
  const auto run_step = [&](size_t index) -> Task<Status> {
    const Status status = co_await function(index);
    ReportProgress(phase, ++completed_count, count);
    co_return status;
  };
  co_return co_await RunInParallel(pool.runtime, count, concurrency, run_step);
}

}  // namespace deed
