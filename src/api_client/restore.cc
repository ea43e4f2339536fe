#include "api_client/restore.h"

#include <string>
#include <tuple>
#include <utility>

#include "api_client/replies.h"
#include "api_client/requests.h"
#include "base/errors.h"
#include "server/view_json.h"

namespace deed {
namespace {

Result<Json> SendRestore(ApiConnection& api, const RestoreRequest& request,
                         const OperationId& call_id) {
  std::string body = FormatJson(EncodeRestoreBody(request));
  DEED_ASSIGN_OR_RETURN(
      const auto call,
      api.Start(CreateRestoreRequest(request.namespace_name, call_id), body.size()));
  std::ignore = call->WriteBody(Cord(std::move(body)));  // The response shows any failure.
  DEED_ASSIGN_OR_RETURN(const HttpResponse response, api.ReadResponse(*call));
  return DecodeRestoreReply(response, request);
}

}  // namespace

Result<Json> RunRestore(ApiConnection& api, RestoreRequest request) {
  const OperationId call_id = api.CreateOperationId();
  DEED_ASSIGN_OR_RETURN(Json total, SendRestore(api, request, call_id));
  request.restarts = false;
  request.before = std::nullopt;
  request.time_ms = std::nullopt;
  request.revision = GetString(total, "revision");
  for (Json page = total; page["truncated"] == true;) {
    request.start_after = GetString(page, "next_start_after");
    DEED_ASSIGN_OR_RETURN(page, SendRestore(api, request, call_id));
    for (const char* key : kRestoreCountKeys) {
      total[key] = total[key].get<uint64_t>() + page[key].get<uint64_t>();
    }
  }
  total.erase("truncated");
  total.erase("next_start_after");
  return total;
}

}  // namespace deed
