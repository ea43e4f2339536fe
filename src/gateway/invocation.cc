#include "gateway/invocation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "net/url.h"

namespace deed {
namespace {

// The header has a form such as "ttl=20270106T070000Z; attempt=2; max=3".
std::optional<uint32_t> ParseTryNumber(std::string_view header) {
  for (absl::string_view field : absl::StrSplit(ToAbslView(header), absl::ByAnyChar("; "))) {
    uint32_t number = 0;
    if (absl::ConsumePrefix(&field, "attempt=") && absl::SimpleAtoi(field, &number) && number > 0) {
      return number;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Invocation> Invocation::Find(const S3Request& request) {
  const HttpRequestHead& head = request.exchange.GetRequest();
  const std::string_view id = FindHeader(head.headers, "amz-sdk-invocation-id").value_or("");
  if (id.empty() || !request.signing_time_ms) {
    return std::nullopt;
  }
  // The query tells the requests of a multipart upload apart.
  const std::string_view query =
      std::string_view(head.target).substr(std::min(head.target.find('?'), head.target.size()));
  return Invocation{
      .key = fmt::format("{} {} {} {}", head.method, PercentEncode(request.key), query, id),
      .signing_time_ms = *request.signing_time_ms,
      .try_number = FindHeader(head.headers, "amz-sdk-request").and_then(ParseTryNumber)};
}

// The times are the client's, so that a try that was delayed on its way or in a paused node is
// as old as its id says.
void Invocation::SetOperationId(uint32_t generation, Transaction& transaction) const {
  transaction.operation_id =
      OperationId::Derive(signing_time_ms, fmt::format("{} {}", generation, key));
  if (try_number != 1) {
    transaction.min_try_time_ms = signing_time_ms - kRetryWindowMs;
  }
}

}  // namespace deed
