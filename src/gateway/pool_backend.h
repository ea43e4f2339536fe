#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/log_throttle.h"
#include "gateway/gateway.h"
#include "gateway/object_mapping.h"
#include "gateway/object_streams.h"
#include "gateway/pool_client.h"
#include "gateway/transfer_times.h"
#include "server/credential_limiter.h"

namespace deed {

// Executes S3 requests on a node. A bucket is a namespace, and an object is a part with one file.
// Each write is one transaction that depends on the request alone, so that a retry repeats it.
// pool_backend.cc has the buckets and objects, and multipart_backend.cc the multipart uploads.
class PoolBackend final : public S3Backend {
 public:
  PoolBackend(NodeService& service, RequestMonitor& monitor, GatewayOptions options)
      : service_(service),
        monitor_(monitor),
        rate_limiter_(service.runtime()),
        pool_id_(service.GetStatus().pool_id),
        options_(std::move(options)) {}

  void SetAccess(PolicyPointer access) { options_.access = std::move(access); }
  // Attributes a request whose response has ended.
  void RecordExchange(HttpExchange& exchange);

  std::optional<std::string> FindSecretKey(std::string_view access_key_id) override;
  Status CheckBucket(const std::string& bucket) override { return CheckBucketName(bucket); }
  Status CheckAccess(const S3Request& request, const std::string& bucket, bool is_write) override;
  void RecordResult(const HttpRequestHead& head, const Status& status) override;
  Task<Status> AdmitRequest(const S3Request& request) override;
  Task<bool> IsBucketAbsent(const S3Request& request, std::string bucket) override;

  Task<Result<std::vector<S3BucketInfo>>> ListBuckets(const S3Request& request) override;
  Task<Result<S3BucketInfo>> GetBucket(const S3Request& request) override;
  Task<Status> CreateBucket(const S3Request& request) override;
  Task<Status> DeleteBucket(const S3Request& request) override;

  Task<Result<S3ObjectInfo>> PutObject(const S3Request& request, S3BodyStream& body,
                                       HttpHeaders metadata, S3WriteCondition condition) override;
  Task<Result<S3Object>> GetObject(const S3Request& request,
                                   std::optional<ByteRange> range) override;
  Task<Result<S3ObjectInfo>> CopyObject(const S3Request& request, S3CopySource source,
                                        std::optional<HttpHeaders> metadata,
                                        S3WriteCondition condition) override;
  Task<Result<std::vector<DeleteFailure>>> DeleteObjects(const S3Request& request,
                                                         std::vector<std::string> keys) override;
  Task<Result<S3ListPage>> ListObjects(const S3Request& request, S3ListQuery query) override;

  Task<Result<std::string>> CreateUpload(const S3Request& request, HttpHeaders metadata) override;
  Task<Result<S3ObjectInfo>> UploadPart(const S3Request& request, std::string upload_id,
                                        uint64_t part_number, S3BodyStream& body) override;
  Task<Result<std::optional<S3ObjectInfo>>> ResolveEarlierPartCopy(const S3Request& request,
                                                                   std::string upload_id) override;
  Task<Result<std::unique_ptr<S3BodyStream>>> OpenPart(const S3Request& request,
                                                       std::string upload_id,
                                                       S3PartReference part) override;
  Task<Result<std::vector<S3Part>>> ListParts(const S3Request& request,
                                              std::string upload_id) override;
  Task<Result<bool>> ResolveEarlierCompletion(const S3Request& request) override;
  Task<Result<S3ObjectInfo>> CompleteUpload(const S3Request& request, std::string upload_id,
                                            std::vector<S3PartReference> references,
                                            S3WriteCondition condition) override;
  Task<Status> AbortUpload(const S3Request& request, std::string upload_id) override;
  Task<Result<S3UploadPage>> ListUploads(const S3Request& request, S3UploadQuery query) override;

 private:
  PoolClient GetClient(const S3Request& request) {
    return {service_,
            request.exchange.GetMemoryAccount(),
            Invocation::Find(request),
            retries_,
            options_.timeout,
            request.exchange.GetCaller(HalfClosePolicy::kReject),
            &request.exchange.trace(),
            [this, &request] { return CheckAccess(request, request.bucket, /*is_write=*/true); }};
  }
  EtagCodec GetCodec(const std::string& namespace_name) const { return {pool_id_, namespace_name}; }

  // An empty page is that of a bucket that has existed at the instant of the page.
  Task<Result<PartPage>> ListExistingBucket(const S3Request& request, ListOptions options);

  // Appends the mutation that checks the If-Match of `condition` on the request's key, if any.
  void AppendMatchCondition(const S3Request& request, const S3WriteCondition& condition,
                            std::vector<Mutation>& mutations) const;

  // Returns null unless `outcome` has bound the request's key.
  static const BoundName* FindBoundObject(const S3Request& request, const Outcome& outcome);

  // Returns the object that `outcome` bound, or the S3 error of its refusal.
  Result<S3ObjectInfo> DescribeWrite(const S3Request& request, const Outcome& outcome) const;

  NodeService& service_;
  RequestMonitor& monitor_;
  CredentialLimiter rate_limiter_;
  const std::string pool_id_;
  GatewayOptions options_;
  LogThrottle denial_warnings_;
  RetryTable retries_;
  TransferCache transfers_;
};

}  // namespace deed
