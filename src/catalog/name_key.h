#pragma once

#include <absl/types/compare.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace deed {

// The name of a part as the key of a tree. A short name is copied into the key, so that a search
// does not miss the CPU's cache on each part that it passes. A longer one must outlive the key.
class NameKey {
 public:
  struct Compare {
    using is_transparent = void;
    absl::weak_ordering operator()(std::string_view a, std::string_view b) const {
      const int order = a.compare(b);
      return order < 0
                 ? absl::weak_ordering::less
                 : (order > 0 ? absl::weak_ordering::greater : absl::weak_ordering::equivalent);
    }
  };

  explicit NameKey(std::string_view name) : inline_size_(std::min(name.size(), kIsExternal)) {
    if (inline_size_ == kIsExternal) {
      std::memcpy(bytes_.data(), &name, sizeof(std::string_view));
    } else {
      std::ranges::copy(name, bytes_.begin());
    }
  }

  // NOLINTNEXTLINE(google-explicit-constructor)
  operator std::string_view() const {
    std::string_view name(bytes_.data(), inline_size_);
    if (inline_size_ == kIsExternal) {
      std::memcpy(&name, bytes_.data(), sizeof(std::string_view));
    }
    return name;
  }

 private:
  static constexpr size_t kIsExternal = 32;

  std::array<char, kIsExternal - 1> bytes_{};
  uint8_t inline_size_;
};

}  // namespace deed
