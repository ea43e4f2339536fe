#include "feed/batch_resolver.h"

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "catalog/file_list.h"
#include "catalog/lookup.h"
#include "catalog/version.h"
#include "data/part_locations.h"
#include "deed/limits.h"
#include "format/envelope.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr uint64_t kDecodedBytesFactor = 8;

// Returns the memory of `decoded` and its JSON. The multiple of the manifest is the closer bound
// for a small part. The other is the one by which the node has accepted the part, and omits
// attributes.
uint64_t EstimateBatchBytes(const SerializedPart& stored, const Part& decoded) {
  return std::min(kDecodedBytesFactor * GetPlainBytes(stored),
                  AddReplyBytes(EstimateResolvedBytes(decoded)) +
                      kDecodedBytesFactor * stored.GetFields().attributes.size());
}

}  // namespace

Task<Result<PartPointer>> BatchResolver::Resolve(std::string namespace_name, PartSelector selector,
                                                 MinPositions bounds, TimePoint deadline) {
  const ShardId shard = GetShard(namespace_name, selector.name);
  if (followers_.Find(shard) != nullptr || !bounds.empty()) {
    co_return co_await ResolveInBatch(namespace_name, selector, bounds, deadline);
  }
  followers_.RecordRead(shard, 1);
  co_return co_await dependencies_.shards.Resolve(
      std::move(namespace_name), std::move(selector.name), std::move(selector.version), deadline);
}

Task<Result<PartPointer>> BatchResolver::GuessPart(std::string namespace_name, std::string name,
                                                   TimePoint deadline) {
  const ShardId shard = GetShard(namespace_name, name);
  const MinPositions first_position{{GetShardNumber(shard.namespace_name()), pb::ShardPosition()}};
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<PartPointer> part,
                           co_await LookUpName(shard, name, first_position, deadline));
  co_return part.value_or(nullptr);
}

Task<Result<std::optional<pb::ShardPosition>>> BatchResolver::FindPosition(
    std::string namespace_name, MinPositions bounds, TimePoint deadline) {
  const pb::ShardMap& map = dependencies_.maps.Get(namespace_name);
  if (!bounds.contains(0) || GetShardNumbers(map, GetCurrentGeneration(map)).size() > 1) {
    co_return std::optional<pb::ShardPosition>();
  }
  if (const FollowerReplica* replica = FindReplica(ShardId(namespace_name), bounds.at(0))) {
    co_return std::optional(replica->position());
  }
  pb::Request request;
  request.set_namespace_name(namespace_name);
  *request.mutable_lookup()->mutable_min_position() = bounds.at(0);
  DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply,
                           co_await dependencies_.reader.Query(std::move(request), deadline));
  co_return reply.shard().has_position() ? std::optional(reply.shard().position()) : std::nullopt;
}

Task<Result<ResolvedParts>> BatchResolver::ResolveParts(ResolveRequest request, MinPositions bounds,
                                                        TimePoint deadline,
                                                        MemoryReservation* memory) {
  while (true) {
    uint64_t needed_bytes = 0;
    Result<ResolvedParts> parts =
        co_await TryResolveParts(request, bounds, deadline, memory, needed_bytes);
    if (needed_bytes == 0) {
      co_return parts;
    }
    memory->SetSize(0);  // A request must not wait in a class in which it has a reservation.
    DEED_CO_RETURN_IF_ERROR(
        co_await memory->Resize(runtime_, MemoryClass::kBulkReply, needed_bytes, deadline));
  }
}

Task<Result<ResolvedParts>> BatchResolver::TryResolveParts(const ResolveRequest& request,
                                                           const MinPositions& bounds,
                                                           TimePoint deadline,
                                                           MemoryReservation* memory,
                                                           uint64_t& needed_bytes) {
  ResolvedParts parts(request.parts.size());
  size_t size_bytes = 0;
  size_t resolved_count = 0;
  uint64_t memory_bytes = 0;
  const auto resolve = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPointer part,
        co_await ResolveInBatch(request.namespace_name, request.parts[index], bounds, deadline));
    if (part == nullptr) {
      co_return Status();
    }
    size_bytes += GetPlainBytes(*part);
    if (size_bytes > kMaxResolvedManifestBytes) {
      co_return MakeError(StatusCode::kTooLarge,
                          "the manifests exceed the limit of {} bytes; resolve fewer names at once",
                          kMaxResolvedManifestBytes);
    }
    DEED_CO_ASSIGN_OR_RETURN(Part decoded,
                             dependencies_.decoder.Decode(request.namespace_name, *part));
    ++resolved_count;
    memory_bytes += EstimateBatchBytes(*part, decoded);
    if (memory != nullptr && memory_bytes > memory->size() &&
        !memory->TryResize(MemoryClass::kBulkReply, memory_bytes)) {
      // The margin makes each repetition reserve a quarter more, up to what the limits permit.
      const uint64_t max_bytes =
          std::min(memory->account()->budget->GetMaxReservationBytes(MemoryClass::kBulkReply),
                   kDecodedBytesFactor * kMaxResolvedManifestBytes);
      needed_bytes = std::max(
          memory_bytes, std::min(memory_bytes * parts.size() / resolved_count * 5 / 4, max_bytes));
      co_return MakeError(StatusCode::kOverloaded, "the parts need {} bytes", needed_bytes);
    }
    parts[index] = std::move(decoded);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, parts.size(), parts.size(), resolve));
  co_return parts;
}

