#include "pool/binding.h"

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "base/errors.h"
#include "base/names.h"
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
  pb::BindingMarker marker;
  marker.set_term(1);
  co_return (
      co_await CreateRegister(pool, GetBindingMarkerKey(shard.namespace_name()), marker, deadline))
      .status();
}

Task<Status> RaiseBindingMarker(PoolAccess& pool, ShardId shard, uint64_t term,
                                TimePoint deadline) {
  const std::string key = GetBindingMarkerKey(shard.namespace_name());
  const auto raise = [term](pb::BindingMarker& marker) {
    const bool is_lower = marker.term() < term;
    marker.set_term(term);
    return is_lower;
  };
  const Status status =
      (co_await UpdateRegister<pb::BindingMarker>(pool, key, raise, deadline)).status();
  co_return status.code() == StatusCode::kCorrupt
      ? co_await RepairRegister<pb::BindingMarker>(pool, key, raise, deadline)
      : status;
}

Task<Result<uint64_t>> FindMarkerTerm(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  const auto marker = co_await FindRegister<pb::BindingMarker>(
      pool, GetBindingMarkerKey(shard.namespace_name()), deadline);
  DEED_CO_RETURN_IF_ERROR(IsDamage(marker.code()) ? pool.guard->status() : marker.status());
  co_return marker.ok() ? marker->value.term() : 0;
}

Task<Result<BindingRevision>> ReadVerifiedBinding(PoolAccess& pool, ShardId shard,
                                                  TimePoint deadline) {
  TaskScope scope(pool.runtime);
  const auto marker_read = SpawnFuture(scope, FindMarkerTerm(pool, shard, deadline));
  DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding, co_await ReadBinding(pool, shard, deadline));
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t marker_term, co_await marker_read.Take());
  if (GetCurrentTerm(binding.value).term() >= marker_term) {
    co_return binding;
  }
  // Only a read that follows the marker's contradicts it.
  DEED_CO_ASSIGN_OR_RETURN(binding, co_await ReadBinding(pool, shard, deadline));
  if (const uint64_t term = GetCurrentTerm(binding.value).term(); term < marker_term) {
    co_return MakeError(StatusCode::kCorrupt,
                        "{} is outdated: it has term {}, but its marker has term {}",
                        GetBindingKey(shard.namespace_name()), term, marker_term);
  }
  co_return binding;
}

Status CheckBindingFollowsLog(const pb::Binding& binding, const ShardId& shard, uint64_t term,
                              LogId log) {
  const auto has_other_log = [&](const pb::Binding::Term& entry) {
    return entry.term() == term && entry.log_id() != log.value;
  };
  if (GetCurrentTerm(binding).term() < term ||
      std::ranges::any_of(binding.terms(), has_other_log)) {
    return MakeError(StatusCode::kCorrupt,
                     "{} is missing or outdated: log {} has term {} of namespace {}",
                     GetBindingKey(shard.namespace_name()), log.ToString(), term,
                     QuoteText(shard.namespace_name()));
  }
  return {};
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
