#include "runtime/region_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// Each has a descriptor, and the last one of each queue is only partly used.
constexpr uint64_t kRegionCount = 64;
constexpr uint64_t kProbationRegionDivisor = 10;

uint64_t SumCapacities(const auto& regions) {
  return std::transform_reduce(
      regions.begin(), regions.end(), uint64_t{0}, std::plus(),
      [](const auto& region) { return region.file.name().capacity_bytes; });
}

void KeepFirstError(Status status, Status& first_error) {
  if (first_error.ok()) {
    first_error = std::move(status);
  }
}

}  // namespace

Status RegionStore::Synchronize(uint64_t generation, uint64_t now_ms) {
  generation_ = generation;
  const Status lock_status = disk_->Lock();
  const auto sizes = lock_status.ok() ? disk_->ListFiles() : lock_status;
  is_locked_ = sizes.ok();
  ForgetRegions([&](const RegionFile& file) {
    return !is_locked_ || !IsUsable(file.name(), now_ms) ||
           (file.file() != nullptr && !sizes->contains(file.name().ToString()));
  });
  DEED_RETURN_IF_ERROR(sizes.status());

  std::set<std::string> loaded_names;
  for (const RegionQueue* queue : {&probation_, &main_}) {
    for (const Region& region : *queue) {
      loaded_names.insert(region.file.name().ToString());
    }
  }
  Status error;
  for (const auto& [text, size] : *sizes) {
    if (const std::optional<RegionName> name = RegionName::Parse(text);
        name && !loaded_names.contains(text)) {
      next_sequence_ = std::max(next_sequence_, name->sequence + 1);
      KeepFirstError(IsUsable(*name, now_ms) ? LoadRegion(*name, size) : disk_->RemoveFile(text),
                     error);
    }
  }
  KeepFirstError(EvictDownTo(options_.limit_bytes), error);
  KeepFirstError(SaveHeaders(), error);
  return error;
}

// A clock that was far ahead at the creation must not keep the file for ever.
bool RegionStore::IsUsable(const RegionName& name, uint64_t now_ms) const {
  const uint64_t age_ms =
      std::max(now_ms, name.creation_time_ms) - std::min(now_ms, name.creation_time_ms);
  return name.generation == generation_ && std::cmp_less(age_ms, options_.max_age / 1ms) &&
         name.capacity_bytes <= options_.limit_bytes;
}

template <typename Predicate>
void RegionStore::ForgetRegions(Predicate predicate) {
  for (RegionQueue* queue : {&probation_, &main_, &ghosts_}) {
    queue->remove_if([&](const Region& region) {
      const bool is_forgotten = predicate(region.file);
      if (is_forgotten) {
        UnindexEntries(region);
      }
      return is_forgotten;
    });
  }
}

// Removes a file that it cannot read, since the limit would not count it.
Status RegionStore::LoadRegion(const RegionName& name, uint64_t file_size) {
  const Result<std::shared_ptr<CacheFile>> opened = disk_->OpenFile(name.ToString());
  RegionFile file(name, opened.ok() ? *opened : nullptr);
  if (Status status = opened.ok() ? file.Load(file_size) : opened.status(); !status.ok()) {
    std::ignore = disk_->RemoveFile(name.ToString());
    return status;
  }
  const RegionHeader header = file.header();
  RegionQueue& queue = header.is_in_main_queue != 0 ? main_ : probation_;
  IndexEntries(queue.emplace_back(std::move(file)), 0, header.read_bytes);
  return {};
}

Status RegionStore::SaveHeaders() {
  for (RegionQueue* queue : {&probation_, &main_}) {
    for (Region& region : *queue) {
      std::unique_lock lock(mutex_);
      const RegionHeader header{region.read_bytes, queue == &main_ ? 1U : 0U};
      lock.unlock();
      DEED_RETURN_IF_ERROR(region.file.SaveHeader(header));
    }
  }
  return {};
}

