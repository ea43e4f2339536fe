#pragma once

#include <cstddef>

namespace deed {

// Ends the allocator's delay before it returns freed memory to the kernel. That costs page faults,
// but the memory that a second frees can exceed a small limit. See journal/memory-budget.md. It is
// null in a program without cmake/allocator_options.cc.
[[gnu::weak]] void ReturnFreedMemoryAtOnce();

// Faults in `byte_count` bytes, which the allocator uses first and never returns to the kernel.
// Returns false if the kernel refuses them. It is null in the same programs.
[[gnu::weak]] bool PreallocateMemory(size_t byte_count);

}  // namespace deed
