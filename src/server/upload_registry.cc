#include "server/upload_registry.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "deed/limits.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxLookupsInFlight = 8;

uint64_t CountUploadBytes(uint64_t part_bytes, uint64_t manifest_bytes) {
  return std::min(part_bytes, kNonBlockingPartBytes) + manifest_bytes;
}

}  // namespace

UploadRegistry::UploadRegistry(Runtime& runtime, UploadLimits limits, CommitLookup find_commit)
    : runtime_(runtime), limits_(limits) {
  tasks_.Spawn(ExpireUploads());
  if (find_commit) {
    tasks_.Spawn(RemoveCommittedUploads(std::move(find_commit)));
  }
}

Status UploadRegistry::Add(const std::string& upload_id, Upload upload, uint64_t part_bytes,
                           uint64_t manifest_bytes) {
  const uint64_t bytes = CountUploadBytes(part_bytes, manifest_bytes);
  if (entries_.size() >= limits_.max_count || counted_bytes_ + bytes > limits_.max_bytes) {
    return MakeError(StatusCode::kOverloaded,
                     "staged uploads reach the limit of {} uploads or {} buffered bytes; commit or "
                     "delete some",
                     limits_.max_count, limits_.max_bytes);
  }
  entries_.push_back({upload_id, std::move(upload), bytes, GetExpiryTime()});
  DEED_CHECK(entries_by_id_.emplace(upload_id, std::prev(entries_.end())).second);
  counted_bytes_ += bytes;
  return {};
}

Status UploadRegistry::AddOpenUpload(const std::string& upload_id,
                                     std::shared_ptr<OpenUpload> open_upload) {
  DEED_RETURN_IF_ERROR(Add(upload_id, nullptr, kNonBlockingPartBytes));
  entries_.back().open_upload = std::move(open_upload);
  return {};
}

// The manifest may exceed the limit, since a refusal would discard all files that were received.
void UploadRegistry::FinishOpenUpload(const std::string& upload_id, Upload upload,
                                      uint64_t part_bytes, uint64_t manifest_bytes) {
  if (Entry* entry = RenewEntry(upload_id); entry != nullptr && entry->open_upload != nullptr) {
    entry->open_upload = nullptr;
    entry->upload = std::move(upload);
    counted_bytes_ -=
        std::exchange(entry->counted_bytes, CountUploadBytes(part_bytes, manifest_bytes));
    counted_bytes_ += entry->counted_bytes;
  }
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
  found->second->expiry_time = GetExpiryTime();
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
  counted_bytes_ -= entry->counted_bytes;
  entries_by_id_.erase(entry->upload_id);
  entries_.erase(entry);
}

// An upload added during a wait expires after that wait ends, so Add need not interrupt it.
Task<> UploadRegistry::ExpireUploads() {
  while (true) {
    co_await SleepUntil(entries_.empty() ? GetExpiryTime() : entries_.front().expiry_time);
    while (!entries_.empty() && entries_.front().expiry_time <= runtime_.GetTime()) {
      EraseEntry(entries_.begin());
    }
  }
}

}  // namespace deed
