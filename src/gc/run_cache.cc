#include "gc/run_cache.h"

#include <set>

#include "attempt/reader.h"
#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int64_t kMetadataOffset = -1;
// The memory of an item's bookkeeping, or of a parsed block description.
constexpr size_t kItemOverheadBytes = 192;
constexpr size_t kCapacityPerOfferedByte = 16;

pb::RunMetadata::Block GetWholeBlock(const pb::Run& run) {
  pb::RunMetadata::Block block;
  block.set_lower_bound(run.lower_bound());
  block.set_upper_bound(run.upper_bound());
  block.set_size(run.payload_size());
  block.set_crc32c(run.payload_crc32c());
  return block;
}

}  // namespace

Task<Result<std::string>> ReadRunBlocks(PoolAccess& pool, pb::CollectorObject run,
                                        std::vector<pb::RunMetadata::Block> blocks,
                                        TimePoint deadline) {
  const std::string key = GetCollectorKey(run);
  uint64_t size = 0;
  for (const pb::RunMetadata::Block& block : blocks) {
    size += block.size();
  }
  if (size == 0) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt run: a range of blocks is empty", key);
  }
  const auto verify = [&](const GetReply& reply) {
    size_t offset = 0;
    for (const pb::RunMetadata::Block& block : blocks) {
      if (reply.body.size() != size ||
          ComputeCrc32c(reply.body.Subcord(offset, block.size())) != block.crc32c()) {
        return MakeError(StatusCode::kCorrupt,
                         "corrupt run: the block at offset {} fails its checksum", block.offset());
      }
      offset += block.size();
    }
    return Status();
  };
  GetRequest request{key, ByteRange{blocks.front().offset(), size}, TrafficClass::kBulk};
  const Result<GetReply> reply = co_await ReadVerified(pool, std::move(request), verify, deadline);
  DEED_CO_RETURN_IF_ERROR(RequireExistence(reply.status(), key));
  co_return std::string(reply->body);
}

// After each round, all uploads of a node need the same new metadata at once.
Task<Result<RunCache::MetadataPointer>> RunCache::ReadBlockIndex(const pb::Run& run,
                                                                 TimePoint deadline) {
  const Key key(run.object().attempt_id(), kMetadataOffset);
  if (!items_by_key_.contains(key)) {
    const Future<Status> read =
        metadata_reads_.Join(key.first, [&] { return CacheMetadata(run, deadline); });
    if (co_await read.Wait(deadline)) {
      DEED_CO_RETURN_IF_ERROR(read.Get());
    }
  }
  const Item* item = Find(key);
  if (item != nullptr) {
    co_return item->metadata;
  }
  co_return co_await LoadMetadata(run, deadline);
}

Task<Status> RunCache::CacheMetadata(pb::Run run, TimePoint deadline) {
  co_return (co_await LoadMetadata(std::move(run), deadline)).status();
}

Task<Result<RunCache::MetadataPointer>> RunCache::LoadMetadata(pb::Run run, TimePoint deadline) {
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

Task<Result<Chunk>> RunCache::ReadBlock(const pb::Run& run, const pb::RunMetadata::Block& block,
                                        TimePoint deadline) {
  const Key key(run.object().attempt_id(), block.offset());
  if (const Item* item = Find(key)) {
    co_return item->block;
  }
  DEED_CO_ASSIGN_OR_RETURN(std::string bytes,
                           co_await ReadRunBlocks(pool_, run.object(), {block}, deadline));
  auto pointer = std::make_shared<const std::string>(std::move(bytes));
  Insert({.partition = &blocks_, .key = key, .size = pointer->size(), .block = pointer});
  co_return pointer;
}

Task<Result<Chunk>> RunCache::ReadPayload(pb::Run run, TimePoint deadline) {
  std::optional<std::string> payload = FindPayload(run);
  if (payload) {
    pool_.runtime.Count<"gc.cached_runs_read">();
  } else {
    DEED_CO_ASSIGN_OR_RETURN(
        payload, co_await ReadRunBlocks(pool_, run.object(), {GetWholeBlock(run)}, deadline));
  }
  co_return Chunk(std::make_shared<std::string>(*std::move(payload)));
}

Task<Result<std::vector<IndexEntry>>> RunCache::ReadEntries(pb::Run run, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Chunk payload, co_await ReadPayload(run, deadline));
  auto decode = [run, payload]() -> Result<std::vector<IndexEntry>> {
    std::vector<IndexEntry> entries;
    RunCursor cursor(*payload);
    while (cursor.Advance()) {
      entries.push_back(cursor.entry());
    }
    if (cursor.is_malformed() || entries.size() != run.entry_count()) {
      return MakeMalformedRunError(run);
    }
    return entries;
  };
  co_return co_await RunOnWorker(pool_.runtime, std::move(decode));
}

size_t RunCache::EstimateSearchBytes(const pb::Run& run) {
  return run.metadata_size() == 0 ? run.payload_size()
                                  : run.metadata_size() + kItemOverheadBytes * run.payload_size() /
                                                              IndexTuning().block_bytes;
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

void RunCache::OfferRun(const pb::Run& run, const pb::RunMetadata& metadata,
                        std::string_view payload) {
  if (payload.size() * kCapacityPerOfferedByte > capacity_bytes_) {
    return;
  }
  auto copy = std::make_shared<pb::RunMetadata>(metadata);
  if (run.metadata_size() == 0) {
    *copy->add_blocks() = GetWholeBlock(run);
  }
  for (const pb::RunMetadata::Block& block : copy->blocks()) {
    Insert({.partition = &blocks_,
            .key = {run.object().attempt_id(), block.offset()},
            .size = block.size(),
            .block = std::make_shared<std::string>(payload.substr(block.offset(), block.size()))});
  }
  InsertMetadata(run, std::move(copy));
}

void RunCache::RetainRuns(const pb::IndexRoot& root) {
  std::set<std::string> attempt_ids;
  for (const pb::CollectorObject& object : GetNamedObjects(root)) {
    attempt_ids.insert(object.attempt_id());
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
  while (partition.used_bytes > capacity_bytes_ / 2) {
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
