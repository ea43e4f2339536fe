// The expected signatures are test vectors that Amazon Web Services publishes: the examples of
// "Authenticating Requests (AWS Signature Version 4)" in the Amazon S3 API Reference, and the
// Signature Version 4 test suite.
#include "store/sigv4.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace deed {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kS3Secret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
constexpr std::string_view kS3Timestamp = "20130524T000000Z";

SigningKey CreateS3Key() { return {kS3Secret, {.date = "20130524", .region = "us-east-1"}}; }

CanonicalRequest BuildS3Example(std::string_view method, std::string_view target,
                                HttpHeaders headers,
                                std::string_view payload_hash = kEmptyPayloadHash,
                                std::string_view host = "examplebucket.s3.amazonaws.com") {
  headers.emplace_back("x-amz-date", kS3Timestamp);
  headers.emplace_back("Host", host);
  headers.emplace_back("x-amz-content-sha256", payload_hash);
  return *BuildCanonicalRequest(method, target, headers, payload_hash);
}

std::string SignS3Example(const CanonicalRequest& request) {
  return CreateS3Key().SignRequest(kS3Timestamp, request);
}

std::string SignSuiteCase(std::string_view method, std::string_view target,
                          HttpHeaders headers = {}) {
  headers.emplace_back("Host", "example.amazonaws.com");
  headers.emplace_back("X-Amz-Date", "20150830T123600Z");
  const SigningKey key("wJalrXUtnFEMI/K7MDENG+bPxRfiCYEXAMPLEKEY",
                       {.date = "20150830", .region = "us-east-1", .service = "service"});
  return key.SignRequest("20150830T123600Z",
                         *BuildCanonicalRequest(method, target, headers, kEmptyPayloadHash));
}

