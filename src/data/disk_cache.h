// A persistent cache of verified blocks, keyed by content. See journal/disk-cache.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "data/object_encoding.h"
#include "data/request_plan.h"
#include "runtime/condition.h"
#include "runtime/region_store.h"
#include "runtime/task_scope.h"

namespace deed {

// Verified blocks that the cache may store.
struct BlockBatch {
  struct Range {
    BlockRange range;
    uint64_t offset = 0;  // Of its first stored block in `bytes`.
  };

  Cord bytes;
  std::vector<Range> ranges = {};
  bool is_read = false;  // Otherwise the node has written them.
};

// The side of a RegionStore on the node's thread, which never waits for the disk or for that
// store's mutex. No failure of the disk fails a call (S189).
class DiskCache {
 public:
  // Identifies the pool, and the erasures that it has finished. Unset until `gc/state` is read.
  using Generation = std::optional<uint64_t>;

  // `memory_cache` may be null. It receives the blocks of small reads, and follows the erasures.
  DiskCache(PoolAccess& pool, std::unique_ptr<CacheDisk> disk, DiskOffloader offloader,
            const DiskCacheOptions& options, std::shared_ptr<BlockCache> memory_cache);
  DiskCache(const DiskCache&) = delete;
  DiskCache& operator=(const DiskCache&) = delete;
  ~DiskCache();

  // Returns once the files are loaded or have failed to load, or at `deadline`. Until then, every
  // read is a miss.
  Task<> Start(TimePoint deadline);

  // Returns once the queued blocks are written and the directory is unlocked, or at `deadline`.
  Task<> Close(TimePoint deadline);

  // Copies the wholly stored slices of `request` to their outputs, and shrinks it to the others.
  // `output_owner` keeps the outputs valid after a cancellation.
  Task<> CopySlices(RangeRequest& request, std::shared_ptr<void> output_owner, TimePoint deadline);

  // Returns once the queue of writes has room, unless the disk is slow. A scan that calls it
  // cannot outrun a healthy disk, so all of its blocks are cached.
  Task<> WaitForQueue(TimePoint deadline);

  // `reply` is the verified reply to `request`, which was sent in `generation`.
  void InsertReply(const RangeRequest& request, Cord reply, Generation generation);

  // These take the bytes that the node writes.
  void InsertObject(const HashedObject& object);
  void InsertInlinePart(const pb::Content& content, const Cord& bytes);

  Generation generation() const { return generation_; }

 private:
  bool IsServing() const { return generation_ && served_generation_ == generation_; }
  bool IsQueueFull() const;
  void Enqueue(BlockBatch batch);
  template <typename Work>
  auto StartJob(Work work);
  Task<> PollErasures();
  Task<> RunWriter();
  Task<> Synchronize();
  Task<> WriteQueue();
  void ReportStatus(const Status& status);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const std::shared_ptr<BlockCache> memory_cache_;
  std::shared_ptr<RegionStore> store_;  // Null after Close.
  DiskOffloader offloader_;

  Generation generation_;
  Generation served_generation_;  // That of the loaded files.
  bool is_started_ = false;
  bool is_synchronization_due_ = false;
  bool is_writer_busy_ = false;
  TimePoint job_start_time_;  // Of the writer.
  std::vector<BlockBatch> queue_;
  uint64_t queued_bytes_ = 0;
  uint64_t writing_bytes_ = 0;
  // Reads bypass the disk until this time, and while `overdue_read_` is not set.
  TimePoint bypass_end_time_ = TimePoint::min();
  std::optional<Future<bool>> overdue_read_;
  TimePoint next_warning_time_ = TimePoint::min();
  Condition changed_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
