#include "server/api_request.h"

#include <utility>

#include "base/names.h"
#include "base/numbers.h"
#include "server/access_control.h"
#include "server/error_encoding.h"

namespace deed {

std::optional<std::string_view> ApiRequest::FindHeader(std::string_view header_name) const {
  return deed::FindHeader(exchange.GetRequest().headers, header_name);
}

std::optional<std::string> ApiRequest::FindParameter(std::string_view parameter_name) const {
  return std::optional<std::string>(target.FindParameter(parameter_name));
}

Result<bool> ApiRequest::GetBooleanParameter(std::string_view parameter_name) const {
  const std::string_view text = target.FindParameter(parameter_name).value_or("false");
  if (text != "true" && text != "false") {
    return MakeError(StatusCode::kInvalidArgument,
                     "query parameter {} must be true or false, not {}", parameter_name,
                     QuoteText(text));
  }
  return text == "true";
}

Result<std::string> ApiRequest::GetTokenParameter(std::string_view parameter_name) const {
  const std::optional<std::string> text = FindParameter(parameter_name);
  if (text == "") {
    return MakeError(StatusCode::kInvalidArgument, "parameter {} must not be empty",
                     parameter_name);
  }
  return text.value_or("");
}

Result<uint64_t> ApiRequest::GetIntegerParameter(std::string_view parameter_name,
                                                 uint64_t default_value, uint64_t min_value,
                                                 uint64_t max_value) const {
  const std::optional<std::string_view> text = target.FindParameter(parameter_name);
  if (!text) {
    return default_value;
  }
  Result<uint64_t> value = ParseInteger(*text, min_value, max_value);
  if (!value.ok()) {
    return MakeError(value.code(), "query parameter {} {}", parameter_name,
                     value.status().message());
  }
  return value;
}

ScopePointer ApiRequest::GetCurrentScope() const {
  if (!context.access->requires_token()) {
    return scope;
  }
  ScopePointer current = context.access->FindToken(GetBearerToken(exchange.GetRequest().headers));
  return current != nullptr ? std::move(current) : std::make_shared<AccessScope>(scope->name);
}

Task<Status> ApiRequest::WaitForInterruption() const {
  constexpr Duration kCheckInterval = 250ms;
  while (!context.requests.IsDraining()) {
    DEED_CO_RETURN_IF_ERROR(GetCurrentScope()->Check(Permission::kRead, namespace_name));
    co_await Sleep(GetLoop(), kCheckInterval);
  }
  co_return MakeError(StatusCode::kOverloaded, "the node is shutting down");
}

void ApiRequest::RecordResolveLatency() const {
  const Duration latency = GetElapsedTime();
  context.monitor.metrics().RecordResolve(latency);
  GetLoop().RecordStage<"resolve.total">(latency);
  exchange.trace().AddStage("resolve.total", latency);
}

Task<Status> ApiRequest::Respond(HttpResponse response) {
  is_response_started = true;
  if (response.status == 503) {
    response.headers.emplace_back("Retry-After", "1");
  }
  // Without it, clients would keep sending to a node that drains, and wait out their backoff.
  if (context.service.IsDegraded() || context.requests.IsDraining()) {
    response.headers.emplace_back("Deed-Degraded", "true");
  }
  if (context.is_unready) {
    response.headers.emplace_back("Connection", "close");
  }
  return exchange.Respond(std::move(response));
}

Task<Status> ApiRequest::RespondWithJson(const Json& body, int status, HttpHeaders headers) {
  return RespondWithJsonText(FormatJson(body), status, std::move(headers));
}

Task<Status> ApiRequest::RespondWithJsonText(std::string text, int status, HttpHeaders headers) {
  headers.emplace_back("Content-Type", "application/json");
  if (operation_id) {
    headers.emplace_back("Idempotency-Key", operation_id->ToString());
  }
  return Respond({status, std::move(headers), Cord(std::move(text))});
}

Task<Status> ApiRequest::RespondWithReport(std::string text, std::string content_type) {
  if (text.size() > kMaxSmallReservationBytes &&
      !memory.TryResize(MemoryClass::kReport, text.size())) {
    co_return memory.ReportRefusal(text.size());
  }
  co_return co_await Respond(
      {.headers = {{"Content-Type", std::move(content_type)}}, .body = Cord(std::move(text))});
}

Task<Status> ApiRequest::RespondWithError(const Status& error, int status, HttpHeaders headers) {
  Json body = EncodeError(error);
  // This try changed nothing, but an earlier one with the same id may have committed.
  if (status == 503 && (operation_id || error.code() == StatusCode::kOverloaded)) {
    if (!is_read) {
      GetLoop().Count<"node.operations_unresolved">();
    } else if (error.code() == StatusCode::kOverloaded && !exchange.HasClientLeft()) {
      GetLoop().Count<"api.overloaded_reads">();
    }
    body["outcome"] = GetOutcomeName(OutcomeKind::kUnresolved);
    body["reason"] = GetCodeName(error.code());
    if (operation_id) {
      body["operation_id"] = operation_id->ToString();
    }
  }
  return RespondWithJson(body, status, std::move(headers));
}

}  // namespace deed
