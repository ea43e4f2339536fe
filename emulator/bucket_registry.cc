#include "emulator/bucket_registry.h"

#include <fcntl.h>
#include <sys/file.h>

#include <mutex>
#include <system_error>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/s3_error.h"
#include "s3_server/s3_server.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

fs::path GetBucketPath(const std::string& name) { return fs::path("buckets") / name; }

}  // namespace

Result<std::unique_ptr<BucketRegistry>> BucketRegistry::Open(const fs::path& data_directory,
                                                             StoreModel& model) {
  std::unique_ptr<BucketRegistry> registry(new BucketRegistry(model));
  if (!data_directory.empty()) {
    DEED_RETURN_IF_ERROR(registry->LoadDirectory(data_directory));
  }
  DEED_ASSIGN_OR_RETURN(registry->uploads_, registry->OpenTable("uploads", nullptr));
  return registry;
}

Result<std::shared_ptr<ObjectTable>> BucketRegistry::FindBucket(const std::string& name) const {
  const std::shared_lock lock(mutex_);
  const auto position = buckets_.find(name);
  if (position == buckets_.end()) {
    return MakeS3Error(S3ErrorCode::kNoSuchBucket, "bucket {} does not exist", QuoteText(name));
  }
  return position->second;
}

std::vector<std::string> BucketRegistry::ListBuckets() const {
  const std::shared_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(buckets_.size());
  for (const auto& [name, table] : buckets_) {
    names.push_back(name);
  }
  return names;
}

Status BucketRegistry::CreateBucket(const std::string& name) {
  DEED_RETURN_IF_ERROR(ValidateBucketName(name));
  const std::scoped_lock lock(mutex_);
  if (buckets_.contains(name)) {
    return MakeS3Error(S3ErrorCode::kBucketAlreadyOwnedByYou, "bucket {} exists", QuoteText(name));
  }
  if (buckets_.size() == kMaxBucketCount) {
    return MakeS3Error(S3ErrorCode::kTooManyBuckets, "the limit is {} buckets", kMaxBucketCount);
  }
  DEED_ASSIGN_OR_RETURN(auto table, OpenTable(GetBucketPath(name), &model_.statistics()));
  buckets_.emplace(name, std::move(table));
  return {};
}

Status BucketRegistry::DeleteBucket(const std::string& name) {
  DEED_RETURN_IF_ERROR(FindBucket(name).status());
  const std::scoped_lock lock(mutex_);
  const auto position = buckets_.find(name);
  if (position == buckets_.end()) {
    return {};
  }
  // Each request in progress holds a reference to the table, and may still write to it.
  if (position->second.use_count() > 1 ||
      !position->second->List({.max_entry_count = 1}).entries.empty()) {
    return MakeS3Error(S3ErrorCode::kBucketNotEmpty,
                       "bucket {} has objects or requests in progress", QuoteText(name));
  }
  if (!data_directory_.empty()) {
    DEED_RETURN_IF_ERROR(RemoveDirectoryDurably(data_directory_ / GetBucketPath(name)));
  }
  buckets_.erase(position);
  return {};
}

Status BucketRegistry::LoadDirectory(const fs::path& data_directory) {
  std::error_code error;
  data_directory_ = fs::absolute(data_directory, error);
  DEED_RETURN_IF_ERROR(CreateDirectoryDurably(data_directory_ / "buckets"));
  DEED_ASSIGN_OR_RETURN(auto directory, FileDescriptor::Open(data_directory_, O_DIRECTORY));
  if (flock(directory_lock_.emplace(std::move(directory)).value(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kMisconfigured, "another emulator uses the data directory {}",
                     data_directory_.string());
  }
  for (const fs::directory_entry& entry :
       fs::directory_iterator(data_directory_ / "buckets", error)) {
    DEED_RETURN_IF_ERROR(CreateBucket(entry.path().filename()));
  }
  if (error) {
    return MakeError(StatusCode::kUnavailable, "cannot list the buckets in {}: {}",
                     data_directory_.string(), error.message());
  }
  return {};
}

Result<std::shared_ptr<ObjectTable>> BucketRegistry::OpenTable(const fs::path& relative_path,
                                                               StoreStatistics* statistics) const {
  const size_t shard_count = model_.options().shard_count;
  if (data_directory_.empty()) {
    return std::make_shared<ObjectTable>(shard_count);
  }
  auto owned_storage = std::make_unique<DirectoryStorage>(data_directory_ / relative_path);
  const DirectoryStorage& storage = *owned_storage;
  auto table = std::make_shared<ObjectTable>(shard_count, std::move(owned_storage));
  DEED_RETURN_IF_ERROR(storage.Recover([&](const std::string& key, StoredObject object) {
    if (statistics != nullptr) {
      statistics->UpdateCounters(key, [&](StoreCounters& counters) {
        ++counters.object_count;
        counters.stored_bytes += static_cast<int64_t>(object.size);
      });
    }
    table->Restore(key, std::move(object));
  }));
  return table;
}

}  // namespace deed
