// The ids of zonal logs, and the keys that describe their buckets (S50).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "format/ids.h"

namespace deed {

inline constexpr uint32_t kMaxZonalSetNumber = 255;

inline constexpr const char* kZonalConfigKey = "zonal/config";
inline constexpr const char* kZonalCleanupDirectory = "zonal/cleanups/";
inline constexpr const char* kZonalIdentityKey = "identity";  // In a zonal bucket.

std::string GetZonalSetKey(uint32_t set_number);

// Returns an id from `random`, which is not zero, for a log in the set `set_number`, or for a
// standard log if that is 0. The id of a zonal log ends with a tag and the number.
LogId CreateLogId(uint64_t random, uint32_t set_number);

// Returns 0 for a standard log. One in 65,536 logs from before format version 3 has the tag too.
uint32_t GetZonalSetNumber(LogId log);

// Returns the log of the slot `key`, if it has the tag.
std::optional<LogId> FindZonalLog(std::string_view key);

inline bool IsZonalSlotKey(std::string_view key) { return FindZonalLog(key).has_value(); }

}  // namespace deed
