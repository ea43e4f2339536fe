#include "leader/part_expirer.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/draft.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kExpiryInterval = 250ms;
constexpr Duration kExpiryStepTimeout = 10s;
constexpr size_t kMaxExpiringShardsInFlight = 64;
// About a tenth of the largest run, which bounds both the memory and the scans of a run.
constexpr size_t kMaxExpiriesPerScan = 8192;

// The next parts of one catalog run that expire, unless they have been replaced.
struct RunExpiries {
  CatalogRunPointer run;
  ExpiryIndex::Entries entries;
  ExpiryIndex::Entry last_loaded;
  bool is_complete = false;
};

// The expiry in one term of a shard. NamespaceState indexes the resident parts.
class ShardExpirer {
 public:
  ShardExpirer(PoolAccess& pool, CatalogReader& reader, SessionPointer session,
               ShardLeaderPointer shard)
      : pool_(pool), reader_(reader), session_(std::move(session)), shard_(std::move(shard)) {}

  bool IsLed() const { return session_->Find(shard_->id()) == shard_; }

  Task<Status> RemoveExpiredParts(TimePoint deadline) {
    // One wrong clock expires nothing.
    const uint64_t now_ms =
        std::min(pool_.clocks.GetMinTimeMs(), pool_.clocks.GetCorrectedTimeMs());
    DEED_CO_RETURN_IF_ERROR(co_await LoadDueRuns(now_ms, deadline));
    for (BlockSet blocks(&reader_.cache()); CanAppend();) {
      const std::vector<ExpiryIndex::Entry> due = ListDueEntries(now_ms);
      Record record{PlanRemovals(due, now_ms, blocks)};
      if (!blocks.is_complete()) {
        DEED_CO_RETURN_IF_ERROR(co_await reader_.ReadMissingBlocks(blocks, deadline));
        continue;
      }
      ForgetEntries(due);
      if (record.changes.empty()) {
        break;
      }
      // One record is in flight at a time, since it shares its segment with commits.
      const uint64_t position = session_->Append(std::move(record));
      if (std::ssize(due) < session_->tuning().max_parts_per_change) {
        break;
      }
      DEED_CO_RETURN_IF_ERROR(co_await session_->writer().WaitUntilEffective(position, deadline));
      blocks = BlockSet(&reader_.cache());
    }
    co_return Status();
  }

 private:
  using RunKey = std::pair<uint64_t, std::string>;  // The tier, and the span of the first copy.

  bool CanAppend() const {
    return IsLed() && session_->CanAppend(shard_->id()) &&
           !shard_->gate().IsPaused(pool_.runtime.GetTime());
  }

