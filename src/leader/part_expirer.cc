#include "leader/part_expirer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "attempt/register.h"
#include "base/names.h"
#include "catalog/draft.h"
#include "catalog/internal_parts.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kExpiryInterval = 250ms;
constexpr Duration kExpiryStepTimeout = 10s;
constexpr size_t kMaxReadingExpirerCount = 64;
// About a tenth of the largest run, which bounds both the memory and the scans of a run.
constexpr size_t kMaxExpiriesPerScan = 8192;
constexpr size_t kMaxTtlStartsPerRead = 32768;

using NameList = std::vector<std::string>;

struct NameOrder {
  bool operator()(const PartPointer& first, const PartPointer& second) const {
    return first->name() < second->name();
  }
};

// The present by the clocks that end a TTL.
struct ExpiryTime {
  // One wrong clock expires nothing.
  explicit ExpiryTime(const PoolAccess& pool)
      : wall_time_ms(pool.clocks.GetLowerBoundMs()), raw_time(pool.runtime.GetRawTime()) {}

  uint64_t wall_time_ms;
  TimePoint raw_time;
};

bool IsPartDue(ShardLeader& shard, const PartPointer& part, const ExpiryTime& now) {
  if (part == nullptr) {
    return false;
  }
  const PartFields fields = part->GetFields();
  return shard.ttl_timers().HasEnded(fields, now.raw_time) ||
         (!fields.is_ttl_pending && fields.GetExpiryTimeMs() <= now.wall_time_ms);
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
    draft.MoveChangesTo(record.changes, shard.CreateCommitTimeMs(),
                        session.tuning().max_parts_per_change);
  }
  const OperationId id = OperationId::Create(time_ms, runtime.GenerateBytes<16>());
  for (Change& change : record.changes) {
    change.header.set_operation_id(std::string(ViewBytes(id.bytes)));
    change.header.set_principal("ttl");
    runtime.Count<"node.parts_expired">(change.removed.size());
  }
  session.Append(std::move(record));
}

// Returns the resident part if its TTL is pending and its name is unlocked.
PartPointer FindPendingPart(const ShardLeader& shard, std::string_view name) {
  PartPointer part = shard.state().part_table().FindResident(name);
  return part != nullptr && part->GetFields().is_ttl_pending && !IsNameLocked(shard, name)
             ? part
             : nullptr;
}

// Requires that the store has answered a request that was sent after `parts` were bound.
void AppendTtlStarts(LogSession& session, ShardLeader& shard, std::span<const PartPointer> parts) {
  Change change = shard.CreateChange();
  for (const PartPointer& part : parts) {
    if (FindPendingPart(shard, part->name()) == part) {
      PartFields fields = part->GetFields();
      fields.StartTtl(session.pool().clocks.GetUpperBoundMs());
      fields.is_ttl_pending = false;
      change.removed.push_back(part);
      change.added.push_back(SerializePart(fields));
    }
  }
  if (!change.added.empty()) {
    session.pool().runtime.Count<"node.ttls_started">(change.added.size());
    change.header.set_is_relocation(true);
    change.header.set_time_ms(session.retention().CreateTimestampMs());
    session.Append({.changes = {std::move(change)}});
  }
}

// Logs the starts of the TTLs that are pending now, except for locked names.
Task<Status> StartTtls(LogSession& session, ShardLeaderPointer shard, TimePoint deadline) {
  std::set<PartPointer, NameOrder> unique_parts;  // A dropped part may have a second entry.
  for (const auto& [time_ms, name] : shard->state().expiry_index().pending_entries()) {
    if (PartPointer part = FindPendingPart(*shard, name)) {
      unique_parts.insert(std::move(part));
    }
    if (unique_parts.size() >= kMaxTtlStartsPerRead) {
      break;
    }
  }
  if (unique_parts.empty()) {
    co_return Status();
  }
  const std::vector<PartPointer> parts(unique_parts.begin(), unique_parts.end());
  const TimePoint start_time = session.pool().runtime.GetTime();
  // A read proof would not do, since that of a zonal log reads nothing from the standard bucket.
  DEED_CO_RETURN_IF_ERROR(
      (co_await ReadRegister<pb::Head>(session.pool(), GetHeadKey(session.log()), deadline))
          .status());
  if (!session.pool().clocks.HasReadingSince(start_time)) {
    co_return MakeError(StatusCode::kUnavailable, "the store's reply has no Date header");
  }
  for (std::span rest(parts); !rest.empty();) {
    if (session.Find(shard->id()) != shard || !session.CanAppend(shard->id())) {
      co_return MakeError(StatusCode::kUnavailable, "the leader has changed, or is busy");
    }
    const size_t count = std::min<size_t>(rest.size(), session.tuning().max_parts_per_change);
    AppendTtlStarts(session, *shard, std::exchange(rest, rest.subspan(count)).first(count));
    co_await Sleep(session.pool().runtime, Duration::zero());
  }
  co_return co_await session.writer().WaitUntilEffective(shard->appended_position(), deadline);
}

