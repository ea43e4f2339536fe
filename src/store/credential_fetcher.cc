#include "store/credential_fetcher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "base/errors.h"
#include "base/names.h"
#include "net/http_client.h"
#include "net/url.h"
#include "runtime/combinators.h"
#include "store/credential_process.h"

namespace deed {
namespace {

constexpr Duration kServiceTimeout = 10s;
// Outside EC2 nothing answers, and the user waits for this long to learn that no source is set.
constexpr Duration kInstanceTokenTimeout = 2s;
constexpr size_t kMaxResponseBytes = size_t{1} << 20;
// STS sends these with status 400.
constexpr auto kTransientErrorCodes = std::to_array<std::string_view>(
    {"IDPCommunicationError", "RequestLimitExceeded", "Throttling", "ThrottlingException"});

// `get_field` returns a field of the document, or an empty string. Errors omit all values.
Result<CredentialLease> ParseLease(const std::function<std::string(const char*)>& get_field,
                                   const char* token_field, std::string_view source) {
  CredentialLease lease;
  DEED_ASSIGN_OR_RETURN(lease.credentials,
                        ValidateCredentials({get_field("AccessKeyId"), get_field("SecretAccessKey"),
                                             get_field(token_field)},
                                            source));
  if (const std::string text = get_field("Expiration"); !text.empty()) {
    absl::Time time;
    if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time < absl::UnixEpoch()) {
      return MakeError(StatusCode::kPermissionDenied,
                       "the Expiration in {} is not an RFC 3339 time", source);
    }
    lease.expiry_time_ms = absl::ToUnixMillis(time);
  }
  return lease;
}

std::string GetJsonString(const nlohmann::json& json, const char* name) {
  return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
}

Result<CredentialLease> ParseJsonLease(const std::string& text, const char* token_field,
                                       std::string_view source) {
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object() || (json.contains("Version") && json["Version"] != 1)) {
    return MakeError(StatusCode::kPermissionDenied, "{} is not a JSON object of Version 1", source);
  }
  const auto get_field = [&](const char* name) { return GetJsonString(json, name); };
  // The instance metadata service reports a role that it cannot assume with status 200.
  if (const std::string code = get_field("Code"); !code.empty() && code != "Success") {
    return MakeError(StatusCode::kPermissionDenied, "{} is the error {}", source,
                     QuoteText(code + ": " + get_field("Message")));
  }
  return ParseLease(get_field, token_field, source);
}

// STS describes an error in XML, and a container agent in JSON.
Status ConvertErrorResponse(const HttpResponse& response, std::string_view service) {
  const std::string body(response.body);
  pugi::xml_document document;
  document.load_string(body.c_str());
  const pugi::xml_node error = document.child("ErrorResponse").child("Error");
  const auto json = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* name) {
    return SelectFirst({error.child_value(name), GetJsonString(json, name),
                        GetJsonString(json, absl::AsciiStrToLower(name).c_str())});
  };
  const std::string code = get_field("Code");
  const bool is_transient = response.status >= 500 || response.status == 429 ||
                            std::ranges::count(kTransientErrorCodes, code) > 0;
  return MakeError(is_transient ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
                   "{} answered HTTP {}{}", service, response.status,
                   code.empty() ? "" : " " + QuoteText(code + ": " + get_field("Message")));
}

