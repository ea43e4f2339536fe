#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "deed/node.h"
#include "runtime/task_scope.h"

namespace deed {

class MemoryBudget;
class OpenUpload;

struct UploadLimits {
  // `max_bytes` is usually reached first. A client's backlog often stages the first upload of every
  // transaction before any second one, so a lower count would block it with memory to spare.
  size_t max_count = 100'000;
  // Bounds the node's buffer space that staged uploads can occupy. An upload counts with at most
  // kNonBlockingPartBytes of its files, because the rest moves to the store.
  uint64_t max_bytes = uint64_t{128} << 20;
  uint64_t min_counted_bytes = 0;  // Of an upload, which covers its overhead.
  std::chrono::milliseconds idle_timeout = std::chrono::hours(1);
  // At a limit, a new upload displaces those that have been idle for this long. A transaction may
  // wait as long for its admission, and its uploads are idle until then.
  std::chrono::milliseconds displacement_idle_time = kDefaultTimeout;
  // Between two lookups of the outcome of an upload's unresolved operation.
  std::chrono::milliseconds lookup_interval = std::chrono::minutes(1);
};

// The uploads that clients have staged and not yet committed.
class UploadRegistry {
 public:
  using CommitLookup = std::function<Task<Result<bool>>(std::weak_ptr<StagedUpload>)>;

  // While `budget` lacks memory for manifests, it releases the idle open uploads that hold much of
  // it.
  UploadRegistry(Runtime& runtime, UploadLimits limits, CommitLookup find_commit = nullptr,
                 std::shared_ptr<const MemoryBudget> budget = nullptr);

  // At a limit, displaces the least recently used idle uploads, since a client that has failed over
  // or exited deletes none. Fails with kOverloaded if that does not suffice. `owner` names the
  // credential, which displaces no upload of one that has a smaller share of the limits.
  Status Add(const std::string& upload_id, Upload upload, uint64_t part_bytes,
             uint64_t manifest_bytes = 0, const std::string& owner = {});

  // Until it is finished, an open upload counts as a large part. Fails like Add.
  Status AddOpenUpload(const std::string& upload_id, std::shared_ptr<OpenUpload> open_upload,
                       const std::string& owner);
  // Has no effect unless the id is that of an open upload. `file_list_digest` identifies the files
  // that the request has listed.
  void FinishOpenUpload(const std::string& upload_id, Upload upload, uint64_t part_bytes,
                        uint64_t manifest_bytes, std::string file_list_digest);
  // Returns false unless the id is that of an open upload that was finished with this digest.
  bool HasFileList(const std::string& upload_id, const std::string& file_list_digest);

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
  struct Usage {
    size_t upload_count = 0;
    uint64_t counted_bytes = 0;
  };
  using UsageMap = std::map<std::string, Usage>;

  struct Entry {
    std::string upload_id;
    Upload upload;
    UsageMap::iterator owner;
    TimePoint use_time;
    uint64_t counted_bytes = 0;
    bool has_unresolved_operation = false;
    std::shared_ptr<OpenUpload> open_upload = nullptr;  // Set instead of `upload`.
    std::string file_list_digest = {};
  };

  // Returns null for an unknown id.
  Entry* RenewEntry(const std::string& upload_id);
  void SetCountedBytes(Entry& entry, uint64_t counted_bytes);
  void EraseEntry(std::list<Entry>::iterator entry);
  // Returns the greater of its fractions of the two limits.
  double GetShare(const Usage& usage) const;
  // Returns false, and displaces nothing, unless an upload of `size_bytes` fits afterwards.
  bool DisplaceIdleUploads(const std::string& owner, uint64_t size_bytes);
  void ReleaseExcessUploads();
  Task<> ExpireUploads();
  Task<> ReclaimManifestMemory(std::shared_ptr<const MemoryBudget> budget);
  Task<> RemoveCommittedUploads(CommitLookup find_commit);

  Runtime& runtime_;
  const UploadLimits limits_;
  std::list<Entry> entries_;  // In the order of `use_time`.
  std::unordered_map<std::string, std::list<Entry>::iterator> entries_by_id_;
  UsageMap usage_by_owner_;  // Only the owners of an entry.
  uint64_t counted_bytes_ = 0;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
