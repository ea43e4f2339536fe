#include "cli/api_connection.h"

#include <utility>

#include "base/errors.h"
#include "server/error_encoding.h"

namespace deed {
namespace {

// The node answers at the timeout, and that answer says more than a local timeout.
constexpr Duration kResponseMargin = 5s;
constexpr size_t kMaxJsonResponseBytes = size_t{1} << 30;
constexpr size_t kContentPieceBytes = size_t{1} << 20;

}  // namespace

template <typename T>
Result<T> ApiConnection::NameNodeInError(Result<T> result) const {
  if (!result.ok()) {
    return AddContext(result.status(), "node " + FormatHostPort(endpoint_.url.address));
  }
  return result;
}

Result<std::unique_ptr<BlockingHttpCall>> ApiConnection::Start(HttpRequestHead head,
                                                               uint64_t content_length) {
  head.target += fmt::format("{}timeout_ms={}", head.target.contains('?') ? '&' : '?',
                             endpoint_.timeout.count());
  if (!endpoint_.token.empty()) {
    head.headers.emplace_back("Authorization", "Bearer " + endpoint_.token);
  }
  auto call = std::make_unique<BlockingHttpCall>(loop_, endpoint_.url.address,
                                                 endpoint_.timeout + kResponseMargin);
  if (endpoint_.url.is_secure) {
    call->RequireTls(endpoint_.ca_file);
  }
  if (Status status = call->Start(head, content_length); !status.ok()) {
    return NameNodeInError<std::unique_ptr<BlockingHttpCall>>(std::move(status));
  }
  return call;
}

Result<JsonResponse> ApiConnection::ReadJson(BlockingHttpCall& call) const {
  DEED_ASSIGN_OR_RETURN(const HttpResponse head, NameNodeInError(call.ReadResponseHead()));
  DEED_ASSIGN_OR_RETURN(Json body, NameNodeInError(ReadJsonBody(call, head.status)));
  return JsonResponse{head.status, std::move(body)};
}

Result<Json> ApiConnection::ReadResult(BlockingHttpCall& call) const {
  DEED_ASSIGN_OR_RETURN(JsonResponse response, ReadJson(call));
  if (response.status != 200) {
    return DecodeError(response.body);
  }
  return std::move(response.body);
}

Result<HttpResponse> ApiConnection::ReadContentHead(BlockingHttpCall& call) const {
  DEED_ASSIGN_OR_RETURN(HttpResponse head, NameNodeInError(call.ReadResponseHead()));
  if (head.status == 200 || head.status == 206 || head.status == 416) {
    return head;
  }
  DEED_ASSIGN_OR_RETURN(const Json body, NameNodeInError(ReadJsonBody(call, head.status)));
  return DecodeError(body);
}

Result<Cord> ApiConnection::ReadContentPiece(BlockingHttpCall& call) const {
  Result<Cord> piece = call.ReadBodyPiece(kContentPieceBytes);
  if (!piece.ok()) {
    return MakeError(StatusCode::kUnavailable,
                     "the response of node {} is incomplete ({}); its log names the cause",
                     FormatHostPort(endpoint_.url.address), piece.status().message());
  }
  return piece;
}

OperationId ApiConnection::CreateOperationId() {
  return OperationId::Create(loop_.GetWallTimeMs(), loop_.GenerateBytes<16>());
}

Result<Json> ApiConnection::ReadJsonBody(BlockingHttpCall& call, int status) const {
  DEED_ASSIGN_OR_RETURN(Cord text, call.ReadBodyPiece(kMaxJsonResponseBytes));
  Json body = Json::parse(ToStdView(text.Flatten()), nullptr, /*allow_exceptions=*/false);
  if (!body.is_object() || (status != 200 && !body.contains("message"))) {
    return MakeError(StatusCode::kUnavailable, "the HTTP {} response is not from a deedstore node",
                     status);
  }
  return body;
}

}  // namespace deed
