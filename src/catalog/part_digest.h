#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "catalog/version.h"
#include "format/serialized_part.h"
#include "runtime/hash.h"

namespace deed {

// Identifies the name and the version of `part` within its shard (S108).
inline uint64_t ComputePartDigest(const SerializedPart& part) {
  const std::string text = fmt::format("{}/{}", FormatVersion(part.version()), part.name());
  return ParseBigEndian(ViewBytes(ComputeSha256(text)).substr(0, sizeof(uint64_t)));
}

}  // namespace deed
