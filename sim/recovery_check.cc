#include "sim/recovery_check.h"

#include <algorithm>
#include <functional>

#include "gc/control.h"
#include "sim/checked_reader.h"
#include "sim/checked_subscriber.h"
#include "sim/checked_writer.h"
#include "sim/erasure_check.h"
#include "sim/operation_planner.h"
#include "sim/operator_actions.h"

namespace deed::sim {
namespace {

// Without faults, one call with this timeout must succeed.
constexpr std::chrono::milliseconds kCallTimeout = 90s;
// A node learns of a horizon from its first operation below it, and may learn of a seal during an
// upload, which then is lost.
constexpr int kMaxNewIdCount = 4;

class RecoveryCheck {
 public:
  RecoveryCheck(Context& context, std::list<Host>& hosts)
      : context_(context), reporter_(context.reporter), hosts_(hosts) {}

  void Run() {
    const Duration max_client_time = kCallTimeout + 4 * context_.settings.duration;
    if (!RunUntil([&] { return std::ranges::all_of(hosts_, &Host::IsIdle); }, max_client_time,
                  "a node does not start, or a call outlasts its timeout")) {
      return;
    }
    for (const Host& host : hosts_) {
      if (host.node()->config().options.mode != NodeMode::kReadOnly) {
        writers_.push_back(host.node());
      }
    }
    for (const auto step : {&RecoveryCheck::SettleOperations, &RecoveryCheck::CommitOnEveryNode,
                            &RecoveryCheck::ReadOnEveryNode, &RecoveryCheck::ResumePausedCollector,
                            &RecoveryCheck::EraseGarbage, &RecoveryCheck::DropNamespaces}) {
      (this->*step)();
      if (!WaitForTasks()) {
        return;
      }
    }
  }

 private:
  // Returns false if there is a violation.
  bool RunUntil(const std::function<bool()>& predicate, Duration timeout,
                std::string_view failure) {
    const bool is_done = context_.cluster.scheduler().RunUntil(
        [&] { return !reporter_.violations().empty() || predicate(); }, timeout);
    return reporter_.Check(is_done, "liveness: {}", failure) && reporter_.violations().empty();
  }

  bool WaitForTasks() {
    return RunUntil([&] { return task_count_ == 0; }, 10 * kCallTimeout, "a call never ends");
  }

  void Spawn(SimNode& node, Task<> task) {
    ++task_count_;
    node.tasks().Spawn(RunCounted(std::move(task)));
  }

  Task<> RunCounted(Task<> task) {
    co_await task;
    --task_count_;
  }

  void SettleOperations() {
    reporter_.Trace("settling all operations");
    for (PlannedOperation& operation : context_.operations) {
      if (!operation.is_final || context_.random.DrawBool(0.1)) {
        SimNode& node = *context_.random.DrawElement(writers_);
        Spawn(node, Settle(node, operation));
      }
    }
  }

  Task<> Settle(SimNode& node, PlannedOperation& operation) {
    CheckedWriter writer(context_, node);
    Outcome outcome;
    if (context_.catalog.FindReceipt(operation.home_namespace, operation.id) != nullptr &&
        context_.random.DrawBool(0.4)) {
      outcome = co_await writer.Wait(operation, kCallTimeout);
    } else if (context_.random.DrawBool(0.4)) {
      outcome = co_await writer.Abort(operation, kCallTimeout);
    } else {
      outcome = co_await SubmitUntilAdmitted(writer, operation);
    }
    reporter_.Check(
        outcome.kind != OutcomeKind::kUnresolved || outcome.reason == Reason::kBelowHorizon,
        "liveness: operation {} does not settle on {}: {}", operation.id.ToString(), node.address(),
        outcome.message);
  }

  // Retries after back-pressure, as the API asks of a caller.
  Task<Outcome> SubmitUntilAdmitted(CheckedWriter& writer, PlannedOperation& operation) {
    const TimePoint deadline = context_.GetTime() + kCallTimeout;
    const std::vector<Upload> uploads = co_await writer.StageUploads(operation);
    while (true) {
      Outcome outcome = co_await writer.Submit(operation, uploads, kCallTimeout);
      if (outcome.reason != Reason::kOverloaded || context_.GetTime() >= deadline) {
        co_return outcome;
      }
      co_await SleepUntil(context_.GetTime() + 200ms);
    }
  }

  void CommitOnEveryNode() {
    reporter_.Trace("committing on every node");
    for (SimNode* node : writers_) {
      OperationPlanner planner(context_, 0);
      PlannedMutation put{.description = {.namespace_name = planner.DrawNamespace(),
                                          .name = "last " + node->address()},
                          .files = planner.DrawFiles()};
      put.description.is_overwrite = true;
      put.description.content = ComputeDigest(*put.files);
      Spawn(*node, Commit(*node, std::move(put)));
    }
  }

