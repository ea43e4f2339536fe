#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "gateway/pool_client.h"
#include "gateway/upload_names.h"
#include "runtime/task_scope.h"

namespace deed {

// Aborts the multipart uploads of all buckets that have received no part for `expiry`, and removes
// old write markers. Every gateway runs one; two that abort the same upload do no harm.
class UploadExpirer {
 public:
  // An `expiry` of zero keeps all uploads. `timeout` bounds each call to `service`, which must
  // outlive this.
  UploadExpirer(NodeService& service, std::chrono::milliseconds expiry,
                std::chrono::milliseconds timeout);

 private:
  struct IdleUpload {
    S3UploadInfo info;
    UploadNames names;
    std::optional<std::string> activity_version = {};
  };

  Task<> RunMarkerSweeps();
  Task<> RunSweeps();
  Task<Status> FindIdleUploads(std::vector<IdleUpload>& uploads);
  Task<Status> FindIdleUploadsOfBucket(std::string bucket, std::vector<IdleUpload>& uploads);
  Task<Status> AbortIfUnchanged(const IdleUpload& upload);
  Task<Status> AddIfIdle(IdleUpload upload, std::vector<IdleUpload>& uploads);
  bool IsExpired(uint64_t write_time_ms);

  const std::chrono::milliseconds expiry_;
  Runtime& runtime_;
  const WallClocks& clocks_;
  PoolClient client_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
