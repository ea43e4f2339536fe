#include "emulator/control_api.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"
#include "s3_server/authentication.h"

namespace deed {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxBodyBytes = size_t{1} << 20;
constexpr size_t kMaxRuleCount = 1024;
constexpr double kMaxLateApplyMs = 86'400'000;
constexpr double kMaxLatencyMultiplier = 10'000;
constexpr double kMinRequestRate = 0.001;
constexpr double kMaxRequestRate = 1e9;
constexpr double kMaxByteRate = 1e12;
constexpr double kMaxSplitDelayS = 86'400;

template <typename Number>
Status ParseNumber(const std::string& name, const Json& value, double min, double max,
                   Number& output) {
  if (!value.is_number() || value.get<double>() < min || value.get<double>() > max) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be a number from {} to {}", name, min,
                     max);
  }
  output = value.get<Number>();
  return {};
}

// 0 is unlimited.
Status ParseRequestRate(const std::string& name, const Json& value, double& output) {
  return ParseNumber(name, value, value == 0 ? 0 : kMinRequestRate, kMaxRequestRate, output);
}

Status ParseCount(const std::string& name, const Json& value, std::optional<uint64_t>& output) {
  if (!value.is_number_unsigned()) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be a non-negative integer", name);
  }
  output = value.get<uint64_t>();
  return {};
}

Status ParseText(const std::string& name, const Json& value, std::string& output) {
  if (!value.is_string()) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be a string", name);
  }
  output = value.get<std::string>();
  return {};
}

// Iterating over a JSON string yields the string itself, so a single method needs no array.
Status ParseMethods(const Json& value, std::vector<StoreMethod>& output) {
  for (const Json& element : value) {
    const std::string name = element.is_string() ? element.get<std::string>() : "";
    const auto* position = std::ranges::find(kStoreMethodNames, name);
    if (position == kStoreMethodNames.end()) {
      return {StatusCode::kInvalidArgument,
              "methods must be an array of PUT, GET, HEAD, LIST and DELETE"};
    }
    output.push_back(static_cast<StoreMethod>(position - kStoreMethodNames.begin()));
  }
  return {};
}

Status ParseSetting(const std::string& name, const Json& value, FaultSettings& settings) {
  if (name == "bucket") {
    return ParseText(name, value, settings.bucket);
  }
  if (name == "key_prefix" || name == "client") {
    return ParseText(name, value, name == "client" ? settings.client : settings.key_prefix);
  }
  if (name == "seed" || name == "max_fault_count") {
    return ParseCount(name, value, name == "seed" ? settings.seed : settings.max_fault_count);
  }
  if (name == "methods") {
    return ParseMethods(value, settings.methods);
  }
  if (name == "late_apply_ms") {
    return ParseNumber(name, value, 0, kMaxLateApplyMs, settings.late_apply_ms);
  }
  if (name == "latency_multiplier") {
    return ParseNumber(name, value, 0, kMaxLatencyMultiplier, settings.latency_multiplier);
  }
  if (name == "max_requests_per_second") {
    return ParseRequestRate(name, value, settings.max_requests_per_second);
  }
  if (name == "client_bytes_per_second") {
    return ParseNumber(name, value, 0, kMaxByteRate, settings.client_bytes_per_second);
  }
  const auto* fault = std::ranges::find(kFaultDescriptions, name, &FaultDescription::name);
  if (fault == kFaultDescriptions.end() || fault->probability == nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a fault setting", QuoteText(name));
  }
  return ParseNumber(name, value, 0, 1, settings.*fault->probability);
}