  Task<> Commit(SimNode& node, PlannedMutation mutation) {
    CheckedWriter writer(context_, node);
    Outcome outcome;
    const uint64_t retention_ms =
        context_.settings.GetCommonOptions().pool_settings.receipt_retention.count();
    const TimePoint deadline = context_.GetTime() + kCallTimeout;
    for (int id_count = 0; id_count < kMaxNewIdCount;) {
      const uint64_t previous_horizon_ms = outcome.horizon_ms;
      outcome = co_await SubmitUntilAdmitted(writer, writer.CreateOperation({mutation}));
      if (outcome.reason != Reason::kBelowHorizon && outcome.reason != Reason::kUploadLost) {
        break;
      }
      // A node takes its id one retention above the horizon that the previous try saw. A horizon
      // that catches up after an idle period may pass even that.
      const bool has_expired = previous_horizon_ms != 0 &&
                               outcome.horizon_ms > previous_horizon_ms + retention_ms &&
                               context_.GetTime() < deadline;
      id_count += has_expired ? 0 : 1;
    }
    reporter_.Check(outcome.kind == OutcomeKind::kCommitted,
                    "liveness: {} cannot commit to {}: {}: {}", node.address(),
                    mutation.description.namespace_name, GetReasonName(outcome.reason),
                    outcome.message);
  }

  void ReadOnEveryNode() {
    reporter_.Trace("reading all data");
    if (context_.random.DrawBool(0.15)) {
      Spawn(*writers_.back(), RunFsck(context_, *writers_.back(), /*must_succeed=*/true));
    }
    for (const std::string& namespace_name : context_.settings.workload.namespace_names) {
      for (const Host& host : hosts_) {
        Spawn(*host.node(), List(*host.node(), namespace_name));
      }
      for (const auto& [name, part] : context_.catalog.GetNamespace(namespace_name).parts) {
        SimNode& node = *context_.random.DrawElement(hosts_).node();
        Spawn(node, Read(node, {namespace_name, name, std::nullopt, kCallTimeout}));
      }
    }
    for (FeedSubscriber& subscriber : std::exchange(context_.subscribers, {})) {
      SimNode& node = *context_.random.DrawElement(hosts_).node();
      Spawn(node, FollowToEnd(node, std::move(subscriber)));
    }
  }

  Task<> FollowToEnd(SimNode& node, FeedSubscriber subscriber) {
    CheckedSubscriber reader(context_, node);
    co_await reader.FollowToEnd(std::move(subscriber), kCallTimeout);
  }

  Task<> List(SimNode& node, std::string namespace_name) {
    CheckedReader reader(context_, node);
    const Result<PartPage> page = co_await reader.ListParts(namespace_name, {}, kCallTimeout);
    reporter_.Check(page.ok(), "liveness: {} cannot list {}: {}", node.address(), namespace_name,
                    page.status().message());
  }

  Task<> Read(SimNode& node, PartRequest request) {
    CheckedReader reader(context_, node);
    const Result<Part> part = co_await reader.Resolve(request);
    const Status status = part.ok() ? co_await reader.ReadPart(*part, kCallTimeout) : part.status();
    reporter_.Check(status.ok(), "promise 1: {} cannot read {}/{} after the faults: {}",
                    node.address(), request.namespace_name, request.name, status.message());
  }

  void EraseGarbage() {
    if (context_.random.DrawBool(0.3) && !context_.settings.has_other_workloads) {
      reporter_.Trace("erasing");
      SimNode& node = *context_.random.DrawElement(writers_);
      do {
        Spawn(node, Erase(node));
      } while (WaitForTasks() && !is_erasure_checked_);
    }
  }

  Task<> Erase(SimNode& node) {
    is_erasure_checked_ = co_await CheckErasure(context_, node, erasure_expectations_);
  }

  void DropNamespaces() {
    reporter_.Trace("dropping all namespaces");
    for (const std::string& namespace_name : context_.settings.workload.namespace_names) {
      SimNode& node = *context_.random.DrawElement(writers_);
      Spawn(node, Commit(node, {.description = {.type = history::MutationType::kDrop,
                                                .namespace_name = namespace_name}}));
    }
  }

  void ResumePausedCollector() {
    if (context_.may_collector_be_paused) {
      Spawn(*writers_.front(), Resume(*writers_.front()));
    }
  }

  Task<> Resume(SimNode& node) {
    const Status status = co_await ResumeCollector(node.pool(), context_.GetTime() + kCallTimeout);
    reporter_.Check(status.ok(), "liveness: the collector does not resume: {}", status.message());
  }

  Context& context_;
  Reporter& reporter_;
  std::list<Host>& hosts_;
  std::vector<SimNode*> writers_;
  size_t task_count_ = 0;
  bool is_erasure_checked_ = false;
  ErasureExpectations erasure_expectations_;
};

}  // namespace

void CheckRecovery(Context& context, std::list<Host>& hosts) {
  RecoveryCheck(context, hosts).Run();
}

}  // namespace deed::sim
