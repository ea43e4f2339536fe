#include "node/leader.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/queries.h"
#include "node/binding.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kMinReleaseDelay = 5ms;
constexpr Duration kBindingReadTimeout = 1s;

// Returns the position of the last appended record that changed what `request` reads.
uint64_t GetLastEditPosition(const LedNamespace& led, const pb::Request& request) {
  return request.has_resolve() ? led.unproven_edits.GetLastPosition(request.resolve().name())
                               : led.appended_position;
}

}  // namespace

Change CreateChange(const LedNamespace& led) {
  Change change;
  change.header.set_namespace_name(led.name);
  change.header.set_term(led.term);
  return change;
}

Leader::Leader(NodeContext& context, LogId log, Revision<pb::Head> head, Epoch min_epoch)
    : context_(context),
      min_epoch_(min_epoch),
      writer_(context.pool, log, context.tuning.log),
      head_(context.pool, writer_, context.tuning.log, std::move(head),
            std::bind_front(&Leader::HandleHeadRequest, this)),
      large_append_(context.runtime),
      deferred_releases_(context.runtime) {}

LedNamespacePointer Leader::Find(std::string_view name) const {
  const auto entry = namespaces_.find(name);
  return IsServing() && entry != namespaces_.end() ? entry->second : nullptr;
}

void Leader::Adopt(std::string name, uint64_t term, NamespaceState state) {
  auto led = std::make_shared<LedNamespace>();
  led->name = name;
  led->term = term;
  led->adoption_time = context_.runtime.GetTime();
  led->state = std::move(state);
  adopted_terms_.push_back(led);
  first_adoption_time_ = std::min(first_adoption_time_, context_.runtime.GetTime());
  DEED_CHECK(namespaces_.emplace(std::move(name), std::move(led)).second);
}

uint64_t Leader::Append(Record record) {
  return AppendRecord(record, std::bind_front(&Leader::ApplyChange, this));
}

pb::Receipt Leader::AppendOperation(Record record) {
  pb::Slot last_slot;
  AppendRecord(record, [&](const Change& change, const pb::Slot& slot) {
    ApplyChange(change, slot);
    last_slot = slot;
  });
  pb::Receipt& receipt = *record.changes.back().header.mutable_receipt();
  *receipt.mutable_slot() = std::move(last_slot);
  return std::move(receipt);
}

uint64_t Leader::AppendRecord(Record& record, LogWriter::ChangeVisitor visit) {
  DEED_CHECK(!is_busy_ || std::ranges::all_of(record.changes, [this](const Change& change) {
    return CanAppend(change.header.namespace_name());
  }));
  context_.runtime.Count<"node.appends_during_planning">(is_busy_ ? 1 : 0);
  return writer_.Append(record, visit);
}

bool Leader::CanAppend(std::string_view name) const {
  const LedNamespacePointer led = Find(name);
  return !is_record_open_ && (led == nullptr || !led->is_frozen);
}

void Leader::StartLargeAppend(std::vector<LedNamespacePointer> frozen,
                              std::move_only_function<Record()> plan) {
  DEED_CHECK(!std::exchange(is_busy_, true));
  for (const LedNamespacePointer& led : frozen) {
    led->is_frozen = true;
  }
  large_append_.Spawn(RunLargeAppend(std::move(frozen), std::move(plan)));
}

Task<Status> Leader::WaitUntilIdle(TimePoint deadline) {
  if (!co_await idle_.WaitUntil([this] { return !is_busy_; }, deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "log {} is appending a large record",
                        log().ToString());
  }
  co_return Status();
}

