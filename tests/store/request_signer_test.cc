#include "store/request_signer.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace deed {
namespace {

struct SignedInput {
  Credentials credentials{.access_key_id = "id", .secret_access_key = "secret"};
  uint64_t time_ms = 1'700'000'000'000;
  std::string host = "store";
  HttpRequestHead head{.method = "GET", .target = "/bucket/key", .headers = {{"range", "a"}}};
};

std::string GetAuthorization(RequestSigner& signer, SignedInput input) {
  signer.SignRequest(input.credentials, input.time_ms, input.host, kEmptyPayloadHash, input.head);
  return std::string(FindHeader(input.head.headers, "authorization").value_or(""));
}

TEST(RequestSignerTest, AKeptSignatureServesOnlyAnIdenticalRequest) {
  std::vector<SignedInput> inputs(10);
  inputs[1].credentials.access_key_id = "other";
  inputs[2].credentials.secret_access_key = "other";
  inputs[3].time_ms += 1000;
  inputs[4].time_ms += 86'400'000;
  inputs[5].host = "other";
  inputs[6].head.method = "HEAD";
  inputs[7].head.target += "2";
  inputs[8].head.headers[0].second = "b";
  inputs[9].head.headers.clear();
  RequestSigner signer("region", "s3");
  std::set<std::string> authorizations;
  for (const SignedInput& input : inputs) {
    RequestSigner new_signer("region", "s3");
    const std::string expected = GetAuthorization(new_signer, input);
    GetAuthorization(signer, {});
    EXPECT_EQ(GetAuthorization(signer, input), expected);
    EXPECT_EQ(GetAuthorization(signer, input), expected);
    authorizations.insert(expected);
  }
  EXPECT_EQ(authorizations.size(), inputs.size());
}

}  // namespace
}  // namespace deed
