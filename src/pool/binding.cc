#include "pool/binding.h"

#include <utility>

#include "attempt/reader.h"
#include "base/errors.h"
#include "pool/pool_setup.h"
#include "runtime/combinators.h"

namespace deed {

namespace {

// A missing marker shows that the shard was never written only while the pool itself exists.
Task<Result<bool>> HasBindingMarker(PoolAccess& pool, const ShardId& shard, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  const Future<Status> pool_status = SpawnFuture(scope, CheckPoolExists(pool, deadline));
  const Result<ObjectMetadata> marker =
      co_await ReadMetadata(pool, GetBindingMarkerKey(shard.namespace_name()), deadline);
  if (marker.code() != StatusCode::kMissingObject) {
    DEED_CO_RETURN_IF_ERROR(marker.status());
  }
  DEED_CO_RETURN_IF_ERROR(co_await pool_status.Take());
  co_return marker.ok();
}

}  // namespace

Task<Status> CreateBindingMarker(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  return EnsureObject(pool, GetBindingMarkerKey(shard.namespace_name()),
                      {ObjectKind::kBindingMarker}, deadline);
}

Task<Result<BindingRevision>> ReadBinding(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  const std::string key = GetBindingKey(shard.namespace_name());
  DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding,
                           co_await FindRegister<pb::Binding>(pool, key, deadline));
  if (!binding.exists()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_marker,
                             co_await HasBindingMarker(pool, shard, deadline));
    if (has_marker) {  // Both may have been created since the first read.
      DEED_CO_ASSIGN_OR_RETURN(binding, co_await ReadRegister<pb::Binding>(pool, key, deadline));
    }
  }
  uint64_t expected_term = GetOldestTermNumber(binding.value);
  bool is_valid = !binding.exists() || expected_term > 0;
  for (const pb::Binding::Term& term : binding.value.terms()) {
    is_valid = is_valid && term.term() == expected_term && expected_term < UINT64_MAX;
    ++expected_term;
  }
  if (!is_valid) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt binding: its terms are not consecutive",
                        key);
  }
  co_return binding;
}

Task<Result<BindingRevision>> UpdateBinding(PoolAccess& pool, const ShardId& shard,
                                            std::function<bool(pb::Binding&)> edit,
                                            TimePoint deadline,
                                            std::optional<BindingRevision> base) {
  return UpdateRegister<pb::Binding>(pool, GetBindingKey(shard.namespace_name()), std::move(edit),
                                     deadline, std::move(base));
}

}  // namespace deed
