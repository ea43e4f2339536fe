#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_map>

#include "deed/part_writer.h"

namespace deed {

struct UploadLimits {
  size_t max_count = 10'000;
  // Bounds the node's buffer space that staged uploads can occupy. An upload counts with at most
  // kNonBlockingPartBytes, because the rest of it moves to the store.
  uint64_t max_bytes = uint64_t{128} << 20;
  std::chrono::milliseconds idle_timeout = std::chrono::hours(1);
};

// The uploads that clients have staged and not yet committed. Thread-safe.
class UploadRegistry {
 public:
  explicit UploadRegistry(UploadLimits limits);

  // Fails with kOverloaded at a limit.
  Status Add(const std::string& upload_id, Upload upload, uint64_t part_bytes);

  // Returns null for an unknown id, and otherwise restarts the upload's idle timeout.
  Upload Find(const std::string& upload_id);

  // Returns false for an unknown id.
  bool Remove(const std::string& upload_id);

  size_t GetCount();

 private:
  struct Entry {
    std::string upload_id;
    Upload upload;
    uint64_t counted_bytes = 0;
    std::chrono::steady_clock::time_point expiry_time;
  };

  void EraseEntry(std::list<Entry>::iterator entry);
  void ExpireUploads(const std::stop_token& stop_token);

  const UploadLimits limits_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // In the order of expiry.
  std::unordered_map<std::string, std::list<Entry>::iterator> entries_by_id_;
  uint64_t counted_bytes_ = 0;
  std::jthread expiry_thread_;
};

}  // namespace deed
