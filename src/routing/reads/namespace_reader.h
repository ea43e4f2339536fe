#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "placement/leader_directory.h"
#include "routing/outcomes/outcome_finder.h"
#include "routing/reads/resolve_budget.h"
#include "routing/router.h"

namespace deed {

// Linearizable reads of any shard: from this node's memory, through the leader, or from the
// store when no leader answers. If the leader's process has exited, a read has its successor take
// over. It disturbs no other leader.
class NamespaceReader {
 public:
  NamespaceReader(PoolAccess& pool, const NodeIdentity& identity, const RoutingTuning& tuning,
                  OwnLog& own_log, LogTailCache& tails, LeaderDirectory& directory,
                  OutcomeFinder& outcomes, Router& router);

  // Answers a resolve, list, cut or find_operation_id request. A FAILED reply becomes the error.
  Task<Result<pb::Reply>> Query(pb::Request request, TimePoint deadline);

  // Returns the result of `read`. Cancels it and returns nullopt as soon as any read of
  // `namespace_name` starts to wait for the replacement of a leader.
  template <typename T>
  Task<std::optional<T>> RunUntilLeaderFails(std::string namespace_name, Task<T> read) {
    const auto entry = failure_signals_.emplace(
        std::piecewise_construct, std::tuple(std::move(namespace_name)), std::tuple());
    const absl::Cleanup erase_entry = [&] { failure_signals_.erase(entry); };
    co_return co_await entry->second.RunUntilNotified(std::move(read));
  }

  // Returns false if the namespace has never had a leader, and so no part.
  Task<Result<bool>> HasBinding(std::string namespace_name, TimePoint deadline);

  // Returns the state of a namespace at one instant, from the store. It reads no run.
  struct LoadedTable {
    std::string namespace_name;
    PartTable parts;
    uint64_t last_index = 0;
    uint32_t generation = 0;
    bool exists = false;       // It was written, and is not deleted.
    bool is_readable = false;  // It has one shard and no intent.
    bool is_split = false;
  };
  Task<Result<LoadedTable>> LoadTable(std::string namespace_name, TimePoint deadline);

  // Returns all parts of that instant.
  struct AllParts {
    std::vector<PartPointer> parts = {};
    bool exists = false;      // It was written, and is not deleted.
    bool needs_lock = false;  // It has several shards or an intent, so nothing was read.
  };
  Task<Result<AllParts>> ReadAllParts(LoadedTable table, TimePoint deadline);

  // Visits the recent parts of all shards with bounded memory, until `visit` fails. They are not
  // those of one instant, and lack the runs that were replaced meanwhile.
  Task<Status> ScanRecentParts(std::string namespace_name, CatalogReader::BatchVisitor visit,
                               TimePoint deadline);

  // Returns the parts of `namespace_name` that a segment removed, after `select` has converted each
  // or returned null. `select` runs on a worker thread. Fails with kExpired if the segment is gone.
  using RemovalSelector = std::function<PartPointer(const pb::Change&, const pb::Part&)>;
  Task<Result<std::vector<PartPointer>>> ReadRemovedParts(std::string namespace_name, LogId log,
                                                          uint64_t sequence, RemovalSelector select,
                                                          TimePoint deadline);

 private:
  // The period since the leader of a term last answered a read.
  struct Outage {
    uint64_t term = 0;
    TimePoint start_time;
  };

  struct CachedLoader {
    std::shared_ptr<ReplicaLoader> loader;
    TimePoint last_use_time;
  };

  // Repeats QueryOnce until the reserved memory covers the part.
  Task<Result<pb::Reply>> ResolveWithinBudget(PeerRequest& request, TimePoint deadline);
  Task<Result<pb::Reply>> QueryOnce(PeerRequest& request, TimePoint deadline);
  Task<> AwaitReplacement(const ShardId& id, TimePoint deadline);
  Task<Result<pb::Reply>> QueryWithoutRoute(PeerRequest& request, Route failed_route,
                                            TimePoint deadline);
  bool IsStoreReadDue(const ShardId& id, uint64_t term);
  Task<std::optional<pb::Reply>> AskLeader(Route route, PeerRequest& request, TimePoint deadline);
  Task<Result<pb::Reply>> QueryStore(const pb::Request& request, TimePoint deadline);
  // Returns nullopt if `request` needs the search for an outcome.
  Result<std::optional<pb::Reply>> QueryState(const NamespaceState& stored,
                                              const pb::Request& request,
                                              const std::shared_ptr<BlockSet>& blocks);
  std::shared_ptr<ReplicaLoader> GetLoader(const ShardId& id);
  Task<> EvictIdleLoaders();

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const NodeIdentity& identity_;
  const RoutingTuning tuning_;
  OwnLog& own_log_;
  LogTailCache& tails_;
  CatalogReader& catalog_reader_ = own_log_.catalog_reader();
  LeaderDirectory& directory_;
  OutcomeFinder& outcomes_;
  Router& router_;
  ResolveBudget resolve_budget_;
  std::map<ShardId, CachedLoader> loaders_;
  std::map<ShardId, Outage> outages_;
  std::multimap<std::string, Condition> failure_signals_;  // By namespace.
  TaskScope evictor_;
};

}  // namespace deed
