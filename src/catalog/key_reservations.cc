#include "catalog/key_reservations.h"

#include <algorithm>

#include "base/name_hash.h"

namespace deed {

std::optional<std::string_view> FindDelimitedKey(std::string_view name,
                                                 std::string_view delimiter) {
  const std::string_view key = GetShardKey(name, delimiter);
  return !delimiter.empty() && key.ends_with(delimiter) ? std::optional(key) : std::nullopt;
}

void KeyReservations::Add(const pb::Intent& intent) {
  for (const std::string& key : intent.shard_keys()) {
    reservations_[key].first_indexes.insert(intent.first_version().index());
  }
}

void KeyReservations::Erase(const pb::Intent& intent) {
  for (const std::string& key : intent.shard_keys()) {
    auto& indexes = reservations_[key].first_indexes;
    indexes.erase(intent.first_version().index());
    if (indexes.empty()) {
      reservations_.erase(key);
    }
  }
}

bool KeyReservations::HasEarlierIntent(const pb::Intent& intent) const {
  return std::ranges::any_of(intent.shard_keys(), [&](const std::string& key) {
    const auto entry = reservations_.find(key);
    return entry != reservations_.end() &&
           *entry->second.first_indexes.begin() < intent.first_version().index();
  });
}

bool KeyReservations::QueueOperation(const pb::Operation& operation,
                                     std::string_view namespace_name, std::string_view delimiter) {
  bool must_wait = false;
  for (int index = 0; index < operation.mutations_size() && !reservations_.empty(); ++index) {
    const pb::Mutation& mutation = operation.mutations(index);
    const auto entry = reservations_.find(GetShardKey(mutation.target_name(), delimiter));
    if (entry != reservations_.end() && mutation.target_namespace() == namespace_name) {
      must_wait = entry->second.has_queued_operation = true;
    }
  }
  return must_wait;
}

bool KeyReservations::HasQueuedOperation(const pb::Scope& scope, std::string_view delimiter) const {
  return !reservations_.empty() && std::ranges::any_of(scope.names(), [&](const std::string& name) {
    const auto entry = reservations_.find(GetShardKey(name, delimiter));
    return entry != reservations_.end() && entry->second.has_queued_operation &&
           !std::ranges::binary_search(scope.shared_names(), name);
  });
}

}  // namespace deed
