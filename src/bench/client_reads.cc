// The methods of Client that change nothing.
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "bench/client.h"
#include "net/url.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed::bench {
namespace {

std::string GetPartPath(std::string_view namespace_name, std::string_view name) {
  return GetNamespacePath(namespace_name) + "/parts/" + PercentEncode(name);
}

Status MakeResponseError(const HttpResponse& response) {
  return MakeError(StatusCode::kCorrupt, "unexpected status {} and body {}", response.status,
                   QuoteText(std::string(response.body)));
}

Result<history::ObservedPart> DecodePart(const Json& json) {
  DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(GetString(json, "operation_id")));
  return history::ObservedPart{GetString(json, "name"), GetString(json, "version"),
                               GetString(json, "owner"), id, GetString(json, "manifest_id")};
}

Status DecodeResolve(const HttpResponse& response, history::Resolve& resolve) {
  if (response.status == 200) {
    DEED_ASSIGN_OR_RETURN(resolve.part, DecodePart(ParseBody(response)));
  }
  const bool is_valid = resolve.part ? resolve.part->name == resolve.name : response.status == 404;
  return is_valid ? Status() : MakeResponseError(response);
}

Status DecodeListing(const HttpResponse& response, history::Listing& listing) {
  const Json body = ParseBody(response);
  if (response.status != 200 || !body.contains("parts") || !body.contains("truncated")) {
    return MakeResponseError(response);
  }
  for (const Json& part : body["parts"]) {
    DEED_ASSIGN_OR_RETURN(listing.parts.emplace_back(), DecodePart(part));
  }
  listing.is_truncated = body["truncated"] == true;
  return {};
}

Task<Status> DecodeRead(Runtime& runtime, const HttpResponse& response, history::Read& read) {
  if (response.status != 200) {
    co_return response.status == 404 || response.status == 410 ? Status()
                                                               : MakeResponseError(response);
  }
  const auto digest = [tar = response.body] { return DigestArchive(tar); };
  DEED_CO_ASSIGN_OR_RETURN(read.content, response.body.size() <= kMaxSmallPartBytes
                                             ? digest()
                                             : co_await RunOnWorker(runtime, digest));
  co_return Status();
}

}  // namespace

// Returns the first response that is no transient failure, with the interval of its own try.
Task<std::optional<Client::Answer>> Client::Get(NodeIndex node, std::string target,
                                                int max_try_count) {
  Backoff backoff(loop_, 20ms, 1s);
  for (int try_count = 0; try_count < max_try_count; ++try_count) {
    if (try_count > 0) {
      node = nodes_->GetNextNode(node);
      co_await backoff.Wait();
    }
    node = nodes_->SelectNode(node);
    const int64_t start_ns = GetHistoryTimeNs();
    Result<HttpResponse> response = co_await Send(node, {.method = "GET", .target = target});
    if (response.ok() && response->status != 503) {
      co_return Answer{{start_ns, GetHistoryTimeNs()}, *std::move(response)};
    }
    statistics_.Count(Counter::kFailedRead);
  }
  co_return std::nullopt;
}

Task<std::optional<history::Resolve>> Client::Resolve(NodeIndex node, std::string namespace_name,
                                                      std::string name, int max_try_count) {
  const std::string target = GetPartPath(namespace_name, name);
  const std::optional<Answer> answer = co_await Get(node, target, max_try_count);
  if (!answer) {
    co_return std::nullopt;
  }
  history::Resolve resolve{answer->interval, std::move(namespace_name), std::move(name), {}};
  if (const Status status = DecodeResolve(answer->response, resolve); !status.ok()) {
    ReportError(AddContext(status, target).message());
    co_return std::nullopt;
  }
  Record(resolve);
  co_return resolve;
}

Task<std::optional<std::string>> Client::GetPropertyVersion(NodeIndex node,
                                                            std::string namespace_name,
                                                            int max_try_count) {
  const std::optional<Answer> answer =
      co_await Get(node, GetNamespacePath(namespace_name) + "/properties", max_try_count);
  if (!answer) {
    co_return std::nullopt;
  }
  if (answer->response.status != 200 && answer->response.status != 404) {
    ReportError(MakeResponseError(answer->response).message());
  }
  co_return GetString(ParseBody(answer->response), "version");
}

Task<std::optional<history::Listing>> Client::List(NodeIndex node, std::string namespace_name,
                                                   std::string start_after, size_t limit,
                                                   int max_try_count) {
  const std::string target =
      fmt::format("{}/parts?prefix={}&start_after={}&limit={}", GetNamespacePath(namespace_name),
                  PercentEncode(GetNamePrefix()), PercentEncode(start_after), limit);
  const std::optional<Answer> answer = co_await Get(node, target, max_try_count);
  if (!answer) {
    co_return std::nullopt;
  }
  history::Listing listing{.interval = answer->interval,
                           .namespace_name = std::move(namespace_name),
                           .prefix = GetNamePrefix(),
                           .start_after = std::move(start_after)};
  if (const Status status = DecodeListing(answer->response, listing); !status.ok()) {
    ReportError(AddContext(status, target).message());
    co_return std::nullopt;
  }
  Record(listing);
  co_return listing;
}

Task<bool> Client::Read(NodeIndex node, history::Read read, int max_try_count) {
  const std::string target = GetPartPath(read.namespace_name, read.name) +
                             "/archive?version=" + PercentEncode(read.version);
  const std::optional<Answer> answer = co_await Get(node, target, max_try_count);
  if (!answer) {
    co_return false;
  }
  read.interval = answer->interval;
  if (const Status status = co_await DecodeRead(loop_, answer->response, read); !status.ok()) {
    ReportError(AddContext(status, target).message());
    co_return false;
  }
  Record(std::move(read));
  co_return true;
}

}  // namespace deed::bench
