#include "bench/monitor.h"

#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"
#include "bench/put_probe.h"
#include "runtime/combinators.h"
#include "store/store_config.h"

namespace deed::bench {
namespace {

constexpr Duration kTimeout = 5s;
constexpr size_t kSampleConcurrency = 32;

// Returns the non-negative integers among the fields of `object`.
Counts DecodeCounts(const Json& object) {
  Counts counts;
  for (const auto& [name, value] : object.items()) {
    if (value.is_number_unsigned()) {
      counts[name] = value;
    }
  }
  return counts;
}

void SubtractCounts(const Counts& part, Counts& total) {
  for (const auto& [name, count] : part) {
    total[name] -= count;
  }
}

Result<Json> DecodeObject(const Result<HttpResponse>& response) {
  DEED_RETURN_IF_ERROR(response.status());
  Json body = ParseBody(*response);
  if (response->status != 200 || !body.is_object()) {
    return MakeError(StatusCode::kUnavailable, "status {} with body {}", response->status,
                     QuoteText(std::string(response->body)));
  }
  return body;
}

Task<Result<NodeSample>> SampleNode(NodePool& nodes, NodeIndex node) {
  DEED_CO_ASSIGN_OR_RETURN(
      Json status, DecodeObject(co_await nodes.Send(node, {.method = "GET", .target = "/v1/status"},
                                                    {}, kTimeout)));
  co_return NodeSample{GetString(status, "server_id"), DecodeCounts(status["counters"])};
}

}  // namespace

void AddIncrease(const Counts& before, const Counts& after, Counts& sum) {
  for (const auto& [name, count] : after) {
    const auto previous = before.find(name);
    sum[name] +=
        previous != before.end() && previous->second <= count ? count - previous->second : count;
  }
}

Result<std::unique_ptr<Monitor>> Monitor::Create(const NodeAccess& nodes,
                                                 const EmulatorAccess& emulator) {
  auto monitor = std::make_unique<Monitor>();
  if (!emulator.token.empty()) {
    monitor->emulator_headers_ = {{"Authorization", "Bearer " + emulator.token}};
  }
  DEED_RETURN_IF_ERROR(monitor->loop_.RunBlocking([&]() -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(monitor->nodes_,
                             NodePool::Create(monitor->loop_, nodes, 1, nodes.urls.size()));
    if (!emulator.endpoint.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(monitor->emulator_,
                               HttpClient::Create(monitor->loop_, {.base_url = emulator.endpoint,
                                                                   .ca_file = emulator.ca_file}));
      if (!DecodeObject(co_await monitor->CallEmulator("GET", "/_emulator/stats", "")).ok()) {
        monitor->emulator_.reset();
      }
    }
    co_return Status();
  }));
  return monitor;
}

Monitor::~Monitor() {
  if (const Status status = ClearFaults(); !status.ok()) {
    GetLogger().error("{}", status.message());
  }
  loop_.RunBlocking([this]() -> Task<> {
    nodes_.reset();
    emulator_.reset();
    co_return;
  });
}

std::vector<Result<NodeSample>> Monitor::SampleNodes(size_t first, size_t count) {
  std::vector<Result<NodeSample>> samples(count, NodeSample());
  const auto sample_node = [&](size_t index) -> Task<Status> {
    samples[index] = co_await SampleNode(*nodes_, NodeIndex{first + index});
    co_return Status();
  };
  DEED_CHECK(
      loop_
          .RunBlocking([&] { return RunInParallel(loop_, count, kSampleConcurrency, sample_node); })
          .ok());
  return samples;
}

std::optional<StoreSample> Monitor::SampleStore() {
  Result<Json> statistics = DecodeObject(
      loop_.RunBlocking([this] { return CallEmulator("GET", "/_emulator/stats", ""); }));
  if (!statistics.ok()) {
    return std::nullopt;
  }
  Counts requests = DecodeCounts((*statistics)["requests"]);
  Counts server_errors = DecodeCounts((*statistics)["server_errors"]);
  Counts totals = DecodeCounts(*statistics);
  for (const auto& [prefix, group] : (*statistics)["prefixes"].items()) {
    // The nodes count the requests to zonal buckets, which have other prices.
    if (prefix.starts_with(kProbeKeyPrefix) || prefix.starts_with(kZonalKeyPrefix)) {
      SubtractCounts(DecodeCounts(group["requests"]), requests);
      SubtractCounts(DecodeCounts(group["server_errors"]), server_errors);
      SubtractCounts(DecodeCounts(group), totals);
    }
  }
  return StoreSample{
      std::move(requests),    std::move(server_errors), DecodeCounts((*statistics)["faults"]),
      totals["object_count"], totals["stored_bytes"],   totals["uploaded_bytes"]};
}

Status Monitor::SetFaults(const std::string& settings) {
  const Result<HttpResponse> response =
      loop_.RunBlocking([&] { return CallEmulator("PUT", "/_emulator/faults", settings); });
  if (!response.ok()) {
    return AddContext(response.status(), "cannot set the emulator's faults");
  }
  if (response->status >= 300) {
    return MakeError(StatusCode::kInvalidArgument, "the emulator rejected the faults: {}",
                     QuoteText(std::string(response->body)));
  }
  has_faults_ = true;
  return {};
}

Status Monitor::ClearFaults() {
  const Status status = has_faults_ ? SetFaults("{}") : Status();
  has_faults_ = false;
  return status;
}

Task<Result<HttpResponse>> Monitor::CallEmulator(std::string method, std::string target,
                                                 std::string body) {
  if (emulator_ == nullptr) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "the endpoint is unset or is not deed-emulator");
  }
  co_return co_await emulator_->Send({std::move(method), std::move(target), emulator_headers_},
                                     Cord(std::move(body)), loop_.GetTime() + kTimeout);
}

}  // namespace deed::bench
