#pragma once

#include <memory>

#include "feed/audit_log_reader.h"
#include "feed/batch_resolver.h"
#include "feed/change_reader.h"
#include "feed/follower_lister.h"
#include "gc/collector.h"
#include "leader/log_references.h"
#include "leader/receipt_maintainer.h"
#include "log/members.h"
#include "node/collector_host.h"
#include "node/node_tuning.h"
#include "peer/request_statistics.h"
#include "placement/fleet.h"
#include "routing/outcomes/outcome_client.h"
#include "routing/peer_service.h"
#include "routing/reads/cut_publisher.h"
#include "routing/reads/part_decoder.h"
#include "routing/reads/part_lister.h"
#include "routing/views/revision_finder.h"
#include "routing/views/view_client.h"
#include "routing/writes/executor.h"
#include "routing/writes/submitter.h"
#include "sharding/resharder.h"

namespace deed {

// The wiring of a node, in dependency order. No component has access to this struct.
struct NodeComponents {
  // The actor must be destroyed before the components.
  std::unique_ptr<Collector> CreateCollector() {
    return std::make_unique<Collector>(pool, collector_host, settings.member_shard_count(),
                                       options.collector, tuning.collector);
  }

  std::optional<LogId> FindOwnLogId() const {
    const SessionPointer session = own_log.GetSession();
    return session == nullptr ? std::nullopt : std::optional(session->log());
  }

  std::vector<std::string> ListSuccessors() const {
    return placement_service.members.RankSuccessors(identity.peer_address, ShardId(""));
  }

  PoolAccess& pool;
  PeerTransport* const transport;
  const pb::Pool settings;
  const NodeOptions options;
  const NodeTuning tuning;

  Runtime& runtime = pool.runtime;
  const NodeIdentity identity{options.server_id,
                              options.zone,
                              transport == nullptr ? "" : transport->GetAddress(),
                              options.mode,
                              pool.CreateUniqueId(),
                              GetMemberShardIndex(options.server_id, settings.member_shard_count()),
                              options.yields_to_servers};
  ConditionVerifier conditions{pool, tuning.store_monitor, [this] { return FindOwnLogId(); }};
  LogTailCache tails{pool};
  PeerVerifier verifier{pool, identity, settings.member_shard_count()};
  PeerClient peers{pool, identity, tuning.peer, verifier, transport};
  WitnessQuery witnesses{pool, identity, settings.member_shard_count(), peers};
  WitnessService commit_witness{pool, identity, peers, [this] { return ListSuccessors(); }};
  ShardMapCache shard_maps = {};
  AdmissionController admission{pool, tuning.admission, options.buffer_limit_bytes,
                                std::bind_front(&ShardMapCache::HasSeveralShards, &shard_maps)};

  RetentionClock retention{runtime, pool.clocks, options.mode, options.collector};
  EpochTracker epochs{pool, options, retention};
  HoldTable holds{runtime};
  OwnLog own_log{pool,   settings, identity, tuning.leader, retention,
                 epochs, holds,    tails,    witnesses};
  LogReferences references{pool, own_log, epochs, holds};
  ReceiptReader receipts{pool, tuning.leader.receipts.cache_bytes};
  ReceiptMaintainer receipt_maintainer{pool,    settings,   tuning.leader,
                                       own_log, references, receipts};

  PlacementPolicy placement{tuning.placement, identity.process_id};
  PlacementService placement_service{pool,      settings.member_shard_count(),
                                     identity,  placement,
                                     own_log,   peers,
                                     tails,     conditions,
                                     witnesses, commit_witness};
  LeaderDirectory& directory = placement_service.directory;
  Fleet fleet{pool, settings, identity, peers};
  RequestStatistics request_statistics{runtime};

  WokenShards woken_shards{runtime, options.buffer_limit_bytes, retention,
                           tuning.unload.idle_timeout, tuning.unload.evicts_properties};
  ShardCaller shard_caller{runtime, retention, own_log, directory, woken_shards};
  IntentResolver intent_resolver{runtime, tuning.sharding, own_log, shard_caller};
  const CommitTry::Dependencies commit{runtime, epochs, shard_maps, shard_caller, intent_resolver};
  Resharder resharder{commit,  tuning.sharding,           options,
                      own_log, placement_service.members, placement_service.balancer,
                      pool};

  PendingOperations pending_operations = {};
  Router router{runtime, directory, peers, admission};
  OutcomeFinder outcomes{pool, receipts, intent_resolver};
  NamespaceReader reader{pool,  identity,  tuning.routing, own_log,
                         tails, directory, outcomes,       router};
  ShardedReader sharded_reader{runtime, tuning.sharding, shard_maps, reader};
  CutPublisher cut_publisher{pool, tuning.sharding, own_log, shard_maps, sharded_reader};
  PartDecoder part_decoder{runtime, tuning.routing};
  PartLister lister{runtime, settings.pool_id(), tuning.routing, reader, sharded_reader};
  ViewClient views{runtime, settings.pool_id(), shard_maps, shard_caller, sharded_reader};
  RevisionFinder revisions{runtime, settings.pool_id(), reader, sharded_reader, lister};
  OperationPreparer preparer{commit, reader, sharded_reader, woken_shards};
  Executor executor{runtime,  own_log,  retention, placement,
                    preparer, outcomes, admission, resharder};
  PeerService peer_service{
      pool,    identity, tuning.peer,       placement, pending_operations, verifier,
      own_log, epochs,   placement_service, executor,  admission,          request_statistics};
  OperationSender sender{pool,     own_log,    epochs,    holds,  peers,      directory,
                         executor, references, admission, router, shard_maps, woken_shards};
  Submitter submitter{pool,      settings, identity,   epochs,         holds,
                      admission, router,   shard_maps, sharded_reader, sender};
  OutcomeClient outcome_client{pool, shard_maps, sharded_reader, sender};

  HistoryReader history{pool, tuning.feed, tuning.routing, reader, lister};
  StreamTable streams{
      {runtime, identity, tuning.feed, placement, own_log, peers, directory, history}};
  ChangeReader change_reader{runtime, settings.pool_id(), tuning.feed, lister, history, streams};
  AuditLogReader audit_log{runtime, settings.pool_id(), tuning.feed, revisions, history};
  // A read-only node has the replicas of its NamespaceReader instead.
  const size_t follower_limit_bytes =
      options.mode == NodeMode::kReadOnly
          ? 0
          : static_cast<size_t>(tuning.feed.follower_memory_fraction *
                                static_cast<double>(options.buffer_limit_bytes));
  FollowerTable followers{runtime, tuning.feed, follower_limit_bytes, lister, history, streams};
  CutSharer cuts{runtime, shard_maps, own_log, directory, peers, sharded_reader};
  FollowerLister follower_lister{
      {runtime, settings.pool_id(), tuning.feed, shard_maps, lister, cuts, followers}};
  BatchResolver resolver{
      {runtime, tuning.routing, shard_maps, reader, sharded_reader, part_decoder, followers}};

  NodeCollectorHost collector_host{identity,   placement, peers, directory,
                                   conditions, witnesses, epochs};
  std::unique_ptr<Collector> collector = nullptr;  // The background actor.
  TaskScope repacker{runtime};
  TaskScope unloader{runtime};    // Also runs the waker.
  TaskScope resharding{runtime};  // Also runs the CutPublisher.
  TaskScope store_monitor{runtime};
};

}  // namespace deed
