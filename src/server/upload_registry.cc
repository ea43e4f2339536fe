#include "server/upload_registry.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "deed/limits.h"

namespace deed {

using Clock = std::chrono::steady_clock;

UploadRegistry::UploadRegistry(UploadLimits limits)
    : limits_(limits),
      expiry_thread_([this](const std::stop_token& stop_token) { ExpireUploads(stop_token); }) {}

Status UploadRegistry::Add(const std::string& upload_id, Upload upload, uint64_t part_bytes) {
  const uint64_t bytes = std::min(part_bytes, kNonBlockingPartBytes);
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= limits_.max_count || counted_bytes_ + bytes > limits_.max_bytes) {
    return MakeError(StatusCode::kOverloaded,
                     "staged uploads reach the limit of {} uploads or {} buffered bytes; commit or "
                     "delete some",
                     limits_.max_count, limits_.max_bytes);
  }
  entries_.push_back({upload_id, std::move(upload), bytes, Clock::now() + limits_.idle_timeout});
  DEED_CHECK(entries_by_id_.emplace(upload_id, std::prev(entries_.end())).second);
  counted_bytes_ += bytes;
  return {};
}

Upload UploadRegistry::Find(const std::string& upload_id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_id_.find(upload_id);
  if (found == entries_by_id_.end()) {
    return nullptr;
  }
  found->second->expiry_time = Clock::now() + limits_.idle_timeout;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->upload;
}

bool UploadRegistry::Remove(const std::string& upload_id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_id_.find(upload_id);
  if (found == entries_by_id_.end()) {
    return false;
  }
  EraseEntry(found->second);
  return true;
}

size_t UploadRegistry::GetCount() {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

void UploadRegistry::EraseEntry(std::list<Entry>::iterator entry) {
  counted_bytes_ -= entry->counted_bytes;
  entries_by_id_.erase(entry->upload_id);
  entries_.erase(entry);
}

void UploadRegistry::ExpireUploads(const std::stop_token& stop_token) {
  // An upload added during a wait expires after that wait ends, so Add need not interrupt it.
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const Clock::time_point now = Clock::now();
    while (!entries_.empty() && entries_.front().expiry_time <= now) {
      EraseEntry(entries_.begin());
    }
    const Clock::time_point wake_time =
        entries_.empty() ? now + limits_.idle_timeout : entries_.front().expiry_time;
    stopped.wait_until(lock, stop_token, wake_time, [] { return false; });
  }
}

}  // namespace deed
