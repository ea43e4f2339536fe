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

// After damage, `edit` gets the default value.
Task<Status> UpdateMarker(PoolAccess& pool, const ShardId& shard,
                          std::function<bool(pb::BindingMarker&)> edit, TimePoint deadline) {
  const std::string key = GetBindingMarkerKey(shard.namespace_name());
  const Status status =
      (co_await UpdateRegister<pb::BindingMarker>(pool, key, edit, deadline)).status();
  co_return status.code() == StatusCode::kCorrupt
      ? co_await RepairRegister<pb::BindingMarker>(pool, key, edit, deadline)
      : status;
}

// Removes the snapshot of an earlier term, so the caller must know of a later copy of the state.
Task<Status> ReplaceEarlierMarker(PoolAccess& pool, const ShardId& shard, uint64_t term,
                                  TimePoint deadline) {
  const auto raise = [term](pb::BindingMarker& marker) {
    const bool is_lower = marker.term() < term;
    marker.set_term(term);
    marker.clear_snapshot();
    return is_lower;
  };
  co_return co_await UpdateMarker(pool, shard, raise, deadline);
}

MarkerSummary SummarizeMarker(const MarkerRevision& marker) {
  const pb::BindingMarker& value = marker.value;
  MarkerSummary summary{.token = marker.stored.token,
                        .snapshot_term = value.snapshot().empty() ? 0 : value.term(),
                        .last_term = std::max(value.term(), value.served_term())};
  // A checkpoint of the term overrides `served_log_id`, whose write a repair may have overtaken.
  if (value.served_term() > value.term()) {
    summary.last_log = LogId{value.served_log_id()};
  }
  return summary;
}

Task<Status> UpdateSummary(PoolAccess& pool, const ShardId& shard, MarkerSummary& summary,
                           TimePoint deadline) {
  if (summary.snapshot_term > 0) {
    GetRequest request{.key = GetBindingMarkerKey(shard.namespace_name()),
                       .range = ByteRange{.length = 1}};
    const Result<GetReply> reply = co_await ReadVerified(
        pool, std::move(request), [](const GetReply&) { return Status(); }, deadline);
    DEED_CO_RETURN_IF_ERROR(IsDamage(reply.code()) ? Status() : reply.status());
    if (reply.ok() && reply->token == summary.token) {
      co_return Status();
    }
  }
  co_return (co_await FindMarker(pool, shard, summary, deadline)).status();
}

Status CheckBindingFollowsMarker(const pb::Binding& binding, const ShardId& shard,
                                 const MarkerSummary& marker) {
  if (const uint64_t term = GetCurrentTerm(binding).term(); term < marker.last_term) {
    return MakeError(StatusCode::kCorrupt,
                     "{} is outdated: it has term {}, but its marker has term {}",
                     GetBindingKey(shard.namespace_name()), term, marker.last_term);
  }
  return marker.last_log
             ? CheckBindingFollowsLog(binding, shard, marker.last_term, *marker.last_log)
             : Status();
}

}  // namespace

Task<Status> CreateBindingMarker(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  pb::BindingMarker marker;
  marker.set_term(1);
  co_return (
      co_await CreateRegister(pool, GetBindingMarkerKey(shard.namespace_name()), marker, deadline))
      .status();
}

Task<Status> RecordServedTerm(PoolAccess& pool, ShardId shard, uint64_t term, LogId log,
                              Result<MarkerRevision> marker, bool is_new_shard,
                              TimePoint deadline) {
  if (marker.ok() && (marker->exists() || is_new_shard)) {
    const auto record = [&](pb::BindingMarker& stored) {
      if (stored.served_term() >= term) {
        return false;
      }
      stored.set_term(std::max<uint64_t>(stored.term(), 1));
      stored.set_served_term(term);
      stored.set_served_log_id(log.value);
      return true;
    };
    marker = co_await UpdateRegister<pb::BindingMarker>(
        pool, GetBindingMarkerKey(shard.namespace_name()), record, deadline, *std::move(marker));
  }
  DEED_CO_RETURN_IF_ERROR(IsDamage(marker.code()) ? pool.guard->status() : marker.status());
  if (!marker.ok() || !marker->exists() || marker->value.served_log_id() == log.value) {
    co_return Status();
  }
  // A successor has bound a later term, unless the binding was rolled back.
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(pool, shard, deadline));
  co_return CheckBindingFollowsLog(binding.value, shard, marker->value.served_term(),
                                   {marker->value.served_log_id()});
}

