#include "routing/writes/snapshot_sources.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "runtime/combinators.h"

namespace deed {
namespace {

using LoadedTable = NamespaceReader::LoadedTable;

constexpr size_t kMaxTablesInFlight = 256;
// The records that precede the locks take a store write to appear.
constexpr int kMaxLockedLoadCount = 16;

// Loads `tables` again. Returns true if none has an intent or has changed, so that all had these
// states between the two rounds.
Task<Result<bool>> ReloadTables(Runtime& runtime, NamespaceReader& reader,
                                std::vector<LoadedTable>& tables, TimePoint deadline) {
  bool is_one_instant = true;
  const auto reload = [&](size_t index) -> Task<Status> {
    LoadedTable& table = tables[index];
    table.parts = PartTable();  // The replica would have to copy it.
    DEED_CO_ASSIGN_OR_RETURN(LoadedTable later,
                             co_await reader.LoadTable(table.namespace_name, deadline));
    is_one_instant = is_one_instant && table.is_readable && later.is_readable &&
                     later.last_index == table.last_index;
    table = std::move(later);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime, tables.size(), kMaxTablesInFlight, reload));
  co_return is_one_instant;
}

// A lock would create an absent namespace. The locks only help ReloadTables to succeed.
Task<Status> LockTables(const std::vector<LoadedTable>& tables, CommitTry& commit_try,
                        TimePoint deadline) {
  for (const LoadedTable& table : tables) {
    if (table.last_index > 0) {
      ShardShare& share = commit_try.shares()[ShardId(table.namespace_name)];
      share.generation = table.generation;
      share.lock.set_mode(pb::ShardRequest::BULK);
      share.lock.mutable_scope()->add_prefixes("");
    }
  }
  if (commit_try.shares().empty()) {
    co_return Status();
  }
  co_return co_await commit_try.LockShares(deadline);
}

// Returns false if it finds none.
Task<Result<bool>> FindCommonInstant(Runtime& runtime, NamespaceReader& reader,
                                     CommitTry& commit_try, std::vector<LoadedTable>& tables,
                                     TimePoint deadline) {
  constexpr int kUnlockedLoadCount = 2;
  for (int count = 0; count < kUnlockedLoadCount + kMaxLockedLoadCount; ++count) {
    if (count == kUnlockedLoadCount) {
      runtime.Count<"shard.briefly_locked_snapshots">();
      DEED_CO_RETURN_IF_ERROR(co_await LockTables(tables, commit_try, deadline));
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool is_found,
                             co_await ReloadTables(runtime, reader, tables, deadline));
    if (is_found || std::ranges::any_of(tables, &LoadedTable::is_split)) {
      co_return is_found;
    }
  }
  co_return false;
}

}  // namespace

void AnnounceSnapshot(NamespaceReader& reader, const std::string& namespace_name, TaskScope& scope,
                      TimePoint deadline) {
  pb::Request hint;
  hint.set_namespace_name(namespace_name);
  hint.mutable_view_query()->set_announces_snapshot(true);
  SpawnFuture(scope, reader.Query(std::move(hint), deadline));
}

Task<Result<SnapshotSources>> ReadSnapshotSources(Runtime& runtime, NamespaceReader& reader,
                                                  CommitTry& commit_try,
                                                  std::set<std::string> namespace_names,
                                                  TimePoint deadline) {
  TaskScope scope(runtime);
  std::vector<LoadedTable> tables;
  for (const std::string& name : namespace_names) {
    AnnounceSnapshot(reader, name, scope, deadline);
    tables.push_back({.namespace_name = name});
  }
  const Result<bool> is_found =
      co_await FindCommonInstant(runtime, reader, commit_try, tables, deadline);
  commit_try.Abort();
  DEED_CO_RETURN_IF_ERROR(is_found.status());
  SnapshotSources sources;
  bool needs_locks = false;
  const auto read = [&](size_t index) -> Task<Status> {
    NamespaceReader::AllParts& source = sources[tables[index].namespace_name];
    tables[index].is_readable = *is_found;  // The read then only frees the replica.
    DEED_CO_ASSIGN_OR_RETURN(source,
                             co_await reader.ReadAllParts(std::move(tables[index]), deadline));
    needs_locks = needs_locks || source.needs_lock;
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime, tables.size(), kMaxTablesInFlight, read));
  co_return needs_locks ? SnapshotSources() : std::move(sources);
}

}  // namespace deed
