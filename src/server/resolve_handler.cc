// POST NS/resolves.
#include <memory>
#include <utility>

#include "server/field_reader.h"
#include "server/handlers.h"
#include "server/request_body.h"

namespace deed {
namespace {

Result<std::vector<PartSelector>> DecodeSelectors(const Json& body) {
  FieldReader fields(body);
  const Json* entries = fields.Find("parts", Json::value_t::array);
  if (entries == nullptr) {
    fields.Fail("parts", "is required");
    return fields.Finish();
  }
  DEED_RETURN_IF_ERROR(fields.Finish());
  std::vector<PartSelector> selectors;
  for (const Json& entry : *entries) {
    if (!entry.is_object()) {
      return MakeError(StatusCode::kInvalidArgument, "parts[{}] must be an object",
                       selectors.size());
    }
    FieldReader entry_fields(entry);
    selectors.push_back({entry_fields.ReadRequired("name"), entry_fields.ReadOptional("version")});
    if (const Status status = entry_fields.Finish(); !status.ok()) {
      return AddContext(status, fmt::format("parts[{}]", selectors.size() - 1));
    }
  }
  return selectors;
}

}  // namespace

Task<Status> HandleResolveParts(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(
      Json body, co_await ReadJsonRequest(request.exchange, request.memory, request.timeout));
  DEED_CO_RETURN_IF_ERROR(
      request.GetCurrentScope()->Check(Permission::kRead, request.namespace_name));
  ResolveRequest query{.namespace_name = request.namespace_name, .timeout = request.timeout};
  DEED_CO_ASSIGN_OR_RETURN(query.parts, DecodeSelectors(std::exchange(body, {})));
  DEED_CO_ASSIGN_OR_RETURN(query.revision, request.GetTokenParameter("revision"));
  DEED_CO_ASSIGN_OR_RETURN(query.min_revision, request.GetTokenParameter("min_revision"));
  request.memory.SetSize(0);  // A request must not wait in a class in which it has a reservation.
  Result<ResolvedParts> resolved =
      co_await request.context.service.ResolveParts(std::move(query), request.memory);
  request.RecordResolveLatency();
  DEED_CO_ASSIGN_OR_RETURN(ResolvedParts parts, std::move(resolved));
  size_t entry_count = parts.size();
  for (const std::optional<Part>& part : parts) {
    entry_count += part ? part->files.size() : 0;
  }
  co_return co_await request.RespondWithEntries(std::make_shared<ResolvedParts>(std::move(parts)),
                                                entry_count);
}

}  // namespace deed
