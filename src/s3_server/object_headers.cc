#include "s3_server/object_headers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

namespace deed {
namespace {

constexpr const char* kHttpDateFormat = "%a, %d %b %Y %H:%M:%S GMT";

}  // namespace

std::optional<ByteRange> ParseByteRange(std::string_view header) {
  constexpr uint64_t kMaxPosition = std::numeric_limits<int64_t>::max();
  absl::string_view text = ToAbslView(header);
  if (!absl::ConsumePrefix(&text, "bytes=") || std::ranges::count(text, '-') != 1) {
    return std::nullopt;
  }
  const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(text, '-');
  uint64_t first = 0;
  uint64_t last = kMaxPosition;
  const bool has_last = absl::SimpleAtoi(fields.second, &last);
  if (fields.first.empty() && has_last) {
    return ByteRange{.length = last};
  }
  last = fields.second.empty() ? kMaxPosition : std::min(last, kMaxPosition);
  if (!absl::SimpleAtoi(fields.first, &first) || (!has_last && !fields.second.empty()) ||
      last < first) {
    return std::nullopt;
  }
  return ByteRange{first, last - first + 1};
}

ByteInterval ClampByteRange(const ByteRange& range, uint64_t object_size) {
  const uint64_t length = std::min(range.length, object_size);
  const uint64_t begin = std::min(range.offset.value_or(object_size - length), object_size);
  return {begin, std::min(begin + length, object_size)};
}

std::string FormatContentRange(const ByteInterval& interval, uint64_t object_size) {
  return interval.begin == interval.end
             ? fmt::format("bytes */{}", object_size)
             : fmt::format("bytes {}-{}/{}", interval.begin, interval.end - 1, object_size);
}

std::string FormatHttpDate(uint64_t unix_time_ms) {
  return absl::FormatTime(kHttpDateFormat, absl::FromUnixMillis(static_cast<int64_t>(unix_time_ms)),
                          absl::UTCTimeZone());
}

std::optional<int64_t> ParseHttpDate(std::string_view text) {
  absl::Time time;
  return absl::ParseTime(kHttpDateFormat, ToAbslView(text), &time, nullptr)
             ? std::optional(absl::ToUnixSeconds(time))
             : std::nullopt;
}

std::string QuoteEtag(std::string_view etag) { return fmt::format("\"{}\"", etag); }

std::string UnquoteEtag(std::string_view etag) {
  return std::string(absl::StripSuffix(absl::StripPrefix(ToAbslView(etag), "\""), "\""));
}

bool MatchesEtagList(std::string_view header, std::string_view etag) {
  const std::vector<std::string> candidates =
      absl::StrSplit(ToAbslView(header), absl::ByAnyChar(", \t"), absl::SkipEmpty());
  return std::ranges::any_of(candidates, [etag](const std::string& candidate) {
    return candidate == "*" || UnquoteEtag(candidate) == etag;
  });
}

}  // namespace deed
