#include "feed/shard_stream.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "catalog/queries.h"
#include "feed/event_builder.h"
#include "runtime/offload.h"

namespace deed {
namespace {

constexpr size_t kMaxPathLength = 8;
// After this many, the node asks the leader to serve it directly.
constexpr int kMaxRelayFailureCount = 3;
// These two are multiples of the heartbeat interval. The second covers a takeover.
constexpr int kSubscriberTimeoutFactor = 3;
constexpr int kSourceTimeoutFactor = 6;
constexpr Duration kPollMargin = 5s;
constexpr Duration kHistoryTimeout = 20s;
// An older confirmation is not sent, since it helps no call.
constexpr Duration kMinConfirmationOffset = -std::chrono::hours(24);
constexpr size_t kMinOffloadedPartCount = 2000;

}  // namespace

ShardStream::ShardStream(const Dependencies& dependencies, Usage& usage, ShardId id,
                         pb::ShardPosition start)
    : dependencies_(dependencies),
      usage_(usage),
      id_(std::move(id)),
      buffer_(std::move(start)),
      subscribers_(tuning_.fanout, kSubscriberTimeoutFactor * tuning_.heartbeat_interval) {
  ++usage_.stream_count;
}

ShardStream::~ShardStream() {
  --usage_.stream_count;
  usage_.size_bytes -= buffer_.size_bytes();
}

void ShardStream::RemoveSubscription() {
  --subscription_count_;
  last_use_time_ = runtime_.GetTime();
}

bool ShardStream::IsUsed() const {
  return subscription_count_ > 0 || runtime_.GetTime() < last_use_time_ + tuning_.idle_timeout;
}

bool ShardStream::AcceptsSubscribers() const {
  return dependencies_.identity.mode == NodeMode::kServer && !dependencies_.placement.is_draining();
}

bool ShardStream::CanRelay() const {
  return AcceptsSubscribers() && !path_.empty() &&
         heartbeat_time_ > runtime_.GetTime() - kSourceTimeoutFactor * tuning_.heartbeat_interval;
}

Task<> ShardStream::Run() {
  std::optional<Backoff> backoff;
  while (IsUsed()) {
    PollResult result = PollResult::kFailed;
    if (ShardLeaderPointer shard = dependencies_.own_log.Find(id_)) {
      backoff.reset();
      co_await FollowOwnLog(dependencies_.own_log.GetSession(), std::move(shard));
    } else {
      result = (co_await adopted_.RunUntilNotified(PollSource())).value_or(PollResult::kFailed);
    }
    if (result == PollResult::kCurrent) {
      backoff.reset();
      continue;
    }
    if (result == PollResult::kGap) {
      co_await CatchUp();
    } else if (result == PollResult::kNoRoute && co_await CatchUp() &&
               !dependencies_.directory.FindRoute(id_)) {
      SetPath({process_id_});  // The store has answered, so this node is the root of a tree.
      co_await LoadIfUnloaded();
    }
    if (result != PollResult::kRedirected) {
      co_await (backoff ? *backoff : backoff.emplace(runtime_, 2ms, tuning_.heartbeat_interval))
          .Wait();
    }
  }
  SetPath({});
}

Task<> ShardStream::FollowOwnLog(SessionPointer session, ShardLeaderPointer shard) {
  const std::shared_ptr<ChangeTap> tap = shard->OpenTap(tuning_.max_tap_part_count);
  LogWriter& writer = session->writer();
  LeaveSource();
  SetPath({process_id_});
  // After a release, the changes that precede it still take effect.
  while (IsUsed() && !writer.is_ended() && (!tap->empty() || session->Find(id_) == shard)) {
    const TimePoint now = runtime_.GetTime();
    shard->RecordUse(now);
    if (!tap->SkipTo(buffer_.end())) {
      if (!co_await CatchUp() || !tap->SkipTo(buffer_.end())) {
        co_await Sleep(runtime_, tuning_.heartbeat_interval);
        break;
      }
    } else if (tap->empty()) {
      AppendEvents({});
      if (!shard->control().IsResharding()) {
        RecordConfirmation(writer.slots().open_send_time());
      }
      std::ignore = co_await tap->changed().Wait(now + tuning_.heartbeat_interval);
    } else if ((co_await writer.WaitUntilEffective(tap->GetFirstLogPosition(),
                                                   now + tuning_.heartbeat_interval))
                   .ok() &&
               tap->SkipTo(buffer_.end())) {
      // S61: only the changes that are in effect. That position never divides a record (S5).
      co_await AppendChanges(tap->TakeChanges(writer.effective_position()), session->log());
    }
  }
  SetPath({});
}

// After a failure, the buffer no longer ends at the start of the tap, so the stream catches up.
Task<> ShardStream::AppendChanges(std::vector<Change> changes, LogId log) {
  size_t part_count = 0;
  for (const Change& change : changes) {
    part_count += change.added.size() + change.removed.size();
  }
  auto build = [changes = std::move(changes), log, max_bytes = tuning_.max_event_bytes] {
    EventBuilder builder(max_bytes);
    for (const Change& change : changes) {
      builder.AddChange(change, log.value);
    }
    return builder.TakeEvents();
  };
  std::vector<pb::FeedEvent> built =
      co_await RunOnWorkerIf(part_count >= kMinOffloadedPartCount, runtime_, std::move(build));
  Result<EventList> events = co_await dependencies_.history.CompleteEvents(
      id_, buffer_.end(), std::move(built), runtime_.GetTime() + kHistoryTimeout);
  if (events.ok()) {
    AppendEvents(*std::move(events));
  }
}

Task<ShardStream::PollResult> ShardStream::PollSource() {
  const std::optional<Route> route = dependencies_.directory.FindRoute(id_);
  const bool is_to_relay = !relay_address_.empty();
  if (dependencies_.identity.mode == NodeMode::kReadOnly || (!is_to_relay && !route)) {
    co_return PollResult::kNoRoute;
  }
  PeerRequest request;
  request.message.set_namespace_name(id_.namespace_name());
  pb::FollowRequest& follow = *request.message.mutable_follow();
  *follow.mutable_after() = buffer_.end();
  // The first reply of a source comes at once, so that its path reveals a cycle.
  follow.set_wait_ms(is_attached_ ? std::max<int64_t>(tuning_.heartbeat_interval / 1ms, 1) : 0);
  follow.set_is_to_relay(is_to_relay);
  follow.set_relay_address(AcceptsSubscribers() ? dependencies_.identity.peer_address : "");
  follow.set_zone(dependencies_.identity.zone);
  follow.set_refuses_redirect(relay_failure_count_ >= kMaxRelayFailureCount);
  const TimePoint send_time = runtime_.GetTime();
  const TimePoint deadline = send_time + tuning_.heartbeat_interval + kPollMargin;
  Result<pb::Reply> reply = co_await (
      route && !is_to_relay ? dependencies_.directory.CallLeader(*route, request, deadline)
                            : dependencies_.peers.Call(relay_address_, request, deadline));
  co_return reply.ok() && reply->has_follow()
      ? ApplyPoll(*reply->mutable_follow(), follow.wait_ms() > 0, send_time)
      : LeaveSource();
}

ShardStream::PollResult ShardStream::ApplyPoll(pb::FollowReply& reply, bool has_waited,
                                               TimePoint send_time) {
  if (!reply.redirect_address().empty()) {
    runtime_.Count<"feed.redirects">();
    relay_address_ = reply.redirect_address();
    is_attached_ = false;
    return ++redirect_count_ < kMaxPathLength ? PollResult::kRedirected : LeaveSource();
  }
  std::vector<uint64_t> path(reply.path().begin(), reply.path().end());
  if (path.size() >= kMaxPathLength || std::ranges::count(path, process_id_) > 0) {
    return LeaveSource();
  }
  // Either the source lags, or this stream has started at an invalid position.
  if (reply.coverage() == pb::FollowReply::AHEAD && has_waited) {
    LeaveSource();
    return PollResult::kGap;
  }
  path.push_back(process_id_);
  SetPath(std::move(path));
  is_attached_ = true;
  relay_failure_count_ = 0;
  if (reply.coverage() == pb::FollowReply::COVERED) {
    runtime_.Count<"feed.relayed_events">(relay_address_.empty() ? 0 : reply.events_size());
    EventList events;
    for (pb::FeedEvent& event : *reply.mutable_events()) {
      events.push_back(std::make_shared<const pb::FeedEvent>(std::move(event)));
    }
    AppendEvents(std::move(events));
    if (reply.has_confirmation_offset_us()) {
      const int64_t max_offset_us = (runtime_.GetTime() - send_time) / 1us;
      RecordConfirmation(send_time + 1us * std::clamp(reply.confirmation_offset_us(),
                                                      kMinConfirmationOffset / 1us, max_offset_us));
    }
  }
  return reply.coverage() == pb::FollowReply::MISSING ? PollResult::kGap : PollResult::kCurrent;
}

// The stream keeps its path and its subscribers while it looks for another source.
ShardStream::PollResult ShardStream::LeaveSource() {
  relay_failure_count_ += std::exchange(relay_address_, {}).empty() ? 0 : 1;
  is_attached_ = false;
  redirect_count_ = 0;
  return PollResult::kFailed;
}

Task<bool> ShardStream::CatchUp() {
  HistoryReader& reader = dependencies_.history;
  const TimePoint start_time = runtime_.GetTime();
  const TimePoint deadline = start_time + kHistoryTimeout;
  Result<pb::HistoryReply> history = co_await reader.FindSegments(id_, buffer_.end(), deadline);
  if (!history.ok()) {
    co_return false;
  }
  // A subscriber that is far behind reads the segments itself, at its own pace.
  if (history->end_index() == history->position().index()) {
    Result<EventList> events = co_await reader.ReadEvents(id_, buffer_.end(), *history, deadline);
    if (events.ok()) {
      AppendEvents(*std::move(events));
      if (!history->has_pending_move() && history->end_index() == history->position().index()) {
        RecordConfirmation(start_time);
      }
      co_return true;
    }
    if (IsTransient(events.code())) {
      co_return false;
    }
  }
  runtime_.Count<"feed.stream_resets">();
  usage_.size_bytes -= buffer_.size_bytes();
  buffer_ = EventBuffer(history->position());
  changed_.NotifyAll();
  co_return true;
}

// Otherwise each subscriber of an unloaded shard would keep reading its binding.
Task<> ShardStream::LoadIfUnloaded() {
  if (AcceptsSubscribers()) {
    const Result<BindingRevision> binding =
        co_await dependencies_.directory.bindings().Read(id_, runtime_.GetTime() + kHistoryTimeout);
    if (binding.ok() && binding->exists() && IsUnloaded(binding->value)) {
      dependencies_.directory.EstablishInBackground(id_);
    }
  }
}

// The new events stay whatever their size, so that the waiting subscribers get them.
void ShardStream::AppendEvents(EventList events) {
  heartbeat_time_ = runtime_.GetTime();
  usage_.size_bytes -= buffer_.size_bytes();
  const size_t max_bytes = tuning_.max_buffer_bytes;
  buffer_.Trim(heartbeat_time_ - tuning_.buffer_duration,
               std::max(max_bytes / usage_.stream_count,
                        max_bytes - std::min(max_bytes, usage_.size_bytes)));
  for (EventPointer& event : events) {
    buffer_.Append(std::move(event), heartbeat_time_);
  }
  usage_.size_bytes += buffer_.size_bytes();
  if (!events.empty()) {
    changed_.NotifyAll();
  }
}

void ShardStream::RecordConfirmation(TimePoint time) {
  confirmation_time_ = std::max(confirmation_time_, time);
}

void ShardStream::SetPath(std::vector<uint64_t> path) {
  if (path != path_) {
    path_ = std::move(path);
    changed_.NotifyAll();
  }
}

Task<pb::Reply> ShardStream::ServePoll(const pb::Request& request, TimePoint deadline) {
  const pb::FollowRequest& follow = request.follow();
  const TimePoint now = runtime_.GetTime();
  const bool is_leader = dependencies_.own_log.Find(id_) != nullptr;
  if (is_leader) {
    adopted_.NotifyAll();
  }
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::FollowReply& fields = *reply.mutable_follow();
  if (std::optional<std::string> address =
          subscribers_.AdmitPoll(request.caller().id(), follow, now)) {
    fields.set_redirect_address(*std::move(address));
    co_return reply;
  }
  const std::vector<uint64_t> path = path_;
  const auto has_news = [&] {
    return path_ != path || buffer_.end().index() > follow.after().index();
  };
  const Duration wait = std::chrono::milliseconds(std::min<uint64_t>(follow.wait_ms(), 10'000));
  if (wait > Duration::zero()) {
    co_await changed_.WaitUntil(has_news, std::min(deadline, now + wait));
  }
  fields.set_coverage(buffer_.GetCoverage(follow.after()));
  if (fields.coverage() == pb::FollowReply::COVERED) {
    for (const EventPointer& event : buffer_.GetEventsAfter(follow.after(), tuning_.batch_bytes)) {
      *fields.add_events() = *event;
    }
    const pb::ShardPosition& end =
        fields.events().empty() ? follow.after() : fields.events().rbegin()->position();
    if (IsSamePosition(end, buffer_.end()) && confirmation_time_ > now + kMinConfirmationOffset) {
      fields.set_confirmation_offset_us(
          std::chrono::floor<std::chrono::microseconds>(confirmation_time_ - now).count());
    }
  }
  runtime_.Count<"feed.events_sent">(fields.events_size());
  if (is_leader) {
    fields.add_path(process_id_);
  } else {
    fields.mutable_path()->Assign(path_.begin(), path_.end());
  }
  co_return reply;
}

}  // namespace deed
