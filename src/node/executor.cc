#include "node/executor.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "catalog/planner.h"
#include "catalog/queries.h"
#include "node/inline_limit.h"
#include "node/operation_encoding.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Bounds the time for which one try can defer a release or hold back the collector.
constexpr Duration kMaxTryDuration = 20s;

Record PlanRecord(const PeerRequest& request, const PlannerInput& input) {
  Record record{PlanOperation(request.message.execute(), input)};
  if (record.changes.back().receipt().refusal() == pb::Receipt::NONE) {
    record.payload = request.payload;
  }
  return record;
}

}  // namespace

// What an operation acquires before it can be planned: the parts that it copies from other leaders
// under an epoch pin, and locks on the namespaces that it mutates.
class Executor::Preparation {
 public:
  Preparation(Leader& leader, const pb::Operation& operation)
      : leader(leader), mutated_names(GetMutatedNamespaces(operation)) {}
  Preparation(const Preparation&) = delete;
  Preparation& operator=(const Preparation&) = delete;

  ~Preparation() {
    UnlockAll();
    if (pin_) {
      leader.active_pins().erase(*pin_);
    }
  }

  // Keeps the log's min_epoch at or below `epoch` (S16).
  void Pin(Epoch epoch) {
    if (!pin_) {
      pin_ = leader.active_pins().insert(epoch);
    }
  }

  void Lock(LedNamespacePointer led) {
    ++led->lock_count;
    locks_.push_back(std::move(led));
  }

  void UnlockAll() {
    for (const LedNamespacePointer& led : std::exchange(locks_, {})) {
      leader.Unlock(*led);
    }
  }

  // Adds the namespaces that planning reads to `input`. Returns false if one is not led here.
  bool CollectNamespaces(const pb::Operation& operation) {
    input.namespaces.clear();
    const auto add = [&](const std::string& name) {
      const LedNamespacePointer led = leader.Find(name);
      if (led != nullptr) {
        input.namespaces[name] = {led->term, {led, &led->state}};
      }
      return led != nullptr;
    };
    for (int index = 0; index < operation.mutations_size(); ++index) {
      const pb::Mutation& mutation = operation.mutations(index);
      if (IsCopy(mutation) && !input.copied_parts.contains(index) &&
          !add(mutation.source_namespace())) {
        return false;
      }
    }
    return add(input.home) && std::ranges::all_of(mutated_names, add);
  }

  Leader& leader;
  const std::set<std::string> mutated_names;
  PlannerInput input;

 private:
  std::optional<std::multiset<Epoch>::iterator> pin_;
  std::vector<LedNamespacePointer> locks_;
};

Executor::Executor(NodeContext& context, OwnLog& own_log, EpochTracker& epochs,
                   LeaderDirectory& directory, NamespaceReader& reader)
    : context_(context),
      own_log_(own_log),
      epochs_(epochs),
      directory_(directory),
      reader_(reader) {}

Task<pb::Reply> Executor::Serve(const PeerRequest& request, TimePoint deadline) {
  deadline = std::min(deadline, context_.runtime.GetTime() + kMaxTryDuration);
  const pb::Request& message = request.message;
  const LedNamespacePointer led = own_log_.Find(message.namespace_name());
  if (led == nullptr) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const LeaderPointer leader = own_log_.GetLeader();
  if (message.has_execute()) {
    co_return co_await Execute(leader, request, deadline);
  }
  if (message.has_resolve() || message.has_list() || message.has_find_operation_id()) {
    co_return co_await leader->Query(led, message, deadline);
  }
  Status status;
  if (message.has_release_term() && message.release_term() == led->term) {
    status = co_await leader->Release(led, deadline);
  }
  co_return status.ok() ? MakeReply(pb::Reply::OK) : MakeErrorReply(status);
}

Task<Cord> Executor::ServePeer(Cord bytes) {
  pb::Reply reply = co_await ServeDecoded(std::move(bytes));
  const LeaderPointer leader = own_log_.GetLeader();
  reply.set_is_stalled(leader && leader->GetStallDuration() > context_.tuning.stall_threshold);
  if (const auto limit =
          GetInlineLimit(context_.tuning, leader ? leader->writer().unproven_bytes() : 0)) {
    reply.set_inline_limit_bytes(*limit);
  }
  co_return Cord(reply.SerializeAsString());
}

