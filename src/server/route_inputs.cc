#include "server/route_inputs.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

using Names = std::vector<std::string_view>;

bool Contains(const Names& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool ContainsHeader(const auto& names, std::string_view name) {
  return std::ranges::any_of(names, [name](std::string_view candidate) {
    return absl::EqualsIgnoreCase(ToAbslView(candidate), ToAbslView(name));
  });
}

// Returns true for a condition, a range, an encoding or a checksum of the body, and a method
// override.
bool ChangesBehavior(std::string_view header_name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"Range", "Content-Range", "Content-Encoding", "Content-MD5", "Content-Digest", "Repr-Digest",
       "Digest", "If", "X-HTTP-Method", "X-HTTP-Method-Override", "X-Method-Override"});
  return absl::StartsWithIgnoreCase(ToAbslView(header_name), "If-") ||
         ContainsHeader(kNames, header_name);
}

// A full response is always a correct answer to a cache's validation.
bool IsHarmless(const HttpRequestHead& head, std::string_view name, std::string_view value) {
  static constexpr auto kValidators =
      std::to_array<std::string_view>({"If-None-Match", "If-Modified-Since"});
  return ((head.method == "GET" || head.method == "HEAD") && ContainsHeader(kValidators, name)) ||
         (absl::EqualsIgnoreCase(ToAbslView(name), "Content-Encoding") && value == "identity");
}

Status CheckParameters(const RouteInputs& inputs, const RequestTarget& target) {
  Names seen_names;
  for (const auto& [name, value] : target.parameters) {
    if (name != "timeout_ms" && !Contains(inputs.parameters, name)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "unknown query parameter {}; expected one of: timeout_ms{}{}",
                       QuoteText(name), inputs.parameters.empty() ? "" : ", ",
                       fmt::join(inputs.parameters, ", "));
    }
    if (Contains(seen_names, name)) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate query parameter {}", name);
    }
    seen_names.push_back(name);
  }
  return {};
}

Status CheckHeaders(const RouteInputs& inputs, const HttpRequestHead& head) {
  Names seen_names;
  bool has_idempotency_key = false;
  for (const auto& [name, value] : head.headers) {
    bool is_duplicate = false;
    // Every route takes this one: those without an operation id are safe to repeat anyway.
    if (absl::EqualsIgnoreCase(name, "Idempotency-Key")) {
      is_duplicate = std::exchange(has_idempotency_key, true);
    } else if (ContainsHeader(inputs.headers, name)) {
      is_duplicate = ContainsHeader(seen_names, name);
      seen_names.push_back(name);
    } else if (ChangesBehavior(name) && !IsHarmless(head, name, value)) {
      return MakeError(StatusCode::kInvalidArgument, "this request does not support the {} header",
                       name);
    }
    if (is_duplicate) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate {} header", name);
    }
  }
  return {};
}

}  // namespace

Task<Status> CheckInputs(const RouteInputs& inputs, const RequestTarget& target,
                         HttpExchange& exchange) {
  DEED_CO_RETURN_IF_ERROR(CheckParameters(inputs, target));
  DEED_CO_RETURN_IF_ERROR(CheckHeaders(inputs, exchange.GetRequest()));
  // Only a read shows whether a chunked body is empty.
  if (inputs.has_body || exchange.GetContentLength() == 0 ||
      (co_await exchange.ReadBody(/*max_bytes=*/0)).ok()) {
    co_return Status();
  }
  co_return MakeError(StatusCode::kInvalidArgument,
                      "this request takes no body; send a mutation with JSON fields to POST "
                      "/v1/transactions");
}

}  // namespace deed
