#include "sim/load/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "deed/limits.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed::sim::load {
namespace {

constexpr size_t kTriesPerNode = 3;
constexpr size_t kReadTryCount = 2;
constexpr Duration kHealthProbeInterval = 100ms;
constexpr Timeout kHealthProbeTimeout = 1s;  // The Fleet adds 1 s.
constexpr auto kVerificationTimeout = 2min;
constexpr size_t kVerifiedPartsPerTable = 3;

Task<Result<std::vector<PartInfo>>> ListAllParts(SimNode& node, std::string table,
                                                 Timeout timeout) {
  std::vector<PartInfo> parts;
  for (bool is_truncated = true; is_truncated;) {
    const ListOptions options{.start_after = parts.empty() ? "" : parts.back().name,
                              .limit = kMaxListLimit};
    DEED_CO_ASSIGN_OR_RETURN(
        PartPage page,
        co_await node.core().ListParts(table, options, node.runtime().GetTime() + timeout));
    std::ranges::move(page.parts, std::back_inserter(parts));
    is_truncated = page.is_truncated;
  }
  co_return parts;
}

}  // namespace

Client::Client(const Parameters& parameters, Fleet& fleet, Measurements& measurements)
    : fleet_(fleet),
      runtime_(fleet.runtime()),
      measurements_(measurements),
      request_timeout_(parameters.request_timeout_s * 1s),
      spreads_failover_(parameters.spreads_failover),
      aligned_id_fraction_(parameters.workload.aligned_id_fraction),
      random_(bench::CombineSeeds(parameters.seed, 3)),
      is_node_down_(fleet.size()) {}

// Each failover moves to the next machine, so the callers of one machine spread over its nodes.
size_t Client::SelectNode(size_t caller, size_t failover_count) {
  if (spreads_failover_ && is_node_down_[caller]) {
    caller = random_.DrawBelow(fleet_.size());
  }
  for (size_t offset = 0; offset < fleet_.size(); ++offset) {
    const size_t node =
        (caller + (failover_count + offset) * fleet_.GetNodesPerMachine()) % fleet_.size();
    if (!is_node_down_[node]) {
      return node;
    }
  }
  return caller;
}

template <typename Handler>
std::invoke_result_t<Handler, SimNode&, Timeout> Client::SendRequest(size_t node, CallHead head,
                                                                     Handler handler) {
  auto response = co_await fleet_.CallNode(node, std::move(head), std::move(handler));
  // The second condition stands for the Deed-Degraded header of the response.
  if (!is_node_down_[node] && (!response || fleet_.IsDegraded(node))) {
    is_node_down_[node] = true;
    health_probes_.Spawn(ProbeUntilHealthy(node));
  }
  if (response) {
    co_return *std::move(response);
  }
  co_return Status(StatusCode::kUnavailable, "no response");
}

Task<> Client::ProbeUntilHealthy(size_t node) {
  // Stands for /healthz, which succeeds unless the node is degraded.
  const auto check_health = [](SimNode& server, Timeout) -> Task<Status> {
    co_return server.core().IsDegraded() ? Status(StatusCode::kUnavailable, "degraded") : Status();
  };
  while (is_node_down_[node]) {
    co_await Sleep(runtime_, kHealthProbeInterval);
    const CallHead head{.timeout = kHealthProbeTimeout};
    const std::optional<Status> health = co_await fleet_.CallNode(node, head, check_health);
    is_node_down_[node] = !health || !health->ok();
  }
}

Task<Outcome> Client::Commit(Operation operation) {
  const TimePoint start_time = runtime_.GetTime();
  OperationId id = OperationId::Create(runtime_.GetWallTimeMs(), runtime_.GenerateBytes<16>());
  if (random_.DrawBoolIfEnabled(aligned_id_fraction_)) {
    id = AlignOperationId(id, operation.mutations);
  }
  const Transaction transaction{
      .mutations = std::move(operation.mutations), .operation_id = id, .timeout = request_timeout_};
  // The URL of a transaction names no namespace.
  CallHead head{FlowKey{.kind = RequestKind::kTransaction}, operation.payload_bytes,
                request_timeout_};
  if (const Put* put = std::get_if<Put>(&transaction.mutations.front()); put != nullptr) {
    head.flow->namespace_name = put->namespace_name;
    if (transaction.mutations.size() == 1) {
      head.flow->kind = RequestKind::kPublish;
    }
  }
  ledger_.RecordStart(transaction.mutations);
  const bool must_be_refused = ledger_.RequiresReplacedVersion(transaction.mutations);
  Backoff backoff(runtime_, 20ms, 1s);
  for (size_t try_index = 0;; ++try_index) {
    Result<Outcome> outcome =
        co_await SendRequest(SelectNode(operation.caller, try_index / kTriesPerNode), head,
                             [request = transaction](SimNode& node, Timeout timeout) mutable {
                               request.timeout = timeout;
                               return node.core().Commit(std::move(request));
                             });
    if (outcome.ok() && outcome->kind != OutcomeKind::kUnresolved) {
      ledger_.RecordOutcome(transaction.mutations, *outcome, operation.is_race);
      if (must_be_refused && outcome->kind == OutcomeKind::kCommitted) {
        ledger_.AddViolation("an operation that requires a replaced version was committed");
      }
      if (outcome_observer_) {
        outcome_observer_(*outcome);
      }
      RecordSuccess(measurements_.commit_probes, outcome->home_namespace, start_time);
      co_return *std::move(outcome);
    }
    if (!outcome.ok() && !IsTransient(outcome.code())) {
      ledger_.AddViolation("a commit failed: " + outcome.status().message());
      break;
    }
    if (!co_await backoff.Wait(retry_deadline_)) {
      break;
    }
    ++retry_count_;
  }
  ++unresolved_count_;
  ledger_.RecordOutcome(transaction.mutations, {}, operation.is_race);
  co_return Outcome();
}

