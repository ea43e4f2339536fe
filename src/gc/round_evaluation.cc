#include "gc/round_evaluation.h"

#include <set>
#include <string_view>
#include <utility>

#include "format/keys.h"
#include "gc/index_lookup.h"
#include "gc/index_scanner.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxListsInFlight = 4;
constexpr size_t kMaxHeadsInFlight = 32;
constexpr size_t kMaxCachedRetiredLogCount = size_t{64} << 10;

struct PreparedChanges {
  std::vector<ObjectChange> changes;
  // The changes that need a lookup, and their keys.
  std::vector<ObjectChange*> queried_changes;
  std::vector<std::string_view> object_ids;
  std::set<LogId> logs;  // Those that own a segment or a checkpoint of `changes`.
};

PreparedChanges PrepareChanges(ChangeList changes) {
  PreparedChanges prepared{.changes = CombineChanges(std::move(changes))};
  for (ObjectChange& change : prepared.changes) {
    if (!change.is_absent_from_parent) {
      prepared.queried_changes.push_back(&change);
      prepared.object_ids.emplace_back(change.object_id);
    }
    if (HasKind(change.object_id, ObjectId::Kind::kSegment) ||
        HasKind(change.object_id, ObjectId::Kind::kCheckpoint)) {
      prepared.logs.insert(DecodeValidId(change.object_id).GetLog());
    }
  }
  return prepared;
}

// A log outside the parent's cut is new, or retired. An unreadable head protects only its own log.
Task<Status> ReadRetirement(ActorContext& actor, LogId log, TimePoint deadline) {
  const Result<Revision<pb::Head>> head =
      co_await ReadRegister<pb::Head>(actor.pool, GetHeadKey(log), deadline);
  if (head.ok() && head->value.state() == pb::Head::RETIRED) {
    actor.retired_logs[log] = GetSealSlots(head->value);
  }
  co_return head.code() == StatusCode::kCorrupt ? Status() : head.status();
}

}  // namespace

Task<Result<RetiredLogs>> FindRetiredLogs(ActorContext& actor, const std::set<LogId>& logs,
                                          TimePoint deadline) {
  std::vector<LogId> unknown_logs;
  for (const LogId log : logs) {
    if (!actor.retired_logs.contains(log)) {
      unknown_logs.push_back(log);
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      actor.pool.runtime, unknown_logs.size(), kMaxHeadsInFlight,
      [&](size_t index) { return ReadRetirement(actor, unknown_logs[index], deadline); }));
  RetiredLogs retired_logs;
  for (const LogId log : logs) {
    if (const auto retired = actor.retired_logs.find(log); retired != actor.retired_logs.end()) {
      retired_logs.insert(*retired);
    }
  }
  if (actor.retired_logs.size() > kMaxCachedRetiredLogCount) {
    actor.retired_logs.clear();
  }
  co_return retired_logs;
}

Task<Result<int>> LoadCandidates(ActorContext& actor, const pb::CollectorObject& parent_name,
                                 const pb::IndexRoot& parent, ChangeList& changes,
                                 TimePoint deadline) {
  int list_count = 0;
  for (uint64_t entry_count = 0;
       list_count < parent.candidates_size() && entry_count < actor.tuning.max_round_entry_count;) {
    entry_count += parent.candidates(list_count++).run().entry_count();
  }
  const auto load = [&](size_t index) -> Task<Status> {
    const pb::Run& run = parent.candidates(static_cast<int>(index)).run();
    Result<std::vector<IndexEntry>> entries =
        co_await ReadRunEntries(actor.pool, run, deadline, &actor.cache);
    if (entries.code() == StatusCode::kCorrupt) {
      DEED_CO_RETURN_IF_ERROR(co_await actor.state.Read(deadline));
      if (IsSameObject(actor.state.value().index(), parent_name)) {
        // The sweep finds the objects of an unreadable list again.
        co_return co_await actor.RecordError(
            AddContext(entries.status(), "skipped a candidate list"), deadline);
      }
    }
    DEED_CO_RETURN_IF_ERROR(entries.status());
    for (IndexEntry& entry : *entries) {
      const bool was_zero = entry.value.referenced_bytes == 0;
      ObjectChange& change = changes.emplace_back(MakeZeroChange(std::move(entry)));
      change.is_candidate = true;
      change.is_absent_from_parent = was_zero && run.object().round() == parent.round();
      if (changes.size() % kChangesPerStep == 0) {
        co_await Sleep(actor.pool.runtime, Duration::zero());
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(actor.pool.runtime, list_count, kMaxListsInFlight, load));
  co_return list_count;
}

Task<Result<RoundResult>> EvaluateChanges(ActorContext& actor, IndexRootPointer parent,
                                          ChangeList changes, TimePoint deadline) {
  auto prepare = [changes = std::move(changes)]() mutable {
    return PrepareChanges(std::move(changes));
  };
  PreparedChanges prepared = co_await RunOnWorker(actor.pool.runtime, std::move(prepare));
  const auto add_to_parent_value = [&](size_t index, const IndexEntry& entry) {
    prepared.queried_changes[index]->parent_value += entry.value;
  };
  DEED_CO_RETURN_IF_ERROR(co_await LookUpEntries(actor.cache, parent->tiers(), prepared.object_ids,
                                                 add_to_parent_value, deadline));
  RoundInput input{.parent = parent, .changes = std::move(prepared.changes)};
  std::erase_if(prepared.logs, [&](LogId log) {
    return FindLogCut(*parent, log) != nullptr && !actor.retired_logs.contains(log);
  });
  DEED_CO_ASSIGN_OR_RETURN(input.retired_logs,
                           co_await FindRetiredLogs(actor, prepared.logs, deadline));
  auto evaluate = [input = std::move(input)]() mutable {
    return EvaluateRound(std::exchange(input, {}));  // Frees it on the worker.
  };
  co_return co_await RunOnWorker(actor.pool.runtime, std::move(evaluate));
}

}  // namespace deed
