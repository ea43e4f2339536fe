#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "deed/options.h"
#include "tests/net/test_support.h"

namespace deed {

struct RecordedRequest {
  std::string GetHeader(std::string_view name) const {
    return std::string(FindHeader(head.headers, name).value_or("(absent)"));
  }

  HttpRequestHead head;
  std::string body;
};

// An HTTP server that records each request and sends the configured response. It resets the
// connection for a path that ends with "reset", and never answers one that ends with "stall".
class ScriptedServer {
 public:
  StoreOptions GetOptions() const {
    return {.pool_url = "s3://bucket/pool",
            .endpoint = "http://" + server_->GetAddress(),
            .access_key_id = "key",
            .secret_access_key = "top-secret"};
  }

  void SetResponse(int status, std::string_view body = "", HttpHeaders headers = {}) {
    const std::scoped_lock lock(mutex_);
    response_ = {.status = status, .headers = std::move(headers)};
    response_body_ = body;
  }

  // The next request gets `status` without headers or a body, instead of the configured response.
  void SetNextStatus(int status) {
    const std::scoped_lock lock(mutex_);
    next_status_ = status;
  }

  void SetError(int status, std::string_view code, HttpHeaders headers = {}) {
    SetResponse(status, fmt::format("<Error><Code>{}</Code></Error>", code), std::move(headers));
  }

  std::vector<RecordedRequest> GetRequests() {
    const std::scoped_lock lock(mutex_);
    return requests_;
  }

  RecordedRequest GetLastRequest() { return GetRequests().back(); }

 private:
  HttpResponse RecordRequest(RecordedRequest request) {
    const std::scoped_lock lock(mutex_);
    requests_.push_back(std::move(request));
    if (const std::optional<int> status = std::exchange(next_status_, std::nullopt)) {
      return {.status = *status};
    }
    return {response_.status, response_.headers, Cord(response_body_)};
  }

  Task<> Handle(HttpExchange& exchange) {
    const Cord body = GetValue(co_await exchange.ReadBody(size_t{1} << 20));
    const HttpRequestHead& head = exchange.GetRequest();
    HttpResponse response = RecordRequest({head, std::string(body)});
    const std::string path = head.target.substr(0, head.target.find('?'));
    if (path.ends_with("stall")) {
      co_await exchange.WaitForDisconnect(kNoDeadline);
    } else if (!path.ends_with("reset")) {
      std::ignore = co_await exchange.Respond(std::move(response));
    }
  }

  std::mutex mutex_;
  HttpResponse response_{.headers = {{"ETag", "\"tag\""}}};
  std::string response_body_;  // TSan misses the reference counts of a Cord that threads share.
  std::optional<int> next_status_;
  std::vector<RecordedRequest> requests_;
  std::unique_ptr<HttpServer> server_ =
      GetValue(HttpServer::Start({}, [this](HttpExchange& exchange) { return Handle(exchange); }));
};

}  // namespace deed
