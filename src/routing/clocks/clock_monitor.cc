#include "routing/clocks/clock_monitor.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/queries.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "leader/clock_offset.h"
#include "runtime/combinators.h"
#include "sharding/participant.h"

namespace deed {
namespace {

constexpr Duration kComparisonInterval = 1s;
constexpr Duration kSearchInterval = kComparisonInterval / 4;
constexpr Duration kSampleTimeout = 1s;
// Each round narrows the bounds of the offsets to the fastest messages so far.
constexpr int kMaxRoundCount = 32;

bool HasClockRecord(const ShardLeader& shard) {
  const ShardControl& control = shard.control();
  return control.number() == kClockRecordShardNumber &&
         control.IsInGeneration(GetCurrentGeneration(control.map()));
}

}  // namespace

Task<pb::Reply> SampleClock(SessionPointer session, ShardLeaderPointer shard,
                            const pb::Request& request, TimePoint deadline) {
  RetentionClock& clock = session->retention();
  const Timeline& timeline = shard->state().timeline();
  const uint64_t after_index = request.view_query().sample_after_index();
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::ClockSample& sample = *reply.mutable_shard()->mutable_clock_sample();
  sample.set_receive_time_ms(clock.CreateTimestampMs());
  sample.set_term(shard->term());
  if (const std::optional<Timeline::Entry> first = timeline.FindFirstTransaction(after_index)) {
    sample.set_first_time_ms(first->min_time_ms);
    sample.set_last_time_ms(timeline.GetLastTimeMs());
    sample.set_has_changes_of_earlier_term(first->previous_index < shard->adoption_index());
  }
  if (shard->state().last_index() > after_index) {
    sample.set_index(shard->state().last_index());
    // S15: a successor would give other changes the same indexes.
    const uint64_t position = shard->appended_position();
    Status status = co_await session->head().ProveOpen(deadline);
    if (status.ok()) {
      status = co_await session->writer().WaitUntilEffective(position, deadline);
    }
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  sample.set_send_time_ms(clock.CreateTimestampMs());
  sample.set_step_time_ms(
      std::max(clock.step_time_ms(), shard->state().timeline().max_future_time_ms()));
  co_return reply;
}

Task<> ClockMonitor::Run() {
  TaskScope monitors(runtime_);
  while (true) {
    co_await Sleep(runtime_, kSearchInterval);
    const SessionPointer session = own_log_.GetSession();
    if (session == nullptr) {
      continue;
    }
    for (const auto& [id, shard] : session->active_shards()) {
      if (HasClockRecord(*shard) && monitored_shards_.insert(id).second) {
        monitors.Spawn(MonitorNamespace(session, shard));
      }
    }
  }
}

Task<> ClockMonitor::MonitorNamespace(SessionPointer session, ShardLeaderPointer shard) {
  pb::ClockRecord record = shard->state().timeline().message().clock_record();
  bool has_unlogged_changes = false;
  while (own_log_.Find(shard->id()) == shard && HasClockRecord(*shard)) {
    const TimePoint next_time = runtime_.GetTime() + kComparisonInterval;
    has_unlogged_changes = co_await CompareClocks(*shard, record) || has_unlogged_changes;
    if (has_unlogged_changes && (co_await WaitUntilAppendable(*session, shard, next_time)).ok()) {
      Change change = shard->CreateChange();
      *change.header.mutable_clock_record() = record;
      session->Append({.changes = {std::move(change)}});
      has_unlogged_changes = false;
    }
    co_await Sleep(runtime_, std::max(next_time - runtime_.GetTime(), Duration::zero()));
  }
  monitored_shards_.erase(shard->id());
}

// A shard whose leader does not answer keeps its entry, so a later comparison classifies its
// changes.
Task<bool> ClockMonitor::CompareClocks(const ShardLeader& shard, pb::ClockRecord& record) {
  const std::string namespace_name(GetNamespaceOfShard(shard.namespace_name()));
  const pb::ShardMap& map = shard.control().map();
  const auto numbers = GetShardNumbers(map, GetCurrentGeneration(map));
  ClockSamples samples;
  std::vector<std::optional<ClockOffset>> offsets(numbers.size(), ClockOffset());
  const auto measure = [&](size_t index) -> Task<Status> {
    std::optional<ClockOffset>& offset = offsets[index];
    if (!offset) {
      co_return Status();
    }
    const uint32_t number = numbers.front() + index;
    const ShardId id(GetShardName(namespace_name, number));
    PeerRequest request;
    request.message.set_namespace_name(id.namespace_name());
    // The later rounds need only the clock, and so no proof.
    request.message.mutable_view_query()->set_sample_after_index(
        samples.contains(number) ? UINT64_MAX : GetClockEntry(record, number).index());
    const TimePoint start_time = runtime_.GetTime();
    const Result<pb::Reply> reply = co_await CallLeader(id, request, start_time + kSampleTimeout);
    if (reply.ok() && reply->shard().has_clock_sample()) {
      const pb::ClockSample& sample = reply->shard().clock_sample();
      const pb::ClockSample& first = samples.try_emplace(number, sample).first->second;
      if (sample.term() == first.term() && sample.step_time_ms() == first.step_time_ms() &&
          offset->Narrow(ClockOffset::Measure(sample.receive_time_ms(), start_time,
                                              sample.send_time_ms(), runtime_.GetTime()))) {
        co_return Status();
      }
    }
    offset.reset();
    samples.erase(number);
    co_return Status();
  };
  const TimePoint deadline = runtime_.GetTime() + 2 * kSampleTimeout;
  for (int round = 0; round < kMaxRoundCount && runtime_.GetTime() < deadline; ++round) {
    std::ignore = co_await RunInParallel(runtime_, offsets.size(), offsets.size(), measure);
    if (const Skew skew = ComputeSkew(offsets);
        skew.max <= kMaxOrderingSkew || skew.min > kMaxOrderingSkew) {
      AddComparison(samples, skew.max <= kMaxOrderingSkew, record);
      co_return std::ranges::any_of(std::views::values(samples), &pb::ClockSample::has_index);
    }
  }
  runtime_.Count<"shard.inconclusive_clock_comparisons">();
  co_return false;
}

// Unlike a read, this neither suspects a leader nor loads its shard from the store.
Task<Result<pb::Reply>> ClockMonitor::CallLeader(const ShardId& id, PeerRequest& request,
                                                 TimePoint deadline) {
  if (ShardLeaderPointer shard = own_log_.Find(id)) {
    co_return co_await SampleClock(own_log_.GetSession(), std::move(shard), request.message,
                                   deadline);
  }
  const std::optional<Route> route = directory_.FindRoute(id);
  if (route) {
    if (Result<pb::Reply> reply = co_await peers_.Call(route->address, request, deadline);
        reply.ok() && reply->code() != pb::Reply::NOT_LEADER) {
      co_return reply;
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await directory_.bindings().Read(id, deadline));
  if (!binding.exists() || IsUnloaded(binding.value)) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const Route bound_route{binding.value.peer_address(), GetCurrentTerm(binding.value).term()};
  if (bound_route == route) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  Result<pb::Reply> reply = co_await peers_.Call(bound_route.address, request, deadline);
  if (reply.ok() && reply->code() == pb::Reply::OK) {
    directory_.SetRoute(id, bound_route);
  }
  co_return reply;
}

}  // namespace deed
