// A simulated directory for the disk cache.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/cache_disk.h"
#include "runtime/runtime.h"

namespace deed::sim {

// It outlives the processes that use it, and a test may change its members at any time.
struct SimDirectory {
  std::unique_ptr<CacheDisk> CreateDisk();
  // Each job runs atomically on `runtime`, after `get_job_delay`.
  DiskOffloader CreateOffloader(Runtime& runtime);

  uint64_t GetSizeBytes() const;
  bool ContainsText(std::string_view text) const;

  // An open file keeps its bytes after its removal.
  std::map<std::string, std::shared_ptr<std::string>> files;
  uint64_t capacity_bytes = UINT64_MAX;
  bool is_read_only = false;
  // Decides whether a call fails. A failed write leaves half of its bytes.
  std::function<bool()> should_fail = [] { return false; };
  std::function<Duration()> get_job_delay = [] { return 100us; };
  const CacheDisk* lock_owner = nullptr;
};

}  // namespace deed::sim
