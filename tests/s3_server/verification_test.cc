// Signatures, checksums and the aws-chunked encoding.
#include <absl/strings/str_replace.h>

#include "s3_server/checksum.h"
#include "tests/s3_server/s3_fixture.h"

namespace deed {
namespace {

using AuthenticationTest = S3Fixture;

TEST_F(AuthenticationTest, RejectsMissingAndMalformedAuthorization) {
  EXPECT_EQ(SendHead({"GET", "/deed/key", {}}).GetError(), "403 AccessDenied");
  EXPECT_EQ(SendHead({"GET", "/deed/key", {{"Authorization", "AWS id:signature"}}}).GetError(),
            "400 AuthorizationHeaderMalformed");
}

TEST_F(AuthenticationTest, AcceptsOnlyTheKeyIdAndItsClientSuffixes) {
  credentials.access_key_id = "deed-access-key.server-1";
  EXPECT_EQ(Send("GET", "/deed").status, 200);
  credentials.access_key_id = "deed-access-key2";
  EXPECT_EQ(Send("GET", "/deed").GetError(), "403 InvalidAccessKeyId");
}

TEST_F(AuthenticationTest, RejectsAnotherSecret) {
  credentials.secret_access_key = "another-secret";
  EXPECT_EQ(Send("GET", "/deed").GetError(), "403 SignatureDoesNotMatch");
}

TEST_F(AuthenticationTest, RejectsARequestThatChangedAfterSigning) {
  HttpRequestHead head = Sign("PUT", "/deed/key", {});
  head.target = "/deed/other";
  EXPECT_EQ(SendHead(head).GetError(), "403 SignatureDoesNotMatch");
  head.target = "/deed/key";
  head.headers.emplace_back("x-amz-meta-unsigned", "1");
  EXPECT_EQ(SendHead(head).GetError(), "403 AccessDenied");
}

TEST_F(AuthenticationTest, RejectsASkewedClock) {
  timestamp = FormatSigningTimestamp(loop.GetWallTimeMs() - 16min / 1ms);
  EXPECT_EQ(Send("GET", "/deed").GetError(), "403 RequestTimeTooSkewed");
}

struct ChecksumCase {
  std::string header_name;
  std::string check_value;  // The published checksum of "123456789", in hexadecimal.
};

class ChecksumTest : public S3Fixture, public testing::WithParamInterface<ChecksumCase> {};

TEST_P(ChecksumTest, StoresOnlyAMatchingBody) {
  const HttpHeaders headers{
      {GetParam().header_name, absl::Base64Escape(absl::HexStringToBytes(GetParam().check_value))}};
  EXPECT_EQ(Send("PUT", "/deed/key", headers, "123456780").GetError(), "400 BadDigest");
  EXPECT_EQ(Send("PUT", "/deed/key", {{GetParam().header_name, "AA=="}}).GetError(),
            "400 InvalidDigest");
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);
  const TestResponse response = Send("PUT", "/deed/key", headers, "123456789");
  EXPECT_EQ(response.status, 200);
  const auto& [name, value] = headers.front();
  EXPECT_EQ(response.GetHeader(name), name == "content-md5" ? "" : value);
}

TEST_P(ChecksumTest, OnlyCrcsOfPiecesCombine) {
  const auto checksum = Checksum::CreateForHeader(GetParam().header_name);
  const bool is_crc = std::string_view(GetParam().header_name).contains("crc");
  for (const std::string_view piece : {"12", "", "3456789"}) {
    const auto piece_checksum = Checksum::CreateForHeader(GetParam().header_name);
    piece_checksum->Update(piece);
    ASSERT_EQ(checksum->Combine(piece_checksum->Finish(), piece.size()), is_crc);
  }
  EXPECT_EQ(EncodeHex(checksum->Finish()) == GetParam().check_value, is_crc);
}

TEST_P(ChecksumTest, DoesNotDependOnPieceBoundaries) {
  const auto checksum = Checksum::CreateForHeader(GetParam().header_name);
  checksum->Update("1234");
  checksum->Update("56789");
  EXPECT_EQ(EncodeHex(checksum->Finish()), GetParam().check_value);
}

INSTANTIATE_TEST_SUITE_P(
    Algorithms, ChecksumTest,
    testing::Values(
        ChecksumCase{"content-md5", "25f9e794323b453885f5181f1b624d0b"},
        ChecksumCase{"x-amz-checksum-md5", "25f9e794323b453885f5181f1b624d0b"},
        ChecksumCase{"x-amz-checksum-sha512",
                     "d9e6762dd1c8eaf6d61b3c6192fc408d4d6d5f1176d0c29169bc24e71c3f274a"
                     "d27fcd5811b313d681f7e55ec02d73d499c95455b6b5bb503acf574fba8ffe85"},
        ChecksumCase{"x-amz-checksum-crc32", "cbf43926"},
        ChecksumCase{"x-amz-checksum-crc32c", "e3069283"},
        ChecksumCase{"x-amz-checksum-crc64nvme", "ae8b14860a799888"},
        ChecksumCase{"x-amz-checksum-sha1", "f7c3bc1d808e04732adf679965ccc34ca7ae3441"},
        ChecksumCase{"x-amz-checksum-sha256",
                     "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225"}),
    [](const auto& info) { return absl::StrReplaceAll(info.param.header_name, {{"-", "_"}}); });

class PayloadTest : public S3Fixture {
 protected:
  // Signs `chunks`, and the CRC32 trailer of "123456789" if the request declares a trailer.
  std::string EncodeSignedChunks(const HttpRequestHead& head, std::vector<std::string> chunks) {
    const std::string& authorization = head.headers.back().second;
    std::string signature = authorization.substr(authorization.rfind('=') + 1);
    std::string body;
    chunks.emplace_back();
    for (const std::string& chunk : chunks) {
      signature = GetSigningKey().SignChunk(timestamp, signature, ComputeSha256(chunk));
      body += fmt::format("{:x};chunk-signature={}\r\n", chunk.size(), signature);
      body += chunk.empty() ? "" : chunk + "\r\n";
    }
    if (FindHeader(head.headers, "x-amz-trailer")) {
      body += fmt::format(
          "{}\r\nx-amz-trailer-signature:{}\r\n", kTrailer,
          GetSigningKey().SignTrailer(timestamp, signature, fmt::format("{}\n", kTrailer)));
    }
    return body + "\r\n";
  }

