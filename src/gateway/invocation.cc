#include "gateway/invocation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "net/url.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// Substrings of User-Agent.
// The transfer client of the AWS Common Runtime states attempt=1 in every try.
constexpr std::string_view kCrtAgent = "CRTS3NativeClient";
constexpr auto kAgentsWithTryNumbers = std::to_array<std::string_view>(
    {"aws-cli/", "Botocore/", "ClickHouse", "aws-sdk-cpp", "aws-sdk-go-v2", "aws-sdk-java",
     "aws-sdk-js", "aws-sdk-rust"});
constexpr auto kAgentsWithCollidingIds =
    std::to_array<std::string_view>({"aws-sdk-cpp", "aws-sdk-rust"});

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

uint64_t ComputeCallDigest(const Invocation& invocation) {
  const Sha256Digest digest =
      ComputeSha256(fmt::format("{}/{}", invocation.bucket, invocation.key));
  return ParseBigEndian(ViewBytes(digest).substr(0, sizeof(uint64_t)));
}

}  // namespace

std::optional<Invocation> Invocation::Find(const S3Request& request) {
  const HttpRequestHead& head = request.exchange.GetRequest();
  const std::string_view call_id = FindHeader(head.headers, kCallIdHeader).value_or("");
  if (!call_id.empty() && head.method == "PUT") {
    // The SDK numbers only its own tries, and the query of a presigned URL differs between tries.
    return Invocation{.key = fmt::format("CALL {} {}", PercentEncode(request.key), call_id),
                      .signing_time_ms = request.signing_time_ms.value_or(
                          request.exchange.GetLoop().GetWallTimeMs()),
                      .bucket = request.bucket};
  }
  const std::string_view id = FindHeader(head.headers, "amz-sdk-invocation-id").value_or("");
  if (id.empty() || !request.signing_time_ms || head.method == "GET" || head.method == "HEAD") {
    return std::nullopt;
  }
  // The query tells the requests of a multipart upload apart.
  const std::string_view query =
      std::string_view(head.target).substr(std::min(head.target.find('?'), head.target.size()));
  const std::string_view agent = FindHeader(head.headers, "User-Agent").value_or("");
  const auto has_agent = [&](std::string_view name) { return agent.contains(name); };
  return Invocation{
      .key = fmt::format("{} {} {} {}", head.method, PercentEncode(request.key), query, id),
      .signing_time_ms = *request.signing_time_ms,
      .try_number = has_agent(kCrtAgent)
                        ? std::nullopt
                        : FindHeader(head.headers, "amz-sdk-request").and_then(ParseTryNumber),
      .has_verified_try_number = std::ranges::any_of(kAgentsWithTryNumbers, has_agent),
      // Each call that creates an upload gets its own upload id, which is then part of the key.
      .may_collide =
          std::ranges::any_of(kAgentsWithCollidingIds, has_agent) && !query.contains("uploadId="),
      // With the usual window, a short receipt retention would fail all of its first tries too.
      .retry_window_ms = has_agent(kCrtAgent) ? 1 : kRetryWindowMs,
      .bucket = request.bucket};
}

// The times are the client's, so that a try that was delayed on its way or in a paused node is
// as old as its id says.
OperationId Invocation::DeriveOperationId(uint32_t generation) const {
  return OperationId::Derive(signing_time_ms, fmt::format("{} {}", generation, key),
                             GetMinTryTimeMs());
}

uint64_t Invocation::GetMinTryTimeMs() const {
  // Any time before the id's own makes the leader search all receipts.
  const uint64_t first_try_window_ms = MayBeRetry() || may_collide ? 1 : 0;
  return start_time_ms.value_or(signing_time_ms -
                                (try_number == 1 ? first_try_window_ms : retry_window_ms));
}

bool Invocation::HasOperationId(const OperationId& id) const {
  for (uint32_t generation = 0; generation < kMaxGenerationCount; ++generation) {
    if (id.GetKeyDigest() == DeriveOperationId(generation).GetKeyDigest()) {
      return true;
    }
  }
  return false;
}

uint64_t RetryTable::RecordTry(const Invocation& invocation) {
  const uint64_t digest = ComputeCallDigest(invocation);
  const uint64_t start_time_ms = invocation.GetMinTryTimeMs();
  const std::scoped_lock lock(mutex_);
  if (const auto [entry, is_new] = start_times_ms_.try_emplace(digest, start_time_ms); !is_new) {
    return std::min(entry->second, start_time_ms);
  }
  insertion_order_.push_back(digest);
  if (insertion_order_.size() > max_call_count_) {
    start_times_ms_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  return start_time_ms;
}

std::optional<uint64_t> RetryTable::FindStartTimeMs(const Invocation& invocation) {
  const uint64_t digest = ComputeCallDigest(invocation);
  const std::scoped_lock lock(mutex_);
  const auto entry = start_times_ms_.find(digest);
  return entry == start_times_ms_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace deed
