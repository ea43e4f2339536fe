#include "catalog/key_locks.h"

#include <algorithm>
#include <set>
#include <string>

#include "catalog/key_reservations.h"

namespace deed {
namespace {

constexpr std::string_view kKeyLockPrefix{"\0k", 2};

std::string GetKeyLockName(std::string_view key) { return std::string(kKeyLockPrefix).append(key); }

}  // namespace

pb::Scope GetKeyScope(const pb::ShardRequest::Lock& lock, std::string_view delimiter) {
  pb::Scope key_scope;
  if (lock.key_mode() == pb::ShardRequest::NO_KEYS || delimiter.empty()) {
    return key_scope;
  }
  std::set<std::string_view> keys;
  for (const std::string& name : lock.scope().names()) {
    if (const auto key = FindDelimitedKey(name, delimiter);
        key && !std::ranges::binary_search(lock.scope().shared_names(), name)) {
      keys.insert(*key);
    }
  }
  for (const std::string_view key : keys) {
    key_scope.add_names(GetKeyLockName(key));
  }
  // Other modes wait while they hold locks, so no try may queue behind them.
  if (lock.key_mode() == pb::ShardRequest::SHARED_KEYS && lock.mode() == pb::ShardRequest::NAMES) {
    *key_scope.mutable_shared_names() = key_scope.names();
  }
  return key_scope;
}

void AddKeyLocks(const pb::Scope& key_scope, pb::Scope& scope) {
  if (!key_scope.names().empty()) {
    scope.MergeFrom(key_scope);
    std::ranges::sort(*scope.mutable_names());
    std::ranges::sort(*scope.mutable_shared_names());
  }
}

void RemoveKeyLocks(pb::Scope& scope) {
  const auto is_key_lock = [](const std::string& name) { return name.starts_with(kKeyLockPrefix); };
  for (auto* names : {scope.mutable_names(), scope.mutable_shared_names()}) {
    names->erase(std::remove_if(names->begin(), names->end(), is_key_lock), names->end());
  }
}

bool BindsLockedKey(const pb::Operation& operation, std::string_view namespace_name,
                    std::string_view delimiter, const LockTable& locks) {
  const auto excludes_records = [](const LockTable::Lock& lock) {
    return lock.state == LockTable::State::kGranted ||
           (lock.state == LockTable::State::kQueued && lock.mode == pb::ShardRequest::NAMES);
  };
  const auto is_locked = [&](const pb::Mutation& mutation) {
    const auto key = FindDelimitedKey(mutation.target_name(), delimiter);
    return key && mutation.target_namespace() == namespace_name &&
           locks.FindWriter(GetKeyLockName(*key), excludes_records) != nullptr;
  };
  return !locks.locks().empty() && std::ranges::any_of(operation.mutations(), is_locked);
}

}  // namespace deed
