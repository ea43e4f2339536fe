// The S3 server protocol over the emulator's backend, and a client that signs arbitrary requests.
#pragma once

#include <absl/strings/escaping.h>

#include <memory>
#include <pugixml.hpp>
#include <string>
#include <vector>

#include "emulator/emulator.h"
#include "store/sigv4.h"
#include "tests/net/test_support.h"

namespace deed {

struct TestResponse {
  std::string GetHeader(std::string_view name) const {
    return std::string(FindHeader(headers, name).value_or(""));
  }

  // Returns the text of each element that `xpath` selects.
  std::vector<std::string> SelectTexts(const char* xpath) const {
    pugi::xml_document document;
    document.load_string(body.c_str(), pugi::parse_default | pugi::parse_ws_pcdata_single);
    std::vector<std::string> texts;
    for (const pugi::xpath_node& node : document.select_nodes(xpath)) {
      texts.emplace_back(node.node().child_value());
    }
    return texts;
  }

  std::string SelectText(const char* xpath) const {
    const std::vector<std::string> texts = SelectTexts(xpath);
    return texts.empty() ? "" : texts.front();
  }

  // Returns the status and the error code, such as "404 NoSuchKey".
  std::string GetError() const { return fmt::format("{} {}", status, SelectText("/Error/Code")); }

  int status = 0;
  HttpHeaders headers;
  std::string body;
};

class S3Fixture : public testing::Test {
 public:
  ~S3Fixture() override {
    loop.RunBlocking([this]() -> Task<> {
      client_.reset();
      co_return;
    });
  }

  SigningKey GetSigningKey() const {
    return {credentials.secret_access_key, {.date = timestamp.substr(0, 8), .region = "us-east-1"}};
  }

  // Adds the Authorization header last.
  HttpRequestHead Sign(std::string method, std::string target, HttpHeaders headers,
                       std::string_view host = "") {
    const std::string payload_hash(
        FindHeader(headers, "x-amz-content-sha256").value_or(kUnsignedPayload));
    if (payload_hash == kUnsignedPayload) {
      headers.emplace_back("x-amz-content-sha256", payload_hash);
    }
    headers.emplace_back("x-amz-date", timestamp);
    HttpHeaders signed_headers = headers;
    signed_headers.emplace_back("host", host.empty() ? GetAddress() : host);
    const auto request =
        GetValue(BuildCanonicalRequest(method, target, signed_headers, payload_hash));
    headers.emplace_back("Authorization", GetSigningKey().BuildAuthorization(
                                              credentials.access_key_id, timestamp, request));
    return {std::move(method), std::move(target), std::move(headers)};
  }

  TestResponse SendHead(const HttpRequestHead& head, const std::string& body = "") {
    return loop.RunBlocking([&]() -> Task<TestResponse> {
      if (!client_) {
        client_ = GetValue(HttpClient::Create(loop, {.base_url = endpoint}));
      }
      const HttpResponse response =
          GetValue(co_await client_->Send(head, Cord(body), loop.GetTime() + kTestTimeout));
      co_return TestResponse{response.status, response.headers, std::string(response.body)};
    });
  }

  TestResponse Send(std::string method, std::string target, HttpHeaders headers = {},
                    const std::string& body = "") {
    return SendHead(Sign(std::move(method), std::move(target), std::move(headers)), body);
  }

  // Returns the quoted ETag.
  std::string PutObject(const std::string& key, const std::string& body = "body") {
    const TestResponse response = Send("PUT", "/deed/" + PercentEncodePath(key), {}, body);
    EXPECT_EQ(response.status, 200) << response.body;
    return response.GetHeader("ETag");
  }

  std::string GetAddress() const { return endpoint.substr(sizeof("http://") - 1); }

  EventLoop loop;
  std::unique_ptr<Emulator> emulator = GetValue(Emulator::Start({}));
  std::string endpoint = emulator->GetEndpoint();  // Of the server under test.
  EmulatorCredentials credentials;
  std::string timestamp = FormatSigningTimestamp(loop.GetWallTimeMs());

 private:
  std::unique_ptr<HttpClient> client_;
};

}  // namespace deed
