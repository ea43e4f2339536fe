#include "mock_cluster.h"

#include <utility>

namespace deed::bench {
namespace {

constexpr size_t kMaxBodyBytes = size_t{1} << 30;
constexpr size_t kTarHeaderBytes = 512;

HttpResponse CreateResponse(int status, const Json& body = Json::object()) {
  return {status, {}, Cord(body.dump())};
}

HttpResponse CreateRefusal(const std::string& operation_id, const std::string& reason) {
  return CreateResponse(
      412, {{"outcome", "refused"}, {"operation_id", operation_id}, {"reason", reason}});
}

}  // namespace

MockCluster::MockCluster(MockOptions options) : options_(options) {
  for (size_t index = 0; index < options.node_count; ++index) {
    servers_.push_back(*HttpServer::Start({}, [this, index](HttpExchange& exchange) {
      return Handle(exchange, "mock-" + std::to_string(index));
    }));
  }
}

std::vector<std::string> MockCluster::GetUrls() const {
  std::vector<std::string> urls;
  urls.reserve(servers_.size());
  for (const auto& server : servers_) {
    urls.push_back("http://" + server->GetAddress());
  }
  return urls;
}

Task<> MockCluster::Handle(HttpExchange& exchange, std::string server_id) {
  const HttpRequestHead& head = exchange.GetRequest();
  Result<Cord> body = co_await exchange.ReadBody(kMaxBodyBytes);
  if (!body.ok()) {
    co_return;
  }
  Request request{std::move(server_id), head.method, *ParseRequestTarget(head.target),
                  std::string(FindHeader(head.headers, "Idempotency-Key").value_or("")),
                  *std::move(body)};
  if (options_.discards_bytes && request.target.segments.back() != "transactions") {
    request.body.Clear();
  }
  std::optional<HttpResponse> response = Route(request);
  co_await Sleep(exchange.GetLoop(), options_.latency);
  if (response) {
    std::ignore = co_await exchange.Respond(*std::move(response));
  }
}

std::optional<HttpResponse> MockCluster::Route(Request& request) {
  const std::vector<std::string>& segments = request.target.segments;
  if (segments.back() == "transactions") {
    return Submit(request, Json::parse(std::string(request.body))["mutations"]);
  }
  if (request.method == "PUT") {
    return Submit(
        request,
        Json::array({{{"type", "put"}, {"namespace", segments[2]}, {"name", segments[4]}}}));
  }
  if (segments.size() <= 2) {
    return CreateResponse(200, {{"server_id", request.server_id}});
  }
  Namespace& state = GetNamespace(segments[2]);
  const std::scoped_lock lock(state.mutex);
  if (segments[3] == "uploads") {
    const std::string upload_id = std::to_string(++id_count_);
    state.uploads[upload_id] = std::move(request.body);
    return CreateResponse(200, {{"upload_id", upload_id}});
  }
  if (segments[3] == "operations") {
    return Abort(state, request);
  }
  return segments.size() == 4 ? List(state, request) : Read(state, request);
}

std::optional<HttpResponse> MockCluster::Submit(const Request& request, const Json& mutations) {
  if (options_.ignores_submits) {
    return CreateResponse(504);
  }
  Namespace& state = GetNamespace(mutations[0]["namespace"]);
  const std::scoped_lock lock(state.mutex);
  const auto [receipt, is_new] = state.receipts.try_emplace(request.operation_id);
  if (!is_new && !options_.forgets_receipts) {
    return receipt->second;
  }
  for (const Json& mutation : mutations) {
    if (const std::string reason = FindRefusalReason(state, mutation); !reason.empty()) {
      return receipt->second = CreateRefusal(request.operation_id, reason);
    }
  }
  Json outcome = {
      {"outcome", "committed"}, {"operation_id", request.operation_id}, {"parts", Json::array()}};
  for (const Json& mutation : mutations) {
    Apply(state, request, mutation, outcome["parts"]);
  }
  receipt->second = CreateResponse(200, outcome);
  const bool is_lost =
      options_.lost_reply_period > 0 && ++operation_count_ % options_.lost_reply_period == 0;
  return is_lost ? std::nullopt : std::optional(receipt->second);
}

MockCluster::Namespace& MockCluster::GetNamespace(const std::string& name) {
  if (const std::shared_lock lock(namespaces_mutex_); namespaces_.contains(name)) {
    return namespaces_.at(name);
  }
  const std::scoped_lock lock(namespaces_mutex_);
  return namespaces_[name];
}

std::string MockCluster::FindRefusalReason(const Namespace& state, const Json& mutation) {
  const bool exists = state.parts.contains(GetString(mutation, "name"));
  if (GetString(mutation, "type") == "put") {
    return exists ? "already_exists" : "";
  }
  return exists ? "" : "not_found";
}

void MockCluster::Apply(Namespace& state, const Request& request, const Json& mutation,
                        Json& bound_parts) {
  auto& parts = state.parts;
  const std::string type = GetString(mutation, "type");
  std::string name = GetString(mutation, "name");
  Part part{.manifest_id = request.operation_id, .tar = request.body};
  if (type != "put") {
    part = std::move(parts.extract(name).mapped());
    name = GetString(mutation, "to_name");
  } else if (mutation.contains("upload_id")) {
    part.tar = std::move(state.uploads.extract(GetString(mutation, "upload_id")).mapped());
  }
  if (type != "remove") {
    part.version = std::to_string(++id_count_);
    part.owner = request.server_id;
    part.operation_id = request.operation_id;
    bound_parts.push_back({{"version", part.version}});
    parts[name] = std::move(part);
  }
}

// Also serves a wait, which changes nothing.
HttpResponse MockCluster::Abort(Namespace& state, const Request& request) const {
  const std::string& id = request.target.segments[4];
  if (request.method == "DELETE" && !options_.ignores_aborts) {
    state.receipts.try_emplace(id, CreateRefusal(id, "aborted"));
  }
  return state.receipts.contains(id) ? state.receipts[id] : CreateResponse(504);
}

HttpResponse MockCluster::List(const Namespace& state, const Request& request) {
  const auto& parts = state.parts;
  const size_t limit = std::stoul(std::string(request.target.FindParameter("limit").value_or("1")));
  Json page = Json::array();
  auto part =
      parts.upper_bound(std::string(request.target.FindParameter("start_after").value_or("")));
  const std::string_view prefix = request.target.FindParameter("prefix").value_or("");
  for (; part != parts.end() && page.size() < limit; ++part) {
    if (part->first.starts_with(prefix)) {
      page.push_back(EncodePart(part->first, part->second));
    }
  }
  return CreateResponse(200, {{"parts", std::move(page)}, {"truncated", part != parts.end()}});
}

HttpResponse MockCluster::Read(const Namespace& state, const Request& request) const {
  const auto& parts = state.parts;
  const auto part = parts.find(request.target.segments[4]);
  if (part == parts.end()) {
    return CreateResponse(404);
  }
  if (request.target.segments.size() == 5) {
    return CreateResponse(200, EncodePart(part->first, part->second));
  }
  if (!options_.corrupts_reads) {
    return {200, {}, part->second.tar};
  }
  std::string tar(part->second.tar);
  tar[kTarHeaderBytes] ^= 1;
  return {200, {}, Cord(std::move(tar))};
}

Json MockCluster::EncodePart(const std::string& name, const Part& part) {
  return {{"name", name},
          {"version", part.version},
          {"owner", part.owner},
          {"operation_id", part.operation_id},
          {"manifest_id", part.manifest_id}};
}

}  // namespace deed::bench
