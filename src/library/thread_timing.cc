#include "library/thread_timing.h"

#include <chrono>
#include <cstdint>
#include <ctime>

#include "base/errors.h"

namespace deed {

std::optional<Duration> GetThreadCpuTime(Runtime& /*runtime*/) {
  timespec time{};
  DEED_CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A chain of multiplications uses no memory and few execution units, so its duration depends little
// on the caches and on the sibling thread.
Duration TimeFixedWork(Runtime& /*runtime*/) {
  constexpr int kMultiplicationCount = 25'000;
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t value = 3;
  for (int count = 0; count < kMultiplicationCount; ++count) {
    value *= value;
    asm volatile("" : "+r"(value));  // Keeps the compiler from removing the loop.
  }
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace deed
