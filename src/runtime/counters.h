// Named event counters. Every name in the program is registered before main starts.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace deed {

// A string literal as a template argument, in the form "layer.event".
template <size_t Size>
struct CounterName {
  // NOLINTNEXTLINE(google-explicit-constructor, modernize-avoid-c-arrays)
  constexpr CounterName(const char (&literal)[Size]) { std::copy_n(literal, Size, text.begin()); }

  std::array<char, Size> text{};
};

size_t RegisterCounter(const char* name);

template <CounterName Name>
inline const size_t kCounterIndex = RegisterCounter(Name.text.data());

class Counters {
 public:
  Counters();

  void Add(size_t index, uint64_t amount) {
    if (index >= values_.size()) {
      values_.resize(index + 1);  // A Runtime that is a global variable predates some counters.
    }
    values_[index] += amount;
  }

  // Includes the counters that are still zero.
  std::map<std::string, uint64_t> GetAll() const;

 private:
  std::vector<uint64_t> values_;
};

}  // namespace deed
