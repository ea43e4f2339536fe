#include "api_client/api_connection.h"

#include <utility>

#include "api_client/requests.h"
#include "base/errors.h"

namespace deed {
namespace {

// The node answers at the timeout, and that answer says more than a local timeout.
constexpr Duration kResponseMargin = 5s;
constexpr size_t kMaxJsonResponseBytes = size_t{1} << 30;
constexpr size_t kMaxErrorBytes = size_t{1} << 20;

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
  AddTimeout(endpoint_.timeout, head);
  AddBearerToken(endpoint_.token, head);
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

Result<HttpResponse> ApiConnection::ReadResponse(BlockingHttpCall& call) const {
  DEED_ASSIGN_OR_RETURN(HttpResponse response, NameNodeInError(call.ReadResponseHead()));
  DEED_ASSIGN_OR_RETURN(response.body, NameNodeInError(call.ReadBodyPiece(kMaxJsonResponseBytes)));
  return response;
}

Result<HttpResponse> ApiConnection::ReadContentHead(BlockingHttpCall& call) const {
  DEED_ASSIGN_OR_RETURN(HttpResponse response, NameNodeInError(call.ReadResponseHead()));
  if (response.status != 200 && response.status != 206) {
    DEED_ASSIGN_OR_RETURN(response.body, NameNodeInError(call.ReadBodyPiece(kMaxErrorBytes)));
  }
  return response;
}

Result<HttpResponse> ApiConnection::Call(HttpRequestHead head) {
  DEED_ASSIGN_OR_RETURN(const auto call, Start(std::move(head)));
  return ReadResponse(*call);
}

OperationId ApiConnection::CreateOperationId() {
  return OperationId::Create(loop_.GetWallTimeMs(), loop_.GenerateBytes<16>());
}

}  // namespace deed
