#include "data/disk_cache.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "attempt/register.h"
#include "base/errors.h"
#include "base/logging.h"
#include "catalog/manifest.h"
#include "data/cached_blocks.h"
#include "format/collector.pb.h"
#include "format/keys.h"

namespace deed {
namespace {

// Raise it when the layout of the files changes. They then belong to another generation.
constexpr int kRegionLayoutVersion = 1;
constexpr Duration kErasurePollInterval = 5s;
// A slower read goes to the store, and so do all reads in the following period.
constexpr Duration kDiskReadTimeout = 500ms;
constexpr Duration kDiskBypassPeriod = 2s;
constexpr Duration kDiskWarningInterval = 10min;
// Further blocks are dropped. Only large reads wait for room, and not for a slower job than this.
constexpr Duration kMaxAwaitedJobDuration = 500ms;
constexpr uint64_t kMaxQueuedDiskBytes = uint64_t{64} << 20;
constexpr uint64_t kQueuedBytesPerRange = 256;
// A larger read gains little from the memory cache, since the kernel caches the files.
constexpr uint64_t kMaxPromotedBytes = uint64_t{256} << 10;

uint64_t ComputeGeneration(std::string_view pool_id, uint64_t erasure_id) {
  const Sha256Digest digest =
      ComputeSha256(fmt::format("{} {} {}", kRegionLayoutVersion, erasure_id, pool_id));
  return ParseBigEndian(ViewBytes(digest).substr(0, sizeof(uint64_t)));
}

std::vector<StoredBlock> SplitBatches(const std::vector<BlockBatch>& batches) {
  static_assert(kMaxRecordBytes == sizeof(BlockKey) + kStoredBlockBytes);
  std::vector<StoredBlock> blocks;
  for (const BlockBatch& batch : batches) {
    for (const BlockBatch::Range& source : batch.ranges) {
      VisitBlocks(source.range, [&](const BlockKey& key, uint64_t /*offset*/, uint64_t length) {
        const uint64_t offset =
            source.offset + key.index * kStoredBlockBytes - source.range.GetStoredBegin();
        blocks.push_back({key, batch.bytes.Subcord(offset, key.size + kChecksumBytes),
                          batch.is_read ? length : 0});
        return true;
      });
    }
  }
  return blocks;
}

// Runs on a thread of the disk.
struct DiskRead {
  void Run(RegionStore& store) {
    if (is_claimed) {
      return;
    }
    std::vector<BlockUse> blocks;
    for (const ReadSlice& slice : slices) {
      VisitBlocks(slice.range, [&](const BlockKey& key, uint64_t offset, uint64_t length) {
        blocks.push_back({key, length, /*starts_range=*/offset == slice.range.offset});
        return true;
      });
    }
    const FetchedRecords fetched = store.Fetch(blocks);
    if (is_claimed.exchange(true)) {
      return;
    }
    error_count = fetched.failed_read_count;
    std::erase_if(slices, [&](const ReadSlice& slice) {
      const bool is_hit = DecodeSlice(store, fetched, slice);
      hit_bytes += is_hit ? slice.output.size() : 0;
      return is_hit;
    });
  }

  bool DecodeSlice(RegionStore& store, const FetchedRecords& fetched, const ReadSlice& slice) {
    return VisitBlocks(slice.range, [&](const BlockKey& key, uint64_t offset, uint64_t length) {
      const auto record = fetched.records.find(key);
      if (record == fetched.records.end()) {
        return false;
      }
      const BlockRange range{key.extent_hash, slice.range.extent_size, offset, length};
      const std::span<char> output = slice.output.subspan(offset - slice.range.offset, length);
      const std::optional<Cord> block = ParseRecord(key, record->second);
      if (!block || !DecodeBlocks(range, *block, output).ok()) {
        store.RemoveBlock(key);
        ++error_count;
        return false;
      }
      if (memory_cache != nullptr) {
        InsertVerifiedBlocks(*memory_cache, range, *block, start_time);
      }
      return true;
    });
  }

