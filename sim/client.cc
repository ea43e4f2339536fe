#include "sim/client.h"

#include <algorithm>

#include "sim/checked_subscriber.h"
#include "sim/checked_views.h"
#include "sim/operator_actions.h"

namespace deed::sim {
namespace {

constexpr int kMaxImmediateRetryCount = 2;

// Prefers the recent elements, and reaches the oldest too.
template <typename Range>
auto& DrawRecent(RandomSource& random, Range& range) {
  return range[range.size() - std::min<size_t>(random.DrawSize(1, range.size()), range.size())];
}

}  // namespace

Client::Client(Context& context, SimNode& node, size_t node_index)
    : context_(context),
      random_(context.random),
      settings_(context.settings.workload),
      node_(node),
      planner_(context, node_index),
      writer_(context, node),
      reader_(context, node),
      load_check_(context, node) {}

Task<> Client::Run(TimePoint end_time) {
  const auto max_think_ns = static_cast<uint64_t>(2 * settings_.mean_think_time.count() /
                                                  (1 - settings_.burst_probability));
  while (true) {
    const Duration think_time(
        random_.DrawBool(settings_.burst_probability) ? 0 : random_.DrawInteger(0, max_think_ns));
    co_await SleepUntil(std::min(context_.GetTime() + think_time, end_time));
    if (context_.GetTime() >= end_time) {
      co_return;
    }
    auto action = static_cast<Action>(random_.DrawIndex(settings_.action_weights));
    if (node_.config().options.mode == NodeMode::kReadOnly && action < Action::kResolve &&
        action != Action::kWait) {
      action = random_.DrawOneOf({Action::kResolve, Action::kList});
    }
    co_await RunAction(action);
    if (!context_.commit_revisions.empty() && random_.DrawBool(0.15)) {
      co_await RunReadsAfterCommit();
    }
  }
}

Task<> Client::RunAction(Action action) {
  switch (action) {
    case Action::kRetry:
    case Action::kWait:
    case Action::kAbort:
    case Action::kReuseOperationId:
      return RunOnEarlierOperation(action);
    case Action::kCommitWithoutId:
      // Its id is replaced only if the receipt could expire between two tries of this one call.
      return writer_.CommitWithoutId(
          planner_.DrawNamespace(),
          std::chrono::ceil<std::chrono::milliseconds>(context_.settings.duration));
    case Action::kRunCollector:
      if (context_.random.DrawBool(0.1)) {
        node_.tasks().Spawn(RepeatUpgrade(context_, node_));
      }
      return RunCompetingCollector(context_, node_);
    case Action::kInterruptCollector:
      return InterruptCollector(context_, node_);
    case Action::kCheckPool:
      return RunFsck(context_, node_, /*must_succeed=*/false);
    case Action::kResolve:
      return RunResolve();
    case Action::kResolveOldVersion:
    case Action::kReadOldPart:
      return RunOnEarlierPart(action);
    case Action::kList:
      return RunList();
    case Action::kListNamespaces:
      return reader_.ListNamespaces(DrawTimeout());
    case Action::kLoadNamespace:
      return load_check_.CheckNamespace(planner_.DrawNamespace(), DrawTimeout());
    default:
      return RunNewOperation(action);
  }
}

Task<> Client::RunNewOperation(Action action) {
  PlannedOperation& operation = writer_.CreateOperation(planner_.PlanMutations(action));
  const Duration file_delay = random_.DrawBool(settings_.slow_upload_probability)
                                  ? random_.DrawDuration(100ms, context_.settings.duration / 4)
                                  : Duration::zero();
  const std::vector<Upload> uploads = co_await writer_.StageUploads(operation, file_delay);
  if (file_delay > Duration::zero() && random_.DrawBool(0.2)) {
    node_.runtime().Count<"sim.abandoned_uploads">();
    co_return;
  }
  if (random_.DrawBool(settings_.late_commit_probability)) {
    co_await Sleep(node_.runtime(), random_.DrawDuration(1s, context_.settings.duration / 2));
  }
  for (int retry_count = 0; retry_count <= kMaxImmediateRetryCount; ++retry_count) {
    std::ignore = co_await writer_.Submit(operation, uploads, DrawTimeout());
    if (operation.is_final || random_.DrawBool(0.5)) {
      break;
    }
  }
  if (operation.is_final && random_.DrawBool(settings_.read_after_commit_probability)) {
    RequestReadsOfChangedName(operation);
  }
}

void Client::RequestReadsOfChangedName(const PlannedOperation& operation) {
  const history::Mutation& mutation = operation.mutations[0].description;
  if (!mutation.name.empty()) {
    context_.changed_names.push_back({mutation.namespace_name, mutation.name, std::nullopt, 5s});
    context_.changed_name_added.NotifyAll();
  }
}

Task<> Client::RunOnEarlierOperation(Action action) {
  if (context_.operations.empty()) {
    co_return;
  }
  PlannedOperation& operation = DrawRecent(random_, context_.operations);
  if (action == Action::kWait) {
    std::ignore = co_await writer_.Wait(operation, DrawTimeout());
  } else if (action == Action::kAbort) {
    std::ignore = co_await writer_.Abort(operation, DrawTimeout());
  } else if (action == Action::kReuseOperationId && operation.is_final) {
    co_await writer_.ReuseOperationId(operation, DrawTimeout());
  } else {
    std::vector<Upload> uploads;
    if (random_.DrawBool(0.8)) {
      uploads = co_await writer_.StageUploads(operation);
    }
    std::ignore = co_await writer_.Submit(operation, std::move(uploads), DrawTimeout());
  }
}

Task<> Client::RunResolve() {
  PartRequest request{.namespace_name = planner_.DrawNamespace(), .timeout = DrawTimeout()};
  request.name = planner_.DrawName(request.namespace_name, random_.DrawBool(0.8));
  // A stale answer is likeliest for a name that has just changed.
  if (!context_.operations.empty() && random_.DrawBool(0.5)) {
    const history::Mutation& recent =
        DrawRecent(random_, context_.operations).mutations[0].description;
    request.namespace_name = recent.namespace_name;
    request.name = recent.name.empty() ? request.name : recent.name;
  }
  if (random_.DrawBool(0.2)) {
    ResolveRequest batch{request.namespace_name, {{request.name}}, request.timeout};
    while (random_.DrawBool(0.7)) {
      batch.parts.push_back({planner_.DrawName(request.namespace_name, random_.DrawBool(0.8))});
    }
    co_return co_await reader_.ResolveParts(std::move(batch));
  }
  const Result<Part> part = co_await reader_.Resolve(request);
  if (part.ok() && random_.DrawBool(0.6)) {
    std::ignore = co_await reader_.ReadPart(*part, DrawTimeout());
  }
}

Task<> Client::RunReadsAfterCommit() {
  const CommitRevision commit = random_.DrawBool(0.7)
                                    ? context_.commit_revisions.back()
                                    : random_.DrawElement(context_.commit_revisions);
  const Outcome& outcome = commit.outcome;
  if (random_.DrawBool(0.3)) {
    co_return co_await reader_.ListAfterCommit(commit, DrawTimeout());
  }
  std::string name = !outcome.parts.empty() && random_.DrawBool(0.7)
                         ? random_.DrawElement(outcome.parts).name
                         : planner_.DrawName(outcome.home_namespace, random_.DrawBool(0.8));
  co_await reader_.ResolveAfterCommit(commit, std::move(name), DrawTimeout());
}

Task<> Client::RunOnEarlierPart(Action action) {
  if (context_.resolved_parts.empty()) {
    co_return;
  }
  Result<Part> part = random_.DrawElement(context_.resolved_parts);
  if (action == Action::kResolveOldVersion) {
    part = co_await reader_.ResolveVersion(*part, DrawTimeout());
  }
  if (part.ok()) {
    std::ignore = co_await reader_.ReadPart(*part, DrawTimeout());
  }
}

Task<> Client::RunPagedListings(TimePoint end_time) {
  while (true) {
    co_await SleepUntil(std::min(
        context_.GetTime() + random_.DrawDuration(5ms, context_.settings.duration / 4), end_time));
    if (context_.GetTime() >= end_time) {
      co_return;
    }
    if (!context_.open_listings.empty() && random_.DrawBool(0.6)) {
      co_await reader_.ContinueListing(DrawTimeout());
    } else {
      std::ignore =
          co_await reader_.ListParts(planner_.DrawNamespace(), {.limit = 1}, DrawTimeout());
    }
  }
}

Task<> Client::RunSubscriber(TimePoint end_time) {
  CheckedSubscriber subscriber(context_, node_);
  while (true) {
    co_await SleepUntil(std::min(
        context_.GetTime() + random_.DrawDuration(5ms, context_.settings.duration / 8), end_time));
    if (context_.GetTime() >= end_time) {
      co_return;
    }
    if (context_.subscribers.empty() || random_.DrawBool(0.1)) {
      co_await subscriber.Subscribe(planner_.DrawNamespace(), DrawTimeout());
    } else {
      co_await subscriber.ContinueSubscriber(random_.DrawBool(0.2) ? 0ms : DrawTimeout() / 4);
    }
  }
}

Task<> Client::RunViewCalls(TimePoint end_time) {
  CheckedViews views(context_, node_);
  while (true) {
    co_await SleepUntil(std::min(
        context_.GetTime() + random_.DrawDuration(20ms, context_.settings.duration / 4), end_time));
    if (context_.GetTime() >= end_time) {
      co_return;
    }
    co_await views.RunRandomCall(planner_.DrawNamespace(), DrawTimeout());
  }
}

Task<> Client::RunList() {
  const std::string namespace_name = planner_.DrawNamespace();
  ListOptions options;
  if (random_.DrawBool(0.4)) {
    options = {.prefix = random_.DrawOneOf({"", "p", "p1"}),
               .start_after = random_.DrawOneOf({"", "p1", "p3"}),
               .limit = random_.DrawInteger(1, 4),
               .delimiter = random_.DrawOneOf({"", "", "1", "2"})};
  }
  std::ignore = co_await reader_.ListParts(namespace_name, options, DrawTimeout());
}

std::chrono::milliseconds Client::DrawTimeout() {
  return random_.DrawBool(settings_.short_timeout_probability)
             ? random_.DrawMilliseconds(1ms, 500ms)
             : random_.DrawMilliseconds(1s, 10s);
}

}  // namespace deed::sim