Task<Result<PartPointer>> BatchResolver::ResolveInBatch(const std::string& namespace_name,
                                                        const PartSelector& selector,
                                                        const MinPositions& bounds,
                                                        TimePoint deadline) {
  ShardId shard = GetShard(namespace_name, selector.name);
  followers_.RecordRead(shard, 1);
  DEED_CO_ASSIGN_OR_RETURN(std::optional<PartPointer> part,
                           co_await LookUpName(shard, selector.name, bounds, deadline));
  if (!part && shard != GetShard(namespace_name, selector.name)) {  // The reply had a newer map.
    shard = GetShard(namespace_name, selector.name);
    DEED_CO_ASSIGN_OR_RETURN(part, co_await LookUpName(shard, selector.name, bounds, deadline));
  }
  if (!part || (selector.version &&
                (*part == nullptr || FormatVersion((*part)->version()) != *selector.version))) {
    runtime_.Count<"follower.single_resolves">();
    DEED_CO_ASSIGN_OR_RETURN(part, co_await dependencies_.shards.Resolve(
                                       namespace_name, selector.name, selector.version, deadline));
  }
  if (*part != nullptr) {
    followers_.StoreManifest(shard, *part);
  }
  co_return *std::move(part);
}

Task<Result<std::optional<PartPointer>>> BatchResolver::LookUpName(const ShardId& shard,
                                                                   const std::string& name,
                                                                   const MinPositions& bounds,
                                                                   TimePoint deadline) {
  BatchKey key(shard, std::nullopt, 0);
  if (const auto bound = bounds.find(GetShardNumber(shard.namespace_name()));
      bound != bounds.end()) {
    FollowerReplica* const replica = FindReplica(shard, bound->second);
    if (replica != nullptr && (!replica->IsBound(name) || replica->FindManifest(name) != nullptr)) {
      runtime_.Count<"follower.local_resolves">();
      co_return std::optional(replica->FindManifest(name));
    }
    key = {shard, bound->second.index(), bound->second.log_id()};
  }
  std::shared_ptr<Batch>& unsent = unsent_batches_[key];
  if (unsent == nullptr || unsent->request.lookup().entries_size() == kMaxLookupNameCount) {
    unsent = std::make_shared<Batch>();
    tasks_.Spawn(SendBatch(key, unsent));
  }
  const std::shared_ptr<Batch> batch = unsent;
  batch->deadline = std::max(batch->deadline, deadline);
  const FollowerPointer follower = followers_.Find(shard);
  PartPointer part = follower != nullptr && follower->state == Follower::State::kFollowing
                         ? follower->replica->FindManifest(name)
                         : nullptr;
  const int index = batch->request.lookup().entries_size();
  AddLookupEntry(name, part.get(), *batch->request.mutable_lookup());
  // At the batch's own deadline, its error names the cause.
  if (!co_await batch->reply.Wait(deadline) && deadline < batch->deadline) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while resolving {}", QuoteText(name));
  }
  co_await batch->reply.Wait();
  const Result<pb::Reply>& reply = batch->reply.Get();
  DEED_CO_RETURN_IF_ERROR(reply.status());
  if (index >= reply->lookup_results_size() ||
      reply->lookup_results(index).kind() == pb::LookupResult::DEFERRED) {
    co_return std::optional<PartPointer>();
  }
  const pb::LookupResult& result = reply->lookup_results(index);
  if (result.kind() == pb::LookupResult::PART) {
    pb::Part decoded;
    DEED_CO_RETURN_IF_ERROR(ParseMessage(result.part(), decoded));
    part = SerializePart(decoded);
  }
  runtime_.Count<"follower.confirmed_resolves">(result.kind() == pb::LookupResult::KNOWN ? 1 : 0);
  co_return std::optional(result.kind() == pb::LookupResult::ABSENT ? nullptr : std::move(part));
}

// It starts after the calls that are ready to run have added their names.
Task<> BatchResolver::SendBatch(BatchKey key, std::shared_ptr<Batch> batch) {
  if (const auto entry = unsent_batches_.find(key);
      entry != unsent_batches_.end() && entry->second == batch) {
    unsent_batches_.erase(entry);
  }
  runtime_.Count<"follower.lookup_requests">();
  const auto& [shard, min_index, log_id] = key;
  if (min_index) {
    pb::ShardPosition& position = *batch->request.mutable_lookup()->mutable_min_position();
    position.set_index(*min_index);
    position.set_log_id(log_id);
  }
  batch->request.set_namespace_name(shard.namespace_name());
  batch->request.mutable_lookup()->set_max_part_bytes(dependencies_.tuning.max_small_part_bytes);
  Result<pb::Reply> reply =
      co_await dependencies_.reader.Query(std::move(batch->request), batch->deadline);
  if (reply.ok()) {
    dependencies_.maps.Update(GetNamespaceOfShard(shard.namespace_name()), reply->shard().map());
  }
  batch->reply.Set(std::move(reply));
}

FollowerReplica* BatchResolver::FindReplica(const ShardId& shard,
                                            const pb::ShardPosition& bound) const {
  const pb::ShardMap& map =
      dependencies_.maps.Get(std::string(GetNamespaceOfShard(shard.namespace_name())));
  return followers_.FindReplica(shard, GetCurrentGeneration(map), bound);
}

ShardId BatchResolver::GetShard(const std::string& namespace_name, const std::string& name) const {
  const pb::ShardMap& map = dependencies_.maps.Get(namespace_name);
  return ShardId(
      GetShardName(namespace_name, GetShardOfName(map, GetCurrentGeneration(map), name)));
}

}  // namespace deed
