// Verified reads of extents at known locations.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "data/request_plan.h"
#include "data/semaphore.h"
#include "data/transfer_queue.h"
#include "format/records.pb.h"

namespace deed {

class DamagedBlobs;
class DiskCache;

// Fails with kCorrupt unless `extent` lies within one of `spans` that names an object.
Result<LocatedExtent> LocateExtent(const pb::Extent& extent,
                                   const google::protobuf::RepeatedPtrField<pb::Span>& spans);

// The objects that a read has found missing, with their errors.
using MissingObjects = std::map<ObjectId, Status>;

// A call with more ranges is planned on a worker thread, so that it does not delay commits.
inline constexpr size_t kMaxLoopRangeCount = 512;

// The most extents, besides the first of each range, whose reads a call plans at a time.
inline constexpr uint64_t kMaxExtraExtentsPerSlice = uint64_t{1} << 16;

// The outputs of one read call. They count against the reader's memory bound until this is
// destroyed. A worker thread may still write to them after a read that failed or was cancelled, so
// it shares their ownership, and they must not be used again.
struct ReadBuffers {
  std::shared_ptr<std::vector<std::string>> outputs;
  Semaphore::Permit permit;
  TransferQueue::Entry* entry = nullptr;  // If set, it observes the requests that fill the outputs.
};

inline std::string AllocateUninitialized(size_t size) {
  std::string bytes;
  bytes.resize_and_overwrite(size, [size](char* /*bytes*/, size_t /*capacity*/) { return size; });
  return bytes;
}

// Bounds the memory of all the reads that share it. It must outlive its Tasks and ReadBuffers.
class ExtentReader {
 public:
  static constexpr uint64_t kDefaultMaxSmallReplyBytes = uint64_t{256} << 10;

  // `memory_scale` multiplies the limits of its memory. A reply above `max_small_reply_bytes` is
  // verified and copied on a worker thread, so that it does not delay commits.
  explicit ExtentReader(PoolAccess& pool,
                        uint64_t max_small_reply_bytes = kDefaultMaxSmallReplyBytes,
                        double memory_scale = 1);

  // Waits for memory, and returns one uninitialized string of each size. Fails with kOverloaded at
  // `deadline`.
  Task<Result<ReadBuffers>> AllocateBuffers(std::vector<uint64_t> sizes, TimePoint deadline);

  // Waits for the memory to plan the reads of `extent_count` extents. Fails like AllocateBuffers.
  Task<Result<Semaphore::Permit>> AdmitExtents(uint64_t extent_count, TimePoint deadline);

  // Fills the outputs, which lie in `buffers`, with checksummed bytes, except those in the missing
  // objects that it returns. Nearby reads of one object share a request, and a long read takes
  // several in parallel. Fails with kCorrupt if a block fails repeatedly; the outputs are then
  // unspecified.
  Task<Result<MissingObjects>> ReadRanges(std::vector<ExtentRead> reads, const ReadBuffers& buffers,
                                          TimePoint deadline);

  // Returns the content of each extent, and also verifies its SHA-256. The caller bounds the total
  // size. ExtentBuilder restores the stored form. It bypasses the caches. Errors are those of
  // ReadRanges, and kMissingObject. `entry` is as in ReadBuffers.
  Task<Result<std::vector<std::string>>> ReadExtents(std::vector<LocatedExtent> extents,
                                                     TimePoint deadline,
                                                     TransferQueue::Entry* entry = nullptr);

  // `damaged_blobs` receives the errors of ReportDamage, and must outlive the reads.
  void SetDamagedBlobs(DamagedBlobs& damaged_blobs) { damaged_blobs_ = &damaged_blobs; }

  // ReadRanges then uses and fills `cache`. Call it before the first read.
  void SetCache(std::shared_ptr<BlockCache> cache) { cache_ = std::move(cache); }

  // The same for the blocks that the first cache lacks. `disk_cache` must outlive the reads.
  void SetDiskCache(DiskCache& disk_cache) { disk_cache_ = &disk_cache; }

  // Reports the final status of a read, which tells a lost object from a collected one (S31).
  Status ReportDamage(Status status);

  Runtime& runtime() const { return pool_.runtime; }

 private:
  // Serves `request` from the disk cache as far as possible, and coalesces the rest.
  Task<Status> ServeRequest(RangeRequest& request, const ReadBuffers& buffers, TimePoint deadline);
  // Serves `request` from the cache if the running requests bring all its blocks, or else sends it.
  Task<Status> CoalesceRequest(RangeRequest& request, const ReadBuffers& buffers,
                               TimePoint deadline);
  // Waits for the running requests that have blocks of `request`, unless some block has none.
  // Returns false in that case.
  Task<Result<bool>> WaitForPendingBlocks(const RangeRequest& request, TimePoint deadline);
  // Inserts the verified blocks into the caches if `fills_caches`.
  Task<Status> SendRequest(const RangeRequest& request, const ReadBuffers& buffers,
                           bool fills_caches, TimePoint deadline);

  PoolAccess& pool_;
  const uint64_t max_small_reply_bytes_;
  DamagedBlobs* damaged_blobs_ = nullptr;
  std::shared_ptr<BlockCache> cache_;
  DiskCache* disk_cache_ = nullptr;
  // The blocks of the running requests. Each future is set when its request ends or is cancelled.
  absl::flat_hash_map<BlockKey, Future<bool>> pending_blocks_;
  // Small calls and requests have their own bounds, so that they never queue behind large ones.
  Semaphore small_output_bytes_;
  Semaphore large_output_bytes_;
  Semaphore small_reply_bytes_;
  Semaphore large_reply_bytes_;
  Semaphore plan_bytes_;
};

}  // namespace deed
