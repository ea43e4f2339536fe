#include "pool/id_records.h"

#include <utility>

#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "catalog/drop_history.h"
#include "format/control.pb.h"

namespace deed {
namespace {

// A store limits the request rate of each key prefix.
constexpr int kIdRecordDirectoryCount = 16;

}  // namespace

IdRecord::IdRecord(const std::set<std::string>& namespace_names) {
  for (const std::string& name : namespace_names) {
    namespace_digests_.insert(ComputeNameDigest(name));
  }
}

bool IdRecord::HasNamespace(std::string_view namespace_name) const {
  return namespace_digests_.contains(ComputeNameDigest(namespace_name));
}

Task<Result<IdRecord>> IdRecord::CreateOrRead(PoolAccess& pool, OperationId id,
                                              TimePoint deadline) const {
  pool.runtime.Count<"node.id_records">();
  const std::string key = GetIdRecordKey(id);
  pb::IdRecord message;
  message.mutable_namespace_digests()->Assign(namespace_digests_.begin(), namespace_digests_.end());
  // These writes are as many as the operations. As control traffic, they would delay bindings and
  // heads on a throttled store, and a throttled directory would limit all writes of the node.
  const AttemptOutcome outcome =
      co_await CreateObject(pool, key, {ObjectKind::kIdRecord, message.SerializeAsString()},
                            deadline, TrafficClass::kBulk);
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return unresolved->cause;
  }
  if (std::holds_alternative<Committed>(outcome)) {
    co_return *this;
  }
  const Result<pb::IdRecord> stored =
      co_await ReadMessage<pb::IdRecord>(pool, key, ObjectKind::kIdRecord, deadline);
  if (stored.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kUnavailable, "the collector has just deleted {}", key);
  }
  DEED_CO_RETURN_IF_ERROR(stored.status());
  IdRecord record;
  record.namespace_digests_ = {stored->namespace_digests().begin(),
                               stored->namespace_digests().end()};
  co_return record;
}

bool NeedsIdRecord(const OperationId& id) { return !id.IsAligned() && !id.GetKeyDigest(); }

std::string GetIdRecordKey(const OperationId& id) {
  return fmt::format("{}{:x}/{}", kIdRecordPrefix, id.bytes.back() % kIdRecordDirectoryCount,
                     id.ToString());
}

std::optional<OperationId> ParseIdRecordKey(std::string_view key) {
  const Result<OperationId> id = OperationId::Parse(key.substr(key.rfind('/') + 1));
  return id.ok() && GetIdRecordKey(*id) == key ? std::optional(*id) : std::nullopt;
}

}  // namespace deed