Task<Result<BindingRevision>> RaiseBindingMarker(PoolAccess& pool, ShardId shard, uint64_t term,
                                                 LogId log, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding, co_await ReadBinding(pool, shard, deadline));
  DEED_CO_RETURN_IF_ERROR(CheckBindingFollowsLog(binding.value, shard, term, log));
  if (GetOldestTermNumber(binding.value) <= term) {  // Otherwise the marker belongs to a successor.
    DEED_CO_RETURN_IF_ERROR(co_await ReplaceEarlierMarker(pool, shard, term, deadline));
  }
  co_return binding;
}

Task<Status> RestoreBindingMarker(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(pool, shard, deadline));
  if (!binding.exists() || StartsUnloaded(binding.value)) {
    co_return Status();
  }
  // S11: the binding has dropped the earlier terms, so no load needs their snapshots.
  co_return co_await ReplaceEarlierMarker(pool, shard, GetOldestTermNumber(binding.value),
                                          deadline);
}

Task<Status> BindUnloadedTerm(PoolAccess& pool, ShardId shard, const pb::BindingMarker& marker,
                              TimePoint deadline) {
  uint64_t stored_term = 0;
  const auto store_snapshot = [&](pb::BindingMarker& stored) {
    stored_term = stored.term() == 0 ? marker.term() : stored.term();
    const bool is_needed = stored_term == marker.term() && stored.snapshot().empty();
    stored.set_term(marker.term());
    *stored.mutable_snapshot() = marker.snapshot();
    return is_needed;
  };
  DEED_CO_RETURN_IF_ERROR(co_await UpdateMarker(pool, shard, store_snapshot, deadline));
  if (stored_term < marker.term()) {
    co_return MakeError(StatusCode::kUnavailable, "no checkpoint has term {} yet", marker.term());
  }
  const auto unload = [&](pb::Binding& binding) {
    const bool is_current = GetCurrentTerm(binding).term() == marker.term();
    binding.Clear();
    binding.add_terms()->set_term(marker.term() + 1);
    return is_current && stored_term == marker.term();
  };
  co_return (co_await UpdateBinding(pool, shard, unload, deadline)).status();
}

Task<Result<pb::BindingMarker>> FindMarker(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  MarkerSummary summary;
  co_return co_await FindMarker(pool, std::move(shard), summary, deadline);
}

Task<Result<pb::BindingMarker>> FindMarker(PoolAccess& pool, ShardId shard, MarkerSummary& summary,
                                           TimePoint deadline) {
  auto marker = co_await FindRegister<pb::BindingMarker>(
      pool, GetBindingMarkerKey(shard.namespace_name()), deadline);
  DEED_CO_RETURN_IF_ERROR(IsDamage(marker.code()) ? pool.guard->status() : marker.status());
  summary = marker.ok() ? SummarizeMarker(*marker) : MarkerSummary();
  co_return marker.ok() ? std::move(marker->value) : pb::BindingMarker();
}

Task<Result<BindingRevision>> ReadVerifiedBinding(PoolAccess& pool, ShardId shard,
                                                  MarkerSummary& summary, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  const auto marker_read = SpawnFuture(scope, UpdateSummary(pool, shard, summary, deadline));
  DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding, co_await ReadBinding(pool, shard, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await marker_read.Take());
  if (!CheckBindingFollowsMarker(binding.value, shard, summary).ok()) {
    // Only a read that follows the marker's contradicts it.
    DEED_CO_ASSIGN_OR_RETURN(binding, co_await ReadBinding(pool, shard, deadline));
    DEED_CO_RETURN_IF_ERROR(CheckBindingFollowsMarker(binding.value, shard, summary));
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
    is_valid = is_valid && (term.log_id() != 0 || &term == &binding.value.terms(0));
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
