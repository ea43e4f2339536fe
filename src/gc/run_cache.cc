#include "gc/run_cache.h"

#include <set>

#include "attempt/reader.h"
#include "gc/index_root.h"

namespace deed {
namespace {

constexpr int64_t kMetadataOffset = -1;
// The memory of an item's bookkeeping, or of a parsed block description.
constexpr size_t kItemOverheadBytes = 192;

}  // namespace

pb::RunMetadata::Block GetWholeBlock(const pb::Run& run) {
  pb::RunMetadata::Block block;
  block.set_lower_bound(run.lower_bound());
  block.set_upper_bound(run.upper_bound());
  block.set_size(run.payload_size());
  block.set_crc32c(run.payload_crc32c());
  return block;
}

Task<Result<std::string>> ReadRunBlock(PoolAccess& pool, pb::CollectorObject run,
                                       pb::RunMetadata::Block block, TimePoint deadline) {
  const std::string key = GetCollectorKey(run);
  if (block.size() == 0) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt run: the block at offset {} is empty",
                        key, block.offset());
  }
  const auto verify = [&](const GetReply& reply) {
    if (reply.body.size() == block.size() && ComputeCrc32c(reply.body) == block.crc32c()) {
      return Status();
    }
    return MakeError(StatusCode::kCorrupt, "corrupt run: the block at offset {} fails its checksum",
                     block.offset());
  };
  GetRequest request{key, ByteRange{block.offset(), block.size()}, TrafficClass::kBulk};
  const Result<GetReply> reply = co_await ReadVerified(pool, std::move(request), verify, deadline);
  DEED_CO_RETURN_IF_ERROR(RequireExistence(reply.status(), key));
  co_return std::string(reply->body);
}

Task<Result<RunCache::MetadataPointer>> RunCache::ReadBlockIndex(const pb::Run& run,
                                                                 TimePoint deadline) {
  if (const Item* item = Find({run.object().attempt_id(), kMetadataOffset})) {
    co_return item->metadata;
  }
  auto metadata = std::make_shared<pb::RunMetadata>();
  if (run.metadata_size() == 0) {
    *metadata->add_blocks() = GetWholeBlock(run);
  } else {
    DEED_CO_RETURN_IF_ERROR(co_await ReadCollectorMetadata(pool_, run.object(), ObjectKind::kRun,
                                                           run.metadata_size() + kTrailerBytes,
                                                           *metadata, deadline));
  }
  InsertMetadata(run, metadata);
  co_return MetadataPointer(std::move(metadata));
}

Task<Result<RunCache::BlockPointer>> RunCache::ReadBlock(const pb::Run& run,
                                                         const pb::RunMetadata::Block& block,
                                                         TimePoint deadline) {
  const Key key(run.object().attempt_id(), block.offset());
  if (const Item* item = Find(key)) {
    co_return item->block;
  }
  DEED_CO_ASSIGN_OR_RETURN(std::string bytes,
                           co_await ReadRunBlock(pool_, run.object(), block, deadline));
  auto pointer = std::make_shared<const std::string>(std::move(bytes));
  Insert({.partition = &read_blocks_, .key = key, .size = pointer->size(), .block = pointer});
  co_return pointer;
}

std::optional<std::string> RunCache::FindPayload(const pb::Run& run) {
  const Item* index = Find({run.object().attempt_id(), kMetadataOffset});
  if (index == nullptr) {
    return std::nullopt;
  }
  std::string payload;
  for (const pb::RunMetadata::Block& block : index->metadata->blocks()) {
    const Item* item = Find({run.object().attempt_id(), block.offset()});
    if (item == nullptr) {
      return std::nullopt;
    }
    payload += *item->block;
  }
  return payload;
}

void RunCache::InsertRun(const pb::Run& run, const pb::RunMetadata& metadata,
                         std::string_view payload) {
  auto copy = std::make_shared<pb::RunMetadata>(metadata);
  if (run.metadata_size() == 0) {
    *copy->add_blocks() = GetWholeBlock(run);
  }
  for (const pb::RunMetadata::Block& block : copy->blocks()) {
    Insert({.partition = &written_blocks_,
            .key = {run.object().attempt_id(), block.offset()},
            .size = block.size(),
            .block = std::make_shared<std::string>(payload.substr(block.offset(), block.size()))});
  }
  InsertMetadata(run, std::move(copy));
}

void RunCache::EraseRun(const pb::CollectorObject& object) {
  auto position = items_by_key_.lower_bound({object.attempt_id(), kMetadataOffset});
  while (position != items_by_key_.end() && position->first.first == object.attempt_id()) {
    position = Erase(position);
  }
}

void RunCache::RetainRuns(const google::protobuf::RepeatedPtrField<pb::Tier>& tiers) {
  std::set<std::string_view> attempt_ids;
  for (const pb::Tier& tier : tiers) {
    for (const pb::Run& run : tier.runs()) {
      attempt_ids.insert(run.object().attempt_id());
    }
  }
  for (auto position = items_by_key_.begin(); position != items_by_key_.end();) {
    position = attempt_ids.contains(position->first.first) ? std::next(position) : Erase(position);
  }
}

const RunCache::Item* RunCache::Find(const Key& key) {
  const auto position = items_by_key_.find(key);
  if (position == items_by_key_.end()) {
    return nullptr;
  }
  std::list<Item>& items = position->second->partition->items;
  items.splice(items.begin(), items, position->second);
  return &items.front();
}

void RunCache::InsertMetadata(const pb::Run& run, MetadataPointer metadata) {
  const size_t size = run.metadata_size() + kItemOverheadBytes * metadata->blocks_size();
  Insert({&metadata_, {run.object().attempt_id(), kMetadataOffset}, size, std::move(metadata)});
}

void RunCache::Insert(Item item) {
  if (items_by_key_.contains(item.key)) {
    return;
  }
  Partition& partition = *item.partition;
  item.size += kItemOverheadBytes;
  partition.used_bytes += item.size;
  partition.items.push_front(std::move(item));
  items_by_key_.emplace(partition.items.front().key, partition.items.begin());
  while (partition.used_bytes > capacity_bytes_ / 3) {
    Erase(items_by_key_.find(partition.items.back().key));
  }
}

RunCache::ItemMap::iterator RunCache::Erase(ItemMap::iterator position) {
  Partition& partition = *position->second->partition;
  partition.used_bytes -= position->second->size;
  partition.items.erase(position->second);
  return items_by_key_.erase(position);
}

}  // namespace deed
