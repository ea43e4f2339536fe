#include "runtime/block_cache.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace deed {
namespace {

constexpr uint8_t kMaxHitCount = 3;
constexpr uint64_t kProbationDivisor = 10;
// A scan in ranges that are not aligned to blocks reads each block several times in a row.
constexpr Duration kCorrelatedHitPeriod = 1s;
// About 1 ms.
constexpr int kMaxEvictionStepCount = 2048;
constexpr Duration kExpiryInterval = 5s;

uint64_t GetChargedBytes(const BlockKey& key) {
  return key.size + BlockCache::kOverheadBytesPerBlock;
}

uint64_t GetFingerprint(const BlockKey& key) {
  return ParseBigEndian(ViewBytes(key.extent_hash).substr(0, sizeof(uint64_t))) + key.index;
}

}  // namespace

bool BlockCache::CopyBlock(const BlockKey& key, uint64_t offset, std::span<char> output,
                           TimePoint now) {
  DEED_CHECK(offset + output.size() <= key.size);
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || IsExpired(*found->second, now)) {
    return false;
  }
  const std::shared_ptr<Entry> entry = found->second;
  if (entry->hit_count < kMaxHitCount && now >= entry->request_time + kCorrelatedHitPeriod) {
    ++entry->hit_count;
  }
  lock.unlock();
  std::memcpy(output.data(), &entry->bytes[offset], output.size());
  return true;
}

void BlockCache::InsertBlock(const BlockKey& key, BlockBytes bytes, TimePoint request_time) {
  const auto entry = std::make_shared<Entry>();
  entry->key = key;
  entry->bytes = std::move(bytes);
  entry->request_time = request_time;
  const std::scoped_lock lock(mutex_);
  if (request_time <= max_expired_time_) {
    return;
  }
  bool is_in_main_queue = ghosts_.contains(GetFingerprint(key));
  if (const auto found = entries_.find(key); found != entries_.end()) {
    is_in_main_queue = found->second->is_in_main_queue;
    RemoveEntry(*found->second, /*keeps_ghost=*/false);
  }
  const uint64_t previous_bytes = GetUsedBytes();
  entries_.emplace(key, entry);
  insertion_order_.push_back(*entry);
  Enqueue(*entry, is_in_main_queue);
  // RunEviction frees any earlier excess, in batches.
  const uint64_t capacity_bytes = BorrowCapacity();
  while (GetUsedBytes() > std::max(capacity_bytes, previous_bytes)) {
    AdvanceQueues(capacity_bytes);
  }
}

void BlockCache::ExpireAll(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  max_expired_time_ = now;
}

Task<> BlockCache::RunEviction(Runtime& runtime) {
  while (true) {
    while (!EvictBatch(runtime.GetTime())) {
      co_await Sleep(runtime, 1ms);
    }
    co_await budget_->WaitForRecall(runtime.GetTime() + kExpiryInterval);
  }
}

uint64_t BlockCache::GetSizeBytes() const {
  const std::scoped_lock lock(mutex_);
  return GetUsedBytes();
}

bool BlockCache::EvictBatch(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const uint64_t capacity_bytes = BorrowCapacity();
  for (int step = 0; step < kMaxEvictionStepCount; ++step) {
    if (!insertion_order_.empty() && IsExpired(insertion_order_.front(), now)) {
      RemoveEntry(insertion_order_.front(), insertion_order_.front().is_in_main_queue);
    } else if (GetUsedBytes() > capacity_bytes) {
      AdvanceQueues(capacity_bytes);
    } else {
      budget_->RecordLoan(GetUsedBytes());
      return true;
    }
  }
  return false;
}

uint64_t BlockCache::BorrowCapacity() {
  return std::min(budget_->RecordLoan(GetUsedBytes()), options_.limit_bytes);
}

bool BlockCache::IsExpired(const Entry& entry, TimePoint now) const {
  return entry.request_time <= max_expired_time_ || now >= entry.request_time + options_.max_age;
}

void BlockCache::Enqueue(Entry& entry, bool is_in_main_queue) {
  entry.is_in_main_queue = is_in_main_queue;
  Queue& queue = is_in_main_queue ? main_ : probation_;
  queue.entries.push_back(entry);
  queue.size_bytes += GetChargedBytes(entry.key);
}

void BlockCache::Dequeue(Entry& entry) {
  Queue& queue = entry.is_in_main_queue ? main_ : probation_;
  queue.entries.erase(queue.entries.iterator_to(entry));
  queue.size_bytes -= GetChargedBytes(entry.key);
}

// Removes the oldest entry of one queue, or moves it to the end of the main queue.
void BlockCache::AdvanceQueues(uint64_t capacity_bytes) {
  const bool is_probation =
      main_.entries.empty() || probation_.size_bytes > capacity_bytes / kProbationDivisor;
  Entry& entry = (is_probation ? probation_ : main_).entries.front();
  if (entry.hit_count == 0) {
    RemoveEntry(entry, /*keeps_ghost=*/is_probation);
    return;
  }
  entry.hit_count = is_probation ? 0 : entry.hit_count - 1;
  Dequeue(entry);
  Enqueue(entry, /*is_in_main_queue=*/true);
}

void BlockCache::RemoveEntry(Entry& entry, bool keeps_ghost) {
  const BlockKey key = entry.key;
  Dequeue(entry);
  insertion_order_.erase(insertion_order_.iterator_to(entry));
  entries_.erase(key);
  if (!keeps_ghost || !ghosts_.insert(GetFingerprint(key)).second) {
    return;
  }
  ghost_order_.emplace_back(GetFingerprint(key), GetChargedBytes(key));
  ghost_bytes_ += GetChargedBytes(key);
  while (ghost_bytes_ > std::min(options_.limit_bytes, budget_->limit_bytes())) {
    ghosts_.erase(ghost_order_.front().first);
    ghost_bytes_ -= ghost_order_.front().second;
    ghost_order_.pop_front();
  }
}

}  // namespace deed