Result<uint64_t> RegionStore::Insert(std::vector<StoredBlock> blocks, uint64_t now_ms) {
  DEED_CHECK(is_locked_);
  const auto [probationary, reused] = SelectNewBlocks(std::move(blocks));
  Status status = AppendBlocks(reused, main_, now_ms);
  if (status.ok()) {
    status = AppendBlocks(probationary, probation_, now_ms);
  }
  // Other programs have taken the space, so newer blocks can only replace older ones.
  const uint64_t capacity_bytes = SumCapacities(probation_) + SumCapacities(main_);
  if (status.code() == StatusCode::kOverloaded && capacity_bytes > 0) {
    std::ignore = EvictDownTo(capacity_bytes - 1);
  }
  DEED_RETURN_IF_ERROR(status);
  uint64_t size = 0;
  for (const auto* list : {&probationary, &reused}) {
    for (const StoredBlock& block : *list) {
      size += block.key.size;
    }
  }
  return size;
}

bool RegionStore::IsStored(const BlockKey& key) const {
  const auto location = locations_.find(ComputeFingerprint(key));
  return location != locations_.end() && location->second.region->file.file() != nullptr;
}

std::array<std::vector<StoredBlock>, 2> RegionStore::SelectNewBlocks(
    std::vector<StoredBlock> blocks) {
  std::array<std::vector<StoredBlock>, 2> lists;
  absl::flat_hash_set<uint64_t> fingerprints;
  for (StoredBlock& block : blocks) {
    const uint64_t fingerprint = ComputeFingerprint(block.key);
    const std::scoped_lock lock(mutex_);
    if (!IsStored(block.key) && fingerprints.insert(fingerprint).second) {
      const bool is_reused = block.read_bytes > 0 && locations_.contains(fingerprint);
      lists[is_reused ? 1 : 0].push_back(std::move(block));
    }
  }
  return lists;
}

Status RegionStore::AppendBlocks(std::span<const StoredBlock> blocks, RegionQueue& queue,
                                 uint64_t now_ms) {
  while (!blocks.empty()) {
    DEED_ASSIGN_OR_RETURN(Region * region, FindOrCreateRegion(blocks.front(), queue, now_ms));
    const size_t first_index = region->file.entries().size();
    const auto fitting = blocks.first(region->file.CountFittingBlocks(blocks));
    DEED_CHECK(!fitting.empty());
    DEED_RETURN_IF_ERROR(region->file.Append(fitting));
    IndexEntries(*region, first_index,
                 std::transform_reduce(fitting.begin(), fitting.end(), uint64_t{0}, std::plus(),
                                       std::mem_fn(&StoredBlock::read_bytes)));
    blocks = blocks.subspan(fitting.size());
  }
  return {};
}

// It also continues a file of an earlier process, or many short processes would leave only
// nearly empty files.
Result<RegionStore::Region*> RegionStore::FindOrCreateRegion(const StoredBlock& block,
                                                             RegionQueue& queue, uint64_t now_ms) {
  for (Region& region : queue | std::views::reverse) {
    if (region.file.CountFittingBlocks({&block, 1}) > 0) {
      return &region;
    }
  }
  const RegionName name{generation_, next_sequence_++, now_ms,
                        std::max(options_.limit_bytes / kRegionCount, 2 * kMaxRecordBytes)};
  DEED_CHECK(name.capacity_bytes <= options_.limit_bytes);
  DEED_RETURN_IF_ERROR(EvictDownTo(options_.limit_bytes - name.capacity_bytes));
  DEED_ASSIGN_OR_RETURN(std::shared_ptr<CacheFile> file, disk_->OpenFile(name.ToString()));
  return &queue.emplace_back(RegionFile(name, std::move(file)));
}

void RegionStore::IndexEntries(Region& region, size_t first_index, uint64_t read_bytes) {
  const std::scoped_lock lock(mutex_);
  region.read_bytes += read_bytes;
  for (size_t index = first_index; index < region.file.entries().size(); ++index) {
    locations_[region.file.entries()[index].fingerprint] = {&region, region.file.GetOffset(index)};
  }
}

void RegionStore::UnindexEntries(const Region& region) {
  const std::scoped_lock lock(mutex_);
  for (const RegionEntry& entry : region.file.entries()) {
    const auto location = locations_.find(entry.fingerprint);
    if (location != locations_.end() && location->second.region == &region) {
      locations_.erase(location);
    }
  }
}

