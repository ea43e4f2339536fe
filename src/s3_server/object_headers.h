// The HTTP headers for byte ranges, dates and entity tags, shared with the native API.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "store/object_store.h"

namespace deed {

struct ByteInterval {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.
};

// Returns nullopt for anything but a single byte range.
std::optional<ByteRange> ParseByteRange(std::string_view header);

// The result is empty if `range` is not satisfiable.
ByteInterval ClampByteRange(const ByteRange& range, uint64_t object_size);

// Returns the Content-Range of a 206, or that of a 416 if `interval` is empty.
std::string FormatContentRange(const ByteInterval& interval, uint64_t object_size);

std::string FormatHttpDate(uint64_t unix_time_ms);

// Returns Unix time in seconds, or nullopt for a malformed date.
std::optional<int64_t> ParseHttpDate(std::string_view text);

std::string QuoteEtag(std::string_view etag);
std::string UnquoteEtag(std::string_view etag);

// Evaluates the value of If-Match for an existing object. `etag` has no quotes.
bool MatchesEtagList(std::string_view header, std::string_view etag);

}  // namespace deed
