#pragma once

#include <algorithm>
#include <chrono>

namespace deed {

// Keeps deadline arithmetic from overflowing, for example with milliseconds::max().
inline std::chrono::milliseconds ClampTimeout(std::chrono::milliseconds timeout) {
  return std::clamp<std::chrono::milliseconds>(timeout, {}, std::chrono::days(365));
}

}  // namespace deed
