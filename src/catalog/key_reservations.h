#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "format/peer.pb.h"

namespace deed {

// Returns nullopt for a name without the delimiter, whose lock alone orders its versions.
std::optional<std::string_view> FindDelimitedKey(std::string_view name, std::string_view delimiter);

// The shard keys in which the intents of one shard have reserved version indexes. An index is a
// part's sequence, so the parts of a key must be bound in the order of their indexes (S142).
class KeyReservations {
 public:
  void Add(const pb::Intent& intent);
  void Erase(const pb::Intent& intent);

  // Returns true if `intent` must not be applied yet.
  bool HasEarlierIntent(const pb::Intent& intent) const;

  // Returns true if `operation` must wait, since it binds a name of a reserved key in one record.
  // That key then admits no further try until it is free, so the operation does not starve.
  bool QueueOperation(const pb::Operation& operation, std::string_view namespace_name,
                      std::string_view delimiter);
  // Returns true if such an operation waits for the key of a name that `scope` may change.
  bool HasQueuedOperation(const pb::Scope& scope, std::string_view delimiter) const;

 private:
  struct Reservation {
    absl::btree_set<uint64_t> first_indexes;  // One for each intent.
    bool has_queued_operation = false;
  };

  std::map<std::string, Reservation, std::less<>> reservations_;  // By shard key.
};

}  // namespace deed
