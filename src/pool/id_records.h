// A plain id states nothing about its operation. So its first use stores an *id record* under a key
// that the id selects, and every later use obeys that record (S215).
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "attempt/pool_access.h"
#include "deed/operation_id.h"
#include "runtime/task.h"

namespace deed {

inline constexpr const char* kIdRecordPrefix = "ids/";

// The first use of an id: an operation that mutates some namespaces, or an abort.
class IdRecord {
 public:
  // Without `namespace_names`, it is the record of an abort.
  explicit IdRecord(const std::set<std::string>& namespace_names = {});

  bool IsAbort() const { return namespace_digests_.empty(); }
  bool HasNamespace(std::string_view namespace_name) const;
  bool operator==(const IdRecord& other) const = default;

  // Stores this record unless `id` has one. Returns the stored record.
  Task<Result<IdRecord>> CreateOrRead(PoolAccess& pool, OperationId id, TimePoint deadline) const;

 private:
  std::set<uint64_t> namespace_digests_;
};

// Returns false for an aligned id, which states its home, and for a derived one, whose key may
// serve several namespaces.
bool NeedsIdRecord(const OperationId& id);

// The keys in one directory sort by the timestamps of their ids.
std::string GetIdRecordKey(const OperationId& id);
// Returns nullopt for a key that GetIdRecordKey does not produce.
std::optional<OperationId> ParseIdRecordKey(std::string_view key);

}  // namespace deed
