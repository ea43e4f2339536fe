// Part of every program that links mimalloc.
#include <mimalloc.h>

namespace deed {
namespace {

// By default, freed memory returns to the kernel after 25 ms. A busy log frees its buffers once per
// store round trip, so it would fault every page in again.
constexpr int kDecommitDelayMs = 1000;

[[gnu::constructor]] void SetAllocatorOptions() {
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMs);
  mi_option_set(mi_option_segment_decommit_delay, kDecommitDelayMs);
}

}  // namespace
}  // namespace deed
