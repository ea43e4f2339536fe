#include "s3_server/request_body.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/s3_error.h"

namespace deed {

Result<std::unique_ptr<RequestBody>> RequestBody::Open(HttpExchange& exchange,
                                                       const RequestSignature& signature,
                                                       const RequestBodyOptions& options) {
  // HTTP reads this as an empty body, which would replace an object with nothing.
  if (exchange.GetContentLength() && !FindHeader(exchange.GetRequest().headers, "Content-Length")) {
    return MakeS3Error(S3ErrorCode::kMissingContentLength,
                       "the request needs a Content-Length or a Transfer-Encoding header");
  }
  std::unique_ptr<RequestBody> body(new RequestBody(exchange, signature, options.max_bytes));
  DEED_RETURN_IF_ERROR(body->SelectEncoding());
  DEED_RETURN_IF_ERROR(body->SelectChecksums(options));
  DEED_RETURN_IF_ERROR(body->CheckSize(body->declared_size_.value_or(0)));
  return body;
}

Task<Result<Cord>> RequestBody::ReadPiece() {
  if (has_ended_) {
    co_return Cord();
  }
  Task<Result<Cord>> read =
      decoder_ ? decoder_->ReadPiece() : exchange_.ReadBodyPiece(kBodyPieceBytes);
  DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await read);
  size_ += piece.size();
  DEED_CO_RETURN_IF_ERROR(CheckSize(size_));
  co_await pipeline_.Append(piece);
  if (piece.empty()) {
    co_await pipeline_.Flush();
    DEED_CO_RETURN_IF_ERROR(VerifyEnd());
    has_ended_ = true;
  }
  co_return piece;
}

Status RequestBody::SelectEncoding() {
  const std::string& payload_hash = signature_.payload_hash;
  const bool has_signed_chunks = payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
                                 payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
  // Without a streaming payload hash, this length detects framing that would be stored as content.
  const auto length = FindHeader(exchange_.GetRequest().headers, "x-amz-decoded-content-length");
  if (length && !absl::SimpleAtoi(ToAbslView(*length), &declared_size_.emplace())) {
    return MakeS3Error(S3ErrorCode::kInvalidArgument,
                       "x-amz-decoded-content-length {} is not a number", QuoteText(*length));
  }
  if (has_signed_chunks || payload_hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    decoder_.emplace(exchange_, signature_, has_signed_chunks);
    return {};
  }
  if (!length) {
    declared_size_ = exchange_.GetContentLength();
  }
  if (payload_hash.size() == 64 && std::ranges::all_of(payload_hash, absl::ascii_isxdigit)) {
    payload_hasher_ = Checksum::CreateForHeader("x-amz-checksum-sha256");
    pipeline_.AddChecksum(payload_hasher_);
  } else if (payload_hash != kUnsignedPayload) {
    return MakeS3Error(S3ErrorCode::kInvalidArgument, "x-amz-content-sha256 {} is not supported",
                       QuoteText(payload_hash));
  }
  return {};
}

