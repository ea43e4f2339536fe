#include "s3_server/aws_chunked_decoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/s3_error.h"

namespace deed {
namespace {

constexpr size_t kMaxLineBytes = 256;
constexpr size_t kMaxTrailerBytes = 4096;

}  // namespace

AwsChunkedDecoder::AwsChunkedDecoder(HttpExchange& exchange, const RequestSignature& signature,
                                     bool is_signed)
    : exchange_(exchange), request_signature_(signature), previous_signature_(signature.signature) {
  if (is_signed) {
    chunk_hasher_.emplace();
  }
}

Task<Result<Cord>> AwsChunkedDecoder::ReadPiece() {
  if (remaining_chunk_bytes_ == 0) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadChunkHeader());
    if (remaining_chunk_bytes_ == 0) {
      DEED_CO_RETURN_IF_ERROR(VerifyChunkSignature());
      DEED_CO_RETURN_IF_ERROR(co_await ReadTrailer());
      co_return Cord();
    }
  }
  if (buffer_.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await FillBuffer());
  }
  Cord piece = buffer_.Subcord(0, remaining_chunk_bytes_);
  buffer_.RemovePrefix(piece.size());
  remaining_chunk_bytes_ -= piece.size();
  if (chunk_hasher_) {
    chunk_hasher_->Update(piece);
  }
  if (remaining_chunk_bytes_ == 0) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string line, co_await ReadLine());
    if (!line.empty()) {
      co_return MakeS3Error(S3ErrorCode::kIncompleteBody,
                            "a chunk is longer than its declared size");
    }
    DEED_CO_RETURN_IF_ERROR(VerifyChunkSignature());
  }
  co_return piece;
}

Task<Status> AwsChunkedDecoder::FillBuffer() {
  DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await exchange_.ReadBodyPiece(kBodyPieceBytes));
  if (piece.empty()) {
    co_return MakeS3Error(S3ErrorCode::kIncompleteBody, "the body ends before its final chunk");
  }
  buffer_.Append(std::move(piece));
  co_return Status();
}

Task<Result<std::string>> AwsChunkedDecoder::ReadLine() {
  while (true) {
    const std::string text(buffer_.Subcord(0, kMaxLineBytes));
    if (const size_t length = text.find("\r\n"); length != std::string::npos) {
      buffer_.RemovePrefix(length + 2);
      co_return text.substr(0, length);
    }
    if (text.size() == kMaxLineBytes) {
      co_return MakeS3Error(S3ErrorCode::kInvalidRequest, "an aws-chunked line exceeds {} bytes",
                            kMaxLineBytes);
    }
    DEED_CO_RETURN_IF_ERROR(co_await FillBuffer());
  }
}

Task<Status> AwsChunkedDecoder::ReadChunkHeader() {
  DEED_CO_ASSIGN_OR_RETURN(const std::string line, co_await ReadLine());
  std::pair<std::string, std::string> fields = absl::StrSplit(line, ";chunk-signature=");
  if (!absl::SimpleHexAtoi(fields.first, &remaining_chunk_bytes_)) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest, "chunk size {} is not hexadecimal",
                          QuoteText(fields.first));
  }
  chunk_signature_ = std::move(fields.second);
  co_return Status();
}

Task<Status> AwsChunkedDecoder::ReadTrailer() {
  DEED_CO_ASSIGN_OR_RETURN(Cord rest, co_await exchange_.ReadBodyPiece(kMaxTrailerBytes + 1));
  buffer_.Append(std::move(rest));
  if (buffer_.size() > kMaxTrailerBytes) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest, "the trailer exceeds {} bytes",
                          kMaxTrailerBytes);
  }
  std::string signed_text;
  std::string signature;
  // SDKs differ in how they end the lines of a trailer.
  for (const auto line :
       absl::StrSplit(buffer_.Flatten(), absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits(':', 1));
    absl::AsciiStrToLower(&field.first);
    absl::StripAsciiWhitespace(&field.second);
    if (field.first == "x-amz-trailer-signature") {
      signature = field.second;
    } else {
      signed_text += fmt::format("{}:{}\n", field.first, field.second);
      trailer_.push_back(std::move(field));
    }
  }
  if (chunk_hasher_ && !trailer_.empty() &&
      !AreSecretsEqual(signature,
                       request_signature_.key.SignTrailer(request_signature_.timestamp,
                                                          previous_signature_, signed_text))) {
    co_return MakeS3Error(S3ErrorCode::kSignatureDoesNotMatch,
                          "the trailer signature does not match");
  }
  co_return Status();
}

Status AwsChunkedDecoder::VerifyChunkSignature() {
  if (!chunk_hasher_) {
    return {};
  }
  previous_signature_ = request_signature_.key.SignChunk(
      request_signature_.timestamp, previous_signature_, chunk_hasher_->Finish());
  if (!AreSecretsEqual(previous_signature_, chunk_signature_)) {
    return MakeS3Error(S3ErrorCode::kSignatureDoesNotMatch, "a chunk signature does not match");
  }
  return {};
}

}  // namespace deed