bool HasPendingTtls(const ShardLeader& shard) {
  return !shard.state().expiry_index().pending_entries().empty();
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

  // The next pass repeats a failed one.
  void StartPassIfIdle() {
    const TimePoint deadline = pool_.runtime.GetTime() + kExpiryStepTimeout;
    if (starts_.size() == 0 && HasPendingTtls(*shard_)) {
      SpawnFuture(starts_, StartTtls(*session_, shard_, deadline));
    }
    if (removals_.size() == 0 && MayHaveDueParts(*session_, *shard_)) {
      SpawnFuture(removals_, RemoveExpiredParts(deadline));
    }
  }

 private:
  using RunKey = std::pair<uint64_t, std::string>;  // The tier, and the span of the first copy.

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

  bool HasStartedTtl(std::string_view name) const {
    const PartPointer part = shard_->state().part_table().FindResident(name);
    return part != nullptr && !part->GetFields().is_ttl_pending;
  }

  // Returns unlocked names that may be due. The resident ones come first, since they need no read.
  NameList ListCandidates(const ExpiryTime& now) const {
    NameList names;
    const auto add_names = [&](const auto& entries, auto max_time, bool is_resident = false) {
      for (auto entry = entries.begin();
           entry != entries.end() && entry->first <= max_time && !IsFull(names); ++entry) {
        // The index keeps the parts of a deferred drop until their purge (S37).
        if ((!is_resident || HasStartedTtl(entry->second)) &&
            !IsNameLocked(*shard_, entry->second)) {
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
  TaskScope starts_{pool_.runtime};
  TaskScope removals_{pool_.runtime};
};

}  // namespace

Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log) {
  size_t reader_count = 0;
  std::map<ShardId, ShardExpirer> expirers;
  while (true) {
    co_await Sleep(pool.runtime, kExpiryInterval);
    const SessionPointer session = own_log.GetSession();
    std::erase_if(expirers, [](const auto& entry) { return !entry.second.IsLed(); });
    if (session == nullptr) {
      continue;
    }
    std::erase_if(session->expiring_shards(), [&](const ShardId& id) {
      const ShardLeaderPointer shard = session->Find(id);
      if (shard == nullptr || IsInternalNamespace(id.namespace_name())) {
        return true;
      }
      if (MayHaveDueParts(*session, *shard) || HasPendingTtls(*shard)) {
        expirers.try_emplace(id, own_log.catalog_reader(), reader_count, session, shard)
            .first->second.StartPassIfIdle();
        return false;
      }
      expirers.erase(id);
      return shard->state().GetMinExpiryTimeMs() == UINT64_MAX &&
             shard->ttl_timers().ends().empty();
    });
  }
}

Task<> StartPendingTtls(OwnLog& own_log, TimePoint deadline) {
  const SessionPointer session = own_log.GetSession();
  if (session == nullptr) {
    co_return;
  }
  TaskScope starts(session->pool().runtime);
  for (const ShardId& id : session->expiring_shards()) {
    if (ShardLeaderPointer shard = session->Find(id); shard != nullptr && HasPendingTtls(*shard)) {
      SpawnFuture(starts, StartTtls(*session, std::move(shard), deadline));
    }
  }
  co_await starts.Join();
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