Status RequestBody::SelectChecksums(const RequestBodyOptions& options) {
  for (const auto& [name, value] : exchange_.GetRequest().headers) {
    const bool is_trailer = absl::EqualsIgnoreCase(name, "x-amz-trailer");
    std::string header_name = absl::AsciiStrToLower(is_trailer ? value : name);
    std::unique_ptr<Checksum> checksum = Checksum::CreateForHeader(header_name);
    if (is_trailer && !checksum) {
      return MakeS3Error(S3ErrorCode::kInvalidRequest, "x-amz-trailer {} is not supported",
                         QuoteText(value));
    }
    if (!checksum && (header_name == "content-md5" || header_name == "x-amz-checksum-md5")) {
      return MakeS3Error(S3ErrorCode::kNotImplemented,
                         "header {} needs MD5, which this server's OpenSSL lacks", header_name);
    }
    if (ExpectsChecksum(header_name)) {
      return MakeS3Error(S3ErrorCode::kInvalidRequest, "header {} is repeated", header_name);
    }
    if (checksum && !(options.ignores_amz_checksums && IsAmzChecksumHeader(header_name))) {
      checksums_.push_back({std::move(header_name), std::move(checksum)});
      pipeline_.AddChecksum(checksums_.back().checksum);
    }
  }
  const auto algorithm = FindHeader(exchange_.GetRequest().headers, "x-amz-sdk-checksum-algorithm");
  if (algorithm && !options.ignores_amz_checksums &&
      !ExpectsChecksum(GetChecksumHeaderName(*algorithm))) {
    return MakeS3Error(
        S3ErrorCode::kInvalidRequest,
        "x-amz-sdk-checksum-algorithm is {}, but no header or trailer has that checksum",
        QuoteText(*algorithm));
  }
  if (options.requires_checksum && checksums_.empty()) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest,
                       "the request needs a Content-MD5 or x-amz-checksum-* header");
  }
  return {};
}

bool RequestBody::ExpectsChecksum(std::string_view header_name) const {
  return std::ranges::count(checksums_, header_name, &ExpectedChecksum::header_name) > 0;
}

Status RequestBody::CheckSize(uint64_t byte_count) const {
  if (byte_count > max_bytes_) {
    return MakeS3Error(S3ErrorCode::kEntityTooLarge, "the body exceeds {} bytes", max_bytes_);
  }
  // The memory for the body is reserved by its declared size.
  if (byte_count > declared_size_.value_or(byte_count)) {
    return MakeS3Error(S3ErrorCode::kIncompleteBody, "the body exceeds its declared {} bytes",
                       *declared_size_);
  }
  return {};
}

Status RequestBody::VerifyEnd() {
  if (declared_size_.value_or(size_) != size_) {
    return MakeS3Error(S3ErrorCode::kIncompleteBody, "the body has {} bytes instead of {}", size_,
                       *declared_size_);
  }
  if (payload_hasher_ &&
      !absl::EqualsIgnoreCase(EncodeHex(payload_hasher_->Finish()), signature_.payload_hash)) {
    return MakeS3Error(S3ErrorCode::kXAmzContentSha256Mismatch,
                       "x-amz-content-sha256 does not match the body");
  }
  const std::string_view trailer_name =
      FindHeader(exchange_.GetRequest().headers, "x-amz-trailer").value_or("");
  for (const auto& [name, value] : decoder_ ? decoder_->trailer() : HttpHeaders()) {
    if (!absl::EqualsIgnoreCase(name, ToAbslView(trailer_name))) {
      return MakeS3Error(S3ErrorCode::kMalformedTrailerError,
                         "x-amz-trailer does not declare the trailer {}", QuoteText(name));
    }
  }
  for (const ExpectedChecksum& expected : checksums_) {
    DEED_RETURN_IF_ERROR(VerifyChecksum(expected));
  }
  return {};
}

Status RequestBody::VerifyChecksum(const ExpectedChecksum& expected) {
  const std::string& name = expected.header_name;
  std::optional<std::string_view> value = FindHeader(exchange_.GetRequest().headers, name);
  if (!value && decoder_) {
    value = FindHeader(decoder_->trailer(), name);
  }
  const std::string actual = expected.checksum->Finish();
  std::string declared;
  if (!absl::Base64Unescape(ToAbslView(value.value_or("")), &declared) ||
      declared.size() != actual.size()) {
    return MakeS3Error(S3ErrorCode::kInvalidDigest, "{} must be the base64 encoding of {} bytes",
                       name, actual.size());
  }
  if (declared != actual) {
    return MakeS3Error(S3ErrorCode::kBadDigest, "{} does not match the body", name);
  }
  if (IsAmzChecksumHeader(name)) {
    verified_checksums_.emplace_back(name, absl::Base64Escape(actual));
  }
  return {};
}

}  // namespace deed
