#include "gc/log_fold.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "data/semaphore.h"
#include "gc/chunk_spill.h"
#include "gc/retirement.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "log/log_tail.h"
#include "log/members.h"
#include "log/reference_deltas.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxFoldsInFlight = 32;
// A tail holds up to a hundred segments in memory.
constexpr size_t kMaxTailsInFlight = 4;
constexpr uint64_t kMaxCheckpointsInFlight = 4;
// Of all logs together. A decoded reference section takes about 3 MiB.
constexpr uint64_t kMaxSectionsInFlight = 8;
// The changes are spilled whenever this fraction of `max_round_entry_count` is in memory.
constexpr size_t kSpillsPerFullRound = 8;
// Adding this many takes about a millisecond, after which other work runs.
constexpr size_t kChangesPerStep = 8192;

// Returns the changes of the tail of a log, and, for a sealed one, the release of its holds (S19)
// and the collector's references to its slots.
ReferenceDeltas SumTail(LogId log, const LogView& view) {
  ReferenceDeltas references;
  ReferenceDeltas holds;
  holds.AddAll(view.checkpoint->open_holds());
  for (const SegmentPointer& segment : view.segments) {
    references.AddSegment(*segment);
    holds.AddAll(segment->hold_deltas());
  }
  if (!view.is_sealed) {
    return references;
  }
  for (const auto& [object_id, hold] : holds.entries()) {
    pb::ReferenceDelta release;
    release.set_object_id(object_id);
    release.set_count(-hold.count());
    release.set_referenced_bytes(-hold.referenced_bytes());
    references.Add(release);
  }
  for (uint64_t slot = view.checkpoint->position(); slot < view.end_position; ++slot) {
    references.Add(ObjectId::ForSegment(log, slot), 1);
  }
  return references;
}

class LogFold {
 public:
  LogFold(ActorContext& actor, EntrySorter& changes, bool is_preview, TimePoint deadline)
      : actor_(actor), changes_(changes), is_preview_(is_preview), deadline_(deadline) {
    fold_.is_complete = !is_preview;
  }

