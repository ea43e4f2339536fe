#include "routing/timestamp_order.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/timeline.h"
#include "format/shard_name.h"
#include "leader/clock_offset.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxShardsInFlight = 16;
// Each round narrows the bounds of the offsets to the fastest messages so far.
constexpr int kMaxRoundCount = 32;

// Bounds of the greatest difference between two clocks.
struct Skew {
  Duration min{};
  Duration max{};
};

Skew ComputeSkew(const std::vector<std::optional<ClockOffset>>& offsets) {
  Skew skew;
  for (const std::optional<ClockOffset>& first : offsets) {
    for (const std::optional<ClockOffset>& second : offsets) {
      if (first && second && &first != &second) {
        skew.min = std::max(skew.min, first->min - second->max);
        skew.max = std::max(skew.max, first->max - second->min);
      }
    }
  }
  return skew;
}

}  // namespace

Task<Status> CheckTimestampOrder(Runtime& runtime, NamespaceReader& reader,
                                 std::string namespace_name, uint32_t max_shard_number,
                                 uint64_t time_ms, TimePoint deadline) {
  const auto make_error = [&](std::string_view cause) {
    return MakeError(StatusCode::kExpired,
                     "the order of the transactions of split namespace {} at time_ms {} is "
                     "unknown, because {}; restore a revision, or a time that is {} s from any "
                     "change",
                     QuoteText(namespace_name), time_ms, cause, Timeline::kMaxSkewMs / 1000 + 1);
  };
  // Unset for a quiet shard, which later rounds omit.
  std::vector<std::optional<ClockOffset>> offsets(max_shard_number + 1, ClockOffset());
  // Also of the quiet shards that have a leader. A shard only seems quiet if its clock is far off.
  std::vector<std::optional<ClockOffset>> latest_offsets(offsets.size());
  const auto measure = [&](size_t number) -> Task<Status> {
    std::optional<ClockOffset>& offset = offsets[number];
    if (!offset) {
      co_return Status();
    }
    pb::Request request;
    request.set_namespace_name(GetShardName(namespace_name, number));
    request.mutable_view_query()->set_evidence_time_ms(time_ms);
    const TimePoint start_time = runtime.GetTime();
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await reader.Query(request, deadline));
    const pb::ClockEvidence& evidence = reply.shard().clock_evidence();
    if (evidence.send_time_ms() > 0) {
      latest_offsets[number] = ClockOffset::Measure(evidence.receive_time_ms(), start_time,
                                                    evidence.send_time_ms(), runtime.GetTime());
    }
    if (evidence.is_quiet()) {
      offset.reset();
    } else if (!evidence.is_steady() ||
               !offset->Narrow(latest_offsets[number].value_or(ClockOffset()))) {
      co_return make_error(fmt::format("the leader of shard {} or its clock has changed", number));
    }
    co_return Status();
  };
  Skew skew;
  for (int round = 0; round < kMaxRoundCount && skew.min <= kMaxOrderingSkew; ++round) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime, offsets.size(), kMaxShardsInFlight, measure));
    skew = ComputeSkew(latest_offsets);
    if (skew.min > std::chrono::milliseconds(Timeline::kMaxSkewMs)) {
      break;
    }
    skew = ComputeSkew(offsets);
    if (skew.max <= kMaxOrderingSkew) {
      co_return Status();
    }
  }
  co_return make_error(
      fmt::format("the clocks of its leaders differ by {} to {} ms, and the limit is {} ms",
                  skew.min / 1ms, skew.max / 1ms + 1, kMaxOrderingSkew / 1ms));
}

}  // namespace deed
