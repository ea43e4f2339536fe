#include "server/upload_registry.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "deed/limits.h"
#include "runtime/combinators.h"
#include "runtime/memory_budget.h"
#include "server/open_upload.h"

namespace deed {
namespace {

constexpr size_t kMaxLookupsInFlight = 8;
constexpr Duration kReclaimInterval = 1s;

uint64_t CountUploadBytes(const UploadLimits& limits, uint64_t part_bytes,
                          uint64_t manifest_bytes) {
  return std::max(limits.min_counted_bytes,
                  std::min(part_bytes, kNonBlockingPartBytes) + manifest_bytes);
}

struct BlockedUpload {
  std::string upload_id;
  std::shared_ptr<OpenUpload> upload;
};

// An upload keeps the memory of its manifest while it waits for more, so several can deadlock.
// Returns those to abort. The largest one always stays, so that some upload finishes, and so do
// further ones while all that stay hold at most `max_kept_bytes`.
std::vector<BlockedUpload> SelectDeadlockVictims(std::vector<BlockedUpload> uploads,
                                                 uint64_t max_kept_bytes) {
  std::ranges::sort(uploads, std::greater(),
                    [](const BlockedUpload& blocked) { return blocked.upload->manifest_bytes(); });
  std::vector<BlockedUpload> victims;
  uint64_t kept_bytes = 0;
  for (BlockedUpload& blocked : uploads) {
    const uint64_t size = blocked.upload->manifest_bytes();
    if (kept_bytes == 0 || size == 0 || kept_bytes + size <= max_kept_bytes) {
      kept_bytes += size;
    } else {
      victims.push_back(std::move(blocked));
    }
  }
  return victims;
}

}  // namespace

UploadRegistry::UploadRegistry(Runtime& runtime, UploadLimits limits, CommitLookup find_commit,
                               std::shared_ptr<const MemoryBudget> budget)
    : runtime_(runtime), limits_(limits) {
  tasks_.Spawn(ExpireUploads());
  if (budget != nullptr) {
    tasks_.Spawn(ReclaimManifestMemory(std::move(budget)));
  }
  if (find_commit) {
    tasks_.Spawn(RemoveCommittedUploads(std::move(find_commit)));
  }
}

Status UploadRegistry::Add(const std::string& upload_id, Upload upload, uint64_t part_bytes,
                           uint64_t manifest_bytes, const std::string& owner) {
  const uint64_t bytes = CountUploadBytes(limits_, part_bytes, manifest_bytes);
  if (!DisplaceIdleUploads(owner, bytes)) {
    return MakeError(StatusCode::kOverloaded,
                     "staged uploads reach the limit of {} uploads or {} buffered bytes; commit or "
                     "delete some",
                     limits_.max_count, limits_.max_bytes);
  }
  const auto usage = usage_by_owner_.try_emplace(owner).first;
  ++usage->second.upload_count;
  entries_.push_back({upload_id, std::move(upload), usage, runtime_.GetTime()});
  DEED_CHECK(entries_by_id_.emplace(upload_id, std::prev(entries_.end())).second);
  SetCountedBytes(entries_.back(), bytes);
  return {};
}

double UploadRegistry::GetShare(const Usage& usage) const {
  return std::max(
      static_cast<double>(usage.upload_count) / static_cast<double>(limits_.max_count),
      static_cast<double>(usage.counted_bytes) / static_cast<double>(limits_.max_bytes));
}

bool UploadRegistry::DisplaceIdleUploads(const std::string& owner, uint64_t size_bytes) {
  const auto own_usage = usage_by_owner_.find(owner);
  const double own_share = own_usage == usage_by_owner_.end() ? 0 : GetShare(own_usage->second);
  const TimePoint now = runtime_.GetTime();
  Usage total{entries_.size() + 1, counted_bytes_ + size_bytes};
  std::vector<std::list<Entry>::iterator> displaced;
  for (auto entry = entries_.begin();
       total.upload_count > limits_.max_count || total.counted_bytes > limits_.max_bytes; ++entry) {
    if (entry == entries_.end() || now - entry->use_time < limits_.displacement_idle_time) {
      return false;
    }
    // A running request has another reference, so the memory would stay in use.
    const bool is_in_use = entry->upload.use_count() > 1 || entry->open_upload.use_count() > 1;
    if (!is_in_use && GetShare(entry->owner->second) >= own_share) {
      displaced.push_back(entry);
      --total.upload_count;
      total.counted_bytes -= entry->counted_bytes;
    }
  }
  for (const auto& entry : displaced) {
    runtime_.Count<"api.displaced_uploads">();
    EraseEntry(entry);
  }
  return true;
}

void UploadRegistry::SetCountedBytes(Entry& entry, uint64_t counted_bytes) {
  const uint64_t previous_bytes = std::exchange(entry.counted_bytes, counted_bytes);
  Usage& usage = entry.owner->second;
  DEED_CHECK(previous_bytes <= usage.counted_bytes && usage.counted_bytes <= counted_bytes_);
  usage.counted_bytes = usage.counted_bytes - previous_bytes + counted_bytes;
  counted_bytes_ = counted_bytes_ - previous_bytes + counted_bytes;
}

Status UploadRegistry::AddOpenUpload(const std::string& upload_id,
                                     std::shared_ptr<OpenUpload> open_upload,
                                     const std::string& owner) {
  DEED_RETURN_IF_ERROR(Add(upload_id, nullptr, kNonBlockingPartBytes, /*manifest_bytes=*/0, owner));
  entries_.back().open_upload = std::move(open_upload);
  return {};
}

// The manifest may exceed the limit, since a refusal would discard all files that were received.
void UploadRegistry::FinishOpenUpload(const std::string& upload_id, Upload upload,
                                      uint64_t part_bytes, uint64_t manifest_bytes,
                                      std::string file_list_digest) {
  if (Entry* entry = RenewEntry(upload_id); entry != nullptr && entry->open_upload != nullptr) {
    entry->open_upload = nullptr;
    entry->file_list_digest = std::move(file_list_digest);
    entry->upload = std::move(upload);
    SetCountedBytes(*entry, CountUploadBytes(limits_, part_bytes, manifest_bytes));
  }
}

bool UploadRegistry::HasFileList(const std::string& upload_id,
                                 const std::string& file_list_digest) {
  const Entry* entry = RenewEntry(upload_id);
  return entry != nullptr && entry->file_list_digest == file_list_digest;
}

Upload UploadRegistry::Find(const std::string& upload_id) {
  const Entry* entry = RenewEntry(upload_id);
  return entry == nullptr ? nullptr : entry->upload;
}

std::shared_ptr<OpenUpload> UploadRegistry::FindOpenUpload(const std::string& upload_id) {
  const Entry* entry = RenewEntry(upload_id);
  return entry == nullptr ? nullptr : entry->open_upload;
}

UploadRegistry::Entry* UploadRegistry::RenewEntry(const std::string& upload_id) {
  const auto found = entries_by_id_.find(upload_id);
  if (found == entries_by_id_.end()) {
    return nullptr;
  }
  found->second->use_time = runtime_.GetTime();
  entries_.splice(entries_.end(), entries_, found->second);
  return &*found->second;
}

bool UploadRegistry::Remove(const std::string& upload_id) {
  const auto found = entries_by_id_.find(upload_id);
  if (found == entries_by_id_.end()) {
    return false;
  }
  EraseEntry(found->second);
  return true;
}

void UploadRegistry::RemoveAfterCommit(const std::string& upload_id) {
  if (const auto found = entries_by_id_.find(upload_id); found != entries_by_id_.end()) {
    found->second->has_unresolved_operation = true;
  }
}

Task<> UploadRegistry::RemoveCommittedUploads(CommitLookup find_commit) {
  while (true) {
    co_await Sleep(runtime_, limits_.lookup_interval);
    std::vector<std::pair<std::string, std::weak_ptr<StagedUpload>>> lookups;
    for (const Entry& entry : entries_) {
      if (entry.has_unresolved_operation) {
        lookups.emplace_back(entry.upload_id, entry.upload);
      }
    }
    const auto look_up = [&](size_t index) -> Task<Status> {
      const Result<bool> is_committed = co_await find_commit(lookups[index].second);
      if (is_committed.ok() && *is_committed) {
        Remove(lookups[index].first);
      }
      co_return Status();
    };
    std::ignore = co_await RunInParallel(runtime_, lookups.size(), kMaxLookupsInFlight, look_up);
  }
}

void UploadRegistry::EraseEntry(std::list<Entry>::iterator entry) {
  SetCountedBytes(*entry, 0);
  if (--entry->owner->second.upload_count == 0) {
    usage_by_owner_.erase(entry->owner);
  }
  entries_by_id_.erase(entry->upload_id);
  entries_.erase(entry);
}

// Only an open upload whose manifest has raised its count at the finish can exceed the limit. Add
// alone would not end that, since a request needs the memory for its body before it calls Add.
// As in Add, no owner loses an upload to one with a greater share.
void UploadRegistry::ReleaseExcessUploads() {
  const TimePoint now = runtime_.GetTime();
  while (counted_bytes_ > limits_.max_bytes) {
    const auto owner = std::ranges::max_element(
        usage_by_owner_, {}, [](const auto& usage) { return usage.second.counted_bytes; });
    const auto get_releasable_bytes = [&](const Entry& entry) -> uint64_t {
      const bool is_idle =
          now - entry.use_time >= limits_.displacement_idle_time && entry.upload.use_count() <= 1;
      return entry.owner == owner && is_idle && !entry.file_list_digest.empty()
                 ? entry.counted_bytes
                 : 0;
    };
    const auto entry = std::ranges::max_element(entries_, {}, get_releasable_bytes);
    if (get_releasable_bytes(*entry) <= kNonBlockingPartBytes) {
      return;
    }
    runtime_.Count<"api.displaced_uploads">();
    EraseEntry(entry);
  }
}

// The most recently used of the idle uploads stay, as far as they delay no reservation.
Task<> UploadRegistry::ReclaimManifestMemory(std::shared_ptr<const MemoryBudget> budget) {
  for (uint64_t previous_count = 0;;) {
    co_await Sleep(runtime_, kReclaimInterval);
    ReleaseExcessUploads();
    const uint64_t failed_count = budget->GetFailedTryCount(MemoryClass::kManifest);
    if (std::exchange(previous_count, failed_count) == failed_count) {
      continue;
    }
    uint64_t free_bytes = budget->GetMaxOrdinaryBytes(MemoryClass::kManifest);
    std::vector<std::string> released_ids;
    for (const Entry& entry : std::views::reverse(entries_)) {
      if (entry.open_upload.use_count() != 1 ||
          runtime_.GetTime() - entry.use_time < limits_.displacement_idle_time) {
        continue;
      }
      if (const uint64_t size = entry.open_upload->manifest_bytes(); size <= free_bytes) {
        free_bytes -= size;
      } else {
        released_ids.push_back(entry.upload_id);
      }
    }
    for (const std::string& upload_id : released_ids) {
      runtime_.Count<"api.displaced_uploads">();
      Remove(upload_id);
    }
    std::vector<BlockedUpload> blocked_uploads;
    const TimePoint now = runtime_.GetTime();
    for (const Entry& entry : entries_) {
      if (entry.open_upload != nullptr &&
          now - entry.open_upload->blocked_time().value_or(now) >= kReclaimInterval) {
        blocked_uploads.push_back({entry.upload_id, entry.open_upload});
      }
    }
    // That is half of the class. With the idle uploads, it leaves a quarter for growth.
    const uint64_t max_kept_bytes = 2 * budget->GetMaxOrdinaryBytes(MemoryClass::kManifest);
    for (const BlockedUpload& victim :
         SelectDeadlockVictims(std::move(blocked_uploads), max_kept_bytes)) {
      runtime_.Count<"api.displaced_uploads">();
      victim.upload->Abort({StatusCode::kOverloaded,
                            "the manifests of the open uploads exceed their share of "
                            "buffer_limit_bytes; repeat this upload later"});
      Remove(victim.upload_id);
    }
  }
}

// An upload added during a wait expires after that wait ends, so Add need not interrupt it.
Task<> UploadRegistry::ExpireUploads() {
  while (true) {
    co_await SleepUntil((entries_.empty() ? runtime_.GetTime() : entries_.front().use_time) +
                        limits_.idle_timeout);
    while (!entries_.empty() &&
           entries_.front().use_time + limits_.idle_timeout <= runtime_.GetTime()) {
      EraseEntry(entries_.begin());
    }
  }
}

}  // namespace deed
