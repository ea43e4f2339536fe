#include "sharding/commit_try.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "format/shard_name.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestPartBytes = size_t{2} << 20;
constexpr size_t kMaxPreparesPerShard = 8;
// Cuts leave a gap for the locks, but a try misses every gap if its requests take longer.
constexpr int kOverdueConflictCount = 4;

// Calls `function` for all shares at once.
Task<Status> VisitShares(Runtime& runtime, ShareMap& shares,
                         std::function<Task<Status>(const ShardId&, ShardShare&)> function) {
  auto next = shares.begin();
  co_return co_await RunInParallel(runtime, shares.size(), shares.size(), [&](size_t /*index*/) {
    auto& [shard, share] = *next++;
    return function(shard, share);
  });
}

// Returns at least one batch.
std::vector<std::span<const PartPointer>> DivideParts(std::span<const PartPointer> parts,
                                                      size_t max_part_count) {
  std::vector<std::span<const PartPointer>> batches;
  do {
    size_t count = 0;
    for (size_t size_bytes = 0;
         count < std::min(parts.size(), max_part_count) && size_bytes < kMaxRequestPartBytes;) {
      size_bytes += parts[count]->bytes().size();
      for (const SpanFields& span : parts[count++]->GetSpans()) {
        size_bytes += span.object_id.empty() ? span.size : 0;
      }
    }
    batches.push_back(parts.first(count));
    parts = parts.subspan(count);
  } while (!parts.empty());
  return batches;
}

// Returns the bytes of `payload` that the parts of `prepare` use, and points their spans at them.
Cord ExtractPayload(const Cord& payload, pb::ShardRequest::Prepare& prepare) {
  Cord extracted;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> offsets;  // By the former offset and the size.
  for (pb::Part& part : *prepare.mutable_parts()) {
    for (int index = 0; index < part.content().spans_size(); ++index) {
      if (pb::Span& span = *part.mutable_content()->mutable_spans(index);
          span.object_id().empty()) {
        const auto [entry, is_new] =
            offsets.try_emplace({span.offset(), span.size()}, extracted.size());
        if (is_new) {
          extracted.Append(payload.Subcord(span.offset(), span.size()));
        }
        span.set_offset(entry->second);
      }
    }
  }
  return extracted;
}

}  // namespace

