#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "net/http_server.h"
#include "runtime/hash.h"
#include "s3_server/authentication.h"

namespace deed {

// Large enough to amortize system calls, and small enough that hashing does not stall the loop.
inline constexpr size_t kBodyPieceBytes = size_t{256} << 10;

// Removes the aws-chunked framing of a request body, and verifies its signatures if it has them.
class AwsChunkedDecoder {
 public:
  AwsChunkedDecoder(HttpExchange& exchange, const RequestSignature& signature, bool is_signed);

  // Returns the next bytes, or an empty Cord after the trailer. Do not call it again after that.
  Task<Result<Cord>> ReadPiece();

  // Has lowercase names. Complete once ReadPiece has returned the end.
  const HttpHeaders& trailer() const { return trailer_; }

 private:
  Task<Status> FillBuffer();
  Task<Result<std::string>> ReadLine();
  Task<Status> ReadChunkHeader();
  Task<Status> ReadTrailer();
  Status VerifyChunkSignature();

  HttpExchange& exchange_;
  const RequestSignature& request_signature_;
  std::optional<Sha256> chunk_hasher_;  // Set if the chunks are signed.
  std::string previous_signature_;
  std::string chunk_signature_;
  uint64_t remaining_chunk_bytes_ = 0;
  Cord buffer_;
  HttpHeaders trailer_;
};

}  // namespace deed
