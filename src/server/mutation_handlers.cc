#include <algorithm>
#include <utility>
#include <variant>
#include <vector>

#include "base/names.h"
#include "deed/limits.h"
#include "routing/writes/operation_validation.h"
#include "s3_server/object_headers.h"
#include "server/access_control.h"
#include "server/error_encoding.h"
#include "server/handlers.h"
#include "server/part_stager.h"
#include "server/request_body.h"
#include "server/transaction_json.h"

namespace deed {
namespace {

Task<Status> RespondWithOutcome(ApiRequest& request, const Outcome& outcome) {
  request.operation_id = outcome.operation_id;
  return request.RespondWithJsonText(FormatResult(outcome), GetHttpStatus(outcome), {});
}

Task<Result<Outcome>> Commit(ApiRequest& request, std::vector<Mutation> mutations,
                             std::vector<std::string> upload_ids = {}) {
  // Without an id, the library can replace one that turns out to be below the horizon.
  const auto operation_id =
      request.FindHeader("Idempotency-Key") ? request.operation_id : std::nullopt;
  const bool has_put = std::ranges::any_of(
      mutations, [](const Mutation& mutation) { return std::holds_alternative<Put>(mutation); });
  Transaction transaction{std::move(mutations), operation_id, request.timeout};
  transaction.principal = request.scope->principal;
  RequestTrace* trace = &request.exchange.trace();
  DEED_CO_ASSIGN_OR_RETURN(transaction.timeout,
                           co_await request.context.service.WaitForUploads(transaction, trace));
  DEED_CO_RETURN_IF_ERROR(CheckMutations(*request.GetCurrentScope(), transaction.mutations));
  // A client that has left can still retry, wait or abort if the id is its own.
  Caller* caller = operation_id ? nullptr : request.exchange.GetCaller(HalfClosePolicy::kProbe);
  Result<Outcome> outcome = co_await request.context.service.CommitForCaller(
      std::move(transaction), caller, UnresolvedPolicy::kKeep, trace,
      {.upload_ids = std::move(upload_ids)});
  if (has_put && outcome.ok()) {
    const Duration latency = request.GetElapsedTime();
    request.context.monitor.metrics().RecordPublish(latency);
    request.GetLoop().RecordStage<"publish.total">(latency);
  }
  co_return outcome;
}

Task<Status> CommitAndRespond(ApiRequest& request, Mutation mutation) {
  std::vector<Mutation> mutations;  // An initializer list would copy it.
  mutations.push_back(std::move(mutation));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await Commit(request, std::move(mutations)));
  co_return co_await RespondWithOutcome(request, outcome);
}

Task<Result<StagedPart>> StageArchive(ApiRequest& request) {
  return StageBody(request.context.service, GetBodySource(request.exchange),
                   /*file_path=*/std::nullopt, request.timeout);
}

Task<Result<Json>> ReadJsonBody(ApiRequest& request) {
  return ReadJsonRequest(request.exchange, request.memory, request.timeout);
}

// Returns the version in If-Match. A mutation cannot be conditional on several, or on any.
Result<std::optional<std::string>> GetExpectedVersion(const ApiRequest& request) {
  const std::optional<std::string_view> header = request.FindHeader("If-Match");
  if (!header) {
    return std::optional<std::string>();
  }
  const std::string version = UnquoteEtag(*header);
  if (version.empty() || version.find_first_of("\",*") != std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument, "If-Match must be one version in quotes, not {}",
                     QuoteText(*header));
  }
  return std::optional<std::string>(version);
}

// Returns the Put of a publish, without its upload.
Result<Put> ParsePut(const ApiRequest& request) {
  DEED_RETURN_IF_ERROR(ValidateName("part name", request.name, kMaxPartNameBytes));
  Put put{.namespace_name = request.namespace_name, .name = request.name};
  DEED_ASSIGN_OR_RETURN(put.if_version, GetExpectedVersion(request));
  DEED_ASSIGN_OR_RETURN(put.overwrite, request.GetBooleanParameter("overwrite"));
  DEED_ASSIGN_OR_RETURN(put.is_background, request.GetBooleanParameter("background"));
  const std::optional<std::string_view> if_none_match = request.FindHeader("If-None-Match");
  if (if_none_match.value_or("*") != "*") {
    return MakeError(StatusCode::kInvalidArgument, "If-None-Match of a publish must be *");
  }
  if (int{put.overwrite} + int{put.if_version.has_value()} + int{if_none_match.has_value()} > 1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "If-Match, If-None-Match and overwrite=true exclude each other");
  }
  return put;
}

