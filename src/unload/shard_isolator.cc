#include "unload/shard_isolator.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/offload.h"

namespace deed {
namespace {

// The batches of all shards that are in memory at once.
constexpr uint64_t kMaxBatchCount = 4;
// Decoding this many bytes of manifests takes about a millisecond.
constexpr size_t kMaxInlineManifestBytes = size_t{32} << 10;

// Returns the parts with a span in an object for which `is_selected` holds.
std::vector<PartReference> FindReferences(const ShardLeader& shard,
                                          absl::FunctionRef<bool(std::string_view)> is_selected) {
  std::vector<PartReference> references;
  for (const auto& [name, part] : shard.state().parts()) {
    if (std::ranges::any_of(part->GetSpans(), is_selected, &SpanFields::object_id)) {
      references.push_back({shard.namespace_name(), part, shard.MayBeInSnapshot(*part)});
    }
  }
  return references;
}

UsageMap MeasureUnfilledObjects(const std::vector<PartReference>& references) {
  std::vector<std::string> object_ids;
  for (const PartReference& reference : references) {
    for (const SpanFields& span : reference.part->GetSpans()) {
      if (MayHoldSeveralExtents(span.object_id)) {
        object_ids.emplace_back(span.object_id);
      }
    }
  }
  UsageMap usages = MeasureUsage(object_ids, references);
  std::erase_if(usages, [](const auto& entry) { return !MayKeepRemovedData(entry.second); });
  return usages;
}

}  // namespace

ShardIsolator::ShardIsolator(PoolAccess& pool, const RepackTuning& tuning, LogSession& session,
                             EpochTracker& epochs, HoldTable& holds, ReferenceSource& references)
    : runtime_(pool.runtime),
      batch_bytes_(tuning.batch_bytes),
      relocator_(pool, tuning, session, epochs, holds, references),
      copied_bytes_(kMaxBatchCount * batch_bytes_) {}

Task<bool> ShardIsolator::IsolateShard(const ShardLeader& shard) {
  if (!(co_await MoveObjects(shard, co_await MeasureSharedObjects(shard))).ok()) {
    co_return false;
  }
  // A record that is appended during the measurement may have the position of an earlier one.
  const uint64_t change_count = shard.change_count();
  co_return (co_await MeasureSharedObjects(shard)).empty() && shard.change_count() == change_count;
}

Task<UsageMap> ShardIsolator::MeasureSharedObjects(const ShardLeader& shard) {
  return RunOnWorkerIf(shard.state().part_table().serialized_bytes() > kMaxInlineManifestBytes,
                       runtime_, [references = FindReferences(shard, MayHoldSeveralExtents)] {
                         return MeasureUnfilledObjects(references);
                       });
}

Task<Status> ShardIsolator::MoveObjects(const ShardLeader& shard, UsageMap usages) {
  while (!usages.empty()) {
    UsageMap batch;
    uint64_t used_bytes = 0;
    while (!usages.empty() && used_bytes < batch_bytes_) {
      used_bytes += batch.insert(usages.extract(usages.begin())).position->second.used_bytes;
    }
    const auto permit = co_await copied_bytes_.Acquire(used_bytes);
    const auto is_in_batch = [&](std::string_view id) { return batch.contains(std::string(id)); };
    DEED_CO_RETURN_IF_ERROR(
        co_await relocator_.MoveObjects(batch, [&] { return FindReferences(shard, is_in_batch); }));
  }
  co_return Status();
}

}  // namespace deed
