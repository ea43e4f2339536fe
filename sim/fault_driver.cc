#include "sim/fault_driver.h"

#include <algorithm>
#include <utility>

#include "log/log_tail.h"

namespace deed::sim {

FaultDriver::FaultDriver(Context& context, std::list<Host>& hosts, TimePoint end_time)
    : context_(context),
      random_(context.random),
      mix_(context.settings.faults),
      hosts_(hosts),
      end_time_(end_time),
      store_rules_{mix_.store},
      tasks_(context.cluster.runtime()) {
  context_.cluster.network().SetOptions(mix_.network);
  tasks_.Spawn(VaryLateApplyDelay());
  if (std::ranges::max(mix_.weights) > 0) {
    tasks_.Spawn(InjectFaults());
  }
}

FaultDriver::~FaultDriver() {
  context_.cluster.server().SetFaults({});
  context_.cluster.network().RestoreLinks();
  context_.cluster.network().SetOptions({});
}

Task<> FaultDriver::InjectFaults() {
  while (true) {
    // Some faults follow one another closely, so that one interrupts the recovery from the other.
    const Duration interval =
        random_.DrawBool(0.3) ? random_.DrawDuration(1ms, 1s)
                              : Duration(random_.DrawInteger(0, 2 * mix_.mean_interval.count()));
    co_await SleepUntil(context_.GetTime() + interval);
    const auto kind = static_cast<FaultKind>(random_.DrawIndex(mix_.weights));
    Host& host = random_.DrawElement(hosts_);
    InjectFault(kind, host, random_.DrawDuration(mix_.min_duration, mix_.max_duration));
  }
}

Task<> FaultDriver::VaryLateApplyDelay() {
  const Duration duration = context_.settings.duration;
  while (true) {
    store_rules_.back().late_apply_ms = random_.DrawDuration(10ms, duration) / 1ms;
    ApplyStoreRules();
    co_await SleepUntil(context_.GetTime() + duration / 10);
  }
}

void FaultDriver::InjectFault(FaultKind kind, Host& host, Duration duration) {
  const std::string address = host.node() != nullptr ? host.node()->address() : host.name();
  switch (kind) {
    case FaultKind::kCrash:
      return host.Crash(random_.DrawBool(0.3) ? Duration::zero() : duration);
    case FaultKind::kPowerLoss:
      return host.CutPower(duration);
    case FaultKind::kClose:
      return host.Close(duration);
    case FaultKind::kPause:
      return host.Pause(duration);
    case FaultKind::kDuplicateServer:
      return tasks_.Spawn(RunDuplicateServer(host.node_index(), duration));
    case FaultKind::kPeerPartition:
      return tasks_.Spawn(PartitionPeers(duration));
    case FaultKind::kIsolation:
      if (random_.DrawBool(0.5)) {
        tasks_.Spawn(AddStoreRule(DrawOutage(address), duration));
      }
      return tasks_.Spawn(IsolateNode(address, duration));
    case FaultKind::kStorePartition:
      return tasks_.Spawn(AddStoreRule(DrawOutage(address), duration));
    case FaultKind::kStoreOutage:
      return tasks_.Spawn(AddStoreRule(DrawOutage(""), duration));
    case FaultKind::kBrownout:
      return tasks_.Spawn(
          AddStoreRule({.latency_multiplier = random_.DrawLogUniform(2, 20),
                        .max_requests_per_second = random_.DrawOneOf({0.0, 10.0, 50.0})},
                       duration));
    case FaultKind::kStoreFaultBurst:
      return tasks_.Spawn(AddStoreRule(DrawBurst(), duration));
    case FaultKind::kClockJump:
      return host.ShiftWallClock(random_.DrawDuration(10ms, mix_.max_clock_jump) *
                                 random_.DrawOneOf({-1, 1}));
    case FaultKind::kSlowReplies:
    case FaultKind::kKeyOutage:
      return DelayStoreRequests(kind, host, duration);
    case FaultKind::kLateSeal:
      return tasks_.Spawn(SealLog(host.GetLog(), duration));
    case FaultKind::kCount:
      std::unreachable();
  }
}

void FaultDriver::DelayStoreRequests(FaultKind kind, Host& host, Duration duration) {
  StoreDelay delay{.end_time = context_.GetTime() + duration};
  if (kind == FaultKind::kSlowReplies) {
    delay.key_fragment = mix_.slow_reply_key_fragment;
    delay.reply_delay = random_.DrawDuration(500ms, 3s);
  } else if (context_.settings.nodes[host.node_index()].options.mode == NodeMode::kReadOnly) {
    delay.key_fragment = "/0000";  // Slots and checkpoints.
  } else {
    delay.key_fragment = random_.DrawOneOf({"logs/", "/head", "/0000", "members/", "blobs/"});
    delay.affects_reads = delay.key_fragment != "blobs/";
  }
  context_.reporter.Trace("{} has delayed store requests for {} ms on keys with '{}'", host.name(),
                          duration / 1ms, delay.key_fragment);
  // A node reaches `members/` only after its log was sealed.
  if (delay.key_fragment == "members/" ||
      (kind == FaultKind::kKeyOutage && random_.DrawBool(0.5))) {
    tasks_.Spawn(SealLog(host.GetLog(), Duration::zero()));
  } else if (host.node() != nullptr && mix_.slow_reply_key_fragment.empty() &&
             random_.DrawBool(0.6)) {
    tasks_.Spawn(IsolateNode(host.node()->address(), duration));
  }
  host.SetStoreDelay(std::move(delay));
}

// Any process may seal any log at any time, since a suspicion can always be false.
Task<> FaultDriver::SealLog(std::optional<LogId> log, Duration view_age) {
  if (!log) {
    co_return;
  }
  ModelStore store(context_.cluster.server(), "sealer");
  PoolAccess pool{context_.cluster.runtime(), store};
  ZonalStore zonal(pool, context_.cluster.zonal_buckets().CreateFactory("sealer"));
  LogTail tail(pool, *log);
  if (view_age > Duration::zero()) {
    std::ignore = co_await tail.Refresh(end_time_);
    co_await Sleep(pool.runtime, view_age);
  }
  if (const auto view = co_await tail.Seal(end_time_); view.ok()) {
    const LogModel& model = context_.store_oracle.logs().at(*log);
    context_.reporter.Check(model.is_sealed && ((*view)->end_position == model.position ||
                                                (*view)->head.state() == pb::Head::RETIRED),
                            "S8: a sealer found the end of log {} at {}, where it is not sealed",
                            log->ToString(), (*view)->end_position);
  }
}

Task<> FaultDriver::RunDuplicateServer(size_t node_index, Duration duration) {
  const Host host(context_, node_index,
                  fmt::format("n{}-duplicate{}", node_index, ++duplicate_count_), end_time_);
  co_await SleepUntil(context_.GetTime() + duration);
}

Task<> FaultDriver::PartitionPeers(Duration duration) {
  std::array<std::vector<std::string>, 2> sides;
  for (const Host& host : hosts_) {
    if (host.node() != nullptr) {
      random_.DrawElement(sides).push_back(host.node()->address());
    }
  }
  const bool is_one_way = random_.DrawBool(0.4);
  const auto set_links = [&](LinkState state) {
    for (const std::string& from : sides[0]) {
      for (const std::string& to : sides[1]) {
        context_.reporter.Trace("link {} {} {} has state {}", from, is_one_way ? "->" : "<->", to,
                                std::to_underlying(state));
        context_.cluster.network().SetLink(from, to, state);
        if (!is_one_way) {
          context_.cluster.network().SetLink(to, from, state);
        }
      }
    }
  };
  set_links(random_.DrawOneOf({LinkState::kDropping, LinkState::kRefusing}));
  co_await SleepUntil(context_.GetTime() + duration);
  set_links(LinkState::kConnected);
}

Task<> FaultDriver::IsolateNode(std::string address, Duration duration) {
  context_.reporter.Trace("{} is cut off from its peers for {} ms", address, duration / 1ms);
  context_.cluster.network().SetAllLinks(address, LinkState::kDropping);

  co_await SleepUntil(context_.GetTime() + duration);
  context_.cluster.network().SetAllLinks(address, LinkState::kConnected);
}

Task<> FaultDriver::AddStoreRule(FaultSettings rule, Duration duration) {
  context_.reporter.Trace("store fault for {} ms on client '{}' and prefix '{}'", duration / 1ms,
                          rule.client, rule.key_prefix);
  const auto entry = store_rules_.insert(store_rules_.begin(), std::move(rule));
  ApplyStoreRules();
  co_await SleepUntil(context_.GetTime() + duration);
  store_rules_.erase(entry);
  ApplyStoreRules();
}

FaultSettings FaultDriver::DrawOutage(std::string client) {
  FaultSettings rule{.client = std::move(client),
                     .late_apply_ms = static_cast<uint64_t>(
                         random_.DrawDuration(100ms, context_.settings.duration) / 1ms)};
  using enum StoreMethod;
  rule.methods = random_.DrawOneOf<std::vector<StoreMethod>>(
      {{kPut, kDelete, kGet, kList}, {kPut, kDelete, kGet, kList}, {kPut, kDelete}, {kGet, kList}});
  // Requests are lost, replies are lost, or writes wait in the network.
  const auto probability = random_.DrawOneOf(
      {&FaultSettings::error_before_apply, &FaultSettings::drop_reply, &FaultSettings::late_apply});
  rule.*probability = 1;
  rule.read_error = probability == &FaultSettings::late_apply ? 1 : 0;
  return rule;
}

FaultSettings FaultDriver::DrawBurst() {
  FaultSettings rule = store_rules_.back();
  rule.key_prefix = random_.DrawOneOf({"", "logs/", "namespaces/", "members/", "gc/", "blobs/"});
  for (const FaultDescription& fault : kFaultDescriptions) {
    if (fault.probability != nullptr && rule.*fault.probability > 0) {
      rule.*fault.probability = random_.DrawLogUniform(0.1, 0.9);
    }
  }
  return rule;
}

void FaultDriver::ApplyStoreRules() {
  context_.cluster.server().SetFaults({store_rules_.begin(), store_rules_.end()});
}

}  // namespace deed::sim