  std::vector<ReadSlice> slices;  // Afterwards, the misses.
  std::shared_ptr<void> output_owner;
  std::shared_ptr<BlockCache> memory_cache;
  TimePoint start_time;
  // Whichever side sets it owns the outputs: the disk's thread after its I/O, or the node's thread
  // at its timeout. A late read thus cannot overwrite the bytes from the store (S189).
  std::atomic<bool> is_claimed = false;
  uint64_t hit_bytes = 0;
  uint64_t error_count = 0;
};

}  // namespace

DiskCache::DiskCache(PoolAccess& pool, std::unique_ptr<CacheDisk> disk, DiskOffloader offloader,
                     const DiskCacheOptions& options, std::shared_ptr<BlockCache> memory_cache)
    : pool_(pool),
      memory_cache_(std::move(memory_cache)),
      store_(std::make_shared<RegionStore>(std::move(disk), options)),
      offloader_(std::move(offloader)) {}

DiskCache::~DiskCache() {
  if (store_ != nullptr) {  // Closing the files may block.
    offloader_([store = std::move(store_)] {}, [] {});
  }
}

// Returns the future result of `work(RegionStore&)`.
template <typename Work>
auto DiskCache::StartJob(Work work) {
  using Value = std::invoke_result_t<Work, RegionStore&>;
  Future<Value> future;
  const auto value = std::make_shared<std::optional<Value>>();
  offloader_(
      [value, store = store_, work = std::move(work)]() mutable { value->emplace(work(*store)); },
      [value, future] { future.Set(std::move(value->value())); });
  return future;
}

Task<> DiskCache::Start(TimePoint deadline) {
  tasks_.Spawn(PollErasures());
  tasks_.Spawn(RunWriter());
  co_await changed_.WaitUntil([this] { return is_started_; }, deadline);
}

Task<> DiskCache::Close(TimePoint deadline) {
  is_synchronization_due_ = generation_.has_value();  // It saves the headers.
  changed_.NotifyAll();
  co_await changed_.WaitUntil(
      [this] { return !is_writer_busy_ && !is_synchronization_due_ && queue_.empty(); }, deadline);
  tasks_.CancelAll();
  served_generation_.reset();
  const Future<bool> is_closed;
  offloader_([store = std::move(store_)] {}, [is_closed] { is_closed.Set(true); });
  co_await is_closed.Wait(deadline);
}

Task<> DiskCache::CopySlices(RangeRequest& request, std::shared_ptr<void> output_owner,
                             TimePoint deadline) {
  const TimePoint now = runtime_.GetTime();
  if (!IsServing() || now < bypass_end_time_ || (overdue_read_ && !overdue_read_->IsReady())) {
    co_return;
  }
  const bool is_promoted = request.end - request.begin <= kMaxPromotedBytes;
  const auto read = std::make_shared<DiskRead>(request.slices, std::move(output_owner),
                                               is_promoted ? memory_cache_ : nullptr, now);
  const Future<bool> is_ended = StartJob([read](RegionStore& store) {
    read->Run(store);
    return true;
  });
  // The store gets at least half of the caller's time.
  if (!co_await is_ended.Wait(now + std::min(kDiskReadTimeout, (deadline - now) / 2)) &&
      !read->is_claimed.exchange(true)) {
    runtime_.Count<"disk_cache.timeouts">();
    overdue_read_ = is_ended;
    if (runtime_.GetTime() >= now + kDiskReadTimeout) {
      bypass_end_time_ = runtime_.GetTime() + kDiskBypassPeriod;
    }
    co_return;
  }
  co_await is_ended.Wait();  // The job has finished its I/O.
  runtime_.Count<"disk_cache.hit_bytes">(read->hit_bytes);
  runtime_.Count<"disk_cache.read_errors">(read->error_count);
  request.slices = std::move(read->slices);
  request.ShrinkToSlices();
}

bool DiskCache::IsQueueFull() const {
  return queued_bytes_ + writing_bytes_ >= kMaxQueuedDiskBytes;
}

Task<> DiskCache::WaitForQueue(TimePoint deadline) {
  const TimePoint end_time = runtime_.GetTime() + (deadline - runtime_.GetTime()) / 2;
  while (IsQueueFull()) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint wait_deadline =
        std::min(end_time, (is_writer_busy_ ? job_start_time_ : now) + kMaxAwaitedJobDuration);
    if (wait_deadline <= now || !co_await changed_.Wait(wait_deadline)) {
      break;
    }
  }
}

void DiskCache::InsertReply(const RangeRequest& request, Cord reply, Generation generation) {
  if (generation != generation_) {  // S187: an erasure may have deleted the object since then.
    return;
  }
  BlockBatch batch{.bytes = std::move(reply), .is_read = true};
  batch.ranges.reserve(request.slices.size());
  for (const ReadSlice& slice : request.slices) {
    batch.ranges.push_back({slice.range, slice.GetBegin() - request.begin});
  }
  Enqueue(std::move(batch));
}