Status ParseLimit(const std::string& name, const Json& value, RequestLimits& limits) {
  if (name == "split_delay_s") {
    double delay_s = 0;
    DEED_RETURN_IF_ERROR(ParseNumber(name, value, 0, kMaxSplitDelayS, delay_s));
    limits.split_delay = std::chrono::duration_cast<Duration>(1s * delay_s);
    return {};
  }
  for (const auto& [rate_name, rate] :
       {std::pair("writes_per_second", &limits.writes_per_second),
        std::pair("reads_per_second", &limits.reads_per_second),
        std::pair("key_writes_per_second", &limits.key_writes_per_second)}) {
    if (name == rate_name) {
      return ParseRequestRate(name, value, *rate);
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is not a request limit", QuoteText(name));
}

Json EncodeCounters(const StoreCounters& counters) {
  Json json = {{"object_count", counters.object_count},
               {"stored_bytes", counters.stored_bytes},
               {"delete_key_count", counters.delete_key_count},
               {"deleted_object_count", counters.deleted_object_count},
               {"uploaded_bytes", counters.uploaded_bytes},
               {"downloaded_bytes", counters.downloaded_bytes}};
  for (size_t index = 0; index < kStoreMethodNames.size(); ++index) {
    const std::string method(kStoreMethodNames[index]);
    json["requests"][method] = counters.request_counts[index];
    json["server_errors"][method] = counters.server_error_counts[index];
  }
  return json;
}

Result<Json> GetStatistics(StoreModel& model, std::string prefix) {
  if (!prefix.empty() && !prefix.ends_with('/')) {
    prefix += '/';
  }
  const size_t max_depth = model.options().statistics_group_depth;
  if (std::cmp_greater(std::ranges::count(prefix, '/'), max_depth)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "prefix must have at most {} path components; see --stats-depth", max_depth);
  }
  StoreCounters total;
  Json groups = Json::object();
  for (const auto& [group, counters] : model.statistics().GetGroups()) {
    if (group.starts_with(prefix)) {
      total += counters;
      groups[group] = EncodeCounters(counters);
    }
  }
  Json json = EncodeCounters(total);
  json["partition_count"] = model.limiter().GetPartitionCount();
  json["prefixes"] = std::move(groups);
  for (size_t index = 0; index < kFaultDescriptions.size(); ++index) {
    json["faults"][std::string(kFaultDescriptions[index].name)] = total.fault_counts[index];
  }
  return json;
}

Task<Result<Json>> DispatchRequest(StoreModel& model, SyntheticBlobs* blobs,
                                   HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  DEED_CO_ASSIGN_OR_RETURN(const RequestTarget target, ParseRequestTarget(head.target));
  const std::string_view endpoint = target.segments.size() == 2 ? target.segments[1].c_str() : "";
  if (head.method == "GET" && endpoint == "stats") {
    co_return GetStatistics(model, std::string(target.FindParameter("prefix").value_or("")));
  }
  if (head.method == "PUT" && endpoint == "faults") {
    DEED_CO_ASSIGN_OR_RETURN(const Cord body, co_await exchange.ReadBody(kMaxBodyBytes));
    DEED_CO_ASSIGN_OR_RETURN(const auto rules, ParseFaultRules(std::string(body)));
    model.SetFaults(rules);
    co_return Json::object();
  }
  if (head.method == "PUT" && endpoint == "limits") {
    DEED_CO_ASSIGN_OR_RETURN(const Cord body, co_await exchange.ReadBody(kMaxBodyBytes));
    DEED_CO_ASSIGN_OR_RETURN(const RequestLimits limits, ParseRequestLimits(std::string(body)));
    model.limiter().SetLimits(limits);
    co_return Json::object();
  }
  if (head.method == "PUT" && endpoint == "synthetic-blobs") {
    if (blobs == nullptr) {
      co_return Status(StatusCode::kInvalidArgument, "the emulator has no --synthetic-blobs");
    }
    DEED_CO_RETURN_IF_ERROR((co_await exchange.ReadBody(kMaxBodyBytes)).status());
    blobs->CreateBlobs();
    co_return Json::object();
  }
  co_return Status(StatusCode::kNotFound,
                   "the endpoints are PUT /_emulator/faults, PUT /_emulator/limits, "
                   "PUT /_emulator/synthetic-blobs and GET /_emulator/stats");
}

HttpResponse MakeJsonResponse(int status, const Json& json) {
  return {status,
          {{"Content-Type", "application/json"}},
          Cord(json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n")};
}

}  // namespace

Result<std::vector<FaultSettings>> ParseFaultRules(std::string_view json_text) {
  Json json = Json::parse(json_text, nullptr, false);
  if (json.is_object()) {
    Json array = Json::array();
    if (!json.empty()) {
      array.push_back(std::move(json));
    }
    json = std::move(array);
  }
  if (!json.is_array() || json.size() > kMaxRuleCount ||
      !std::all_of(json.begin(), json.end(), [](const Json& rule) { return rule.is_object(); })) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the body must be a JSON object or an array of at most {} objects",
                     kMaxRuleCount);
  }
  std::vector<FaultSettings> rules;
  for (const Json& rule : json) {
    FaultSettings& settings = rules.emplace_back();
    for (const auto& setting : rule.items()) {
      DEED_RETURN_IF_ERROR(ParseSetting(setting.key(), setting.value(), settings));
    }
  }
  return rules;
}

Result<RequestLimits> ParseRequestLimits(std::string_view text) {
  if (text == "s3") {
    return kS3RequestLimits;
  }
  const Json json = Json::parse(text, nullptr, false);
  if (!json.is_object()) {
    return MakeError(StatusCode::kInvalidArgument, "the limits must be s3 or a JSON object");
  }
  RequestLimits limits;
  for (const auto& setting : json.items()) {
    DEED_RETURN_IF_ERROR(ParseLimit(setting.key(), setting.value(), limits));
  }
  return limits;
}

Task<> ServeControlRequest(StoreModel& model, SyntheticBlobs* blobs,
                           const std::optional<std::string>& token, HttpExchange& exchange) {
  const auto authorization = FindHeader(exchange.GetRequest().headers, "Authorization");
  HttpResponse response;
  if (token && !AreSecretsEqual(authorization.value_or(""), "Bearer " + *token)) {
    response =
        MakeJsonResponse(401, {{"error", "Authorization must be \"Bearer SECRET_ACCESS_KEY\""}});
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  } else if (const Result<Json> result = co_await DispatchRequest(model, blobs, exchange);
             result.ok()) {
    response = MakeJsonResponse(200, *result);
  } else {
    response = MakeJsonResponse(result.code() == StatusCode::kNotFound ? 404 : 400,
                                {{"error", result.status().message()}});
  }
  // A failure here means that the client has disconnected.
  std::ignore = co_await exchange.Respond(std::move(response));
}

}  // namespace deed
