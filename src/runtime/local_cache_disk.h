#pragma once

#include <memory>
#include <string>

#include "runtime/cache_disk.h"
#include "runtime/runtime_handle.h"

namespace deed {

// Performs no I/O.
std::unique_ptr<CacheDisk> CreateLocalCacheDisk(std::string directory);

// Use and destroy the result on the thread of `handle`. Its destructor waits for no blocked thread.
DiskOffloader CreateDiskThreads(std::shared_ptr<RuntimeHandle> handle);

}  // namespace deed