  Task<Result<Fold>> Run(const std::vector<LogStatus>& logs) {
    std::vector<const LogStatus*> open_logs;
    std::vector<const LogStatus*> ended_logs;
    std::vector<const LogStatus*> folded_logs;
    for (const LogStatus& log : logs) {
      if (log.parent_cut != nullptr && log.parent_cut->has_sealed()) {
        folded_logs.push_back(&log);
      } else {
        (log.head.state() == pb::Head::OPEN && !is_preview_ ? open_logs : ended_logs)
            .push_back(&log);
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await VisitLogs(open_logs, kMaxFoldsInFlight, &LogFold::FoldOpen));
    DEED_CO_RETURN_IF_ERROR(
        co_await VisitLogs(ended_logs, kMaxTailsInFlight, &LogFold::FoldWithTail));
    if (!is_preview_) {
      DEED_CO_RETURN_IF_ERROR(
          co_await VisitLogs(folded_logs, kMaxFoldsInFlight, &LogFold::RetireIfUnused));
      StartAdoptions(actor_, fold_.cut);
    }
    std::ranges::sort(fold_.cut, {}, &pb::LogCut::log_id);
    DEED_CHECK(std::ranges::adjacent_find(fold_.cut, {}, &pb::LogCut::log_id) == fold_.cut.end());
    co_return std::move(fold_);
  }

 private:
  Task<Status> VisitLogs(const std::vector<const LogStatus*>& logs, size_t concurrency,
                         Task<Status> (LogFold::*visit)(const LogStatus&)) {
    return RunInParallel(
        actor_.pool.runtime, logs.size(), concurrency,
        [this, &logs, visit](size_t index) { return (this->*visit)(*logs[index]); });
  }

  bool IsFull() const {
    return spilled_entry_count_ + changes_.entry_count() >= actor_.tuning.max_round_entry_count;
  }

  bool IsSpillDue() const {
    return !is_preview_ &&
           changes_.entry_count() > actor_.tuning.max_round_entry_count / kSpillsPerFullRound;
  }

  // The other logs are folded during a spill, until the next one is due.
  Task<Status> SpillIfDue() {
    if (!IsSpillDue()) {
      co_return Status();
    }
    const auto permit = co_await spill_permits_.Acquire(1);
    if (IsSpillDue()) {
      actor_.pool.runtime.Count<"gc.spills">();
      spilled_entry_count_ += changes_.entry_count();
      std::vector<Chunk> chunks = co_await changes_.TakeChunks();
      DEED_CO_ASSIGN_OR_RETURN(
          pb::Tier tier, co_await SpillChunks(actor_.cache, actor_.state.value().announced_round(),
                                              std::move(chunks), [this] { return deadline_; }));
      fold_.spills.push_back(std::move(tier));
    }
    co_return Status();
  }

  // A reference to an older pack or blob comes from a clone or from deduplication.
  bool IsNewUpload(const ObjectId& object) const {
    return (object.kind() == ObjectId::Kind::kPack || object.kind() == ObjectId::Kind::kBlob) &&
           object.GetGeneration() >= actor_.state.value().committed_round();
  }

  template <typename Deltas>
  Task<Status> AddDeltas(const Deltas& deltas, LogId log) {
    for (const pb::ReferenceDelta& delta : deltas) {
      const std::optional<ObjectId> object = ObjectId::Decode(delta.object_id());
      if (!object) {
        co_return MakeError(StatusCode::kCorrupt, "log {} refers to the invalid object id {}",
                            log.ToString(), EncodeHex(delta.object_id().substr(0, 64)));
      }
      fold_.created_object_count += delta.has_add() && IsNewUpload(*object) ? 1 : 0;
      const auto size = static_cast<int64_t>(std::min<uint64_t>(delta.object_size(), INT64_MAX));
      changes_.Add({delta.object_id(), {delta.count(), delta.referenced_bytes(), size}});
      if (changes_.entry_count() % kChangesPerStep == 0) {
        co_await Sleep(actor_.pool.runtime, Duration::zero());
        co_await changes_.SortIfFull();
        DEED_CO_RETURN_IF_ERROR(co_await SpillIfDue());
      }
    }
    co_return co_await SpillIfDue();
  }

  // Returns the cut after the checkpoints up to that of `head`, or an earlier one if the fold
  // fills and `may_stop` is set.
  Task<Result<pb::LogCut>> FoldCheckpoints(const LogStatus& log, const pb::Head& head,
                                           bool may_stop = true) {
    pb::LogCut cut = log.parent_cut != nullptr ? *log.parent_cut : pb::LogCut();
    cut.set_log_id(log.log().value);
    DEED_CO_RETURN_IF_ERROR(CheckHeadFollowsCut(head, cut));
    const uint64_t last_number = head.checkpoint_number();
    while (cut.checkpoint_number() < last_number && !(may_stop && IsFull())) {
      const uint64_t first_number = cut.checkpoint_number() + 1;
      const uint64_t count = std::min(kMaxCheckpointsInFlight, last_number + 1 - first_number);
      DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
          actor_.pool.runtime, count, count,
          [&](size_t index) { return FoldCheckpoint(log.log(), first_number + index, cut); }));
    }
    fold_.is_complete = fold_.is_complete && cut.checkpoint_number() == last_number;
    co_return cut;
  }

  Task<Status> FoldCheckpoint(LogId log, uint64_t number, pb::LogCut& cut) {
    const Result<pb::Checkpoint> checkpoint =
        co_await ReadCheckpoint(actor_.pool, log, number, deadline_);
    DEED_CO_RETURN_IF_ERROR(
        RequireExistence(checkpoint.status(), ObjectId::ForCheckpoint(log, number).ToKey()));
    DEED_CO_RETURN_IF_ERROR(co_await AddDeltas(checkpoint->reference_deltas(), log));
    for (int index = 0; index < checkpoint->reference_sections_size(); ++index) {
      const auto permit = co_await section_permits_.Acquire(1);
      DEED_CO_ASSIGN_OR_RETURN(
          const ReferenceDeltaList deltas,
          co_await ReadReferenceSection(actor_.pool, *checkpoint, index, deadline_));
      DEED_CO_RETURN_IF_ERROR(co_await AddDeltas(deltas, log));
    }
    if (number > cut.checkpoint_number()) {
      fold_.created_object_count +=
          (number - cut.checkpoint_number()) + (checkpoint->position() - cut.position());
      cut.set_checkpoint_number(number);
      cut.set_position(checkpoint->position());
    }
    co_return Status();
  }

  Task<Status> FoldOpen(const LogStatus& log) {
    DEED_CO_ASSIGN_OR_RETURN(pb::LogCut cut, co_await FoldCheckpoints(log, log.head));
    fold_.cut.push_back(std::move(cut));
    co_return Status();
  }

  Task<Status> FoldWithTail(const LogStatus& log) {
    LogTail tail(actor_.pool, log.log());
    const auto check = std::bind_front(&CollectorHost::VerifyConditions, &actor_.host);
    const auto query =
        std::bind_front(&CollectorHost::CollectWitnessedPositions, &actor_.host, log.log());
    DEED_CO_ASSIGN_OR_RETURN(
        const auto view,
        co_await (is_preview_ ? tail.Refresh(deadline_) : tail.Seal(deadline_, check, query)));
    if (view->head.state() == pb::Head::RETIRED) {
      co_return co_await UnregisterRetired(log);
    }
    // The open logs may fill every round, and nothing is deleted until the ended ones are folded.
    const bool may_stop = is_preview_ || std::exchange(has_folded_ended_log_, true);
    DEED_CO_ASSIGN_OR_RETURN(pb::LogCut cut, co_await FoldCheckpoints(log, view->head, may_stop));
    if (may_stop && IsFull()) {
      fold_.is_complete = false;
    } else {
      actor_.pool.runtime.Count<"gc.ended_logs_folded">();
      const auto sum_tail = [id = log.log(), view] { return SumTail(id, *view); };
      const ReferenceDeltas references = co_await RunOnWorker(actor_.pool.runtime, sum_tail);
      const auto deltas = std::views::values(references.entries());
      DEED_CO_RETURN_IF_ERROR(co_await AddDeltas(deltas, log.log()));
      DEED_CO_ASSIGN_OR_RETURN(
          *cut.mutable_sealed(),
          co_await DescribeSealedLog(actor_.pool, log.log(), *view, deadline_));
    }
    fold_.cut.push_back(std::move(cut));
    co_return Status();
  }

  // A log is retired only after its final fold is committed, and leaves the cut with the release
  // of its references. So nothing remains to fold, however late it was registered (S20).
  Task<Status> UnregisterRetired(const LogStatus& log) {
    if (log.parent_cut != nullptr) {
      co_return MakeError(StatusCode::kCorrupt, "log {} is retired, but its tail is not folded",
                          log.log().ToString());
    }
    if (is_preview_) {
      co_return Status();
    }
    co_return co_await UnregisterLog(actor_.pool, actor_.member_shard_count, log.member, deadline_);
  }

  Task<Status> RetireIfUnused(const LogStatus& log) {
    pb::LogCut cut = *log.parent_cut;
    DEED_CO_RETURN_IF_ERROR(
        co_await DropUnlistedTerms(actor_, log.log(), *cut.mutable_sealed(), deadline_));
    if (!cut.sealed().terms().empty() || !actor_.state.value().pins().empty()) {
      fold_.cut.push_back(std::move(cut));
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await RetireLog(actor_, cut, deadline_));
    // Once the cut lacks the log, only its head would keep it from being folded again.
    DEED_CO_RETURN_IF_ERROR(
        co_await UnregisterLog(actor_.pool, actor_.member_shard_count, log.member, deadline_));
    AppendRetirementChanges(cut, changes_);
    co_return Status();
  }

  ActorContext& actor_;
  EntrySorter& changes_;
  const bool is_preview_;
  const TimePoint deadline_;
  Fold fold_;
  size_t spilled_entry_count_ = 0;
  bool has_folded_ended_log_ = false;
  Semaphore spill_permits_{1};
  Semaphore section_permits_{kMaxSectionsInFlight};
};

Task<Result<Fold>> RunLogFold(ActorContext& actor, const std::vector<LogStatus>& logs,
                              EntrySorter& changes, bool is_preview, TimePoint deadline) {
  LogFold log_fold(actor, changes, is_preview, deadline);
  co_return co_await log_fold.Run(logs);
}

}  // namespace

Task<Result<Fold>> FoldLogs(ActorContext& actor, const std::vector<LogStatus>& logs,
                            EntrySorter& changes, TimePoint deadline) {
  return RunLogFold(actor, logs, changes, false, deadline);
}

Task<Result<Fold>> PreviewLogs(ActorContext& actor, const std::vector<LogStatus>& logs,
                               EntrySorter& changes, TimePoint deadline) {
  return RunLogFold(actor, logs, changes, true, deadline);
}

}  // namespace deed
