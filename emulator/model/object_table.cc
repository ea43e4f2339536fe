#include "emulator/model/object_table.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

Status MakeNotFoundError(const std::string& key) {
  return MakeError(StatusCode::kNotFound, "key {} does not exist", QuoteText(key));
}

Status CheckCondition(const std::string& key, const std::optional<StoredObject>& current,
                      const WriteCondition& condition) {
  if (!current) {
    return condition.required_etag ? MakeNotFoundError(key) : Status();
  }
  if (condition.requires_absence ||
      (condition.required_etag && condition.required_etag != current->etag)) {
    return MakeError(StatusCode::kPreconditionFailed, "the condition on key {} does not hold",
                     QuoteText(key));
  }
  return {};
}

// Replaces `entry` by its common prefix, if its key has the delimiter after the query's prefix.
void CollapseToCommonPrefix(const ListQuery& query, ListEntry& entry) {
  const size_t position = query.delimiter.empty()
                              ? std::string::npos
                              : entry.key.find(query.delimiter, query.prefix.size());
  if (position != std::string::npos) {
    entry.key.resize(position + query.delimiter.size());
    entry.object.reset();
  }
}

}  // namespace

ObjectTable::ObjectTable(size_t shard_count, std::unique_ptr<ObjectStorage> storage)
    : shards_(shard_count), storage_(std::move(storage)) {
  DEED_CHECK(shard_count > 0);
}

Result<StoredObject> ObjectTable::Get(const std::string& key) const {
  Shard& shard = GetShard(key);
  const std::scoped_lock lock(shard.operation_mutex);
  std::optional<StoredObject> object = FindObject(shard, key);
  if (!object) {
    return MakeNotFoundError(key);
  }
  return storage_ ? storage_->Read(key) : *std::move(object);
}

bool ObjectTable::Contains(const std::string& key) const {
  return FindObject(GetShard(key), key).has_value();
}

Result<std::optional<uint64_t>> ObjectTable::Put(const std::string& key, StoredObject object,
                                                 const WriteCondition& condition) {
  Shard& shard = GetShard(key);
  const std::scoped_lock lock(shard.operation_mutex);
  const std::optional<StoredObject> current = FindObject(shard, key);
  DEED_RETURN_IF_ERROR(CheckCondition(key, current, condition));
  if (storage_) {
    DEED_RETURN_IF_ERROR(storage_->Write(key, object));
  }
  Restore(key, std::move(object));
  return current.transform([](const StoredObject& replaced) { return replaced.size; });
}

Result<StoredObject> ObjectTable::Delete(const std::string& key) {
  Shard& shard = GetShard(key);
  const std::scoped_lock lock(shard.operation_mutex);
  std::optional<StoredObject> object = FindObject(shard, key);
  if (!object) {
    return MakeNotFoundError(key);
  }
  if (storage_) {
    DEED_RETURN_IF_ERROR(storage_->Remove(key));
  }
  const std::scoped_lock objects_lock(shard.objects_mutex);
  if (shard.objects.erase(key) == 0) {
    synthetic_objects_->EraseObject(key);
  }
  return *std::move(object);
}

ObjectPage ObjectTable::List(const ListQuery& query) const {
  std::string min_key = query.prefix;
  // The next entry of each shard, for a k-way merge that holds one lock at a time.
  std::multimap<std::string, std::pair<ListEntry, Shard*>> cursors;
  const auto advance_cursor = [&](Shard* shard) {
    if (std::optional<ListEntry> entry = FindFirstEntry(shard, min_key);
        entry && entry->key.starts_with(query.prefix)) {
      // A key that is replaced meanwhile may be at two cursors.
      cursors.emplace(entry->key, std::pair(*entry, shard));
    }
  };
  min_key = std::max(min_key, query.start_after);
  for (Shard& shard : shards_) {
    advance_cursor(&shard);
  }
  if (synthetic_objects_) {
    advance_cursor(nullptr);
  }

  ObjectPage page;
  while (!cursors.empty()) {
    auto [entry, shard] = std::move(cursors.extract(cursors.begin()).mapped());
    if (entry.key >= min_key) {
      CollapseToCommonPrefix(query, entry);
      // Keys are UTF-8, which has no byte 0xff.
      min_key = entry.key + (entry.object ? '\0' : '\xff');
      if (entry.key > query.start_after) {
        if (page.entries.size() == query.max_entry_count) {
          page.next_start_after =
              page.entries.empty() ? query.start_after : page.entries.back().key;
          break;
        }
        page.entries.push_back(std::move(entry));
      }
    }
    advance_cursor(shard);
  }
  return page;
}

std::vector<std::string> ObjectTable::ListKeys(const std::string& prefix) const {
  std::vector<std::string> keys;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.objects_mutex);
    for (auto entry = shard.objects.lower_bound(prefix);
         entry != shard.objects.end() && entry->first.starts_with(prefix); ++entry) {
      keys.push_back(entry->first);
    }
  }
  if (shards_.size() > 1) {
    std::ranges::sort(keys);
  }
  return keys;
}

Status ObjectTable::Overwrite(const std::string& key, Cord body) {
  return Put(key, MakeStoredObject(std::move(body))).status();
}

Status ObjectTable::Corrupt(const std::string& key, uint64_t offset) {
  DEED_ASSIGN_OR_RETURN(StoredObject object, Get(key));
  object.body = FlipBit(object.body, offset);
  return Put(key, object, {.required_etag = object.etag}).status();
}

void ObjectTable::Restore(const std::string& key, StoredObject object) {
  if (storage_) {
    object.body.Clear();
  }
  Shard& shard = GetShard(key);
  const std::scoped_lock lock(shard.objects_mutex);
  if (shard.objects.insert_or_assign(key, std::move(object)).second && synthetic_objects_) {
    synthetic_objects_->EraseObject(key);
  }
}

ObjectTable::Shard& ObjectTable::GetShard(const std::string& key) const {
  return shards_[std::hash<std::string>()(key) % shards_.size()];
}

std::optional<StoredObject> ObjectTable::FindObject(Shard& shard, const std::string& key) const {
  const std::scoped_lock lock(shard.objects_mutex);
  if (const auto position = shard.objects.find(key); position != shard.objects.end()) {
    return position->second;
  }
  return synthetic_objects_ ? synthetic_objects_->FindObject(key) : std::nullopt;
}

std::optional<ListEntry> ObjectTable::FindFirstEntry(Shard* shard,
                                                     const std::string& min_key) const {
  if (shard == nullptr) {
    return synthetic_objects_->FindFirstEntry(min_key);
  }
  const std::scoped_lock lock(shard->objects_mutex);
  const auto position = shard->objects.lower_bound(min_key);
  if (position == shard->objects.end()) {
    return std::nullopt;
  }
  const StoredObject& object = position->second;
  return ListEntry{position->first, StoredObject{.size = object.size,
                                                 .etag = object.etag,
                                                 .modified_time_ms = object.modified_time_ms}};
}

}  // namespace deed
