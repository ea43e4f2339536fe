#include "catalog/lock_table.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

bool IsShared(const pb::Scope& scope, std::string_view name) {
  return std::ranges::binary_search(scope.shared_names(), name, std::less<>());
}

}  // namespace

LockTable::Lock& LockTable::Add(Lock lock) {
  const uint64_t try_id = lock.intent.try_id();
  const auto [entry, is_new] = locks_.emplace(try_id, std::move(lock));
  DEED_CHECK(is_new);
  Lock& added = entry->second;
  for (const std::string& name : added.intent.scope().names()) {
    NameIndex& index = IsShared(added.intent.scope(), name) ? shared_names_ : exclusive_names_;
    index.emplace(NameIndex::key_type(name, try_id), &added);
  }
  if (!added.intent.scope().prefixes().empty()) {
    prefix_locks_.push_back(&added);
  }
  return added;
}

void LockTable::Erase(uint64_t try_id) {
  const Lock* lock = Find(try_id);
  if (lock == nullptr) {
    return;
  }
  for (const std::string& name : lock->intent.scope().names()) {
    NameIndex& index = IsShared(lock->intent.scope(), name) ? shared_names_ : exclusive_names_;
    index.erase(NameIndex::key_type(name, try_id));
  }
  std::erase(prefix_locks_, lock);
  locks_.erase(try_id);
}

LockTable::Lock* LockTable::Find(uint64_t try_id) {
  const auto entry = locks_.find(try_id);
  return entry == locks_.end() ? nullptr : &entry->second;
}

const LockTable::Lock* LockTable::FindOverlap(const pb::Scope& scope, Predicate predicate) const {
  return FindInScope(scope, /*ignores_readers=*/false, predicate);
}

const LockTable::Lock* LockTable::FindWriter(const pb::Scope& scope, Predicate predicate) const {
  return FindInScope(scope, /*ignores_readers=*/true, predicate);
}

const LockTable::Lock* LockTable::FindWriter(std::string_view name, Predicate predicate) const {
  return FindAtName(name, /*ignores_readers=*/true, predicate);
}

const LockTable::Lock* LockTable::FindInNames(std::string_view name, bool is_prefix,
                                              bool ignores_readers, Predicate predicate) const {
  const auto find = [&](const NameIndex& index) -> const Lock* {
    for (auto entry = index.lower_bound({name, 0}); entry != index.end(); ++entry) {
      const std::string_view locked_name = entry->first.first;
      if (is_prefix ? !locked_name.starts_with(name) : locked_name != name) {
        break;
      }
      if (predicate(*entry->second)) {
        return entry->second;
      }
    }
    return nullptr;
  };
  const Lock* writer = find(exclusive_names_);
  return writer != nullptr || ignores_readers ? writer : find(shared_names_);
}

const LockTable::Lock* LockTable::FindInScope(const pb::Scope& scope, bool ignores_readers,
                                              Predicate predicate) const {
  for (const std::string& name : scope.names()) {
    if (const Lock* lock = FindAtName(name, ignores_readers || IsShared(scope, name), predicate)) {
      return lock;
    }
  }
  for (const std::string& prefix : scope.prefixes()) {
    if (const Lock* lock = FindInNames(prefix, /*is_prefix=*/true, ignores_readers, predicate)) {
      return lock;
    }
    const auto overlaps = [&](const std::string& other) {
      return other.starts_with(prefix) || prefix.starts_with(other);
    };
    if (const Lock* found = FindPrefixLock([&](const Lock& lock) {
          return std::ranges::any_of(lock.intent.scope().prefixes(), overlaps) && predicate(lock);
        })) {
      return found;
    }
  }
  return nullptr;
}

const LockTable::Lock* LockTable::FindAtName(std::string_view name, bool ignores_readers,
                                             Predicate predicate) const {
  if (const Lock* lock = FindInNames(name, /*is_prefix=*/false, ignores_readers, predicate)) {
    return lock;
  }
  const auto covers = [&](const std::string& prefix) { return name.starts_with(prefix); };
  return FindPrefixLock([&](const Lock& lock) {
    return std::ranges::any_of(lock.intent.scope().prefixes(), covers) && predicate(lock);
  });
}

const LockTable::Lock* LockTable::FindPrefixLock(Predicate predicate) const {
  const auto found =
      std::ranges::find_if(prefix_locks_, [&](const Lock* lock) { return predicate(*lock); });
  return found == prefix_locks_.end() ? nullptr : *found;
}

}  // namespace deed