Task<Status> CommitTry::LockShares(TimePoint deadline) {
  Backoff backoff(runtime_, 1ms, 20ms);
  std::optional<ShardId> conflict;
  int conflict_count = 0;
  bool has_proven_contents = false;
  ordered_shards_.clear();
  has_met_key_lock_ = false;
  do {
    if (!has_proven_contents) {
      read_pin_ = dependencies_.epochs.epoch();  // S17d: the reads follow the pin.
    }
    if (has_met_key_lock_ && !std::exchange(has_proven_contents, true)) {
      DEED_CO_RETURN_IF_ERROR(co_await ProveContents(deadline));
    }
    DEED_CO_ASSIGN_OR_RETURN(conflict, co_await LockOnce(deadline));
    conflict = conflict ? conflict : FindUnprovenShare();
    if (!conflict) {
      co_return Status();
    }
    Abort();
    ++conflict_count;
    // Tries that each wait in one busy shard and then fail in another would hardly ever get both.
    ordered_shards_.insert(*conflict);
    // Shared locks may overlap without end, so the try queues behind them in all its shards.
    for (auto& [shard, share] : shares_) {
      share.expected_versions.clear();
      share.lock.set_is_overdue(conflict_count >= kOverdueConflictCount);
      if (has_met_shared_lock_ && share.lock.mode() == pb::ShardRequest::NAMES) {
        share.lock.set_mode(pb::ShardRequest::BULK);
        share.lock.mutable_scope()->clear_shared_names();
      }
      if (has_met_key_lock_ && share.lock.key_mode() == pb::ShardRequest::EXCLUSIVE_KEYS) {
        ordered_shards_.insert(shard);
      }
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while waiting for a lock in {}",
                      QuoteText(FormatShardName(conflict->namespace_name())));
}

// The abort of an earlier round may still be on its way, so each round has a new id.
void CommitTry::StartRound() {
  id_ = ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1;
  home_->active_try_ids().insert(id_);
}

Task<Status> CommitTry::ProveContents(TimePoint deadline) {
  const auto has_contents = [](const ShardShare& share) {
    return share.lock.mode() == pb::ShardRequest::NAMES && !share.lock.content_names().empty();
  };
  if (std::ranges::none_of(std::views::values(shares_), has_contents)) {
    co_return Status();
  }
  runtime_.Count<"shard.proofs_before_keys">();
  const auto prove = [&](const ShardId& shard, ShardShare& share) -> Task<Status> {
    if (!has_contents(share)) {
      co_return Status();
    }
    ShardShare reader{.generation = share.generation, .lock = share.lock};
    reader.lock.set_key_mode(pb::ShardRequest::NO_KEYS);
    DEED_CO_ASSIGN_OR_RETURN(const bool is_locked,
                             co_await LockShare(shard, reader, /*waits=*/false, deadline));
    share.lock.set_skips_proof(is_locked);
    share.proven_parts = std::move(reader.read_parts);
    co_return Status();
  };
  StartRound();
  const Status status = co_await VisitShares(runtime_, shares_, prove);
  Abort();
  co_return status;
}

std::optional<ShardId> CommitTry::FindUnprovenShare() {
  const auto get_bytes = [](const PartPointer& part) { return part->bytes(); };
  for (auto& [shard, share] : shares_) {
    if (share.lock.skips_proof() &&
        !std::ranges::equal(share.read_parts, share.proven_parts, {}, get_bytes, get_bytes)) {
      runtime_.Count<"shard.outdated_proofs">();
      share.lock.clear_skips_proof();
      return shard;
    }
  }
  return std::nullopt;
}

Task<Result<std::optional<ShardId>>> CommitTry::LockOnce(TimePoint deadline) {
  StartRound();
  has_met_key_lock_ = false;
  DEED_CO_ASSIGN_OR_RETURN(std::optional<ShardId> conflict, co_await LockInOrder(deadline));
  if (conflict) {  // It may wait there only without other locks.
    ordered_shards_.clear();
    co_return conflict;
  }
  const bool is_sole_lock = std::ranges::count_if(shares_, [](const auto& entry) {
                              return !entry.second.is_lock_deferred();
                            }) == 1;
  const auto lock = [&](const ShardId& shard, ShardShare& share) -> Task<Status> {
    if (!ordered_shards_.contains(shard) && !share.is_lock_deferred()) {
      DEED_CO_ASSIGN_OR_RETURN(const bool is_locked,
                               co_await LockShare(shard, share, is_sole_lock, deadline));
      if (!is_locked && (!conflict || shard < *conflict)) {
        conflict = shard;
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await VisitShares(runtime_, shares_, lock));
  co_return conflict;
}

Task<Result<std::optional<ShardId>>> CommitTry::LockInOrder(TimePoint deadline) {
  runtime_.Count<"shard.ordered_lock_rounds">(ordered_shards_.size() > 1 ? 1 : 0);
  for (const ShardId& shard : ordered_shards_) {
    ShardShare& share = shares_.at(shard);
    share.lock.set_waits_for_keys(true);
    const Result<bool> is_locked =
        co_await LockShare(shard, share, /*waits=*/shard == *ordered_shards_.begin(), deadline);
    share.lock.clear_waits_for_keys();
    DEED_CO_RETURN_IF_ERROR(is_locked.status());
    if (!*is_locked) {
      co_return std::optional(shard);
    }
  }
  co_return std::optional<ShardId>();
}

Task<Result<bool>> CommitTry::LockShare(const ShardId& shard, ShardShare& share, bool waits,
                                        TimePoint deadline) {
  contacted_shards_.push_back(shard);
  return SendLock(shard, share, waits, /*token=*/0, deadline);
}

Task<Status> CommitTry::TakeQueuedLocks(TimePoint deadline) {
  const auto take = [&](const ShardId& shard, ShardShare& share) -> Task<Status> {
    DEED_CHECK(share.lock.mode() == pb::ShardRequest::RESHARD && share.locked.lock_token() != 0);
    DEED_CO_ASSIGN_OR_RETURN(
        const bool is_locked,
        co_await SendLock(shard, share, /*waits=*/false, share.locked.lock_token(), deadline));
    co_return is_locked ? Status()
                        : MakeError(StatusCode::kUnavailable, "{} has refused its queued lock",
                                    QuoteText(FormatShardName(shard.namespace_name())));
  };
  co_return co_await VisitShares(runtime_, shares_, take);
}

Task<Result<bool>> CommitTry::SendLock(const ShardId& shard, ShardShare& share, bool waits,
                                       uint64_t token, TimePoint deadline) {
  PeerRequest request = CreateShardRequest(shard, id_);
  request.message.set_generation(share.generation);
  pb::ShardRequest& step = *request.message.mutable_shard();
  *step.mutable_lock() = CreateLock(share, waits);
  step.set_lock_token(token);
  share.read_parts.clear();
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                             co_await dependencies_.caller.Call(request, deadline));
    if (reply.code() == pb::Reply::LOCK_CONFLICT) {
      has_met_shared_lock_ = has_met_shared_lock_ || !reply.shard().intents().empty();
      has_met_key_lock_ = has_met_key_lock_ || reply.shard().is_key_conflict();
      co_return false;
    }
    if (reply.code() != pb::Reply::OK) {
      dependencies_.maps.Update(GetNamespaceOfShard(shard.namespace_name()), reply.shard().map());
      co_return MakeError(StatusCode::kUnavailable, "the shards of namespace {} have changed",
                          QuoteText(GetNamespaceOfShard(shard.namespace_name())));
    }
    for (const pb::Part& part : reply.parts()) {
      share.read_parts.push_back(SerializePart(part));
    }
    share.locked = std::move(*reply.mutable_shard());
    if (!reply.is_truncated()) {
      co_return true;
    }
    step.set_lock_token(share.locked.lock_token());
    step.mutable_lock()->set_start_after(reply.parts().rbegin()->name());
    co_await Sleep(runtime_, Duration::zero());  // A local leader answers without suspending.
  }
}

pb::ShardRequest::Lock CommitTry::CreateLock(const ShardShare& share, bool waits) const {
  pb::ShardRequest::Lock lock = share.lock;
  lock.set_home_shard(home_->namespace_name());
  lock.set_waits(waits);
  return lock;
}

uint64_t CommitTry::CreateTimestampMs() const {
  uint64_t time_ms = session_->retention().CreateTimestampMs();
  for (const auto& [shard, share] : shares_) {
    time_ms = std::max(time_ms, share.locked.lock_time_ms() + 1);
  }
  return time_ms;
}

Task<Status> CommitTry::PrepareShares(std::optional<Epoch> pin, const Cord& payload,
                                      TimePoint deadline) {
  const Epoch least_pin = std::min(read_pin_, pin.value_or(read_pin_));
  co_return co_await VisitShares(runtime_, shares_, [&](const ShardId& shard, ShardShare& share) {
    return PrepareShare(shard, share, least_pin, payload, deadline);
  });
}

Task<Status> CommitTry::PrepareShare(const ShardId& shard, ShardShare& share, Epoch pin,
                                     const Cord& payload, TimePoint deadline) {
  const auto batches = DivideParts(share.staged_parts, session_->tuning().max_parts_per_change);
  const auto send = [&](size_t index) {
    PeerRequest request = CreateShardRequest(shard, id_);
    pb::ShardRequest::Prepare& prepare = *request.message.mutable_shard()->mutable_prepare();
    *prepare.mutable_intent() = share.intent;
    prepare.mutable_intent()->set_staged_count(share.staged_parts.size());
    if (share.is_lock_deferred()) {
      DEED_CHECK(share.staged_parts.empty());
      contacted_shards_.push_back(shard);
      request.message.set_generation(share.generation);
      *prepare.mutable_lock() = CreateLock(share, /*waits=*/false);
      prepare.mutable_expected_versions()->Add(share.expected_versions.begin(),
                                               share.expected_versions.end());
    } else {
      request.message.mutable_shard()->set_lock_token(share.locked.lock_token());
    }
    if (share.intent.has_inherited()) {
      prepare.set_pin(pin);
    }
    for (const PartPointer& part : batches[index]) {
      *prepare.add_parts() = part->Decode();
      prepare.set_pin(pin);
    }
    request.payload = ExtractPayload(payload, prepare);
    return SendPrepare(std::move(request), share, deadline);
  };
  co_return co_await RunInParallel(runtime_, batches.size(), kMaxPreparesPerShard, send);
}

Task<Status> CommitTry::SendPrepare(PeerRequest request, ShardShare& share, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply,
                           co_await dependencies_.caller.Call(request, deadline));
  if (reply.code() != pb::Reply::OK) {
    is_deferred_lock_refused_ = is_deferred_lock_refused_ || share.is_lock_deferred();
    required_epoch_ = std::max<Epoch>(required_epoch_, reply.min_epoch());
    dependencies_.epochs.Observe(reply.min_epoch());
    co_return MakeError(StatusCode::kUnavailable, "a participant answered {}",
                        pb::Reply::Code_Name(reply.code()));
  }
  share.first_version = reply.shard().first_version();
  co_return Status();
}

Change CommitTry::Decide(std::string operation_id) {
  DEED_CHECK(id_ != 0 && session_->Find(home_->id()) == home_);
  runtime_.Count<"shard.commits">();
  pb::Decision decision;
  decision.set_operation_id(std::move(operation_id));
  for (const auto& [shard, share] : shares_) {
    DEED_CHECK(share.first_version.term() != 0);
    decision.add_shards(shard.namespace_name());
  }
  Change change = home_->CreateChange();
  change.header.set_is_relocation(true);
  change.added.push_back(CreateControlPart(GetTryPartName(kDecisionPrefix, id_), decision));
  dependencies_.resolver.StartCompletion(session_, home_, id_);
  home_->active_try_ids().erase(std::exchange(id_, 0));
  return change;
}

void CommitTry::Abort() {
  if (id_ == 0) {
    return;
  }
  runtime_.Count<"shard.aborted_tries">();
  for (const ShardId& shard : std::exchange(contacted_shards_, {})) {
    dependencies_.resolver.StartAbort(shard, id_);
  }
  home_->active_try_ids().erase(std::exchange(id_, 0));
}

}  // namespace deed
