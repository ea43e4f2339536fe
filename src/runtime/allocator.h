#pragma once

namespace deed {

// Ends the allocator's delay before it returns freed memory to the kernel. That costs page faults,
// but the memory that a second frees can exceed a small limit. See journal/memory-budget.md. It is
// null in a program without cmake/allocator_options.cc.
[[gnu::weak]] void ReturnFreedMemoryAtOnce();

}  // namespace deed