TEST(Sigv4Test, MatchesS3GetObjectExample) {
  EXPECT_EQ(CreateS3Key().BuildAuthorization(
                "KEY", kS3Timestamp, BuildS3Example("GET", "/test.txt", {{"Range", "bytes=0-9"}})),
            "AWS4-HMAC-SHA256 Credential=KEY/20130524/us-east-1/s3/aws4_request, "
            "SignedHeaders=host;range;x-amz-content-sha256;x-amz-date, "
            "Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
}

TEST(Sigv4Test, MatchesS3PutObjectExample) {
  EXPECT_EQ(SignS3Example(
                BuildS3Example("PUT", "/test$file.text",
                               {{"Date", "Fri, 24 May 2013 00:00:00 GMT"},
                                {"x-amz-storage-class", "REDUCED_REDUNDANCY"}},
                               "44ce7dd67c959e0d3524ffac1771dfbba87d2b6b4b4e99e42034a8b803f8b072")),
            "98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd");
}

TEST(Sigv4Test, MatchesS3BucketExamples) {
  EXPECT_EQ(SignS3Example(BuildS3Example("GET", "/?lifecycle", {})),
            "fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543");
  EXPECT_EQ(SignS3Example(BuildS3Example("GET", "/?prefix=J&max-keys=2", {})),
            "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7");
}

TEST(Sigv4Test, MatchesS3PresignedUrlExample) {
  const auto request = BuildCanonicalRequest(
      "GET",
      "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256"
      "&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request"
      "&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host"
      "&X-Amz-Signature=omitted",
      {{"host", "examplebucket.s3.amazonaws.com"}}, kUnsignedPayload);
  EXPECT_EQ(SignS3Example(*request),
            "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404");
}

TEST(Sigv4Test, MatchesS3ChunkedUploadExample) {
  const SigningKey key = CreateS3Key();
  std::string signature =
      SignS3Example(BuildS3Example("PUT", "/examplebucket/chunkObject.txt",
                                   {{"x-amz-storage-class", "REDUCED_REDUNDANCY"},
                                    {"Content-Encoding", "aws-chunked"},
                                    {"x-amz-decoded-content-length", "66560"},
                                    {"Content-Length", "66824"}},
                                   "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "s3.amazonaws.com"));
  EXPECT_EQ(signature, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9");
  signature = key.SignChunk(kS3Timestamp, signature, ComputeSha256(std::string(65536, 'a')));
  EXPECT_EQ(signature, "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648");
  signature = key.SignChunk(kS3Timestamp, signature, ComputeSha256(std::string(1024, 'a')));
  EXPECT_EQ(signature, "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497");
  EXPECT_EQ(key.SignChunk(kS3Timestamp, signature, ComputeSha256("")),
            "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9");
}

TEST(Sigv4Test, MatchesS3TrailerExample) {
  EXPECT_EQ(CreateS3Key().SignTrailer(
                kS3Timestamp, "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
                "x-amz-checksum-crc32c:sOO8/Q==\n"),
            "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435");
}

TEST(Sigv4Test, MatchesSuiteTargets) {
  EXPECT_EQ(SignSuiteCase("GET", "/"),
            "5fa00fa31553b73ebf1942676e86291e8372ff2a2260956d9b8aae1d763fbf31");
  EXPECT_EQ(SignSuiteCase("POST", "/"),
            "5da7c1a2acd57cee7505fc6676e4e544621c30862966e37dddb68e92efbe5d6b");
  EXPECT_EQ(SignSuiteCase("GET", "/?Param2=value2&Param1=value1"),
            "b97d918cfa904a5beff61c982a1b6f458b799221646efd99d3219ec94cdf2500");
  EXPECT_EQ(SignSuiteCase("GET", "/\u1234"),
            "8318018e0b0f223aa2bbf98705b62bb787dc9c0e678f255a891fd03141be5d85");
  EXPECT_EQ(SignSuiteCase("GET", "/?\u1234=bar"),
            "2cdec8eed098649ff3a119c94853b13c643bcf08f8b0a1d91e12c9027818dd04");
}

TEST(Sigv4Test, MatchesSuiteHeaders) {
  EXPECT_EQ(
      SignSuiteCase("GET", "/", {{"My-Header1", " value1"}, {"My-Header2", " \"a   b   c\""}}),
      "acc3ed3afb60bb290fc8d2dd0098b9911fcaa05412b367055dee359757a9c736");
  EXPECT_EQ(
      SignSuiteCase("GET", "/",
                    {{"My-Header1", "value2"}, {"My-Header1", "value2"}, {"My-Header1", "value1"}}),
      "c9d5ea9f3f72853aea855b47ea873832890dbdd183b4468f858259531a5138ea");
}

TEST(Sigv4Test, NormalizesEncodingButNotPathSegments) {
  EXPECT_THAT(BuildCanonicalRequest("GET", "/a//../%7e+%c3%a9?b=x+y/&a-b=%2b&a", {}, "")->text,
              StartsWith("GET\n/a//../~%2B%C3%A9\na=&a-b=%2B&b=x%20y%2F\n"));
}

TEST(Sigv4Test, RejectsMalformedPercentEncoding) {
  for (const std::string_view target : {"/%zz", "/a%", "/?a=%1", "/?%=1"}) {
    const auto request = BuildCanonicalRequest("GET", target, {}, "");
    EXPECT_EQ(request.code(), StatusCode::kInvalidArgument) << target;
    EXPECT_THAT(request.status().message(), HasSubstr("percent"));
  }
}

TEST(Sigv4Test, FormatsTimestamp) {
  EXPECT_EQ(FormatSigningTimestamp(1'440'938'160'999), "20150830T123600Z");
}

TEST(Sigv4Test, CacheFollowsSecretAndScope) {
  SigningKeyCache cache;
  const CanonicalRequest request{.text = "text"};
  for (const std::string_view secret : {"first", "second"}) {
    for (const char* date : {"20130524", "20130524", "20130525", "20130524"}) {
      const SigningScope scope{.date = date, .region = "us-east-1"};
      EXPECT_EQ(cache.GetKey(secret, scope).SignRequest(kS3Timestamp, request),
                SigningKey(secret, scope).SignRequest(kS3Timestamp, request));
    }
  }
}

}  // namespace
}  // namespace deed
