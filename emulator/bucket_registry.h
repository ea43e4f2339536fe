#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <string>
#include <vector>

#include "emulator/directory_storage.h"
#include "emulator/model/store_model.h"

namespace deed {

// The object tables of the emulator, in memory or under a data directory. Thread-safe. Errors are
// S3 errors.
class BucketRegistry {
 public:
  static constexpr size_t kMaxBucketCount = 10'000;

  // Loads and locks `data_directory`, unless it is empty. Counts the loaded objects in `model`.
  static Result<std::unique_ptr<BucketRegistry>> Open(const std::filesystem::path& data_directory,
                                                      StoreModel& model);

  Result<std::shared_ptr<ObjectTable>> FindBucket(const std::string& name) const;
  std::vector<std::string> ListBuckets() const;
  Status CreateBucket(const std::string& name);
  Status DeleteBucket(const std::string& name);

  // The table of the unfinished multipart uploads of all buckets.
  const std::shared_ptr<ObjectTable>& uploads() const { return uploads_; }

 private:
  explicit BucketRegistry(StoreModel& model) : model_(model) {}

  Status LoadDirectory(const std::filesystem::path& data_directory);
  Result<std::shared_ptr<ObjectTable>> OpenTable(const std::filesystem::path& relative_path,
                                                 StoreStatistics* statistics) const;

  StoreModel& model_;
  std::filesystem::path data_directory_;
  std::optional<FileDescriptor> directory_lock_;
  std::shared_ptr<ObjectTable> uploads_;
  mutable std::shared_mutex mutex_;
  std::map<std::string, std::shared_ptr<ObjectTable>> buckets_;
};

}  // namespace deed
