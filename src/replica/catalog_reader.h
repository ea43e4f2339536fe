#pragma once

#include <functional>
#include <map>
#include <vector>

#include "attempt/pool_access.h"
#include "catalog/part_cursor.h"
#include "data/semaphore.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Reads the blocks of catalog runs, and caches them. Concurrent callers share their reads.
class CatalogReader {
 public:
  CatalogReader(PoolAccess& pool, size_t cache_bytes);

  // Pins the missing blocks of `blocks`, which is complete afterwards. Fails with kMissingObject if
  // the store has no copy of a run. That proves nothing (S114), since a compaction may have
  // replaced the run: the caller brings its state up to date and searches again. If `blocks` then
  // lacks the same run, the error is kCorrupt.
  Task<Status> ReadMissingBlocks(BlockSet& blocks, TimePoint deadline);

  // Calls `visit` with the selected parts of `table` in name order, a batch at a time. Needs
  // bounded memory. An error of `visit` ends the scan. For kMissingObject, see above.
  using BatchVisitor = std::function<Task<Status>(std::vector<PartPointer>)>;
  Task<Status> ScanParts(PartTable table, PartScanOptions options, BatchVisitor visit,
                         TimePoint deadline, std::string start_after = {});

  // The same, for a caller that needs all parts at once.
  Task<Result<std::vector<PartPointer>>> ReadParts(PartTable table, PartScanOptions options,
                                                   TimePoint deadline);

  CatalogCache& cache() { return cache_; }

 private:
  // Adjacent blocks of one run.
  using Extent = std::vector<BlockSet::MissingBlock>;
  using ExtentKey = std::pair<CatalogBlockId, size_t>;  // The first block, and the count.
  using ExtentResult = Result<std::vector<CatalogBlock>>;

  std::vector<Extent> PinCachedBlocks(BlockSet& blocks);
  Future<ExtentResult> StartRead(const Extent& extent, bool is_for_scan);
  Task<ExtentResult> ReadAndCache(Extent extent, ExtentKey key, bool is_for_scan);
  Task<Result<Cord>> ReadAnyCopy(const Extent& extent, TimePoint deadline);

  PoolAccess& pool_;
  CatalogCache cache_;
  std::map<ExtentKey, Future<ExtentResult>> pending_reads_;
  Semaphore read_bytes_;
  TaskScope reads_;
};

}  // namespace deed
