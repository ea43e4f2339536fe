#include "api_client/replies.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/object_headers.h"
#include "server/error_encoding.h"
#include "server/json_encoding.h"

namespace deed {
namespace {

Json ParseReplyBody(const HttpResponse& response) {
  return Json::parse(std::string(response.body), nullptr, /*allow_exceptions=*/false);
}

bool HasField(const Json& object, std::string_view key, Json::value_t type) {
  const auto field = object.find(key);
  return field != object.end() && field->type() == type;
}

// `is_answer` checks the body of a 200 response.
Result<Json> DecodeResult(const HttpResponse& response, const auto& is_answer) {
  Json body = ParseReplyBody(response);
  if (response.status != 200 || !is_answer(std::as_const(body))) {
    return DecodeErrorReply(response);
  }
  return body;
}

bool IsStatusOfCode(int status, StatusCode code) {
  return status == GetHttpStatus(code) ||
         (code == StatusCode::kPermissionDenied && (status == 401 || status == 403)) ||
         (code == StatusCode::kInvalidArgument && (status == 405 || status == 416));
}

bool IsOutcome(int status, const Json& body) {
  const std::string kind = GetString(body, "outcome");
  if (status == 200) {
    return kind == GetOutcomeName(OutcomeKind::kCommitted) &&
           HasField(body, "parts", Json::value_t::array);
  }
  if (status == 412) {
    return kind == GetOutcomeName(OutcomeKind::kRefused);
  }
  return kind == GetOutcomeName(OutcomeKind::kUnresolved) && body.contains("namespace");
}

// The entries of `page[key]` are names, or objects with a name.
bool IsPage(const Json& page, std::string_view key, const ListOptions& options) {
  if (!HasField(page, key, Json::value_t::array) ||
      !HasField(page, "truncated", Json::value_t::boolean) ||
      (!options.revision.empty() && GetString(page, "revision") != options.revision)) {
    return false;
  }
  std::string previous_name = options.start_after;
  for (const Json& entry : page[key]) {
    std::string name = entry.is_string() ? entry.get<std::string>() : GetString(entry, "name");
    if (name <= previous_name || !name.starts_with(options.prefix)) {
      return false;
    }
    previous_name = std::move(name);
  }
  return page["truncated"] == false || !page[key].empty() || page.contains("common_prefixes");
}

}  // namespace

Status MakeReplyMismatchError(std::string_view description) {
  return MakeError(StatusCode::kUnavailable, "the reply does not answer the request: {}",
                   description);
}

Status DecodeErrorReply(const HttpResponse& response) {
  Status error = DecodeError(ParseReplyBody(response));
  if (!error.message().empty() && IsStatusOfCode(response.status, error.code())) {
    return error;
  }
  const std::string description = fmt::format("HTTP status {} with the body {}", response.status,
                                              QuoteText(std::string(response.body)));
  // These reject the head of a request, so no handler has run. A node sends them as plain text too.
  if (response.status == 414 || response.status == 431) {
    return {StatusCode::kInvalidArgument, description};
  }
  return MakeReplyMismatchError(description);
}

Result<Json> DecodeOutcomeReply(const Result<HttpResponse>& response,
                                const OperationRequest& operation) {
  Status error = response.status();
  if (response.ok()) {
    Json body = ParseReplyBody(*response);
    if (GetString(body, "operation_id") == operation.operation_id.ToString() &&
        IsOutcome(response->status, body)) {
      return body;
    }
    error = DecodeErrorReply(*response);
    if (response->status < 500 && error.code() != StatusCode::kUnavailable) {
      return error;
    }
  }
  Json outcome = EncodeResult(Outcome{.kind = OutcomeKind::kUnresolved,
                                      .operation_id = operation.operation_id,
                                      .home_namespace = operation.home_namespace,
                                      .message = error.message(),
                                      .first_name = operation.first_name});
  outcome["reason"] = GetCodeName(error.code());
  return outcome;
}

Result<std::string> DecodeUploadReply(const HttpResponse& response) {
  std::string upload_id = GetString(ParseReplyBody(response), "upload_id");
  if (response.status != 200 || upload_id.empty()) {
    return DecodeErrorReply(response);
  }
  return upload_id;
}

Result<Json> DecodeResolveReply(const HttpResponse& response, const PartRequest& part) {
  return DecodeResult(response, [&](const Json& body) {
    return GetString(body, "namespace") == part.namespace_name &&
           GetString(body, "name") == part.name &&
           (!part.version || GetString(body, "version") == *part.version);
  });
}

Result<Json> DecodeListPartsReply(const HttpResponse& response, const ListOptions& options) {
  return DecodeResult(response, [&](const Json& body) { return IsPage(body, "parts", options); });
}

Result<Json> DecodeResolvePartsReply(const HttpResponse& response, const ResolveRequest& request) {
  const auto is_answer = [&](const PartSelector& selector, const Json& part) {
    return part.is_null() ||
           (GetString(part, "namespace") == request.namespace_name &&
            GetString(part, "name") == selector.name &&
            (!selector.version || GetString(part, "version") == *selector.version));
  };
  return DecodeResult(response, [&](const Json& body) {
    return HasField(body, "parts", Json::value_t::array) &&
           std::equal(request.parts.begin(), request.parts.end(), body["parts"].begin(),
                      body["parts"].end(), is_answer);
  });
}

Result<Json> DecodeChangesReply(const HttpResponse& response, const ChangeRequest& request) {
  return DecodeResult(response, [&](const Json& body) {
    return FindHeader(response.headers, "Deed-After").value_or("") == request.after &&
           HasField(body, "changes", Json::value_t::array) && !GetString(body, "revision").empty();
  });
}

Result<Json> DecodeListNamespacesReply(const HttpResponse& response, const ListOptions& options) {
  return DecodeResult(response,
                      [&](const Json& body) { return IsPage(body, "namespaces", options); });
}

Result<Json> DecodePropertiesReply(const HttpResponse& response,
                                   const std::string& namespace_name) {
  return DecodeResult(response, [&](const Json& body) {
    return GetString(body, "namespace") == namespace_name && body.contains("attributes");
  });
}

Result<Json> DecodeStatusReply(const HttpResponse& response) {
  return DecodeResult(response, [](const Json& body) { return body.contains("server_id"); });
}

Result<Json> DecodeTopReply(const HttpResponse& response) {
  return DecodeResult(response, [](const Json& body) {
    return HasField(body, "namespaces", Json::value_t::array) &&
           HasField(body, "principals", Json::value_t::array);
  });
}

Result<Json> DecodeFleetReply(const HttpResponse& response) {
  return DecodeResult(response, [](const Json& body) {
    return HasField(body, "members", Json::value_t::array) &&
           HasField(body, "collector", Json::value_t::object);
  });
}

Result<Json> DecodeViewReply(const HttpResponse& response, const ViewRequest& view) {
  return DecodeResult(response, [&](const Json& body) {
    const std::string id = GetString(body, "view_id");
    return GetString(body, "namespace") == view.namespace_name &&
           (view.view_id.empty() ? !id.empty() : id == view.view_id);
  });
}

Result<Json> DecodeListViewsReply(const HttpResponse& response) {
  return DecodeResult(response, [](const Json& body) {
    return HasField(body, "views", Json::value_t::array) &&
           HasField(body, "drops", Json::value_t::array);
  });
}

Result<Json> DecodeRestoreReply(const HttpResponse& response, const RestoreRequest& request) {
  return DecodeResult(response, [&](const Json& body) {
    const auto has_count = [&](const char* key) {
      return HasField(body, key, Json::value_t::number_unsigned);
    };
    return std::ranges::all_of(kRestoreCountKeys, has_count) &&
           HasField(body, "truncated", Json::value_t::boolean) &&
           (body["truncated"] == false ||
            GetString(body, "next_start_after") > request.start_after) &&
           (request.revision.empty() || GetString(body, "revision") == request.revision);
  });
}

Result<std::string> DecodeContentVersion(const HttpResponse& response, const PartRequest& part) {
  if (response.status != 200 && response.status != 206) {
    return DecodeErrorReply(response);
  }
  if (FindHeader(response.headers, "Content-Encoding").value_or("identity") != "identity") {
    return MakeReplyMismatchError("it has a Content-Encoding");
  }
  const std::string_view etag = FindHeader(response.headers, "ETag").value_or("");
  std::string version = UnquoteEtag(etag.substr(etag.starts_with("W/") ? 2 : 0));
  if (version.empty() || version != part.version.value_or(version)) {
    return MakeReplyMismatchError(
        fmt::format("its ETag {} is not the version", QuoteText(version)));
  }
  return version;
}

}  // namespace deed
