#pragma once

#include <optional>
#include <string>
#include <vector>

#include "emulator/bucket_registry.h"
#include "emulator/model/store_model.h"
#include "runtime/event_loop.h"
#include "s3_server/s3_backend.h"

namespace deed {

struct EmulatorCredentials {
  std::string access_key_id = "deed-access-key";
  std::string secret_access_key = "deed-secret-key";
};

// Executes S3 requests on the store model. Accepts the access key ids ID and ID.CLIENT.
class ModelBackend : public S3Backend {
 public:
  ModelBackend(StoreModel& model, BucketRegistry& buckets, EmulatorCredentials credentials);
  // Discards the late writes that are not yet due.
  ~ModelBackend() override;

  std::optional<std::string> FindSecretKey(std::string_view access_key_id) override;

  bool SupportsDirectoryBuckets() const override { return true; }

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
  Task<Result<std::unique_ptr<S3BodyStream>>> OpenPart(const S3Request& request,
                                                       std::string upload_id,
                                                       S3PartReference part) override;
  Task<Result<std::vector<S3Part>>> ListParts(const S3Request& request,
                                              std::string upload_id) override;
  Task<Result<S3ObjectInfo>> CompleteUpload(const S3Request& request, std::string upload_id,
                                            std::vector<S3PartReference> references,
                                            S3WriteCondition condition) override;
  Task<Status> AbortUpload(const S3Request& request, std::string upload_id) override;

 private:
  // Returns another process's decision of the request limits, or nothing if the model decides.
  virtual Task<Result<KeyPermits>> FetchPermits(EventLoop& loop, const StoreRequest& request);

  // Completes `store_request` from `request`, executes it and maps its outcome to an S3 error.
  Task<Result<StoreReply>> Execute(const S3Request& request, StoreRequest store_request);
  Task<Result<S3ObjectInfo>> ExecutePut(const S3Request& request, StoredObject object,
                                        S3WriteCondition condition, PutKind kind);

  StoreModel& model_;
  BucketRegistry& buckets_;
  const EmulatorCredentials credentials_;
  // Late writes have their own thread, because they outlive their connection.
  EventLoop late_write_loop_;
  TaskScope late_writes_{late_write_loop_};
};

}  // namespace deed