  Task<Status> LoadDueRuns(uint64_t now_ms, TimePoint deadline) {
    auto previous_runs = std::exchange(runs_, {});
    for (const CatalogRunPointer& run : shard_->state().part_table().runs().GetRuns()) {
      if (run->has_min_expiry_time_ms() && run->min_expiry_time_ms() <= now_ms) {
        const RunKey key(run->tier(), run->copies(0).SerializeAsString());
        (runs_[key] = std::move(previous_runs[key])).run = run;
      }
    }
    for (auto& [key, expiries] : runs_) {
      if (expiries.entries.empty() && !expiries.is_complete) {
        DEED_CO_RETURN_IF_ERROR(co_await ScanRun(expiries, deadline));
      }
    }
    co_return Status();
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

  // Omits the locked names: a try that has read a part relies on it until its resolution (S40).
  std::vector<ExpiryIndex::Entry> ListDueEntries(uint64_t now_ms) const {
    std::vector<ExpiryIndex::Entry> due;
    int remaining_count = session_->tuning().max_parts_per_change;
    const auto add_entries = [&](const ExpiryIndex::Entries& entries) {
      for (auto entry = entries.begin();
           entry != entries.end() && entry->first <= now_ms && remaining_count > 0;
           ++entry, --remaining_count) {
        pb::Scope scope;
        scope.add_names(entry->second);
        if (shard_->control().locks().FindOverlap(
                scope, [](const LockTable::Lock&) { return true; }) == nullptr) {
          due.push_back(*entry);
        }
      }
    };
    for (const auto& [key, expiries] : runs_) {
      add_entries(expiries.entries);
    }
    add_entries(shard_->state().expiry_index().entries());
    return due;
  }

  void ForgetEntries(const std::vector<ExpiryIndex::Entry>& entries) {
    for (auto& [key, expiries] : runs_) {
      for (const ExpiryIndex::Entry& entry : entries) {
        expiries.entries.erase(entry);
      }
    }
  }

  // The result counts only if `blocks` is complete.
  std::vector<Change> PlanRemovals(const std::vector<ExpiryIndex::Entry>& due, uint64_t now_ms,
                                   BlockSet& blocks) const {
    const NamespaceState& state = shard_->state();
    const NamespaceView view{shard_->term(), session_->log(), state.part_table(),
                             state.last_index(), shard_->control().number()};
    Draft draft(GetNamespaceOfShard(shard_->namespace_name()), view, blocks);
    for (const auto& [time_ms, name] : due) {
      // An entry of a run may be that of a version that has been renewed.
      if (const PartPointer part = draft.FindPart(name);
          part != nullptr && part->GetFields().GetExpiryTimeMs() <= now_ms) {
        draft.Remove(name);
      }
    }
    std::vector<Change> changes;
    if (blocks.is_complete() && !due.empty()) {
      const uint64_t time_ms = session_->retention().CreateTimestampMs();
      const OperationId id = OperationId::Create(time_ms, pool_.runtime.GenerateBytes<16>());
      draft.MoveChangesTo(changes, time_ms, session_->tuning().max_parts_per_change);
      for (Change& change : changes) {
        change.header.set_operation_id(std::string(ViewBytes(id.bytes)));
        change.header.set_principal("ttl");
        pool_.runtime.Count<"node.parts_expired">(change.removed.size());
      }
    }
    return changes;
  }

  PoolAccess& pool_;
  CatalogReader& reader_;
  const SessionPointer session_;
  const ShardLeaderPointer shard_;
  std::map<RunKey, RunExpiries> runs_;  // Those whose first expiry has passed.
};

}  // namespace

Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log) {
  std::map<ShardId, ShardExpirer> expirers;
  while (true) {
    co_await Sleep(pool.runtime, kExpiryInterval);
    const SessionPointer session = own_log.GetSession();
    std::erase_if(expirers, [](const auto& entry) { return !entry.second.IsLed(); });
    if (session == nullptr) {
      continue;
    }
    std::vector<ShardExpirer*> due_expirers;
    std::erase_if(session->expiring_shards(), [&](const ShardId& id) {
      const ShardLeaderPointer shard = session->Find(id);
      const uint64_t time_ms = shard == nullptr || IsInternalNamespace(id.namespace_name())
                                   ? UINT64_MAX
                                   : shard->state().GetMinExpiryTimeMs();
      if (time_ms <= pool.clocks.GetMinTimeMs()) {
        due_expirers.push_back(
            &expirers.try_emplace(id, pool, own_log.catalog_reader(), session, shard)
                 .first->second);
      } else {
        expirers.erase(id);
      }
      return time_ms == UINT64_MAX;
    });
    const auto expire = [&](size_t index) -> Task<Status> {  // The next pass repeats a failed one.
      std::ignore = co_await due_expirers[index]->RemoveExpiredParts(pool.runtime.GetTime() +
                                                                     kExpiryStepTimeout);
      co_return Status();
    };
    std::ignore = co_await RunInParallel(pool.runtime, due_expirers.size(),
                                         kMaxExpiringShardsInFlight, expire);
  }
}

}  // namespace deed