  HttpRequestHead SignWithTrailer(const std::string& encoding) {
    return Sign("PUT", "/deed/key",
                {{"x-amz-content-sha256", encoding},
                 {"Content-Encoding", "aws-chunked"},
                 {"x-amz-decoded-content-length", "9"},
                 {"x-amz-trailer", "x-amz-checksum-crc32"}});
  }

  static constexpr std::string_view kTrailer = "x-amz-checksum-crc32:y/Q5Jg==";
};

TEST_F(PayloadTest, VerifiesTheSignedHash) {
  const HttpHeaders headers{{"x-amz-content-sha256", EncodeHex(ViewBytes(ComputeSha256("body")))}};
  EXPECT_EQ(Send("PUT", "/deed/key", headers, "copy").GetError(), "400 XAmzContentSHA256Mismatch");
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);
  EXPECT_EQ(Send("PUT", "/deed/key", headers, "body").status, 200);
}

TEST_F(PayloadTest, DecodesSignedChunksOfAnySize) {
  const HttpRequestHead head =
      Sign("PUT", "/deed/key", {{"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}});
  const std::string large_chunk(CreatePattern(700'000));
  std::string body = EncodeSignedChunks(head, {"a", large_chunk, "\r\n"});
  ASSERT_EQ(SendHead(head, body).status, 200);
  EXPECT_TRUE(Send("GET", "/deed/key").body == "a" + large_chunk + "\r\n");
  body[500'000] ^= 1;
  EXPECT_EQ(SendHead(head, body).GetError(), "403 SignatureDoesNotMatch");
}

TEST_F(PayloadTest, VerifiesASignedTrailer) {
  const HttpRequestHead head = SignWithTrailer("STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER");
  const std::string body = EncodeSignedChunks(head, {"1234", "56789"});
  EXPECT_EQ(SendHead(head, absl::StrReplaceAll(body, {{"y/Q5", "y/Q6"}})).GetError(),
            "403 SignatureDoesNotMatch");
  EXPECT_EQ(SendHead(head, body).status, 200);
}

TEST_F(PayloadTest, VerifiesAnUnsignedTrailerAndTheFraming) {
  const HttpRequestHead head = SignWithTrailer("STREAMING-UNSIGNED-PAYLOAD-TRAILER");
  const std::string end = fmt::format("\r\n0\r\n{}\r\n\r\n", kTrailer);
  EXPECT_EQ(SendHead(head, "9\r\n123456780" + end).GetError(), "400 BadDigest");
  EXPECT_EQ(SendHead(head, "9\r\n123456789\r\n0\r\n\r\n").GetError(), "400 InvalidDigest");
  EXPECT_EQ(SendHead(head, "8\r\n12345678" + end).GetError(), "400 IncompleteBody");
  EXPECT_EQ(SendHead(head, "8\r\n123456789" + end).GetError(), "400 IncompleteBody");
  EXPECT_EQ(SendHead(head, "9\r\n123456789\r\n").GetError(), "400 IncompleteBody");
  EXPECT_EQ(SendHead(head, "x\r\n123456789" + end).GetError(), "400 InvalidRequest");
  EXPECT_EQ(SendHead(head, std::string(1000, '0')).GetError(), "400 InvalidRequest");
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);

  ASSERT_EQ(SendHead(head, "9\r\n123456789" + end).status, 200);
  const TestResponse response = Send("GET", "/deed/key");
  EXPECT_EQ(response.body, "123456789");
  EXPECT_EQ(response.GetHeader("Content-Encoding"), "");
}

}  // namespace
}  // namespace deed
