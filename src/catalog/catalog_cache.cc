#include "catalog/catalog_cache.h"

#include "sorted/bloom_filter.h"

namespace deed {
namespace {

constexpr size_t kCacheEntryOverheadBytes = 192;

}  // namespace

CatalogBlockId GetCatalogBlockId(const pb::CatalogRun& run, const RunRange& range) {
  const pb::Span& copy = run.copies(0);
  return {HashFilterKey(copy.object_id()), copy.offset() + range.offset, range.crc32c};
}

CatalogBlock CatalogCache::FindBlock(const CatalogBlockId& id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) {
    return {};
  }
  Queue& queue = GetQueue(entry->second->block);
  queue.splice(queue.begin(), queue, entry->second);
  return entry->second->block;
}

void CatalogCache::InsertBlock(const CatalogBlockId& id, CatalogBlock block) {
  EraseBlock(id);
  const size_t size_bytes =
      kCacheEntryOverheadBytes +
      (block.index != nullptr ? block.index->GetMemoryBytes() : block.entries->GetMemoryBytes());
  size_bytes_ += size_bytes;
  index_bytes_ += block.index != nullptr ? size_bytes : 0;
  Queue& queue = GetQueue(block);
  queue.push_front({id, std::move(block), size_bytes});
  entries_.emplace(id, queue.begin());
  while (size_bytes_ > limit_bytes_) {
    // The indexes of shards that have left the node must not displace all other blocks.
    const bool evicts_index = blocks_.empty() || index_bytes_ > limit_bytes_ - limit_bytes_ / 4;
    EraseBlock((evicts_index ? indexes_ : blocks_).back().id);
  }
}

void CatalogCache::EraseRun(const pb::CatalogRun& run) {
  const CatalogBlockId index_id = GetCatalogBlockId(run, GetIndexRange(run));
  const SortedRunIndexPointer index = FindBlock(index_id).index;
  for (size_t section = 0; index != nullptr && section < index->section_count(); ++section) {
    for (const BlockDescriptor& block : index->GetBlocks(section)) {
      EraseBlock(GetCatalogBlockId(run, block.range));
    }
  }
  EraseBlock(index_id);
}

void CatalogCache::EraseBlock(CatalogBlockId id) {
  if (const auto node = entries_.extract(id)) {
    const Queue::iterator entry = node.mapped();
    size_bytes_ -= entry->size_bytes;
    index_bytes_ -= entry->block.index != nullptr ? entry->size_bytes : 0;
    GetQueue(entry->block).erase(entry);
  }
}

}  // namespace deed
