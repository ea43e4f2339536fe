#include "library/option_checks.h"

#include <chrono>
#include <cstdint>
#include <limits>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "format/shard_name.h"

namespace deed {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kMaxBufferLimitBytes = int64_t{1} << 50;
// Sums of such periods stay far from the 292 years that nanoseconds can count.
constexpr milliseconds kMaxPeriod{kMaxPeriodMs};

template <typename Integer>
Status CheckOption(std::string_view field, Integer value, int64_t min_value, int64_t max_value) {
  return std::cmp_less(value, min_value) || std::cmp_greater(value, max_value)
             ? MakeError(StatusCode::kInvalidArgument, "{} is {}; it must be {} to {}", field,
                         value, min_value, max_value)
             : Status();
}

Status CheckDuration(std::string_view field, milliseconds value, milliseconds max_value) {
  return CheckOption(fmt::format("{} (ms)", field), value.count(), 0, max_value.count());
}

template <typename Enum>
Status CheckEnum(std::string_view field, Enum value, Enum last_value) {
  return CheckOption(field, std::to_underlying(value), 0, std::to_underlying(last_value));
}

}  // namespace

Status CheckOptions(const NodeOptions& options) {
  DEED_RETURN_IF_ERROR(CheckOptions(options.store));
  DEED_RETURN_IF_ERROR(CheckEnum("mode", options.mode, NodeMode::kReadOnly));
  if (options.mode != NodeMode::kReadOnly) {
    DEED_RETURN_IF_ERROR(ValidateName("server_id", options.server_id, kMaxServerIdBytes));
  }
  DEED_RETURN_IF_ERROR(
      CheckOption("buffer_limit_bytes", options.buffer_limit_bytes, 1, kMaxBufferLimitBytes));
  DEED_RETURN_IF_ERROR(
      CheckOption("cache_limit_bytes", options.cache_limit_bytes, 0, kMaxBufferLimitBytes));
  DEED_RETURN_IF_ERROR(CheckOption("cache_directory_limit_bytes",
                                   options.cache_directory_limit_bytes, uint64_t{16} << 20,
                                   kMaxBufferLimitBytes));
  DEED_RETURN_IF_ERROR(CheckOption("catalog_limit_bytes", options.catalog_limit_bytes,
                                   uint64_t{16} << 10, kMaxBufferLimitBytes));
  DEED_RETURN_IF_ERROR(
      CheckOption("memory_limit_bytes", options.memory_limit_bytes, 0, kMaxBufferLimitBytes));
  DEED_RETURN_IF_ERROR(CheckOption("max_shard_count", options.max_shard_count, 1, kMaxShardCount));
  DEED_RETURN_IF_ERROR(CheckDuration("join_delay", options.join_delay, kMaxPeriod));
  DEED_RETURN_IF_ERROR(
      CheckDuration("slow_request_threshold", options.slow_request_threshold, kMaxPeriod));
  DEED_RETURN_IF_ERROR(CheckDuration("open_timeout", options.open_timeout, milliseconds::max()));
  DEED_RETURN_IF_ERROR(CheckDuration("collector.interval", options.collector.interval, kMaxPeriod));
  DEED_RETURN_IF_ERROR(
      CheckDuration("collector.erasure_period", options.collector.erasure_period, kMaxPeriod));
  DEED_RETURN_IF_ERROR(
      CheckDuration("collector.undo_period", options.collector.undo_period, kMaxPeriod));
  return CheckDuration("collector.retention", options.collector.retention, kMaxPeriod);
}

Status CheckOptions(const StoreOptions& options) {
  return CheckEnum("addressing_style", options.addressing_style, AddressingStyle::kVirtualHost);
}

Status CheckOptions(const SettingsChange& change) {
  DEED_RETURN_IF_ERROR(
      CheckDuration("retention", change.retention.value_or(milliseconds()), kMaxPeriod));
  return CheckDuration("undo_period", change.undo_period.value_or(milliseconds()), kMaxPeriod);
}

Status CheckOptions(const CollectRequest& request) {
  DEED_RETURN_IF_ERROR(
      CheckOption("max_round_count", request.max_round_count, 1, std::numeric_limits<int>::max()));
  DEED_RETURN_IF_ERROR(CheckDuration("timeout", request.timeout, milliseconds::max()));
  return CheckDuration("retention", request.retention.value_or(milliseconds()), kMaxPeriod);
}

}  // namespace deed
