#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "net/http_message.h"
#include "runtime/event_loop.h"
#include "store/credential_source.h"

namespace deed {

struct CredentialLease {
  Credentials credentials;
  std::optional<int64_t> expiry_time_ms = {};  // Unix time.
};

// Obtains credentials from each kind of source, once per call, in a bounded time and without
// blocking the loop. An error that a retry may cure is kUnavailable.
class CredentialFetcher {
 public:
  CredentialFetcher(EventLoop& loop, std::string ca_file)
      : loop_(loop), ca_file_(std::move(ca_file)) {}

  Task<Result<CredentialLease>> Fetch(const Credentials& credentials);
  Task<Result<CredentialLease>> Fetch(const ProfileSource& source);
  Task<Result<CredentialLease>> Fetch(const ProcessSource& source);
  Task<Result<CredentialLease>> Fetch(const WebIdentitySource& source);
  Task<Result<CredentialLease>> Fetch(const ContainerSource& source);
  Task<Result<CredentialLease>> Fetch(const InstanceSource& source);

 private:
  // Returns the body of a 200 response. Errors name `service`.
  Task<Result<std::string>> Call(std::string_view service, const std::string& endpoint,
                                 HttpRequestHead head, std::string body = {});
  Task<Result<HttpResponse>> Send(const std::string& endpoint, HttpRequestHead head,
                                  Duration timeout, std::string body = {});
  Task<Result<std::string>> ReadToken(std::string path);

  EventLoop& loop_;
  std::string ca_file_;
};

}  // namespace deed
