#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/seeded_random.h"

namespace deed {

inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;

// (path, content) pairs.
using TestFiles = std::vector<std::pair<std::string, std::string>>;

inline std::string GenerateContent(size_t size, uint64_t seed) {
  SeededRandom random(seed, 0);
  std::string content(size, '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&content[offset], &word, std::min(sizeof(word), size - offset));
  }
  return content;
}

// Returns distinct files with the paths "file-0", "file-1" and so on.
inline TestFiles GenerateFiles(const std::vector<uint64_t>& sizes, uint64_t seed = 0) {
  TestFiles files;
  for (const uint64_t size : sizes) {
    files.emplace_back("file-" + std::to_string(files.size()),
                       GenerateContent(size, (seed << 32) + files.size()));
  }
  return files;
}

}  // namespace deed
