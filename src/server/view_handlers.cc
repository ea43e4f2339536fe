#include <utility>

#include "base/names.h"
#include "deed/limits.h"
#include "runtime/caller.h"
#include "s3_server/object_headers.h"
#include "server/handlers.h"
#include "server/request_body.h"
#include "server/transaction_json.h"
#include "server/view_json.h"

namespace deed {
namespace {

// The view of an absent namespace creates it, which a reader must not do.
Task<Status> CheckNamespaceExists(ApiRequest& request) {
  NodeService& service = request.context.service;
  const std::string& name = request.namespace_name;
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPage parts,
      co_await service.ListParts(name, {.limit = 1}, request.memory, request.GetDeadline()));
  if (!parts.parts.empty()) {  // This saves a listing of the store.
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                           co_await service.ListNamespaces({.prefix = name, .limit = 1},
                                                           request.memory, request.GetDeadline()));
  co_return page.namespace_names == std::vector{name}
      ? Status()
      : MakeError(StatusCode::kNotFound, "namespace {} was never written", QuoteText(name));
}

}  // namespace

Task<Status> HandleOpenView(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(
      const uint64_t lease_ms,
      request.GetIntegerParameter("lease_ms", kDefaultViewLease.count(), 1, kMaxViewLeaseMs));
  std::string reader_principal;
  if (!request.scope->Permits(Permission::kWrite, request.namespace_name)) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckNamespaceExists(request));
    reader_principal = request.scope->principal;
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const View view,
      co_await request.context.service.OpenViewForCaller(
          {request.namespace_name, std::chrono::milliseconds(lease_ms), request.timeout},
          std::move(reader_principal)));
  co_return co_await request.RespondWithJson(EncodeResult(view));
}

Task<Status> HandleRenewView(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const View view,
                           co_await request.context.service.RenewView(
                               {request.namespace_name, request.name, request.timeout}));
  co_return co_await request.RespondWithJson(EncodeResult(view));
}

Task<Status> HandleReleaseView(ApiRequest& request) {
  const ViewRequest view{request.namespace_name, request.name, request.timeout};
  DEED_CO_ASSIGN_OR_RETURN(const bool was_open, co_await request.context.service.ReleaseView(view));
  co_return co_await request.RespondWithJson(EncodeRelease(view, was_open));
}

Task<Status> HandleListViews(ApiRequest& request) {
  const auto fetch_list = [&] {
    return request.context.service.ListViews(request.namespace_name, request.GetDeadline());
  };
  DEED_CO_ASSIGN_OR_RETURN(std::shared_ptr<ViewList> list,
                           co_await request.FetchReserved<ViewList>(fetch_list));
  // Whoever has the id of a view can release it. A reader gets only the ids of its own views.
  if (!request.scope->Permits(Permission::kWrite, request.namespace_name)) {
    for (View& view : list->views) {
      view.id.clear();
    }
  }
  const size_t entry_count = list->views.size() + list->drops.size();
  co_return co_await request.RespondWithEntries(std::move(list), entry_count);
}

// A restore of any size proceeds in requests that each end within their timeout.
Task<Status> HandleRestore(ApiRequest& request) {
  NodeService& service = request.context.service;
  DEED_CO_ASSIGN_OR_RETURN(
      const Json body, co_await ReadJsonRequest(request.exchange, request.memory, request.timeout));
  DEED_CO_ASSIGN_OR_RETURN(RestoreRequest restore, DecodeRestore(request.namespace_name, body));
  const ScopePointer scope = request.GetCurrentScope();
  DEED_CO_RETURN_IF_ERROR(scope->Check(Permission::kRead, request.namespace_name));
  if (!restore.is_dry_run) {
    DEED_CO_RETURN_IF_ERROR(scope->Check(Permission::kWrite, restore.to_namespace));
  }
  restore.timeout = request.timeout;
  restore.principal = request.scope->principal;
  if (const std::optional<std::string_view> key = request.FindHeader("Idempotency-Key")) {
    const Result<OperationId> id = OperationId::Parse(UnquoteEtag(*key));
    if (!id.ok()) {
      co_return AddContext(id.status(), "Idempotency-Key");
    }
    restore.call_id = *id;
  } else if (restore.restarts && !restore.is_dry_run) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "restart needs an Idempotency-Key, since a retry of the request would "
                        "otherwise bind merged parts again");
  } else if (Caller* caller = request.exchange.GetCaller(HalfClosePolicy::kProbe);
             caller != nullptr && !co_await caller->IsWaiting()) {
    co_return Caller::MakeDepartureError();  // S92: the restore could undo a later drop.
  }
  const SourceAccess source_access = scope->Permits(Permission::kWrite, request.namespace_name)
                                         ? SourceAccess::kWrite
                                         : SourceAccess::kRead;
  DEED_CO_ASSIGN_OR_RETURN(
      const RestoreProgress progress,
      co_await service.Restore(std::move(restore), service.GetDeadline(request.timeout / 4),
                               source_access));
  Json json = EncodeResult(progress.report);
  json["truncated"] = !progress.next_start_after.empty();
  if (!progress.next_start_after.empty()) {
    json["next_start_after"] = progress.next_start_after;
  }
  co_return co_await request.RespondWithJson(json);
}

}  // namespace deed
