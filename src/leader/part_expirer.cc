#include "leader/part_expirer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/draft.h"
#include "catalog/internal_parts.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kExpiryInterval = 250ms;
constexpr Duration kExpiryStepTimeout = 10s;
constexpr size_t kMaxReadingExpirerCount = 64;
// About a tenth of the largest run, which bounds both the memory and the scans of a run.
constexpr size_t kMaxExpiriesPerScan = 8192;

using NameList = std::vector<std::string>;

// The present by the clocks that end a TTL.
struct ExpiryTime {
  // One wrong clock expires nothing. After a jump, the backdated parts must be marked first.
  explicit ExpiryTime(const PoolAccess& pool)
      : wall_time_ms(pool.clocks.has_jump() ? 0 : pool.clocks.GetLowerBoundMs()),
        raw_time(pool.runtime.GetRawTime()) {}

  uint64_t wall_time_ms;
  TimePoint raw_time;
};

bool IsPartDue(ShardLeader& shard, const PartPointer& part, const ExpiryTime& now) {
  if (part == nullptr) {
    return false;
  }
  const PartFields fields = part->GetFields();
  return shard.ttl_timers().HasEnded(fields, now.raw_time) ||
         (fields.GetExpiryTimeMs() <= now.wall_time_ms &&
          !shard.ttl_timers().backdated_names().contains(fields.name));
}

// A try that has read a part relies on it until its resolution (S40).
bool IsNameLocked(const ShardLeader& shard, std::string_view name) {
  if (shard.control().locks().locks().empty()) {
    return false;
  }
  pb::Scope scope;
  scope.add_names(std::string(name));
  return shard.control().locks().FindOverlap(scope, [](const LockTable::Lock&) { return true; }) !=
         nullptr;
}

// Returns the names whose parts are due. The result counts only if `blocks` is complete. An entry
// of a run or a timer may be that of a version that has been replaced.
NameList SelectDueNames(ShardLeader& shard, NameList names, const ExpiryTime& now,
                        BlockSet& blocks) {
  std::erase_if(names, [&](const std::string& name) {
    return !IsPartDue(shard, shard.state().FindPart(name, blocks), now);
  });
  return names;
}

// Requires that `blocks` has the parts of `names`, which may repeat.
void AppendRemovals(LogSession& session, ShardLeader& shard, const NameList& names,
                    BlockSet& blocks) {
  if (names.empty()) {
    return;
  }
  Runtime& runtime = session.pool().runtime;
  const uint64_t time_ms = session.retention().CreateTimestampMs();
  Record record;
  {  // The view is released before the record is appended.
    const NamespaceView view{shard.term(), session.log(), shard.state().part_table(),
                             shard.state().last_index(), shard.control().number()};
    Draft draft(GetNamespaceOfShard(shard.namespace_name()), view, blocks);
    for (const std::string& name : names) {
      if (draft.FindPart(name) != nullptr) {
        draft.Remove(name);
      }
    }
    draft.MoveChangesTo(record.changes, time_ms, session.tuning().max_parts_per_change);
  }
  const OperationId id = OperationId::Create(time_ms, runtime.GenerateBytes<16>());
  for (Change& change : record.changes) {
    change.header.set_operation_id(std::string(ViewBytes(id.bytes)));
    change.header.set_principal("ttl");
    runtime.Count<"node.parts_expired">(change.removed.size());
  }
  session.Append(std::move(record));
}

// S83: the changes since the jump may have happened at any time up to the present.
void RecordClockJump(LogSession& session, const WallClocks::Jump& jump) {
  session.pool().runtime.Count<"node.clock_jumps">();
  Record record;
  for (const auto& [id, shard] : session.shards()) {
    shard->ttl_timers().MarkBackdatedSince(jump.start_time);
    if (shard->state().timeline().GetLastTimeMs() >= jump.min_time_ms) {
      pb::Change& header = record.changes.emplace_back(shard->CreateChange()).header;
      header.set_is_relocation(true);
      header.set_time_ms(jump.min_time_ms);
      header.set_own_time_ms(session.pool().clocks.GetMaxTimeMs() + WallClocks::kMaxLagMs / 2);
    }
  }
  if (!record.changes.empty()) {
    session.Append(std::move(record));
  }
}

