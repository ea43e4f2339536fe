#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "s3_server/aws_chunked_decoder.h"
#include "s3_server/checksum_pipeline.h"
#include "s3_server/s3_backend.h"

namespace deed {

inline constexpr uint64_t kMaxS3BodyBytes = uint64_t{5} << 30;

struct RequestBodyOptions {
  uint64_t max_bytes = kMaxS3BodyBytes;
  bool requires_checksum = false;
  // In CompleteMultipartUpload, x-amz-checksum-* describes the object instead of the body.
  bool ignores_amz_checksums = false;
};

// The decoded body of a request. Its end is returned only if the length, the signed hash and every
// checksum match.
class RequestBody final : public S3BodyStream {
 public:
  static Result<std::unique_ptr<RequestBody>> Open(HttpExchange& exchange,
                                                   const RequestSignature& signature,
                                                   const RequestBodyOptions& options = {});

  Task<Result<Cord>> ReadPiece() override;
  std::optional<uint64_t> GetDeclaredSize() const override { return declared_size_; }
  HttpHeaders GetVerifiedChecksums() const override { return verified_checksums_; }

 private:
  struct ExpectedChecksum {
    std::string header_name;
    std::shared_ptr<Checksum> checksum;
  };

  RequestBody(HttpExchange& exchange, const RequestSignature& signature, uint64_t max_bytes)
      : exchange_(exchange), signature_(signature), max_bytes_(max_bytes) {}

  Status SelectEncoding();
  Status SelectChecksums(const RequestBodyOptions& options);
  bool ExpectsChecksum(std::string_view header_name) const;
  Status CheckSize(uint64_t byte_count) const;
  Status VerifyEnd();
  Status VerifyChecksum(const ExpectedChecksum& expected);

  HttpExchange& exchange_;
  const RequestSignature& signature_;
  uint64_t max_bytes_;
  std::optional<uint64_t> declared_size_;
  uint64_t size_ = 0;
  bool has_ended_ = false;
  std::optional<AwsChunkedDecoder> decoder_;
  std::shared_ptr<Checksum> payload_hasher_;  // Null unless the signature covers the body.
  std::vector<ExpectedChecksum> checksums_;
  ChecksumPipeline pipeline_{exchange_.GetLoop()};
  HttpHeaders verified_checksums_;
};

}  // namespace deed
