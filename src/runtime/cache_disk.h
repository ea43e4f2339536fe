// The injected disk of the disk cache. LocalCacheDisk is the real one, and the simulator has
// another.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "deed/status.h"

namespace deed {

// Every method may block, and so may the destructor. Thread-safe.
class CacheFile {
 public:
  virtual ~CacheFile() = default;

  // Fails unless the file has all the bytes.
  virtual Status Read(uint64_t offset, std::span<char> output) = 0;

  // Fails with kOverloaded if the disk is full. The bytes need not survive a power loss.
  virtual Status Write(uint64_t offset, const Cord& bytes) = 0;
};

// One directory. Every method may block, and so may the destructor. One thread may call them at a
// time.
class CacheDisk {
 public:
  virtual ~CacheDisk() = default;

  // Creates the directory if it is missing, and locks it until this object is destroyed. Fails if
  // another object has the lock. It may be repeated, and the other methods require its success.
  virtual Status Lock() = 0;

  // Returns the sizes by name.
  virtual Result<std::map<std::string, uint64_t>> ListFiles() = 0;

  // Creates the file if it is missing. Fails like CacheFile::Write.
  virtual Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name) = 0;

  virtual Status RemoveFile(const std::string& name) = 0;
};

// Like Runtime::Offload, on threads that a stalled disk may block for ever.
using DiskOffloader = std::move_only_function<void(std::move_only_function<void()> work,
                                                   std::move_only_function<void()> on_done)>;

}  // namespace deed
