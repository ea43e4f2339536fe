#include "emulator/control_api.h"

#include "tests/net/test_support.h"

namespace deed {
namespace {

TEST(ControlApiTest, RequiresTheBearerToken) {
  StoreModel model({});
  const std::optional<std::string> token = "secret";
  const auto server = GetValue(HttpServer::Start({}, [&](HttpExchange& exchange) {
    return ServeControlRequest(model, nullptr, token, exchange);
  }));
  EventLoop loop;
  const auto get_status = [&](const HttpHeaders& headers) {
    return loop.RunBlocking([&]() -> Task<int> {
      const auto client =
          GetValue(HttpClient::Create(loop, {"http://" + server->GetAddress(), ""}));
      const HttpRequestHead head{"PUT", "/_emulator/faults", headers};
      co_return GetValue(co_await client->Send(head, Cord("{}"), kNoDeadline)).status;
    });
  };
  EXPECT_EQ(get_status({}), 401);
  EXPECT_EQ(get_status({{"Authorization", "Bearer secre"}}), 401);
  EXPECT_EQ(get_status({{"Authorization", "Bearer secret"}}), 200);
}

TEST(ControlApiTest, RejectsBodiesThatAreNotSettings) {
  const std::string deeply_nested = std::string(100'000, '[') + std::string(100'000, ']');
  for (const std::string& text : {std::string(), std::string("{"), std::string("null"),
                                  deeply_nested, R"({"methods": )" + deeply_nested + "}"}) {
    EXPECT_EQ(ParseFaultRules(text).code(), StatusCode::kInvalidArgument);
  }
  EXPECT_TRUE(ParseFaultRules("{}")->empty());
}

}  // namespace
}  // namespace deed
