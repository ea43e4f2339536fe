// Which parts one process of an import or an export copies.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "runtime/hash.h"

namespace deed {

inline constexpr uint64_t kMaxShareCount = 100'000;

// The names are divided by a hash that every machine and version computes alike.
struct Share {
  bool Contains(std::string_view name) const {
    return count == 1 ||
           ParseBigEndian(ViewBytes(ComputeSha256(name)).substr(0, 8)) % count == number - 1;
  }

  uint64_t number = 1;  // From 1 to `count`.
  uint64_t count = 1;
};

struct Selection {
  bool Contains(std::string_view name) const {
    return name.starts_with(prefix) && share.Contains(name);
  }

  std::string prefix;
  Share share;
  bool allows_empty = false;  // Otherwise it is an error if no name of any share has `prefix`.
};

}  // namespace deed