// Logs a later start for the unlocked backdated TTLs, unless it leaves `blocks` incomplete. Returns
// true if it has filled its change, so that more may remain.
bool AppendTtlRestarts(LogSession& session, ShardLeader& shard, BlockSet& blocks) {
  auto& backdated_names = shard.ttl_timers().backdated_names();
  NameList names;
  const auto is_full = [&] { return std::ssize(names) >= session.tuning().max_parts_per_change; };
  Change change = shard.CreateChange();
  for (auto name = backdated_names.begin(); name != backdated_names.end() && !is_full(); ++name) {
    if (IsNameLocked(shard, *name)) {
      continue;
    }
    if (const PartPointer part = shard.state().FindPart(names.emplace_back(*name), blocks);
        part != nullptr && part->GetFields().ttl_ms > 0) {
      PartFields fields = part->GetFields();
      fields.StartTtl(std::max(fields.commit_time_ms + fields.ttl_delay_ms,
                               session.pool().clocks.GetUpperBoundMs()));
      change.removed.push_back(part);
      change.added.push_back(SerializePart(fields));
    }
  }
  if (!blocks.is_complete()) {
    return false;
  }
  for (const std::string& name : names) {
    backdated_names.erase(name);
  }
  if (!change.added.empty()) {
    session.pool().runtime.Count<"node.ttls_restarted">(change.added.size());
    change.header.set_is_relocation(true);
    change.header.set_time_ms(session.retention().CreateTimestampMs());
    session.Append({.changes = {std::move(change)}});
  }
  return is_full();
}

// The next parts of one catalog run that expire, unless they have been replaced.
struct RunExpiries {
  CatalogRunPointer run;
  ExpiryIndex::Entries entries;
  ExpiryIndex::Entry last_loaded;
  bool is_complete = false;
};

// The expiry in one term of a shard, as a task of its own, so that no other shard waits for its
// reads. NamespaceState indexes the resident parts.
class ShardExpirer {
 public:
  // The expirers share `reader_count`.
  ShardExpirer(CatalogReader& reader, size_t& reader_count, SessionPointer session,
               ShardLeaderPointer shard)
      : reader_(reader),
        reader_count_(reader_count),
        session_(std::move(session)),
        shard_(std::move(shard)) {}

  bool IsLed() const { return session_->Find(shard_->id()) == shard_; }

  void StartPassIfIdle() {
    if (task_.size() == 0) {
      task_.Spawn(RunPass());
    }
  }

 private:
  using RunKey = std::pair<uint64_t, std::string>;  // The tier, and the span of the first copy.

  Task<> RunPass() {  // The next pass repeats a failed one.
    const TimePoint deadline = pool_.runtime.GetTime() + kExpiryStepTimeout;
    std::ignore = co_await RestartBackdatedTtls(deadline);
    if (session_->retention().is_server()) {
      std::ignore = co_await RemoveExpiredParts(deadline);
    }
  }

  bool CanAppend() const {
    return IsLed() && session_->CanAppend(shard_->id()) &&
           !shard_->gate().IsPaused(pool_.runtime.GetTime());
  }

  bool IsFull(const NameList& names) const {
    return std::ssize(names) >= session_->tuning().max_parts_per_change;
  }

  Task<Status> RunRead(Task<Status> read) {
    if (reader_count_ >= kMaxReadingExpirerCount) {
      co_return MakeError(StatusCode::kOverloaded, "{} shards are reading for their expiries",
                          reader_count_);
    }
    ++reader_count_;
    const absl::Cleanup on_end = [this] { --reader_count_; };
    co_return co_await std::move(read);
  }

  // One record is in flight at a time, since it shares its segment with commits.
  Task<Status> WaitForRecords(TimePoint deadline) {
    co_await Sleep(pool_.runtime, Duration::zero());
    co_return co_await session_->writer().WaitUntilEffective(shard_->appended_position(), deadline);
  }

  Task<Status> RestartBackdatedTtls(TimePoint deadline) {
    auto& backdated_names = shard_->ttl_timers().backdated_names();
    for (BlockSet blocks(&reader_.cache()); !backdated_names.empty() && CanAppend();) {
      const bool has_more = AppendTtlRestarts(*session_, *shard_, blocks);
      if (!blocks.is_complete()) {
        DEED_CO_RETURN_IF_ERROR(co_await RunRead(reader_.ReadMissingBlocks(blocks, deadline)));
        continue;
      }
      if (!has_more) {
        break;
      }
      DEED_CO_RETURN_IF_ERROR(co_await WaitForRecords(deadline));
      blocks = BlockSet(&reader_.cache());
    }
    co_return Status();
  }

