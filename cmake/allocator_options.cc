// Part of every program that links mimalloc.
#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>

#include "runtime/allocator.h"

namespace deed {
namespace {

// By default, freed memory returns to the kernel after 25 ms. A busy log frees its buffers once per
// store round trip, so it would fault every page in again.
constexpr int kDecommitDelayMs = 1000;

void SetDecommitDelay(int delay_ms) {
  mi_option_set(mi_option_decommit_delay, delay_ms);
  mi_option_set(mi_option_segment_decommit_delay, delay_ms);
}

[[gnu::constructor]] void SetAllocatorOptions() { SetDecommitDelay(kDecommitDelayMs); }

}  // namespace

void ReturnFreedMemoryAtOnce() { SetDecommitDelay(0); }

bool PreallocateMemory(size_t byte_count) {
  constexpr size_t kArenaBlockBytes = size_t{64} << 20;  // An arena is aligned to its blocks.
  const size_t size = (byte_count + kArenaBlockBytes - 1) / kArenaBlockBytes * kArenaBlockBytes;
  size_t mapped_size = size + kArenaBlockBytes;
  void* start =
      mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED || std::align(kArenaBlockBytes, size, start, mapped_size) == nullptr) {
    return false;
  }
  madvise(start, size, MADV_HUGEPAGE);
  std::memset(start, 0, size);
  // mimalloc never decommits memory that it takes for large pages.
  return mi_manage_os_memory(start, size, /*is_committed=*/true, /*is_large=*/true,
                             /*is_zero=*/true, /*numa_node=*/-1);
}

}  // namespace deed

// mimalloc reuses a block long after it was freed, so each allocation would miss the CPU's caches.
// A new block still starts with the address of the next free one, which is prefetched here. Any
// other content is harmless, because a prefetch never faults. See journal/io-threads.md.
// NOLINTNEXTLINE(misc-new-delete-overloads, cert-dcl54-cpp): mimalloc defines operator delete.
void* operator new(size_t size) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kMaxPrefetchedBytes = 512;
  void* block = mi_new(std::max(size, sizeof(uintptr_t)));
  uintptr_t next_block = 0;
  std::memcpy(&next_block, block, sizeof(next_block));
  for (size_t offset = 0; next_block != 0 && offset < std::min(size, kMaxPrefetchedBytes);
       offset += kCacheLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(next_block + offset), /*rw=*/1);
  }
  return block;
}
