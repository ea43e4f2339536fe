// A bounded cache of immutable blocks, keyed by content. See journal/block-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "runtime/hash.h"
#include "runtime/memory_budget.h"

namespace deed {

struct BlockKey {
  bool operator==(const BlockKey&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const BlockKey& key) {
    return State::combine(std::move(state), key.extent_hash, key.index, key.size);
  }

  Sha256Digest extent_hash{};
  uint32_t index = 0;  // Within the extent.
  uint32_t size = 0;   // Of the block's content.
};

struct BlockCacheOptions {
  uint64_t limit_bytes = 0;
  // A block expires this long after its store request was sent, which bounds how long removed
  // bytes outlive their object (S35).
  Duration max_age = 5min;
};

// Evicts by S3-FIFO: a new block enters a probationary queue, and moves to the main queue only if
// it is read again, so a scan cannot displace the main queue. Thread-safe.
class BlockCache {
 public:
  using BlockBytes = std::unique_ptr<char[]>;  // NOLINT(modernize-avoid-c-arrays)

  // The entry, its slot in the index, and the record of one eviction.
  static constexpr uint64_t kOverheadBytesPerBlock = 288;

  // The cache uses only bytes of `budget` that no request has reserved.
  BlockCache(const BlockCacheOptions& options, std::shared_ptr<MemoryBudget> budget)
      : options_(options), budget_(std::move(budget)) {}

  // Copies the block's bytes from `offset` to `output`. Returns false for a miss.
  bool CopyBlock(const BlockKey& key, uint64_t offset, std::span<char> output, TimePoint now);

  // `bytes` has `key.size` verified bytes, from a request that was sent at `request_time` or later.
  void InsertBlock(const BlockKey& key, BlockBytes bytes, TimePoint request_time);

  // Expires every block that was requested up to `now`, even if it is inserted later.
  void ExpireAll(TimePoint now);

  // Frees expired blocks, and those that the budget no longer allows, for ever. Run it on the
  // budget's thread.
  Task<> RunEviction(Runtime& runtime);

  uint64_t GetSizeBytes() const;

  // The bytes that reads have returned from the cache. Their callers count them.
  void AddHitBytes(uint64_t size) { hit_bytes_ += size; }
  uint64_t hit_bytes() const { return hit_bytes_; }

 private:
  using QueueHook = boost::intrusive::list_base_hook<boost::intrusive::tag<struct QueueTag>>;
  using AgeHook = boost::intrusive::list_base_hook<boost::intrusive::tag<struct AgeTag>>;

  struct Entry : QueueHook, AgeHook {
    BlockKey key;
    BlockBytes bytes;
    TimePoint request_time;
    uint8_t hit_count = 0;
    bool is_in_main_queue = false;
  };

  struct Queue {
    boost::intrusive::list<Entry, boost::intrusive::base_hook<QueueHook>> entries;
    uint64_t size_bytes = 0;
  };

  // Frees a bounded number of blocks. Returns false if more must be freed.
  bool EvictBatch(TimePoint now);

  // These require `mutex_`.
  uint64_t GetUsedBytes() const { return probation_.size_bytes + main_.size_bytes; }
  uint64_t BorrowCapacity();
  bool IsExpired(const Entry& entry, TimePoint now) const;
  void Enqueue(Entry& entry, bool is_in_main_queue);
  void Dequeue(Entry& entry);
  void AdvanceQueues(uint64_t capacity_bytes);
  void RemoveEntry(Entry& entry, bool keeps_ghost);

  const BlockCacheOptions options_;
  const std::shared_ptr<MemoryBudget> budget_;
  std::atomic<uint64_t> hit_bytes_ = 0;

  mutable std::mutex mutex_;
  // A reader copies outside the lock, so it shares the ownership of the entry.
  absl::flat_hash_map<BlockKey, std::shared_ptr<Entry>> entries_;
  Queue probation_;
  Queue main_;
  boost::intrusive::list<Entry, boost::intrusive::base_hook<AgeHook>> insertion_order_;
  TimePoint max_expired_time_ = TimePoint::min();
  // The fingerprints of recently removed blocks, which return directly to the main queue.
  absl::flat_hash_set<uint64_t> ghosts_;
  std::deque<std::pair<uint64_t, uint64_t>> ghost_order_;  // Fingerprint and charged bytes.
  uint64_t ghost_bytes_ = 0;
};

}  // namespace deed