  Task<Status> RemoveExpiredParts(TimePoint deadline) {
    for (BlockSet blocks(&reader_.cache()); CanAppend();) {
      const ExpiryTime now(pool_);
      UpdateDueRuns(now);
      const NameList names = ListCandidates(now);
      const NameList due_names = SelectDueNames(*shard_, names, now, blocks);
      if (!blocks.is_complete()) {
        DEED_CO_RETURN_IF_ERROR(co_await RunRead(reader_.ReadMissingBlocks(blocks, deadline)));
        continue;
      }
      AppendRemovals(*session_, *shard_, due_names, blocks);
      ForgetCandidates(names, now);
      blocks = BlockSet(&reader_.cache());
      const auto exhausted = std::ranges::find_if(runs_, [](const auto& entry) {
        return entry.second.entries.empty() && !entry.second.is_complete;
      });
      if (IsFull(names) && due_names.empty()) {
        co_await Sleep(pool_.runtime, Duration::zero());
      } else if (IsFull(names)) {
        DEED_CO_RETURN_IF_ERROR(co_await WaitForRecords(deadline));
      } else if (exhausted != runs_.end()) {
        DEED_CO_RETURN_IF_ERROR(co_await RunRead(ScanRun(exhausted->second, deadline)));
      } else {
        break;
      }
    }
    co_return Status();
  }

  void UpdateDueRuns(const ExpiryTime& now) {
    auto previous_runs = std::exchange(runs_, {});
    for (const CatalogRunPointer& run : shard_->state().part_table().runs().GetRuns()) {
      const RunKey key(run->tier(), run->copies(0).SerializeAsString());
      if (previous_runs.contains(key) ||
          (run->has_min_expiry_time_ms() && run->min_expiry_time_ms() <= now.wall_time_ms)) {
        (runs_[key] = std::move(previous_runs[key])).run = run;
      }
    }
  }

  Task<Status> ScanRun(RunExpiries& expiries, TimePoint deadline) {
    pool_.runtime.Count<"node.expiry_scans">();
    pb::RunSet run_set;
    *run_set.add_runs() = *expiries.run;
    PartTable table;
    DEED_CO_RETURN_IF_ERROR(table.LoadRuns(run_set.runs(), run_set.shadows()));
    ExpiryIndex::Entries entries;
    const auto add_parts = [&](std::vector<PartPointer> parts) -> Task<Status> {
      for (const PartPointer& part : parts) {
        ExpiryIndex::Entry entry(part->GetFields().GetExpiryTimeMs(), part->name());
        if (entry.first != UINT64_MAX && entry > expiries.last_loaded) {
          entries.insert(std::move(entry));
        }
        if (entries.size() > kMaxExpiriesPerScan) {
          entries.erase(std::prev(entries.end()));
        }
      }
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await reader_.ScanParts(std::move(table), {.needs_contents = false},
                                                       add_parts, deadline));
    expiries.is_complete = entries.size() < kMaxExpiriesPerScan;
    expiries.last_loaded = entries.empty() ? expiries.last_loaded : *entries.rbegin();
    expiries.entries = std::move(entries);
    co_return Status();
  }

  // Returns unlocked names that may be due. The resident ones come first, since they need no read.
  NameList ListCandidates(const ExpiryTime& now) const {
    NameList names;
    const auto add_names = [&](const auto& entries, auto max_time, bool is_resident = false) {
      for (auto entry = entries.begin();
           entry != entries.end() && entry->first <= max_time && !IsFull(names); ++entry) {
        // The index keeps the parts of a deferred drop until their purge (S37).
        if ((!is_resident || shard_->state().part_table().FindResident(entry->second) != nullptr) &&
            !IsNameLocked(*shard_, entry->second) &&
            !shard_->ttl_timers().backdated_names().contains(entry->second)) {
          names.emplace_back(entry->second);
        }
      }
    };
    add_names(shard_->state().expiry_index().entries(), now.wall_time_ms, /*is_resident=*/true);
    add_names(shard_->ttl_timers().ends(), now.raw_time);
    for (const auto& [key, expiries] : runs_) {
      add_names(expiries.entries, now.wall_time_ms);
    }
    return names;
  }

  // Erases the due entries of `names`. Requires that `runs_` has only current runs, because one
  // that a transfer has taken away may return with its parts.
  void ForgetCandidates(const NameList& names, const ExpiryTime& now) {
    const std::set<std::string_view> name_set(names.begin(), names.end());
    const TtlTimers::Ends& ends = shard_->ttl_timers().ends();
    for (auto end = ends.begin(); end != ends.end() && end->first <= now.raw_time;) {
      if (const std::string_view name = (end++)->second; name_set.contains(name)) {
        shard_->ttl_timers().StopTimer(name);
      }
    }
    for (auto& [key, expiries] : runs_) {
      ExpiryIndex::Entries& entries = expiries.entries;
      for (auto entry = entries.begin();
           entry != entries.end() && entry->first <= now.wall_time_ms;) {
        entry = name_set.contains(entry->second) ? entries.erase(entry) : std::next(entry);
      }
    }
  }