Task<> Leader::RunLargeAppend(std::vector<LedNamespacePointer> frozen,
                              std::move_only_function<Record()> plan) {
  context_.runtime.Count<"node.large_appends">();
  Record record = co_await RunOnWorker(context_.runtime, std::move(plan));
  if (!writer_.is_ended()) {
    is_record_open_ = true;
    writer_.CloseOpenBatch();  // Its records would otherwise take effect only with this one (S5).
    writer_.BeginRecord(std::move(record.payload));
    for (Change& change : record.changes) {
      writer_.AppendChange(change, std::bind_front(&Leader::ApplyChange, this));
      change = {};  // Frees its removed parts within this step.
      co_await Sleep(context_.runtime, Duration::zero());
    }
    writer_.EndRecord();
  }
  for (const LedNamespacePointer& led : frozen) {
    led->is_frozen = false;
  }
  is_record_open_ = false;
  is_busy_ = false;
  idle_.NotifyAll();
  // A release erases its entry.
  for (auto entry = namespaces_.begin(); entry != namespaces_.end();) {
    const LedNamespacePointer led = (entry++)->second;
    ReleaseIfUnlocked(*led);
  }
}

void Leader::ApplyChange(const Change& change, const pb::Slot& slot) {
  LedNamespace& led = *namespaces_.at(change.header.namespace_name());
  DEED_CHECK(led.term == change.header.term());
  led.recent_removals.Add(change, slot.sequence());
  DEED_CHECK(led.state.Apply(change, slot).ok());
  led.appended_position = slot.sequence() + 1;
  if (change_observer_) {
    change_observer_(led, change);
  }
  led.unproven_edits.Add(change, led.appended_position, writer_.proven_position());
}

Task<pb::Reply> Leader::Query(LedNamespacePointer led, const pb::Request& request,
                              TimePoint deadline, PartPointer* shared_part) {
  if (is_record_open_ && led->is_frozen) {
    const Status status = co_await WaitUntilIdle(deadline);
    if (!status.ok() || Find(led->name) != led) {
      co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the leader is busy"));
    }
  }
  const pb::Request::Resolve& resolve = request.resolve();
  PartPointer part = request.has_resolve() ? FindCurrentPart(led->state, resolve) : nullptr;
  pb::Reply reply = part != nullptr ? MakeReply(pb::Reply::OK)
                                    : AnswerQuery(led->state, request,
                                                  context_.GetMinRemovalTimeMs(led->adoption_time));
  if (request.has_find_operation_id()) {
    const Status status =
        co_await writer_.WaitUntilProven(GetOutcomePosition(*led, reply), deadline);
    co_return status.ok() ? std::move(reply) : MakeErrorReply(status);
  }
  if (reply.has_removal_slot()) {
    part = led->recent_removals.Find(resolve.name(), resolve.version(),
                                     reply.removal_slot().sequence());
    if (part != nullptr) {
      context_.runtime.Count<"node.recent_removals_read">();
      reply.clear_removal_slot();
    }
  }
  if (part != nullptr && resolve.has_max_part_bytes() &&
      part->bytes().size() > resolve.max_part_bytes()) {
    reply.set_oversized_part_bytes(part->bytes().size());
    co_return reply;
  }
  const uint64_t position = GetLastEditPosition(*led, request);
  Status status = co_await head_.ProveOpen(deadline);
  if (status.ok()) {
    status = co_await writer_.WaitUntilProven(position, deadline);
  }
  if (status.ok() && shared_part != nullptr) {
    *shared_part = std::move(part);
  } else if (status.ok() && part != nullptr) {
    *reply.add_parts() = part->Decode();
  }
  co_return status.ok() ? std::move(reply) : MakeErrorReply(status);
}

uint64_t Leader::GetOutcomePosition(const LedNamespace& led, const pb::Reply& reply) const {
  if (reply.code() == pb::Reply::OK && !reply.receipt().has_slot()) {
    return led.appended_position;
  }
  const pb::Slot& slot = reply.receipt().slot();
  return slot.log_id() == log().value ? slot.sequence() + 1 : 0;
}

void Leader::RequestRelease(std::string_view name, uint64_t term) {
  if (const LedNamespacePointer led = Find(name); led != nullptr && led->term == term) {
    led->is_release_requested = true;
    ReleaseIfUnlocked(*led);
  }
}

