// The objects of one bucket.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/status.h"
#include "emulator/model/stored_object.h"

namespace deed {

struct WriteCondition {
  bool requires_absence = false;
  std::optional<std::string> required_etag;
};

struct ListQuery {
  std::string prefix;
  std::string delimiter;
  std::string start_after;
  size_t max_entry_count = 1000;
};

struct ListEntry {
  std::string key;
  std::optional<StoredObject> object;  // Without its body. Unset for a common prefix.
};

struct ObjectPage {
  std::vector<ListEntry> entries;
  std::optional<std::string> next_start_after;  // Unset on the last page.
};

// Keeps bodies outside memory. Calls may block; calls for one key never overlap.
class ObjectStorage {
 public:
  virtual ~ObjectStorage() = default;

  // Write and Remove are atomic, and durable when they return.
  virtual Status Write(const std::string& key, const StoredObject& object) = 0;
  virtual Status Remove(const std::string& key) = 0;
  virtual Result<StoredObject> Read(const std::string& key) = 0;
};

// Objects that are computed from their keys, until they are deleted or replaced. Thread-safe.
class SyntheticObjects {
 public:
  virtual ~SyntheticObjects() = default;

  virtual std::optional<StoredObject> FindObject(std::string_view key) const = 0;
  // Returns the entry with the least key that is not less than `min_key`.
  virtual std::optional<ListEntry> FindFirstEntry(std::string_view min_key) const = 0;
  virtual void EraseObject(std::string_view key) = 0;
};

// All methods are thread-safe, and each is atomic for its key. Calling them directly bypasses
// faults, latency, statistics and the observer.
class ObjectTable {
 public:
  // More shards reduce lock contention and make List slower. Without `storage`, the table keeps
  // the bodies.
  explicit ObjectTable(size_t shard_count = 1, std::unique_ptr<ObjectStorage> storage = nullptr);

  // Requires a table without storage that is not in use yet. Only ListKeys omits these objects.
  void SetSyntheticObjects(std::shared_ptr<SyntheticObjects> objects) {
    synthetic_objects_ = std::move(objects);
  }

  // Returns true if Get, Put and Delete wait for I/O.
  bool IsBlocking() const { return storage_ != nullptr; }

  // Fails with kNotFound.
  Result<StoredObject> Get(const std::string& key) const;

  bool Contains(const std::string& key) const;

  // Returns the size of the replaced object, if any. Fails with kPreconditionFailed, or with
  // kNotFound if `condition` requires an ETag of a missing key.
  Result<std::optional<uint64_t>> Put(const std::string& key, StoredObject object,
                                      const WriteCondition& condition = {});

  // Returns the removed object. Fails with kNotFound.
  Result<StoredObject> Delete(const std::string& key);

  // Returns entries in key order, among them every key that exists throughout the call.
  ObjectPage List(const ListQuery& query) const;

  // Returns all keys that start with `prefix`, in order.
  std::vector<std::string> ListKeys(const std::string& prefix = "") const;

  // Creates or replaces an object.
  Status Overwrite(const std::string& key, Cord body);

  // Flips a bit of the byte at `offset`, and keeps the ETag.
  Status Corrupt(const std::string& key, uint64_t offset);

  // Adds an object that the storage already holds.
  void Restore(const std::string& key, StoredObject object);

 private:
  struct alignas(64) Shard {
    std::mutex operation_mutex;  // Held across storage I/O, so that only durable state is read.
    std::mutex objects_mutex;    // Never held across I/O.
    absl::btree_map<std::string, StoredObject> objects;
  };

  Shard& GetShard(const std::string& key) const;
  std::optional<StoredObject> FindObject(Shard& shard, const std::string& key) const;
  // A null `shard` stands for the synthetic objects.
  std::optional<ListEntry> FindFirstEntry(Shard* shard, const std::string& min_key) const;

  mutable std::vector<Shard> shards_;
  std::unique_ptr<ObjectStorage> storage_;
  std::shared_ptr<SyntheticObjects> synthetic_objects_;
};

}  // namespace deed