Status RegionStore::EvictDownTo(uint64_t capacity_bytes) {
  while (SumCapacities(probation_) + SumCapacities(main_) > capacity_bytes) {
    DEED_RETURN_IF_ERROR(AdvanceQueues());
  }
  while (SumCapacities(ghosts_) > options_.limit_bytes) {
    UnindexEntries(ghosts_.front());
    ghosts_.pop_front();
  }
  return {};
}

// Evicts the oldest region of one queue, or moves it to the end of the main queue. Counting bytes
// instead of hits makes one scan read each region once, however its ranges divide the blocks.
Status RegionStore::AdvanceQueues() {
  const bool is_probation =
      main_.empty() || SumCapacities(probation_) > options_.limit_bytes / kProbationRegionDivisor;
  RegionQueue& queue = is_probation ? probation_ : main_;
  Region& region = queue.front();
  const uint64_t size = region.file.GetRecordBytes();
  const std::string name = region.file.name().ToString();
  const std::shared_ptr<CacheFile> file = region.file.file();  // It is closed outside the lock.
  std::unique_lock lock(mutex_);
  if (std::exchange(region.read_bytes, 0) > size / 2 + (is_probation ? size : 0)) {
    main_.splice(main_.end(), queue, queue.begin());
    return {};
  }
  region.file.Close();
  lock.unlock();
  if (is_probation) {
    ghosts_.splice(ghosts_.end(), queue, queue.begin());
  } else {
    UnindexEntries(region);
    queue.pop_front();
  }
  return disk_->RemoveFile(name);
}

FetchedRecords RegionStore::Fetch(std::span<const BlockUse> blocks) {
  std::vector<RecordRead> reads = PlanRecordReads(blocks);
  FetchedRecords result;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  result.buffer = std::make_unique_for_overwrite<char[]>(
      std::transform_reduce(reads.begin(), reads.end(), uint64_t{0}, std::plus(),
                            [](const RecordRead& read) { return GetRecordSize(read.key); }));
  char* output = result.buffer.get();
  for (auto first = reads.begin(); first != reads.end();) {
    auto last = first;
    uint64_t size = 0;
    for (; last != reads.end() && last->file == first->file && last->offset == first->offset + size;
         ++last) {
      size += GetRecordSize(last->key);
    }
    const bool is_read = first->file->Read(first->offset, {output, size}).ok();
    result.failed_read_count += is_read ? 0 : 1;
    for (; first != last; output += GetRecordSize((first++)->key)) {
      if (is_read) {
        result.records.emplace(first->key, std::string_view(output, GetRecordSize(first->key)));
      } else {
        RemoveBlock(first->key);
      }
    }
  }
  return result;
}

// Returns each record once, in the order of the files.
std::vector<RegionStore::RecordRead> RegionStore::PlanRecordReads(
    std::span<const BlockUse> blocks) {
  std::vector<std::pair<uint64_t, RecordRead>> reads;  // With the sequence of the region.
  absl::flat_hash_set<BlockKey> keys;
  std::unique_lock lock(mutex_);
  while (!blocks.empty()) {
    const std::span range(blocks.begin(),
                          std::ranges::find_if(blocks.subspan(1), &BlockUse::starts_range));
    blocks = blocks.subspan(range.size());
    if (!std::ranges::all_of(range, [this](const BlockUse& use) { return IsStored(use.key); })) {
      continue;
    }
    for (const BlockUse& use : range) {
      const auto [region, offset] = locations_.at(ComputeFingerprint(use.key));
      region->read_bytes += use.read_bytes;
      if (keys.insert(use.key).second) {
        reads.push_back({region->file.name().sequence, {use.key, region->file.file(), offset}});
      }
    }
  }
  lock.unlock();
  std::ranges::sort(reads, {},
                    [](const auto& read) { return std::pair(read.first, read.second.offset); });
  const auto values = std::views::values(reads);
  return {values.begin(), values.end()};
}

void RegionStore::RemoveBlock(const BlockKey& key) {
  const std::scoped_lock lock(mutex_);
  locations_.erase(ComputeFingerprint(key));
}

}  // namespace deed
