#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <unordered_map>

#include "deed/node.h"
#include "runtime/task_scope.h"

namespace deed {

class OpenUpload;

struct UploadLimits {
  size_t max_count = 10'000;
  // Bounds the node's buffer space that staged uploads can occupy. An upload counts with at most
  // kNonBlockingPartBytes of its files, because the rest moves to the store.
  uint64_t max_bytes = uint64_t{128} << 20;
  std::chrono::milliseconds idle_timeout = std::chrono::hours(1);
  // Between two lookups of the outcome of an upload's unresolved operation.
  std::chrono::milliseconds lookup_interval = std::chrono::minutes(1);
};

// The uploads that clients have staged and not yet committed.
class UploadRegistry {
 public:
  using CommitLookup = std::function<Task<Result<bool>>(std::weak_ptr<StagedUpload>)>;

  UploadRegistry(Runtime& runtime, UploadLimits limits, CommitLookup find_commit = nullptr);

  // Fails with kOverloaded at a limit.
  Status Add(const std::string& upload_id, Upload upload, uint64_t part_bytes,
             uint64_t manifest_bytes = 0);

  // Until it is finished, an open upload counts as a large part. Fails like Add.
  Status AddOpenUpload(const std::string& upload_id, std::shared_ptr<OpenUpload> open_upload);
  // Has no effect unless the id is that of an open upload.
  void FinishOpenUpload(const std::string& upload_id, Upload upload, uint64_t part_bytes,
                        uint64_t manifest_bytes);

  // Both restart the upload's idle timeout. They return null for an unknown id, and for an upload
  // of the other kind.
  Upload Find(const std::string& upload_id);
  std::shared_ptr<OpenUpload> FindOpenUpload(const std::string& upload_id);

  // Returns false for an unknown id.
  bool Remove(const std::string& upload_id);

  // Removes the upload once an unresolved operation has committed it. Its client may learn that on
  // another node, and the upload would keep the blobs stored after the part's removal.
  void RemoveAfterCommit(const std::string& upload_id);

  size_t GetCount() const { return entries_.size(); }

 private:
  struct Entry {
    std::string upload_id;
    Upload upload;
    uint64_t counted_bytes = 0;
    TimePoint expiry_time;
    bool has_unresolved_operation = false;
    std::shared_ptr<OpenUpload> open_upload = nullptr;  // Set instead of `upload`.
  };

  // Returns null for an unknown id.
  Entry* RenewEntry(const std::string& upload_id);
  void EraseEntry(std::list<Entry>::iterator entry);
  TimePoint GetExpiryTime() const { return runtime_.GetTime() + limits_.idle_timeout; }
  Task<> ExpireUploads();
  Task<> RemoveCommittedUploads(CommitLookup find_commit);

  Runtime& runtime_;
  const UploadLimits limits_;
  std::list<Entry> entries_;  // In the order of expiry.
  std::unordered_map<std::string, std::list<Entry>::iterator> entries_by_id_;
  uint64_t counted_bytes_ = 0;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