  CatalogReader& reader_;
  size_t& reader_count_;
  const SessionPointer session_;
  const ShardLeaderPointer shard_;
  PoolAccess& pool_ = session_->pool();
  std::map<RunKey, RunExpiries> runs_;  // Those whose first expiry has passed.
  TaskScope task_{pool_.runtime};
};

}  // namespace

Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log) {
  size_t reader_count = 0;
  std::map<ShardId, ShardExpirer> expirers;
  while (true) {
    co_await Sleep(pool.runtime, kExpiryInterval);
    const SessionPointer session = own_log.GetSession();
    std::erase_if(expirers, [](const auto& entry) { return !entry.second.IsLed(); });
    if (session == nullptr || (pool.clocks.has_jump() && session->is_busy())) {
      continue;
    }
    if (const std::optional<WallClocks::Jump> jump = pool.clocks.TakeJump()) {
      RecordClockJump(*session, *jump);
    }
    std::erase_if(session->expiring_shards(), [&](const ShardId& id) {
      const ShardLeaderPointer shard = session->Find(id);
      if (shard == nullptr || IsInternalNamespace(id.namespace_name())) {
        return true;
      }
      TtlTimers& timers = shard->ttl_timers();
      timers.ForgetBindingsBefore(pool.clocks.GetVerificationTime());
      if (MayHaveDueParts(*session, *shard) || !timers.backdated_names().empty()) {
        expirers.try_emplace(id, own_log.catalog_reader(), reader_count, session, shard)
            .first->second.StartPassIfIdle();
        return false;
      }
      expirers.erase(id);
      return shard->state().GetMinExpiryTimeMs() == UINT64_MAX && timers.ends().empty();
    });
  }
}

Task<Status> CorrectBackdatedTimes(LogSession& session, TimePoint deadline) {
  while (session.is_busy()) {
    DEED_CO_RETURN_IF_ERROR(co_await session.WaitUntilIdle(deadline));
  }
  if (!session.IsServing()) {  // The jump is left to the node's current session.
    co_return Status();
  }
  if (const std::optional<WallClocks::Jump> jump = session.pool().clocks.TakeJump()) {
    RecordClockJump(session, *jump);
  }
  for (const auto& [id, shard] : session.shards()) {
    if (!shard->ttl_timers().backdated_names().empty() && session.CanAppend(id) &&
        !shard->gate().IsPaused(session.pool().runtime.GetTime())) {
      BlockSet blocks(&session.GetCatalogCache());
      AppendTtlRestarts(session, *shard, blocks);  // ExpireParts restarts the others.
    }
  }
  LogWriter& writer = session.writer();
  co_return co_await writer.WaitUntilEffective(writer.GetAppendedPosition(), deadline);
}

bool MayHaveDueParts(LogSession& session, const ShardLeader& shard) {
  if (!session.retention().is_server() || !session.expiring_shards().contains(shard.id()) ||
      IsInternalNamespace(shard.namespace_name())) {
    return false;
  }
  const TtlTimers::Ends& ends = shard.ttl_timers().ends();
  return shard.state().GetMinExpiryTimeMs() <= session.pool().clocks.GetLowerBoundMs() ||
         (!ends.empty() && ends.begin()->first <= session.pool().runtime.GetRawTime());
}

Task<Result<bool>> RemoveDueParts(LogSession& session, ShardLeaderPointer shard,
                                  const pb::Scope& scope, TimePoint deadline) {
  BlockSet blocks(&session.GetCatalogCache());
  NameList names;
  do {  // The first call has no block to read, and only waits until the session can append.
    DEED_CO_RETURN_IF_ERROR(co_await session.ReadMissingBlocks(*shard, blocks, deadline));
    names.clear();
    std::ranges::copy_if(scope.names(), std::back_inserter(names),
                         [](const std::string& name) { return !IsInternalName(name); });
    names = SelectDueNames(*shard, std::move(names), ExpiryTime(session.pool()), blocks);
  } while (!blocks.is_complete());
  const bool is_paused = shard->gate().IsPaused(session.pool().runtime.GetTime());
  const size_t kept_count = std::erase_if(
      names, [&](const std::string& name) { return is_paused || IsNameLocked(*shard, name); });
  AppendRemovals(session, *shard, names, blocks);
  co_return kept_count == 0;
}

}  // namespace deed
