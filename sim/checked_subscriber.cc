#include "sim/checked_subscriber.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "format/shard_name.h"
#include "sim/checked_reader.h"

namespace deed::sim {
namespace {

constexpr size_t kMaxSubscriberCount = 8;
constexpr std::chrono::milliseconds kFinalWait = 2s;

template <typename Parts>
VersionMap GetVersions(const Parts& parts) {
  VersionMap versions;
  for (const auto& part : parts) {
    versions.emplace(part.name, part.version);
  }
  return versions;
}

history::ChangeEntry ConvertEntry(const ChangeEntry& entry) {
  history::ChangeEntry converted{GetCanonicalId(entry.operation_id)};
  std::ranges::transform(entry.added, std::back_inserter(converted.added), ConvertPart);
  for (const RemovedPart& part : entry.removed) {
    converted.removed.push_back({part.name, part.version});
  }
  return converted;
}

}  // namespace

Task<> CheckedSubscriber::Subscribe(std::string namespace_name, std::chrono::milliseconds timeout) {
  CheckedReader reader(context_, node_);
  const Result<PartPage> page = co_await reader.ListParts(namespace_name, {}, timeout);
  if (page.ok() && !page->is_truncated && context_.subscribers.size() < kMaxSubscriberCount) {
    context_.subscribers.push_back({std::move(namespace_name), page->revision,
                                    GetVersions(page->parts), reporter_.TakeTimestamp()});
  }
}

Task<> CheckedSubscriber::ContinueSubscriber(std::chrono::milliseconds timeout) {
  std::vector<FeedSubscriber>& subscribers = context_.subscribers;
  std::swap(subscribers[context_.random.DrawInteger(0, subscribers.size() - 1)],
            subscribers.back());
  FeedSubscriber subscriber = subscribers.back();
  // A copy that stays behind repeats these changes later, with other page boundaries.
  if (subscribers.size() >= kMaxSubscriberCount || context_.random.DrawBool(0.8)) {
    subscribers.pop_back();
  }
  if (co_await ReadChanges(subscriber, timeout)) {
    subscribers.push_back(std::move(subscriber));
  }
}

Task<> CheckedSubscriber::FollowToEnd(FeedSubscriber subscriber,
                                      std::chrono::milliseconds timeout) {
  const NamespaceModel& model = context_.catalog.GetNamespace(subscriber.namespace_name);
  TimePoint deadline = context_.GetTime() + timeout;
  while (subscriber.versions != model.states.back().versions &&
         reporter_.Check(context_.GetTime() < deadline,
                         "liveness: the feed of {} on {} does not reach the current parts",
                         subscriber.namespace_name, node_.address())) {
    const std::string revision = subscriber.revision;
    if (!co_await ReadChanges(subscriber, kFinalWait) || !reporter_.violations().empty()) {
      co_return;
    }
    if (subscriber.revision != revision) {
      deadline = context_.GetTime() + timeout;
    }
  }
}

Task<bool> CheckedSubscriber::ReadChanges(FeedSubscriber& subscriber,
                                          std::chrono::milliseconds timeout) {
  history::Changes event{.interval = {.start_ns = reporter_.TakeTimestamp()},
                         .namespace_name = subscriber.namespace_name,
                         .after = subscriber.revision};
  const Result<ChangePage> page =
      co_await node_.core().ReadChanges({subscriber.namespace_name, subscriber.revision, timeout});
  if (!page.ok()) {
    reporter_.Trace("{} feed of {} failed: {}", node_.address(), subscriber.namespace_name,
                    page.status().message());
    node_.runtime().Count<"sim.expired_subscribers">(page.code() == StatusCode::kExpired ? 1 : 0);
    reporter_.Check(IsTransient(page.code()) || MayHaveExpired(subscriber, page.status()),
                    "S60: the feed of {} on {} failed with {}: {}", subscriber.namespace_name,
                    node_.address(), GetCodeName(page.code()), page.status().message());
    co_return IsTransient(page.code());
  }
  event.interval.end_ns = reporter_.TakeTimestamp();
  event.revision = subscriber.revision = page->revision;
  std::ranges::transform(page->changes, std::back_inserter(event.entries), ConvertEntry);
  context_.Record(node_, event);
  for (const ChangeEntry& entry : page->changes) {
    ApplyEntry(entry, subscriber);
  }
  // The oracle lacks the positions that a listing has computed in memory (S42).
  if (event.revision != event.after || !page->changes.empty() ||
      DecodeRevision(event.after).unresolved_try_ids().empty()) {
    CheckRevision(subscriber);
  }
  if (page->changes.empty()) {
    CheckNothingIsMissing(subscriber, event.interval.start_ns);
  }
  co_return true;
}

void CheckedSubscriber::ApplyEntry(const ChangeEntry& entry, FeedSubscriber& subscriber) {
  const OperationId id = GetCanonicalId(entry.operation_id);
  const FeedOracle::Effect* effect =
      context_.catalog.feed().FindEffect(subscriber.namespace_name, id);
  if (!reporter_.Check(effect != nullptr && effect->removed == GetVersions(entry.removed) &&
                           effect->added == GetVersions(entry.added),
                       "S62: the feed of {} has an entry that is not the effect of operation {}",
                       subscriber.namespace_name, id.ToString())) {
    return;
  }
  VersionMap changed = effect->added;
  changed.insert(effect->removed.begin(), effect->removed.end());
  for (const std::string& name : std::views::keys(changed)) {
    const auto previous = effect->previous_writers.find(name);
    const bool has_previous = previous != effect->previous_writers.end();
    const auto [seen, is_first] = subscriber.last_writers.try_emplace(name, id);
    reporter_.Check(is_first ? !has_previous || previous->second.time_ns < subscriber.start_ns
                             : has_previous && previous->second.operation_id == seen->second,
                    "S61: the feed has a gap or a duplicate before operation {} on {}/{}",
                    id.ToString(), subscriber.namespace_name, name);
    seen->second = id;
    subscriber.versions.erase(name);
  }
  subscriber.versions.insert(effect->added.begin(), effect->added.end());
}

void CheckedSubscriber::CheckRevision(const FeedSubscriber& subscriber) {
  const pb::RevisionToken revision = DecodeRevision(subscriber.revision);
  reporter_.Check(
      context_.catalog.intents().FindCut(subscriber.namespace_name, revision, {}) ==
          subscriber.versions,
      "S62: a listing of {} plus its feed on {} differs from the parts at the feed's revision",
      subscriber.namespace_name, node_.address());
}

// S63. Only a transaction that some of its shards lack, and that is thus unacknowledged, may wait.
void CheckedSubscriber::CheckNothingIsMissing(const FeedSubscriber& subscriber, int64_t start_ns) {
  const pb::RevisionToken revision = DecodeRevision(subscriber.revision);
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    const std::string shard_name = GetShardName(subscriber.namespace_name, shard.id());
    const auto& states = context_.catalog.GetShard(shard_name).states;
    const pb::ShardPosition& position = shard.has_memory_resolution()
                                            ? shard.memory_resolution().stored_position()
                                            : shard.position();
    auto next =
        std::ranges::upper_bound(states, position.index(), {}, &NamespaceModel::State::last_index);
    if (next != states.end() && revision.shards_size() > 1 &&
        context_.catalog.intents().IsPartialShare(shard_name, next->last_index, start_ns)) {
      next = std::ranges::upper_bound(states, next->last_index, {},
                                      &NamespaceModel::State::last_index);
    }
    reporter_.Check(next == states.end() || next->start_ns > start_ns,
                    "S63: the feed of {} on {} omits a change from before the call",
                    FormatShardName(shard_name), node_.address());
  }
}

bool CheckedSubscriber::MayHaveExpired(const FeedSubscriber& subscriber, const Status& error) {
  const pb::RevisionToken revision = DecodeRevision(subscriber.revision);
  if (error.code() != StatusCode::kExpired) {
    return false;
  }
  const auto has_small_events = [](const NodeConfig& node) {
    return node.tuning.feed.max_event_bytes < FeedTuning().max_event_bytes;
  };
  if (error.message().contains("too large") &&
      std::ranges::any_of(context_.settings.nodes, has_small_events)) {
    return true;
  }
  return std::ranges::any_of(revision.shards(), [&](const pb::RevisionToken::Shard& shard) {
    const std::optional<uint64_t> time_ms = context_.catalog.feed().FindMinTimeMs(
        GetShardName(subscriber.namespace_name, shard.id()), shard.position().index());
    return time_ms && context_.MayBeOlderThan(*time_ms, node_.config().options.collector.retention);
  });
}

}  // namespace deed::sim