void Leader::Unlock(LedNamespace& led) {
  --led.lock_count;
  ReleaseIfUnlocked(led);
}

Task<Status> Leader::Release(LedNamespacePointer led, TimePoint deadline) {
  RequestRelease(led->name, led->term);
  if (!co_await released_.WaitUntil([&] { return led->is_released || !IsServing(); }, deadline) ||
      !led->is_released) {
    co_return MakeError(StatusCode::kUnavailable, "log {} has not released the namespace",
                        log().ToString());
  }
  co_return co_await writer_.WaitUntilProven(led->appended_position, deadline);
}

bool Leader::HasReleased(const std::string& name, uint64_t term) const {
  const auto entry = released_terms_.find(name);
  return entry != released_terms_.end() && entry->second >= term;
}

Duration Leader::GetStallDuration() const {
  return std::max(writer_.GetStallDuration(), head_.GetStallDuration());
}

Epoch Leader::LimitEpoch(Epoch epoch) const {
  return active_pins_.empty() ? epoch : std::min(epoch, *active_pins_.begin());
}

std::vector<LedNamespacePointer> Leader::TakeAdoptedTerms() {
  first_adoption_time_ = kNoDeadline;
  return std::exchange(adopted_terms_, {});
}

void Leader::HandleHeadRequest(const pb::NamespaceTerm& request) {
  const LedNamespacePointer led = Find(request.namespace_name());
  if (led != nullptr && led->term == request.term() &&
      !std::exchange(led->is_release_deferred, true)) {
    deferred_releases_.Spawn(ReleaseIfStillClaimed(led));
  }
}

// The requester seals a log that stands still, so only an advancing log can afford the delay.
Task<> Leader::ReleaseIfStillClaimed(LedNamespacePointer led) {
  Runtime& runtime = context_.runtime;
  const NodeTuning& tuning = context_.tuning;
  const TimePoint start_time = runtime.GetTime();
  const auto get_wait_end = [&] {
    const Duration max_send_gap = 2 * context_.pool.control_writes.latency.median();
    const bool is_shared = led->last_peer_request_time > start_time - tuning.serving_release_delay;
    const TimePoint release_time =
        std::min(start_time + tuning.serving_release_delay,
                 std::max(start_time, led->last_peer_request_time) +
                     (is_shared ? tuning.busy_release_delay : tuning.unshared_release_delay));
    return std::min(release_time, writer_.last_send_time() + max_send_gap);
  };
  do {
    co_await SleepUntil(get_wait_end());
    // After a pause, the queued requests show that the log is busy.
    co_await Sleep(runtime, kMinReleaseDelay);
  } while (runtime.GetTime() < get_wait_end());
  const Result<BindingRevision> binding =
      co_await ReadBinding(context_.pool, led->name, runtime.GetTime() + kBindingReadTimeout);
  led->is_release_deferred = false;
  if (binding.ok() && binding->value.claimant_log_id() == 0) {
    runtime.Count<"node.release_requests_dismissed">();
  } else if (!led->is_released && !led->is_release_requested) {
    GetLogger().warn(
        "releasing namespace {} to a node that got no answer from this node at {}; if this "
        "repeats, check peer-listen, peer-advertise and the firewall",
        QuoteText(led->name), context_.peer_address);
    RequestRelease(led->name, led->term);
  }
}

void Leader::ReleaseIfUnlocked(LedNamespace& led) {
  if (!led.is_release_requested || led.lock_count > 0 || is_busy_) {
    return;
  }
  if (IsServing()) {
    context_.runtime.Count<"node.releases">();
    Change release = CreateChange(led);
    release.header.set_is_release(true);
    Append({.changes = {std::move(release)}});
    // S10: the leader stops serving when it appends the release.
    led.is_released = true;
    released_terms_[led.name] = led.term;
    namespaces_.erase(led.name);
  }
  released_.NotifyAll();
}

}  // namespace deed