Result<std::string> GetSuccessBody(const Result<HttpResponse>& response, std::string_view service) {
  if (!response.ok()) {
    return AddContext(response.status(), service);
  }
  if (response->status != 200) {
    return ConvertErrorResponse(*response, service);
  }
  return std::string(response->body);
}

}  // namespace

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const Credentials& credentials) {
  co_return CredentialLease{credentials};
}

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const ProfileSource& source) {
  const auto load = [source] {
    return LoadAwsProfile(source.name, source.credentials_path, source.config_path);
  };
  DEED_CO_ASSIGN_OR_RETURN(AwsProfile profile, co_await RunOnWorker(loop_, load));
  DEED_CO_ASSIGN_OR_RETURN(
      Credentials credentials,
      ValidateCredentials(GetProfileCredentials(std::move(profile)), "the AWS profile"));
  co_return CredentialLease{std::move(credentials)};
}

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const ProcessSource& source) {
  std::stop_source cancellation;
  const absl::Cleanup cancel = [&] { cancellation.request_stop(); };
  const auto run = [source, token = cancellation.get_token()] {
    return RunCredentialProcess(source.command, token);
  };
  DEED_CO_ASSIGN_OR_RETURN(const std::string output, co_await RunOnWorker(loop_, run));
  co_return ParseJsonLease(output, "SessionToken", "the output of credential_process");
}

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const WebIdentitySource& source) {
  DEED_CO_ASSIGN_OR_RETURN(const std::string token, co_await ReadToken(source.token_file));
  std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}&"
      "WebIdentityToken={}",
      PercentEncode(source.role_arn), PercentEncode(source.session_name), PercentEncode(token));
  HttpRequestHead head{"POST", "/", {{"Content-Type", "application/x-www-form-urlencoded"}}};
  DEED_CO_ASSIGN_OR_RETURN(const std::string body,
                           co_await Call("STS", source.endpoint, std::move(head), std::move(form)));
  pugi::xml_document document;
  document.load_string(body.c_str());
  const pugi::xml_node fields = document.first_element_by_path(
      "AssumeRoleWithWebIdentityResponse/AssumeRoleWithWebIdentityResult/Credentials");
  co_return ParseLease([&](const char* name) { return fields.child_value(name); }, "SessionToken",
                       "the response of STS");
}

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const ContainerSource& source) {
  std::string token = source.token;
  if (!source.token_file.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(token, co_await ReadToken(source.token_file));
  }
  HttpRequestHead head{.method = "GET", .target = source.target};
  if (!token.empty()) {
    head.headers.emplace_back("Authorization", std::move(token));
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const std::string body,
      co_await Call("the container credentials endpoint", source.endpoint, std::move(head)));
  co_return ParseJsonLease(body, "Token", "the response of the container credentials endpoint");
}

Task<Result<CredentialLease>> CredentialFetcher::Fetch(const InstanceSource& source) {
  constexpr std::string_view kService = "the instance metadata service";
  HttpRequestHead head{
      "PUT", "/latest/api/token", {{"X-aws-ec2-metadata-token-ttl-seconds", "60"}}};
  const Result<HttpResponse> response = co_await Send(source.endpoint, head, kInstanceTokenTimeout);
  const Result<std::string> token = GetSuccessBody(response, kService);
  if (response.ok() && IsTransient(token.code())) {  // The service exists, and throttles.
    co_return token.status();
  }
  if (!token.ok()) {
    co_return MakeError(StatusCode::kPermissionDenied, "{} ({})", kNoCredentialsMessage,
                        token.status().message());
  }
  head = {
      "GET", "/latest/meta-data/iam/security-credentials/", {{"X-aws-ec2-metadata-token", *token}}};
  const Result<std::string> roles = co_await Call(kService, source.endpoint, head);
  if (!roles.ok()) {
    co_return AddContext(roles.status(), kNoCredentialsMessage);
  }
  head.target += roles->substr(0, roles->find_first_of("\r\n"));
  DEED_CO_ASSIGN_OR_RETURN(const std::string body, co_await Call(kService, source.endpoint, head));
  co_return ParseJsonLease(body, "Token", "the response of the instance metadata service");
}

Task<Result<std::string>> CredentialFetcher::Call(std::string_view service,
                                                  const std::string& endpoint, HttpRequestHead head,
                                                  std::string body) {
  co_return GetSuccessBody(
      co_await Send(endpoint, std::move(head), kServiceTimeout, std::move(body)), service);
}

Task<Result<HttpResponse>> CredentialFetcher::Send(const std::string& endpoint,
                                                   HttpRequestHead head, Duration timeout,
                                                   std::string body) {
  DEED_CO_ASSIGN_OR_RETURN(const auto client,
                           HttpClient::Create(loop_, {.base_url = endpoint,
                                                      .ca_file = ca_file_,
                                                      .max_response_bytes = kMaxResponseBytes}));
  co_return co_await client->Send(std::move(head), Cord(std::move(body)),
                                  loop_.GetTime() + timeout);
}

// The platform replaces the file before the token expires, so each fetch reads it.
Task<Result<std::string>> CredentialFetcher::ReadToken(std::string path) {
  const auto read = [path] { return ReadOptionalFile(path); };
  DEED_CO_ASSIGN_OR_RETURN(std::string token, co_await RunOnWorker(loop_, read));
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) {
    co_return MakeError(StatusCode::kPermissionDenied, "the token file {} is missing or empty",
                        QuoteText(path));
  }
  co_return token;
}

}  // namespace deed