// The offsets of the distinct extents rise, and a repeated extent has an earlier one.
void DiskCache::InsertObject(const HashedObject& object) {
  BlockBatch batch{.bytes = object.payload};
  for (const auto& [hash, offset] : object.layout.extents) {
    if (batch.ranges.empty() || offset > batch.ranges.back().offset) {
      batch.ranges.push_back({{.extent_hash = hash}, offset});
    }
  }
  uint64_t end_offset = object.payload.size();
  for (BlockBatch::Range& extent : std::views::reverse(batch.ranges)) {
    const uint64_t size = GetContentSize(std::exchange(end_offset, extent.offset) - extent.offset);
    extent.range.extent_size = extent.range.length = size;
  }
  Enqueue(std::move(batch));
}

void DiskCache::InsertInlinePart(const pb::Content& content, const Cord& bytes) {
  const Result<pb::FileList> files = DecodeFiles(content);
  DEED_CHECK(files.ok());
  BlockBatch batch{.bytes = bytes};
  for (const pb::File& file : files->files()) {
    for (const pb::Extent& extent : file.extents()) {
      const BlockRange range{CopyBytes<sizeof(Sha256Digest)>(extent.hash()), extent.size(), 0,
                             extent.size()};
      batch.ranges.push_back(
          {range, content.spans(static_cast<int>(extent.span_index())).offset() + extent.offset()});
    }
  }
  Enqueue(std::move(batch));
}

void DiskCache::Enqueue(BlockBatch batch) {
  if (!IsServing() || batch.ranges.empty()) {
    return;
  }
  if (IsQueueFull()) {
    runtime_.Count<"disk_cache.dropped_bytes">(batch.bytes.size());
    return;
  }
  queued_bytes_ += batch.bytes.size() + batch.ranges.size() * kQueuedBytesPerRange;
  queue_.push_back(std::move(batch));
  changed_.NotifyAll();
}

// S187: the files are served only in a generation that this process has read from the store. The
// poll is apart from the writer, which a stalled disk blocks.
Task<> DiskCache::PollErasures() {
  while (true) {
    const TimePoint next_time = runtime_.GetTime() + kErasurePollInterval;
    const Result<Revision<pb::CollectorState>> state =
        co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, next_time);
    const Generation generation =
        state.ok() ? ComputeGeneration(pool_.guard->pool_id(), state->value.finished_erasure_id())
                   : generation_;
    if (generation_ && generation != generation_) {
      runtime_.Count<"disk_cache.erasures">();
      queue_.clear();
      queued_bytes_ = 0;
      if (memory_cache_ != nullptr) {  // It may have received erased blocks from the disk.
        memory_cache_->ExpireAll(runtime_.GetTime());
      }
    }
    generation_ = generation;
    is_synchronization_due_ = generation_.has_value();
    changed_.NotifyAll();
    co_await SleepUntil(next_time);
  }
}

Task<> DiskCache::RunWriter() {
  while (true) {
    co_await changed_.WaitUntil([this] { return is_synchronization_due_ || !queue_.empty(); });
    is_writer_busy_ = true;
    job_start_time_ = runtime_.GetTime();
    co_await (std::exchange(is_synchronization_due_, false) ? Synchronize() : WriteQueue());
    is_writer_busy_ = false;
    changed_.NotifyAll();
  }
}

Task<> DiskCache::Synchronize() {
  const uint64_t generation = generation_.value();
  const auto [status, is_locked] =
      co_await StartJob([generation, now_ms = runtime_.GetWallTimeMs()](RegionStore& store) {
        Status result = store.Synchronize(generation, now_ms);
        return std::pair(std::move(result), store.is_locked());
      }).Take();
  served_generation_ = is_locked ? Generation(generation) : std::nullopt;
  is_started_ = true;
  if (!IsServing()) {
    queue_.clear();
    queued_bytes_ = 0;
  }
  ReportStatus(status);
}

Task<> DiskCache::WriteQueue() {
  writing_bytes_ = std::exchange(queued_bytes_, 0);
  const Result<uint64_t> size =
      co_await StartJob([batches = std::exchange(queue_, {}),
                         now_ms = runtime_.GetWallTimeMs()](RegionStore& store) {
        return store.Insert(SplitBatches(batches), now_ms);
      }).Take();
  writing_bytes_ = 0;
  runtime_.Count<"disk_cache.written_bytes">(size.ok() ? *size : 0);
  ReportStatus(size.status());
}

void DiskCache::ReportStatus(const Status& status) {
  if (status.ok()) {
    return;
  }
  runtime_.Count<"disk_cache.write_errors">();
  if (runtime_.GetTime() >= next_warning_time_) {
    next_warning_time_ = runtime_.GetTime() + kDiskWarningInterval;
    GetLogger().warn("the disk cache fails, so more reads go to the store: {}", status.message());
  }
}

}  // namespace deed
