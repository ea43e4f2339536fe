#include "routing/clocks/timestamp_order.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/timeline.h"
#include "format/shard_name.h"
#include "leader/clock_offset.h"
#include "routing/clocks/clock_record.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxShardCallsInFlight = 16;

class OrderCheck {
 public:
  OrderCheck(Runtime& runtime, NamespaceReader& reader, std::string namespace_name,
             uint32_t max_shard_number, const pb::RevisionToken& revision, TimePoint deadline)
      : runtime_(runtime),
        reader_(reader),
        namespace_name_(std::move(namespace_name)),
        revision_(revision),
        deadline_(deadline),
        evidence_(max_shard_number + 1),
        offsets_(max_shard_number + 1) {}

  Task<Status> Run() {
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, evidence_.size(), kMaxShardCallsInFlight,
                               [this](size_t number) { return ReadEvidence(number); }));
    // A shard only seems quiet if its clock is far off.
    if (const Skew skew = ComputeSkew(offsets_); skew.min > 1ms * Timeline::kMaxSkewMs) {
      co_return MakeOrderError(
          fmt::format("the clocks of its leaders differ by at least {} ms", skew.min / 1ms));
    }
    std::vector<uint32_t> changed_numbers;
    for (uint32_t number = 0; number < evidence_.size(); ++number) {
      if (evidence_[number].is_quiet()) {
        continue;
      }
      // The record lacks the last changes of a shard that a split or a join has emptied.
      if (FindShard(number) == nullptr && !evidence_[number].is_steady()) {
        co_return MakeOrderError(
            fmt::format("the leader of shard {} or its clock has changed", number));
      }
      changed_numbers.push_back(number);
    }
    // The timestamps of one clock need no comparison.
    if (changed_numbers.empty() ||
        (changed_numbers.size() == 1 && evidence_[changed_numbers[0]].is_steady())) {
      co_return Status();
    }
    co_return co_await WaitForVerification(changed_numbers);
  }

 private:
  Task<Status> ReadEvidence(size_t number) {
    pb::Request request;
    request.set_namespace_name(GetShardName(namespace_name_, number));
    request.mutable_view_query()->set_evidence_time_ms(revision_.max_time_ms());
    const TimePoint start_time = runtime_.GetTime();
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await reader_.Query(request, deadline_));
    const pb::ClockEvidence& evidence = evidence_[number] = reply.shard().clock_evidence();
    if (evidence.send_time_ms() > 0) {
      offsets_[number] = ClockOffset::Measure(evidence.receive_time_ms(), start_time,
                                              evidence.send_time_ms(), runtime_.GetTime());
    }
    co_return Status();
  }

  Task<Status> WaitForVerification(const std::vector<uint32_t>& numbers) {
    const pb::ClockEvidence& evidence = evidence_[kClockRecordShardNumber];
    const auto is_covered = [&](uint32_t number) {
      const pb::RevisionToken::Shard* shard = FindShard(number);
      return shard == nullptr || CoversChanges(evidence.record(), number, shard->position().index(),
                                               revision_.max_time_ms());
    };
    // A later comparison verifies none of these changes.
    const TimePoint end_time = runtime_.GetTime() + kMaxVerificationAge;
    Backoff backoff(runtime_, 50ms, 200ms);
    while (!HasUnverifiedChange(evidence.record(), revision_.max_time_ms())) {
      if (std::ranges::all_of(numbers, is_covered)) {
        co_return Status();
      }
      if (runtime_.GetTime() >= end_time) {
        break;
      }
      if (!co_await backoff.Wait(deadline_)) {
        co_return MakeError(StatusCode::kUnavailable,
                            "timeout before the leaders of namespace {} have compared their clocks",
                            QuoteText(namespace_name_));
      }
      DEED_CO_RETURN_IF_ERROR(co_await ReadEvidence(kClockRecordShardNumber));
    }
    co_return MakeOrderError(
        fmt::format("no comparison shows that the clocks of its leaders were within {} ms",
                    kMaxOrderingSkew / 1ms));
  }

  const pb::RevisionToken::Shard* FindShard(uint32_t number) const {
    const auto shard = std::ranges::find(revision_.shards(), number, &pb::RevisionToken::Shard::id);
    return shard == revision_.shards().end() ? nullptr : &*shard;
  }

  Status MakeOrderError(std::string_view cause) const {
    return MakeError(StatusCode::kExpired,
                     "the order of the transactions of split namespace {} at time_ms {} is "
                     "unknown, because {}; restore a revision, or a time that is {} s from any "
                     "change",
                     QuoteText(namespace_name_), revision_.max_time_ms(), cause,
                     Timeline::kMaxSkewMs / 1000 + 1);
  }

  Runtime& runtime_;
  NamespaceReader& reader_;
  const std::string namespace_name_;
  const pb::RevisionToken& revision_;
  const TimePoint deadline_;
  // Both are indexed by shard number. A shard without a leader has no offset.
  std::vector<pb::ClockEvidence> evidence_;
  std::vector<std::optional<ClockOffset>> offsets_;
};

}  // namespace

Task<Status> CheckTimestampOrder(Runtime& runtime, NamespaceReader& reader,
                                 std::string namespace_name, uint32_t max_shard_number,
                                 const pb::RevisionToken& revision, TimePoint deadline) {
  OrderCheck check(runtime, reader, std::move(namespace_name),
                   std::max(max_shard_number, kClockRecordShardNumber), revision, deadline);
  co_return co_await check.Run();
}

}  // namespace deed