Task<pb::Reply> Executor::ServeDecoded(Cord bytes) {
  const Result<PeerRequest> request = DecodePeerRequest(bytes);
  if (!request.ok()) {
    co_return MakeErrorReply(request.status());
  }
  const std::string& name = request->message.namespace_name();
  if (name.empty()) {
    co_return request->message.describe_node() ? DescribeNode() : MakeReply(pb::Reply::OK);
  }
  if (request->message.has_execute()) {
    const Status status =
        ValidatePeerOperation(request->message.execute(), name, request->payload.size());
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  const uint64_t timeout_ms =
      std::min<uint64_t>(request->message.timeout_ms(), kMaxTryDuration / 1ms);
  const TimePoint deadline = context_.runtime.GetTime() + std::chrono::milliseconds(timeout_ms);
  if (request->message.adopt() && context_.is_leaving) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  if (own_log_.Find(name) == nullptr) {
    const Status status =
        co_await (request->message.adopt()
                      ? directory_.Establish(name, LeaderDirectory::Goal::kSuccessor, deadline)
                      : directory_.AdoptIfBoundHere(name, deadline));
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  if (const LedNamespacePointer led = own_log_.Find(name)) {
    led->last_peer_request_time = context_.runtime.GetTime();
    if (IsPayloadRejected(request->payload.size())) {
      context_.runtime.Count<"node.payloads_rejected">();
      co_return MakeErrorReply(MakeError(StatusCode::kOverloaded, "the leader has a backlog"));
    }
  }
  co_return co_await Serve(*request, deadline);
}

// Keeps the second half of the log's capacity for the requests that obey the inline limit.
bool Executor::IsPayloadRejected(size_t payload_bytes) const {
  const size_t unproven_bytes = own_log_.GetLeader()->writer().unproven_bytes();
  return unproven_bytes > context_.tuning.log.max_unproven_bytes / 2 &&
         payload_bytes > GetInlineLimit(context_.tuning, unproven_bytes).value_or(payload_bytes);
}

pb::Reply Executor::DescribeNode() const {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::NodeReport& report = *reply.mutable_report();
  report.set_epoch(epochs_.epoch());
  report.set_pending_operation_count(context_.pending_start_times.size());
  report.set_is_leaving(context_.is_leaving);
  if (const LeaderPointer leader = own_log_.GetLeader()) {
    report.set_log_id(leader->log().value);
    report.set_led_namespace_count(leader->namespaces().size());
  }
  return reply;
}

Task<pb::Reply> Executor::Execute(LeaderPointer leader, const PeerRequest& request,
                                  TimePoint deadline) {
  const pb::Operation& operation = request.message.execute();
  const std::string& home_name = request.message.namespace_name();
  LedNamespacePointer home;
  pb::Reply reply;
  {
    Preparation preparation(*leader, operation);
    preparation.input.home = home_name;
    bool is_appended = false;
    // Every check is repeated after each suspension, and none lies between them and the append.
    while (true) {
      if (leader->is_busy()) {
        if (const Status status = co_await leader->WaitUntilIdle(deadline); !status.ok()) {
          co_return MakeErrorReply(status);
        }
      }
      home = leader->Find(home_name);
      if (home == nullptr) {
        co_return MakeReply(pb::Reply::NOT_LEADER);
      }
      // S13, S16: the receipt comes first.
      reply = FindOutcome(home->state, operation);
      if (is_appended && reply.code() == pb::Reply::BELOW_HORIZON) {
        // On a first try, that reply would mean that the operation was not executed.
        co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the receipt has expired"));
      }
      if (reply.code() != pb::Reply::NO_RECEIPT) {
        context_.runtime.Count<"node.operations_repeated">(is_appended ? 0 : 1);
        break;
      }
      if (operation.has_pin() && operation.pin() < leader->min_epoch()) {
        reply = MakeReply(pb::Reply::STALE_PIN);
        reply.set_min_epoch(leader->min_epoch());
        co_return reply;
      }
      if (leader->writer().IsOverloaded()) {
        context_.runtime.Count<"node.log_overloads">();
        co_return MakeErrorReply(MakeError(StatusCode::kOverloaded, "the leader's log is full"));
      }
      if (preparation.CollectNamespaces(operation)) {
        AppendOperation(preparation, request);
        is_appended = true;
        continue;  // To the receipt.
      }
      Status status = co_await ReadCopiedParts(preparation, operation, deadline);
      if (status.ok()) {
        status = co_await GatherNamespaces(preparation, deadline);
      }
      if (!status.ok()) {
        co_return MakeErrorReply(status);
      }
    }
  }
  co_return co_await leader->ProveOutcome(home, std::move(reply), deadline);
}

void Executor::AppendOperation(Preparation& preparation, const PeerRequest& request) {
  PlannerInput& input = preparation.input;
  input.time_ms = context_.runtime.GetWallTimeMs();
  input.max_parts_per_change = context_.tuning.max_parts_per_change;
  if (CountAffectedParts(request.message.execute(), input) <=
      static_cast<size_t>(input.max_parts_per_change)) {
    preparation.leader.Append(PlanRecord(request, input));
  } else {
    preparation.leader.StartLargeAppend([request, input] { return PlanRecord(request, input); });
  }
}

Task<Status> Executor::ReadCopiedParts(Preparation& preparation, const pb::Operation& operation,
                                       TimePoint deadline) {
  preparation.UnlockAll();
  std::vector<int> indexes;
  // Mutations with one source share one read, so that its manifests are in memory only once.
  std::map<std::pair<std::string_view, std::string_view>, int> first_indexes;
  std::vector<std::pair<int, int>> repeated_indexes;
  for (int index = 0; index < operation.mutations_size(); ++index) {
    const std::string& source = operation.mutations(index).source_namespace();
    if (IsCopy(operation.mutations(index)) && !preparation.input.copied_parts.contains(index) &&
        !preparation.mutated_names.contains(source) && preparation.leader.Find(source) == nullptr) {
      const auto [first, is_new] =
          first_indexes.try_emplace({source, operation.mutations(index).source_name()}, index);
      if (is_new) {
        indexes.push_back(index);
      } else {
        repeated_indexes.emplace_back(index, first->second);
      }
    }
  }
  const auto read = [&](size_t position) -> Task<Status> {
    context_.runtime.Count<"node.remote_copy_sources">();
    preparation.Pin(epochs_.epoch());  // S17d: the read follows the pin.
    const pb::Mutation& mutation = operation.mutations(indexes[position]);
    std::vector<PartPointer>& parts = preparation.input.copied_parts[indexes[position]];
    if (mutation.type() == pb::Mutation::SNAPSHOT) {
      DEED_CO_ASSIGN_OR_RETURN(
          parts, co_await reader_.ReadAllParts(mutation.source_namespace(), deadline));
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(PartPointer part,
                             co_await reader_.Resolve(mutation.source_namespace(),
                                                      mutation.source_name(), {}, deadline));
    if (part != nullptr) {
      parts.push_back(std::move(part));
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.runtime, indexes.size(), 256, read));
  for (const auto& [index, first_index] : repeated_indexes) {
    preparation.input.copied_parts[index] = preparation.input.copied_parts.at(first_index);
  }
  co_return Status();
}

// S12: locking in sorted order keeps two leaders from waiting for each other.
Task<Status> Executor::GatherNamespaces(Preparation& preparation, TimePoint deadline) {
  Leader& leader = preparation.leader;
  for (const std::string& name : preparation.mutated_names) {
    LedNamespacePointer led = leader.Find(name);
    while (led == nullptr || led->is_release_requested) {
      if (led != nullptr) {
        DEED_CO_RETURN_IF_ERROR(co_await leader.Release(led, deadline));
      } else if (name == preparation.input.home || !leader.IsServing()) {
        co_return Status();
      } else {
        context_.runtime.Count<"node.namespaces_gathered">();
        DEED_CO_RETURN_IF_ERROR(
            co_await directory_.Establish(name, LeaderDirectory::Goal::kLocalLeader, deadline));
      }
      led = leader.Find(name);
    }
    preparation.Lock(std::move(led));
  }
  co_return Status();
}

}  // namespace deed
