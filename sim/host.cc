#include "sim/host.h"

#include <algorithm>
#include <utility>

#include "sim/client.h"

namespace deed::sim {
namespace {

constexpr Duration kFailedStartDowntime = 200ms;
// Writes are rarer than reads, and more depends on the moments around them.
constexpr double kWriteFaultFactor = 4;
constexpr double kMachinePauseProbability = 0.5;
constexpr Duration kClockLagDuration = 3s;

}  // namespace

Host::Host(Context& context, size_t node_index, std::string name, TimePoint end_time)
    : context_(context),
      node_index_(node_index),
      name_(std::move(name)),
      end_time_(end_time),
      tasks_(context.cluster.runtime()) {
  tasks_.Spawn(Supervise());
}

Host::~Host() {
  if (node_ != nullptr) {
    context_.cluster.CrashNode(*node_);
  }
}

std::optional<LogId> Host::GetLog() const {
  const std::string text = node_ != nullptr && has_started_ ? node_->core().GetStatus().log_id : "";
  return text.empty() ? std::nullopt
                      : std::optional(LogId{ParseBigEndian(DecodeHex(text).value())});
}

void Host::Crash(Duration downtime) {
  if (node_ != nullptr && !is_ending_) {
    context_.reporter.Trace("{} ends for {} ms", address_, downtime / 1ms);
    node_->runtime().Pause();
    downtime_ = downtime;
    is_ending_ = true;
    changed_.NotifyAll();
  }
}

void Host::CutPower(Duration downtime) {
  if (node_ != nullptr) {
    context_.cluster.network().SetAllLinks(address_, LinkState::kDropping);
    Crash(downtime);
  }
}

void Host::Close(Duration downtime) {
  if (node_ != nullptr) {
    downtime_ = downtime;
    is_close_requested_ = true;
    changed_.NotifyAll();
  }
}

void Host::Pause(Duration duration) {
  if (node_ != nullptr && !node_->runtime().is_paused()) {
    const bool stops_clock = context_.random.DrawBool(kMachinePauseProbability) &&
                             context_.GetTime() + duration + kClockLagDuration < end_time_;
    context_.reporter.Trace("{} pauses for {} ms{}", address_, duration / 1ms,
                            stops_clock ? ", with its monotonic clock" : "");
    node_->runtime().Count<"sim.machine_pauses">(stops_clock ? 1 : 0);
    stops_clock ? node_->runtime().PauseMachine() : node_->runtime().Pause();
    tasks_.Spawn(ResumeLater(process_number_, std::min(context_.GetTime() + duration, end_time_)));
  }
}

void Host::ShiftWallClock(Duration shift) {
  if (node_ != nullptr) {
    context_.reporter.Trace("{} wall clock jumps by {} ms", address_, shift / 1ms);
    node_->runtime().ShiftWallClock(shift);
    clock_offset_ += shift;
    context_.max_clock_error = std::max(context_.max_clock_error, std::chrono::abs(clock_offset_));
  }
}

Task<> Host::ResumeLater(uint64_t process_number, TimePoint time) {
  co_await SleepUntil(time);
  if (process_number == process_number_ && !is_ending_) {
    context_.reporter.Trace("{} resumes", address_);
    node_->runtime().Resume();
  }
  if (process_number != process_number_ || is_ending_ ||
      node_->runtime().GetTime() == node_->runtime().GetSchedulerTime()) {
    co_return;
  }
  // The clients state their deadlines by the scheduler's clock, so the lag must end. Only a restart
  // can end it: a clock that catches up would run faster than any real one.
  co_await SleepUntil(time + kClockLagDuration);
  if (process_number == process_number_ && context_.GetTime() < end_time_) {
    Crash(Duration::zero());
  }
}

Task<> Host::Supervise() {
  while (true) {
    StartProcess();
    co_await changed_.WaitUntil([this] { return is_ending_; });
    context_.cluster.CrashNode(*std::exchange(node_, nullptr));
    co_await SleepUntil(std::min(context_.GetTime() + downtime_, end_time_));
  }
}

void Host::StartProcess() {
  // A later process may get the address of any earlier one.
  address_ = fmt::format("{}:{}", name_, context_.random.DrawOneOf({1, 1, 1, 2, 3}));
  context_.cluster.network().SetAllLinks(address_, LinkState::kConnected);
  NodeConfig config = context_.settings.nodes[node_index_];
  config.address = address_;
  node_ = &context_.cluster.AddNode(std::move(config));
  ++process_number_;
  has_started_ = is_idle_ = is_close_requested_ = is_ending_ = false;
  node_->runtime().ShiftWallClock(clock_offset_);
  node_->store().SetInterceptor(
      [this](const StoreEvent& event) { return InterceptStoreEvent(event); });
  node_->tasks().Spawn(RunProcess());
}

Task<> Host::RunProcess() {
  const Status status = co_await node_->Start();
  context_.reporter.Trace("{} start: {} {}", address_, GetCodeName(status.code()),
                          status.message());
  if (!status.ok()) {
    node_->runtime().Count<"sim.failed_starts">();
    Crash(kFailedStartDowntime);
    co_return;
  }
  has_started_ = true;
  if (const NodeOptions& options = node_->config().options; options.mode == NodeMode::kServer) {
    const pb::CollectorState& state = context_.store_oracle.collector_state();
    context_.reporter.Check(
        std::cmp_greater_equal(state.retention_ms(), options.collector.retention.count()) &&
            std::cmp_greater_equal(state.undo_period_ms(), options.collector.undo_period.count()),
        "S82: {} serves, and gc/state has a shorter period than its own", address_);
  }
  node_->tasks().Spawn(RunClients());
  node_->tasks().Spawn(ResolveChangedNames());
  co_await changed_.WaitUntil([this] { return is_close_requested_; });
  context_.reporter.Trace("{} closes", address_);
  co_await node_->core().HandOverNamespaces(context_.GetTime() +
                                            context_.random.DrawDuration(1ms, 10s));
  co_await node_->core().Close(context_.GetTime() + context_.random.DrawDuration(50ms, 10s));
  node_->runtime().Count<"sim.closes">();
  Crash(downtime_);
}

Task<> Host::RunClients() {
  TaskScope clients(node_->runtime());
  for (uint64_t count = context_.settings.workload.clients_per_node; count > 0; --count) {
    clients.Spawn(RunClient(&Client::Run));
  }
  if (context_.random.DrawBool(context_.settings.workload.subscriber_probability)) {
    clients.Spawn(RunClient(&Client::RunSubscriber));
  }
  for (uint64_t count = context_.settings.workload.attempt_writers_per_node; count > 0; --count) {
    clients.Spawn(context_.attempt_oracle.RunWriter(
        node_->pool(), context_.settings.workload.mean_attempt_interval, end_time_));
  }
  if (context_.random.DrawBool(0.5)) {
    clients.Spawn(RunClient(&Client::RunPagedListings));
  }
  if (context_.settings.workload.has_views) {
    clients.Spawn(RunClient(&Client::RunViewCalls));
  }
  co_await clients.Join();
  is_idle_ = true;
}

Task<> Host::RunClient(Task<> (Client::*run)(TimePoint)) {
  Client client(context_, *node_, node_index_);
  co_await (client.*run)(end_time_);
}

// A paused process sends these reads when it resumes, before it can learn what happened.
Task<> Host::ResolveChangedNames() {
  for (size_t index = context_.changed_names.size();; ++index) {
    co_await context_.changed_name_added.WaitUntil(
        [&] { return index < context_.changed_names.size(); });
    node_->tasks().Spawn(ResolveName(context_.changed_names[index]));
  }
}

Task<> Host::ResolveName(PartRequest request) {
  CheckedReader reader(context_, *node_);
  std::ignore = co_await reader.Resolve(std::move(request));
}

Duration Host::InterceptStoreEvent(const StoreEvent& event) {
  const FaultMix& faults = context_.settings.faults;
  RandomSource& random = context_.random;
  if (context_.GetTime() >= end_time_) {
    return {};
  }
  if (context_.GetTime() < store_delay_.end_time && event.key.contains(store_delay_.key_fragment) &&
      (store_delay_.affects_reads || IsWrite(event.method)) &&
      event.is_reply == store_delay_.reply_delay.has_value()) {
    return std::min(store_delay_.reply_delay.value_or(store_delay_.end_time - context_.GetTime()),
                    end_time_ - context_.GetTime());
  }
  if (event.is_bulk_read && !event.is_reply && faults.bulk_read_period > Duration::zero()) {
    return faults.bulk_read_period -
           context_.GetTime().time_since_epoch() % faults.bulk_read_period;
  }
  const double factor = IsWrite(event.method) ? kWriteFaultFactor : 1;
  const auto draw_duration = [&] { return random.DrawDuration(10ms, faults.max_duration); };
  const double focus_probability =
      event.key.contains(faults.focus_key_fragment) ? faults.focus_delay_probability : 0;
  if (random.DrawBool(factor * faults.request_delay_probability + focus_probability)) {
    const Duration delay = draw_duration();
    context_.reporter.Trace(
        "{} {} of {} {} is delayed by {} ms", address_, event.is_reply ? "reply" : "request",
        kStoreMethodNames[std::to_underlying(event.method)], event.key, delay / 1ms);
    return std::min(delay, end_time_ - context_.GetTime());
  }
  if (random.DrawBool(factor * faults.request_pause_probability)) {
    Pause(draw_duration());
  } else if (random.DrawBool(factor * faults.request_crash_probability)) {
    Crash(draw_duration());
  }
  // Any delay suspends the Task, so that it continues only when its process does.
  return Duration(node_->runtime().is_paused() ? 1 : 0);
}

}  // namespace deed::sim
