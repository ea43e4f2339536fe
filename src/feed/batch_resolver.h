#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/token_codec.h"
#include "deed/resolves.h"
#include "feed/follower_table.h"
#include "routing/reads/part_decoder.h"
#include "runtime/memory_budget.h"

namespace deed {

// Resolves names with one request to a leader for many of them. If this node follows the shard,
// the leader only confirms the manifests that the follower has (S64).
class BatchResolver {
 public:
  struct Dependencies {
    Runtime& runtime;
    const RoutingTuning& tuning;
    ShardMapCache& maps;
    NamespaceReader& reader;
    ShardedReader& shards;
    PartDecoder& decoder;
    FollowerTable& followers;
  };

  explicit BatchResolver(const Dependencies& dependencies) : dependencies_(dependencies) {}

  // See ShardedReader::Resolve. With a follower, the calls of one iteration of the event loop share
  // a request.
  Task<Result<PartPointer>> Resolve(std::string namespace_name, PartSelector selector,
                                    MinPositions bounds, TimePoint deadline);

  // Returns a committed version of the name that is probably current, or null. It needs no proof.
  Task<Result<PartPointer>> GuessPart(std::string namespace_name, std::string name,
                                      TimePoint deadline);

  // Returns a position of the whole namespace that contains `bounds`, unless that needs a proof.
  Task<Result<std::optional<pb::ShardPosition>>> FindPosition(std::string namespace_name,
                                                              MinPositions bounds,
                                                              TimePoint deadline);

  // See Node::ResolveParts. `memory`, unless it is null, grows to the size of the result. If that
  // needs a wait, the call frees its parts, and resolves them again afterwards.
  Task<Result<ResolvedParts>> ResolveParts(ResolveRequest request, MinPositions bounds,
                                           TimePoint deadline, MemoryReservation* memory = nullptr);

  // Cancels the requests. Requires that no call follows.
  void Stop() { tasks_.CancelAll(); }

 private:
  // The shard, and the index and log id of the lookup's `min_position`.
  using BatchKey = std::tuple<ShardId, std::optional<uint64_t>, uint64_t>;
  struct Batch {
    pb::Request request;
    TimePoint deadline = TimePoint::min();  // The latest of its callers'.
    Future<Result<pb::Reply>> reply;
  };

  // Fails with kOverloaded, and sets `needed_bytes`, if `memory` cannot grow at once.
  Task<Result<ResolvedParts>> TryResolveParts(const ResolveRequest& request,
                                              const MinPositions& bounds, TimePoint deadline,
                                              MemoryReservation* memory, uint64_t& needed_bytes);
  Task<Result<PartPointer>> ResolveInBatch(const std::string& namespace_name,
                                           const PartSelector& selector, const MinPositions& bounds,
                                           TimePoint deadline);
  // Returns nullopt if the shard leaves the name to another request.
  Task<Result<std::optional<PartPointer>>> LookUpName(const ShardId& shard, const std::string& name,
                                                      const MinPositions& bounds,
                                                      TimePoint deadline);
  Task<> SendBatch(BatchKey key, std::shared_ptr<Batch> batch);
  FollowerReplica* FindReplica(const ShardId& shard, const pb::ShardPosition& bound) const;
  ShardId GetShard(const std::string& namespace_name, const std::string& name) const;

  const Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  FollowerTable& followers_ = dependencies_.followers;
  std::map<BatchKey, std::shared_ptr<Batch>> unsent_batches_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