template <typename Handler>
std::invoke_result_t<Handler, SimNode&, Timeout> Client::SendRead(size_t caller, std::string table,
                                                                  size_t body_bytes,
                                                                  Handler handler) {
  Backoff backoff(runtime_, 20ms);
  const CallHead head{FlowKey{std::move(table), RequestKind::kRead}, body_bytes, request_timeout_};
  for (size_t try_count = 1;; ++try_count) {
    auto result = co_await SendRequest(SelectNode(caller, 0), head, handler);
    read_timeout_count_ += result.code() == StatusCode::kUnavailable ? 1 : 0;
    if (!IsTransient(result.code()) || try_count == kReadTryCount ||
        !co_await backoff.Wait(retry_deadline_)) {
      co_return result;
    }
  }
}

Task<Result<Part>> Client::Resolve(size_t caller, std::string table, std::string name) {
  const TimePoint start_time = runtime_.GetTime();

  Result<Part> part =
      co_await SendRead(caller, table, 0, [table, name](SimNode& node, Timeout timeout) {
        return node.core().Resolve({.namespace_name = table, .name = name, .timeout = timeout});
      });
  if (part.ok() || part.code() == StatusCode::kNotFound) {
    RecordSuccess(measurements_.resolve_probes, table, start_time);
  } else if (!IsTransient(part.code())) {
    ledger_.AddViolation("a resolve failed: " + part.status().message());
  }
  co_return part;
}

Task<Status> Client::Read(size_t caller, Part part) {
  const size_t body_bytes = part.info.size;
  const std::string table = part.namespace_name;
  const Result<FileMap> files = co_await SendRead(
      caller, table, body_bytes, [part = std::move(part)](SimNode& node, Timeout timeout) {
        return node.ReadFiles(part, timeout);
      });
  if (!files.ok() && !IsTransient(files.code()) && files.code() != StatusCode::kExpired) {
    ledger_.AddViolation("a read failed: " + files.status().message());
  }
  co_return files.status();
}

Task<Status> Client::List(size_t caller, std::string table) {
  const auto parts = co_await SendRead(caller, table, 0, [table](SimNode& node, Timeout timeout) {
    return ListAllParts(node, table, timeout);
  });
  if (!parts.ok() && !IsTransient(parts.code())) {
    ledger_.AddViolation("a listing failed: " + parts.status().message());
  }
  co_return parts.status();
}

void Client::RecordSuccess(ProbeMap& probes, const std::string& table, TimePoint start_time) {
  const auto entry = probes.find(table);
  if (entry != probes.end() && measurements_.ToSeconds(start_time) >= entry->second.start_s) {
    entry->second.end_s =
        std::min(entry->second.end_s, measurements_.ToSeconds(runtime_.GetTime()));
  }
}

Task<> Client::VerifyTables() {
  const std::vector<std::string> tables = ledger_.ListTables();
  const Status status = co_await RunInParallel(
      runtime_, tables.size(), 4 * fleet_.size(), [&](size_t index) -> Task<Status> {
        SimNode& node = *fleet_.FindNode(index % fleet_.size());
        co_return AddContext(
            co_await SpawnFuture(node.tasks(), VerifyTable(node, tables[index])).Take(),
            tables[index]);
      });
  if (!status.ok()) {
    ledger_.AddViolation("the verification failed: " + status.message());
  }
}

Task<Status> Client::VerifyTable(SimNode& node, std::string table) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts,
                           co_await ListAllParts(node, table, kVerificationTimeout));
  ledger_.CheckListing(table, parts);
  for (size_t index = 0; index < parts.size(); index += parts.size() / kVerifiedPartsPerTable + 1) {
    const PartRequest request{.namespace_name = table,
                              .name = parts[index].name,
                              .version = parts[index].version,
                              .timeout = kVerificationTimeout};
    DEED_CO_RETURN_IF_ERROR((co_await node.Fetch(request)).status());
  }
  co_return Status();
}

}  // namespace deed::sim::load
