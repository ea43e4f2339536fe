// Incompressible file contents that follow from a seed, and their digests.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "deed/status.h"
#include "history/event.h"

namespace deed::bench {

// Bounds the size of a generated part, which is held in memory until it has an outcome.
inline constexpr uint64_t kMaxGeneratedPartBytes = uint64_t{512} << 20;

// File i has a share of the size that is proportional to 1 / (i + 1), as columns differ in width.
struct PartSpec {
  uint64_t seed = 0;
  uint64_t size = 0;
  uint64_t file_count = 1;
};

struct PartArchive {
  Cord tar;
  history::ContentDigest digest{};
};

std::string GetFilePath(uint64_t file_index);

PartArchive CreateArchive(const PartSpec& spec);

// Returns the digest of `source` without its last file, and with the first file of `replacement`
// instead of its own. Requires that `replacement` has one file and `source` at least two.
history::ContentDigest GetDerivedDigest(const PartSpec& source, const PartSpec& replacement);

// Returns the digest of the paths and bytes in a tar archive, in any order.
Result<history::ContentDigest> DigestArchive(const Cord& tar);

}  // namespace deed::bench