using OperationMethod = Task<Result<Outcome>> (NodeService::*)(OperationRequest);

Task<Status> CallOperationMethod(ApiRequest& request, OperationMethod method) {
  DEED_CO_ASSIGN_OR_RETURN(request.operation_id, OperationId::Parse(request.name));
  // An abort that is repeated returns the same outcome.
  const auto fetch_outcome = [&]() -> Task<Result<Outcome>> {
    return (request.context.service.*method)({.home_namespace = request.namespace_name,
                                              .operation_id = *request.operation_id,
                                              .timeout = request.timeout,
                                              .first_name = request.FindParameter("first_name")});
  };
  Task<Result<std::shared_ptr<Outcome>>> call = request.FetchReserved<Outcome>(fetch_outcome);
  DEED_CO_ASSIGN_OR_RETURN(
      std::shared_ptr<Outcome> outcome,
      co_await (method == &NodeService::WaitForOperation ? request.RunInterruptibly(std::move(call))
                                                         : std::move(call)));
  RedactOutcome(*request.GetCurrentScope(), *outcome);
  request.operation_id = outcome->operation_id;
  const size_t part_count = outcome->parts.size();
  const int status = GetHttpStatus(*outcome);
  co_return co_await request.RespondWithEntries(std::move(outcome), part_count, {}, status);
}

}  // namespace

Task<Status> HandlePublish(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(Put put, ParsePut(request));
  DEED_CO_ASSIGN_OR_RETURN(StagedPart part, co_await StageArchive(request));
  request.GetLoop().RecordStage<"publish.receive">(request.GetElapsedTime());
  put.upload = std::move(part.upload);
  co_return co_await CommitAndRespond(request, std::move(put));
}

Task<Status> HandleRemove(ApiRequest& request) {
  Remove remove{.namespace_name = request.namespace_name, .name = request.name};
  DEED_CO_ASSIGN_OR_RETURN(remove.if_version, GetExpectedVersion(request));
  co_return co_await CommitAndRespond(request, std::move(remove));
}

Task<Status> HandleDrop(ApiRequest& request) {
  return CommitAndRespond(request, Drop{request.namespace_name});
}

Task<Status> HandleSnapshot(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const Json body, co_await ReadJsonBody(request));
  DEED_CO_ASSIGN_OR_RETURN(Snapshot snapshot, DecodeSnapshot(request.namespace_name, body));
  co_return co_await CommitAndRespond(request, std::move(snapshot));
}

Task<Status> HandleTransaction(ApiRequest& request) {
  UploadRegistry& uploads = request.context.uploads;
  std::vector<std::string> upload_ids;
  // An unknown upload becomes a null one: only the home namespace knows whether an earlier try of
  // this operation committed it.
  const auto find_upload = [&](const std::string& upload_id) {
    upload_ids.push_back(upload_id);
    return uploads.Find(upload_id);
  };
  DEED_CO_ASSIGN_OR_RETURN(Json body, co_await ReadJsonBody(request));
  DEED_CO_ASSIGN_OR_RETURN(std::vector<Mutation> mutations,
                           DecodeMutations(std::exchange(body, {}), find_upload));
  for (const std::string& upload_id : upload_ids) {
    if (uploads.FindOpenUpload(upload_id) != nullptr) {
      co_return MakeError(StatusCode::kInvalidArgument, "upload {} is still open; finish it first",
                          QuoteText(upload_id));
    }
  }
  DEED_CO_RETURN_IF_ERROR(CheckStatedSequences(mutations, kMaxHttpSequence));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await Commit(request, std::move(mutations), upload_ids));
  for (const std::string& upload_id : upload_ids) {
    if (outcome.kind == OutcomeKind::kUnresolved) {
      uploads.RemoveAfterCommit(upload_id);
    } else {
      uploads.Remove(upload_id);
    }
  }
  co_return co_await RespondWithOutcome(request, outcome);
}

Task<Status> HandleWaitForOperation(ApiRequest& request) {
  return CallOperationMethod(request, &NodeService::WaitForOperation);
}

Task<Status> HandleAbortOperation(ApiRequest& request) {
  return CallOperationMethod(request, &NodeService::AbortOperation);
}

}  // namespace deed
