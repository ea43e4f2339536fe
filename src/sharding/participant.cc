#include "sharding/participant.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/drop_history.h"
#include "catalog/internal_parts.h"
#include "catalog/key_locks.h"
#include "catalog/part_cursor.h"
#include "catalog/properties.h"
#include "catalog/purge_plan.h"
#include "catalog/queries.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "leader/catalog_maintainer.h"
#include "leader/part_expirer.h"
#include "leader/view_service.h"
#include "runtime/combinators.h"
#include "sharding/resolution.h"

namespace deed {
namespace {

using TableLock = LockTable::Lock;
using State = LockTable::State;

constexpr size_t kMaxReplyPartBytes = size_t{2} << 20;
constexpr uint64_t kMaxFenceLeaseMs = 60'000;
// A longer wait would prolong the overload that the split is to end.
constexpr Duration kReshardFlushTimeout = 1s;

uint64_t GetMaxIdTimeMs(const NamespaceState& state) {
  return std::max({state.horizon().horizon_ms(), state.horizon().revoked_horizon_ms(),
                   state.receipts().FindNewestTimeMs().value_or(0)});
}

bool IsNamesLock(const TableLock& lock) { return lock.mode == pb::ShardRequest::NAMES; }

// Serves one request.
class Participant {
 public:
  Participant(Runtime& runtime, RetentionClock& retention, OwnLog& own_log,
              const ShardLeaderPointer& shard, const PeerRequest& request, TimePoint deadline)
      : runtime_(runtime),
        retention_(retention),
        own_log_(own_log),
        shard_(shard),
        request_(request),
        deadline_(deadline) {}

  Task<Result<pb::Reply>> Serve() {
    if (step_.view().has_cut()) {
      co_await shard_->gate().ServeCut(runtime_, step_.view().cut(), deadline_);
    }
    // A rejection would repeat in each try whose own earlier requests have filled the log.
    if (LogWriter& writer = session_.writer(); step_.has_prepare() && writer.IsOverloaded()) {
      DEED_CO_RETURN_IF_ERROR(
          co_await writer.WaitUntilEffective(writer.GetAppendedPosition(), deadline_));
    }
    if (step_.has_lock() && PassesRuns(lock_step_.mode())) {  // S116
      DEED_CO_RETURN_IF_ERROR(
          co_await own_log_.catalog_maintainer().CheckPlacement(shard_, deadline_));
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilAppendable(session_, shard_, deadline_));
    switch (step_.step_case()) {
      case pb::ShardRequest::kLock:
        co_return co_await ServeLock();
      case pb::ShardRequest::kPrepare:
        co_return co_await (step_.prepare().has_lock() ? ServeLockAndPrepare()
                                                       : ServePrepare(step_.lock_token()));
      case pb::ShardRequest::kSplitProposal:
        shard_->load().RecordSplitProposal(request_.message);
        co_return MakeReply(pb::Reply::OK);
      case pb::ShardRequest::kResolveAsCommitted:
        co_return co_await ServeResolve();
      case pb::ShardRequest::kView:
        co_return co_await ServeViewRequest(session_, shard_, request_.message, deadline_);
      case pb::ShardRequest::kFence:
        co_return co_await ServeFence();
      default:
        co_return co_await ServeDecisionQuery();
    }
  }

 private:
  Task<Result<pb::Reply>> ServeLock() {
    const bool passes_runs = PassesRuns(lock_step_.mode());
    if (passes_runs && shard_->state().part_table().flushable_bytes() >
                           session_.tuning().catalog.max_flush_bytes) {
      co_return MakeError(StatusCode::kUnavailable, "{} must flush its parts first",
                          QuoteText(FormatShardName(shard_->namespace_name())));
    }
    // No such drop can appear while the try waits for its lock.
    if (passes_runs && HasDropBeforeMove(shard_->state())) {
      co_return MakeError(StatusCode::kUnavailable, "{} must purge its dropped parts first",
                          QuoteText(FormatShardName(shard_->namespace_name())));
    }
    uint64_t token = step_.lock_token();
    if (token == 0) {
      DEED_CO_ASSIGN_OR_RETURN(token, co_await QueueLock());
    }
    if (token == 0) {
      runtime_.Count<"shard.lock_conflicts">();
      co_return MakeConflictReply();
    }
    const bool is_reshard = lock_step_.mode() == pb::ShardRequest::RESHARD;
    if (is_reshard && step_.lock_token() == 0) {
      co_return co_await ServeQueuedReshardLock(token);
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool has_lock, co_await WaitForEarlierLocks(token));
    if (!has_lock) {
      co_return MakeConflictReply();
    }
    if (control_.locks().Find(step_.try_id())->state == State::kQueued) {
      control_.locks().Find(step_.try_id())->state = State::kGranted;
    }
    // S44. A child that a split activates has an older map, or none.
    const uint32_t generation = GetCurrentGeneration(control_.map());
    if (is_reshard ? generation > request_.message.generation()
                   : generation != request_.message.generation()) {
      ReleaseLock();
      co_return control_.MakeWrongShardReply();
    }
    pb::Reply reply = MakeReply(pb::Reply::OK);
    pb::ShardReply& fields = *reply.mutable_shard();
    fields.set_lock_token(token);
    fields.set_lock_time_ms(shard_->CreateCommitTimeMs());
    *fields.mutable_properties() =
        passes_runs ? control_.properties() : SummarizeProperties(control_.properties());
    fields.mutable_position()->set_index(shard_->state().last_index());
    fields.set_max_id_time_ms(is_reshard ? GetMaxIdTimeMs(shard_->state()) : 0);
    fields.set_violates_drop_fence(lock_step_.has_drop_fence() &&
                                   ViolatesDropFence(lock_step_.drop_fence(), control_.number(),
                                                     shard_->state().timeline().message(),
                                                     lock_step_.scope()));
    for (ReadLockedParts(reply); !blocks_->is_complete(); ReadLockedParts(reply)) {
      DEED_CO_RETURN_IF_ERROR(co_await session_.ReadMissingBlocks(*shard_, *blocks_, deadline_));
      DEED_CO_RETURN_IF_ERROR(FindOwnLock(token).status());
    }
    if (passes_runs && !reply.is_truncated()) {
      *fields.mutable_run_set() = GetVisibleRuns(shard_->state().part_table());
    }
    if (lock_step_.reads_all_contents() && !passes_runs) {
      shard_->MarkPartsShared();
    }
    // The later intent proves what the conditions need. References need a proof before it (S17d).
    if (!reply.is_truncated() && !lock_step_.skips_proof() &&
        (lock_step_.reads_all_contents() || !lock_step_.content_names().empty())) {
      DEED_CO_RETURN_IF_ERROR(co_await ProvePosition(GetCopiedPosition()));
    }
    co_return reply;
  }

  // The first round of a split or a join leaves the lock queued, which delays only other tries. So
  // the writes continue until all shards have ended their tries and have flushed.
  Task<Result<pb::Reply>> ServeQueuedReshardLock(uint64_t token) {
    TaskScope flush(runtime_);
    if (!control_.IsSoleShard()) {  // That one has flushed while the new shards were placed.
      flush.Spawn(FlushBeforeReshard(runtime_, own_log_, shard_));
    }
    DEED_CO_RETURN_IF_ERROR((co_await WaitForEarlierLocks(token)).status());
    co_await flush.Join(0, deadline_);
    pb::Reply reply = MakeReply(pb::Reply::OK);
    reply.mutable_shard()->set_lock_token(token);
    co_return reply;
  }

  // Returns a position that covers the parts whose contents the lock reads. A busy shard always has
  // later records in flight, which would take a store write longer.
  uint64_t GetCopiedPosition() const {
    if (lock_step_.reads_all_parts() || lock_step_.reads_all_contents()) {
      return shard_->appended_position();
    }
    uint64_t position = 0;
    for (const std::string& name : lock_step_.content_names()) {
      position = std::max(position, shard_->GetUnprovenPosition(name));
    }
    return position;
  }

  // It has an intent if the lock conflicts with a name that another try shares.
  pb::Reply MakeConflictReply() const {
    pb::Reply reply = MakeReply(pb::Reply::LOCK_CONFLICT);
    reply.mutable_shard()->set_is_key_conflict(is_key_conflict_);
    const pb::Scope& scope = lock_step_.scope();
    const auto is_reader = [&](const TableLock& other) {
      return std::ranges::any_of(other.intent.scope().shared_names(), [&](const std::string& name) {
        return std::ranges::binary_search(scope.names(), name) &&
               !std::ranges::binary_search(scope.shared_names(), name);
      });
    };
    if (const TableLock* reader = control_.locks().FindOverlap(scope, is_reader)) {
      reply.mutable_shard()->add_intents()->set_try_id(reader->intent.try_id());
    }
    return reply;
  }

  // Returns the token of the queued lock, or 0 for a conflict (S49).
  Task<Result<uint64_t>> QueueLock() {
    const pb::ShardRequest::Lock& lock = lock_step_;
    const auto excludes = [&](const TableLock& other) {
      return lock.mode() == pb::ShardRequest::NAMES || other.mode != pb::ShardRequest::NAMES;
    };
    // S143: a due part gets no further lock, since overlapping shared ones would keep it forever.
    while (lock.mode() == pb::ShardRequest::NAMES && MayHaveDueParts(session_, *shard_)) {
      DEED_CO_ASSIGN_OR_RETURN(const bool are_removed,
                               co_await RemoveDueParts(session_, shard_, lock.scope(), deadline_));
      if (are_removed) {
        break;
      }
      if (!lock.waits()) {
        co_return 0;
      }
      DEED_CO_RETURN_IF_ERROR(co_await WaitForChange());
    }
    NamespaceFence& fence = shard_->gate().fence();
    const bool may_queue = lock.waits() || lock.waits_for_keys();
    pb::Scope key_scope;
    while (true) {
      key_scope = GetKeyScope(lock, control_.shard_key_delimiter());
      const bool follows_operation = MustFollowQueuedOperation(key_scope);
      const bool is_admitted =
          (lock.is_within_namespace() || !fence.IsActive(runtime_.GetTime())) &&
          (lock.is_overdue() || shard_->gate().AdmitLock(runtime_.GetTime())) && !follows_operation;
      const bool meets_bulk_lock = OverlapsBulkLock(lock.scope()) || OverlapsBulkLock(key_scope);
      // A try that may wait queues behind shared locks, so that new ones cannot starve it.
      if (is_admitted && !meets_bulk_lock &&
          (may_queue ? control_.locks().FindWriter(lock.scope(), excludes)
                     : control_.locks().FindOverlap(lock.scope(), excludes)) == nullptr) {
        break;
      }
      // A cut, a fence or a bulk try may be waiting for the locks that this try already holds.
      const bool may_wait_in_order = lock.waits_for_keys() && is_admitted &&
                                     (lock.mode() != pb::ShardRequest::NAMES || !meets_bulk_lock);
      if (!lock.waits() && !may_wait_in_order) {
        co_return 0;
      }
      DEED_CO_RETURN_IF_ERROR(co_await WaitForChange());
      // The same change wakes the operations that a new key lock or bulk lock would delay again.
      if (lock.mode() != pb::ShardRequest::NAMES || (follows_operation && !HasQueuedOperation())) {
        DEED_CO_RETURN_IF_ERROR(co_await YieldToWaiters());
      }
    }
    is_key_conflict_ = !may_queue && control_.locks().FindOverlap(key_scope, excludes) != nullptr;
    if (is_key_conflict_) {
      co_return 0;
    }
    if (control_.locks().Find(step_.try_id()) != nullptr) {
      co_return 0;
    }
    if (!lock.is_within_namespace()) {
      fence.RecordTransaction();
    }
    TableLock queued{.mode = lock.mode(),
                     .token = ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1,
                     .inquiry_time = runtime_.GetTime()};
    queued.intent.set_try_id(step_.try_id());
    queued.intent.set_home_shard(lock.home_shard());
    *queued.intent.mutable_scope() = lock.scope();
    AddKeyLocks(key_scope, *queued.intent.mutable_scope());
    control_.locks().FindOverlap(queued.intent.scope(), [&](const TableLock& other) {
      earlier_tokens_.insert(other.token);
      return false;
    });
    const uint64_t token = control_.locks().Add(std::move(queued)).token;
    session_.RecordActivity(shard_);
    // The operations that it passes must see its lock, in order to queue behind it as tries.
    if (lock.key_mode() == pb::ShardRequest::EXCLUSIVE_KEYS && HasQueuedOperation()) {
      shard_->gate().NotifyChange();
      DEED_CO_RETURN_IF_ERROR(co_await YieldToWaiters());
    }
    co_return token;
  }

  // Bulk locks are those of all modes except NAMES. They share no name.
  bool OverlapsBulkLock(const pb::Scope& scope) const {
    return control_.locks().FindWriter(scope, std::not_fn(IsNamesLock)) != nullptr;
  }

  bool HasQueuedOperation() const {
    return control_.key_reservations().HasQueuedOperation(lock_step_.scope(),
                                                          control_.shard_key_delimiter());
  }

  // An exclusive try would hardly ever find all its keys without a queued operation. So the keys
  // on which such a try has a lock admit every try, in the order of arrival. A try without key
  // locks reserves no key, so it delays no such operation.
  bool MustFollowQueuedOperation(const pb::Scope& key_scope) const {
    return lock_step_.key_mode() == pb::ShardRequest::SHARED_KEYS && HasQueuedOperation() &&
           control_.locks().FindWriter(key_scope, IsNamesLock) == nullptr;
  }

  // Fails if the try has lost the lock of `token`. Returns false if it has released a lock on names
  // for the publication of a cut, whose only try could not wait for a long queue (S46).
  Task<Result<bool>> WaitForEarlierLocks(uint64_t token) {
    const std::optional<TimePoint> publication_time = shard_->gate().last_publication_time();
    const auto is_other = [&](const TableLock& other) {
      return other.token != token &&
             (lock_step_.mode() != pb::ShardRequest::NAMES || other.state != State::kQueued ||
              earlier_tokens_.contains(other.token));
    };
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(const TableLock* lock, FindOwnLock(token));
      if (lock->state != State::kQueued ||
          control_.locks().FindOverlap(lock->intent.scope(), is_other) == nullptr) {
        co_return true;
      }
      if (IsNamesLock(*lock) && !lock_step_.is_overdue() &&
          shard_->gate().last_publication_time() != publication_time &&
          !shard_->gate().AdmitLock(runtime_.GetTime())) {
        runtime_.Count<"shard.locks_released_for_cuts">();
        ReleaseLock();
        co_return false;
      }
      runtime_.Count<"shard.queued_lock_waits">();
      DEED_CO_RETURN_IF_ERROR(co_await WaitForChange());
    }
  }

  void ReadLockedParts(pb::Reply& reply) const {
    const pb::ShardRequest::Lock& lock = lock_step_;
    reply.clear_parts();
    reply.clear_is_truncated();
    size_t size_bytes = 0;
    const auto is_full = [&] { return reply.is_truncated(); };
    const auto prepare_for_copy = [&](const PartPointer& part) {  // S123
      const std::optional<ErasureState>& erasure = shard_->state().part_table().erasure();
      return erasure && !PassesRuns(lock.mode()) ? AddErasedEpochs(*erasure, part) : part;
    };
    const auto add = [&](const PartPointer& part) {
      if (size_bytes >= kMaxReplyPartBytes ||
          reply.parts_size() >= session_.tuning().max_parts_per_change) {
        reply.set_is_truncated(true);
        return;
      }
      const PartPointer sent = lock.reads_all_contents() || std::ranges::binary_search(
                                                                lock.content_names(), part->name())
                                   ? prepare_for_copy(part)
                                   : SummarizePart(*part, /*keeps_attributes=*/false);
      size_bytes += sent->bytes().size();
      *reply.add_parts() = sent->Decode();
    };
    if (lock.mode() == pb::ShardRequest::TRANSFER) {
      PartCursor cursor(shard_->state().part_table(), {.needs_contents = false}, *blocks_);
      reply.mutable_shard()->set_has_parts(cursor.Next() != nullptr);
    }
    if (PassesRuns(lock.mode())) {  // The stored parts move by reference (S116).
      const auto& parts = shard_->state().parts();
      for (auto entry = lock.start_after().empty() ? parts.lower_bound(GetFirstVisibleName(""))
                                                   : parts.upper_bound(lock.start_after());
           entry != parts.end() && !is_full(); ++entry) {
        add(entry->second);
      }
      return;
    }
    if (lock.reads_all_parts()) {
      PartCursor cursor(
          shard_->state().part_table(),
          {.needs_contents = lock.reads_all_contents() || !lock.content_names().empty()}, *blocks_);
      cursor.SeekAfter(lock.start_after());
      for (PartPointer part; !is_full() && (part = cursor.Next()) != nullptr;) {
        add(part);
      }
      return;
    }
    const auto& names = lock.scope().names();
    for (auto name = std::ranges::upper_bound(names, lock.start_after());
         name != names.end() && !is_full(); ++name) {
      if (const PartPointer part = shard_->state().FindPart(*name, *blocks_)) {
        add(part);
      }
    }
  }

  Task<Result<pb::Reply>> ServeLockAndPrepare() {
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply locked, co_await ServeLock());
    if (locked.code() != pb::Reply::OK) {
      co_return locked;
    }
    if (!std::ranges::equal(locked.parts(), step_.prepare().expected_versions(),
                            std::bind_front(&Participant::IsExpectedPart, this))) {
      ReleaseLock();
      co_return MakeReply(pb::Reply::LOCK_CONFLICT);
    }
    runtime_.Count<"shard.deferred_locks">();
    co_return co_await ServePrepare(locked.shard().lock_token());
  }

  // The home has planned the try with `version` (S168), and has chosen its commit time without this
  // shard (S260).
  bool IsExpectedPart(const pb::Part& part, const std::string& version) const {
    return FormatVersion(part.version()) == version &&
           step_.prepare().intent().time_ms() >= part.commit_time_ms();
  }

  Task<Result<pb::Reply>> ServePrepare(uint64_t lock_token) {
    const pb::ShardRequest::Prepare& prepare = step_.prepare();
    // S40: the names have been locked since they were read, and the try is not resolved.
    DEED_CO_ASSIGN_OR_RETURN(const TableLock* lock, FindOwnLock(lock_token));
    if (prepare.has_pin() && prepare.pin() < session_.min_epoch()) {
      pb::Reply reply = MakeReply(pb::Reply::STALE_PIN);
      reply.set_min_epoch(session_.min_epoch());
      co_return reply;
    }
    Change change = shard_->CreateChange();
    change.header.set_is_relocation(true);
    if (lock->state != State::kPrepared) {
      change.added.push_back(CreateIntentPart(*lock));
      DEED_CO_RETURN_IF_ERROR(ValidateControlPart(*change.added.back()));
    }
    const std::string prefix = GetTryPartName(kStagedPrefix, step_.try_id());
    for (pb::Part part : prepare.parts()) {
      part.set_name(prefix + part.name());
      if (shard_->state().FindPart(part.name()) == nullptr) {  // Otherwise a duplicate request.
        change.added.push_back(SerializePart(part));
      }
    }
    const uint64_t position = session_.Append({{std::move(change)}, request_.payload});
    pb::Reply reply = MakeReply(pb::Reply::OK);
    *reply.mutable_shard()->mutable_first_version() =
        control_.locks().Find(step_.try_id())->intent.first_version();
    DEED_CO_RETURN_IF_ERROR(co_await session_.writer().WaitUntilEffective(position, deadline_));
    co_return reply;
  }

  PartPointer CreateIntentPart(const TableLock& lock) const {
    pb::Intent intent = step_.prepare().intent();
    intent.MergeFrom(lock.intent);
    RemoveKeyLocks(*intent.mutable_scope());
    intent.set_epoch(session_.min_epoch());
    intent.set_skips_lock_round(step_.prepare().has_lock());
    pb::Version& version = *intent.mutable_first_version();
    version.set_term(shard_->term());
    version.set_term_nonce(static_cast<uint32_t>(session_.log().value));
    version.set_index(AdvanceIndex(
        control_.number(), std::max({shard_->state().last_index(), control_.reserved_index(),
                                     intent.max_sequence()})));
    return CreateControlPart(GetTryPartName(kIntentPrefix, step_.try_id()), intent,
                             intent.inherited());
  }

  Task<Result<pb::Reply>> ServeResolve() {
    bool is_appended_here = false;
    while (const TableLock* lock = control_.locks().Find(step_.try_id())) {
      if (lock->state != State::kPrepared) {
        ReleaseLock();
        break;
      }
      if (step_.resolve_as_committed() &&
          control_.key_reservations().HasEarlierIntent(lock->intent)) {
        runtime_.Count<"shard.ordered_resolution_waits">();
        DEED_CO_RETURN_IF_ERROR(co_await WaitForChange());
        continue;
      }
      is_appended_here = AppendResolution(lock->intent);
      if (!is_appended_here) {
        DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(deadline_));
        DEED_CO_RETURN_IF_ERROR(co_await session_.ReadMissingBlocks(*shard_, *blocks_, deadline_));
      }
    }
    // S41: after this reply, the home may forget its decision.
    if (step_.resolve_as_committed() && is_appended_here) {
      DEED_CO_RETURN_IF_ERROR(
          co_await session_.writer().WaitUntilEffective(shard_->appended_position(), deadline_));
    } else if (step_.resolve_as_committed()) {
      DEED_CO_RETURN_IF_ERROR(co_await ProveState());
    }
    co_return MakeReply(pb::Reply::OK);
  }

  // Returns false if blocks are missing, and for a large record, which it starts unless the session
  // is busy.
  bool AppendResolution(const pb::Intent& intent) {
    ResolutionInput input{
        shard_->CreateChange().header, shard_->state().part_table(),
        shard_->state().last_index(),  intent,
        step_.resolve_as_committed(),  static_cast<size_t>(session_.tuning().max_parts_per_change)};
    input.header.set_time_ms(retention_.CreateTimestampMs());
    if (!intent.partner_ids().empty()) {
      input.partners = shard_->state().partners();
    }
    input.blocks = blocks_;
    const bool is_small = IsSmallResolution(input);
    if (!blocks_->is_complete()) {
      return false;
    }
    // The view is released before the record is appended.
    auto plan = [input = std::move(input)]() mutable {
      return Record{PlanResolution(std::exchange(input, {}))};
    };
    if (is_small) {
      Record record = plan();
      if (record.changes.empty()) {
        return false;
      }
      session_.Append(std::move(record));
    } else if (!session_.is_busy()) {
      blocks_->DetachCache();
      runtime_.Count<"shard.large_resolutions">();
      session_.StartLargeAppend({shard_->id()}, std::move(plan));
    }
    return is_small;
  }

  // S41: only the leader that runs a try decides it, and only in that term.
  Task<Result<pb::Reply>> ServeDecisionQuery() {
    pb::Reply reply = MakeReply(pb::Reply::OK);
    bool needs_proof = false;
    for (const uint64_t try_id : step_.decision_query().try_ids()) {
      const pb::ShardReply::TryState state = GetTryState(try_id);
      reply.mutable_shard()->add_try_states(state);
      needs_proof = needs_proof || state != pb::ShardReply::ACTIVE;
    }
    if (needs_proof) {
      DEED_CO_RETURN_IF_ERROR(co_await ProveState());
    }
    co_return reply;
  }

  pb::ShardReply::TryState GetTryState(uint64_t try_id) const {
    if (shard_->active_try_ids().contains(try_id)) {
      return pb::ShardReply::ACTIVE;
    }
    return control_.decisions().contains(try_id) ? pb::ShardReply::COMMITTED
                                                 : pb::ShardReply::ABORTED;
  }

  // S85. The proof of a VERIFY also covers the START that has returned the same token.
  Task<Result<pb::Reply>> ServeFence() {
    const pb::FenceStep& step = step_.fence();
    NamespaceFence& fence = shard_->gate().fence();
    pb::Reply reply = MakeReply(pb::Reply::OK);
    if (step.action() == pb::FenceStep::END) {
      fence.SetLease(step.caller_id(), runtime_.GetTime(), Duration::zero());
      shard_->gate().NotifyChange();
      co_return reply;
    }
    fence.SetLease(step.caller_id(), runtime_.GetTime(),
                   std::chrono::milliseconds(std::min(step.lease_ms(), kMaxFenceLeaseMs)));
    const uint32_t generation = request_.message.generation();
    reply.mutable_shard()->set_fence_token(fence.GetToken(runtime_));
    reply.mutable_shard()->set_is_isolated(generation == 0 && fence.IsIsolated(shard_->state()) &&
                                           control_.locks().locks().empty());
    if (!shard_->state().timeline().MayHaveLostPart() && control_.locks().locks().empty()) {
      reply.mutable_shard()->set_has_only_additions(true);
      for (const pb::PartnerLink& link : shard_->state().partners().GetLinks()) {
        reply.mutable_shard()->add_partner_ids(link.partner_id());
      }
    }
    DEED_CO_RETURN_IF_ERROR(
        co_await (step.action() == pb::FenceStep::START ? WaitForExistingLocks() : ProveState()));
    co_return generation == GetCurrentGeneration(control_.map()) ? reply
                                                                 : control_.MakeWrongShardReply();
  }

  Task<Status> WaitForExistingLocks() {
    const auto keys = std::views::keys(control_.locks().locks());
    for (const uint64_t try_id : std::vector<uint64_t>(keys.begin(), keys.end())) {
      while (control_.locks().Find(try_id) != nullptr) {
        DEED_CO_RETURN_IF_ERROR(co_await WaitForChange());
      }
    }
    co_return Status();
  }

  Result<const TableLock*> FindOwnLock(uint64_t token) {
    const TableLock* lock = control_.locks().Find(step_.try_id());
    if (lock == nullptr || lock->token != token) {
      return MakeError(StatusCode::kUnavailable, "the transaction has lost its lock in {}",
                       QuoteText(FormatShardName(shard_->namespace_name())));
    }
    return lock;
  }

  void ReleaseLock() {
    control_.locks().Erase(step_.try_id());
    shard_->gate().NotifyChange();
  }

  // S15, for the whole state at the time of the call.
  Task<Status> ProveState() { return ProvePosition(shard_->appended_position()); }

  Task<Status> ProvePosition(uint64_t position) {
    DEED_CO_RETURN_IF_ERROR(co_await session_.head().ProveOpen(deadline_));
    co_return co_await session_.writer().WaitUntilEffective(position, deadline_);
  }

  Task<Status> YieldToWaiters() {
    co_await Sleep(runtime_, Duration::zero());
    co_return co_await WaitUntilAppendable(session_, shard_, deadline_);
  }

  Task<Status> WaitForChange() {
    co_await shard_->gate().WaitForChange(runtime_.GetTime(), deadline_);
    if (runtime_.GetTime() >= deadline_) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while waiting for a lock in {}",
                          QuoteText(FormatShardName(shard_->namespace_name())));
    }
    co_return co_await WaitUntilAppendable(session_, shard_, deadline_);
  }

  Runtime& runtime_;
  RetentionClock& retention_;
  OwnLog& own_log_;
  const SessionPointer session_pointer_ = own_log_.GetSession();
  LogSession& session_ = *session_pointer_;
  const ShardLeaderPointer& shard_;
  const PeerRequest& request_;
  const TimePoint deadline_;
  const pb::ShardRequest& step_ = request_.message.shard();
  const pb::ShardRequest::Lock& lock_step_ =
      step_.has_prepare() ? step_.prepare().lock() : step_.lock();
  ShardControl& control_ = shard_->control();
  bool is_key_conflict_ = false;       // The reason of the last conflict.
  std::set<uint64_t> earlier_tokens_;  // Of the overlapping locks that precede this one.
  const std::shared_ptr<BlockSet> blocks_ = std::make_shared<BlockSet>(&session_.GetCatalogCache());
};

}  // namespace

Task<pb::Reply> ServeShardRequest(Runtime& runtime, RetentionClock& retention, OwnLog& own_log,
                                  ShardLeaderPointer shard, const PeerRequest& request,
                                  TimePoint deadline) {
  // The try holds locks, so it does not wait here.
  if (const SessionPointer session = own_log.GetSession();
      session != nullptr && request.message.shard().prepare().intent().has_undo()) {
    if (const Status status = own_log.shard_budget().CheckDropSpace(*session); !status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  Participant participant(runtime, retention, own_log, shard, request, deadline);
  Result<pb::Reply> reply = co_await participant.Serve();
  co_return reply.ok() ? *std::move(reply) : MakeErrorReply(reply.status());
}

Task<> FlushBeforeReshard(Runtime& runtime, OwnLog& own_log, ShardLeaderPointer shard) {
  const pb::ShardMap& map = shard->control().map();
  const size_t namespace_bytes =
      shard->state().part_table().flushable_bytes() * GetShardCount(map, GetCurrentGeneration(map));
  if (const SessionPointer session = own_log.GetSession();
      session != nullptr && namespace_bytes > session->tuning().catalog.flush_bytes / 4) {
    TaskScope scope(runtime);
    SpawnFuture(scope, own_log.catalog_maintainer().FlushShard(session, shard));
    co_await scope.Join(0, runtime.GetTime() + kReshardFlushTimeout);
  }
}

Task<Status> WaitUntilAppendable(LogSession& session, const ShardLeaderPointer& shard,
                                 TimePoint deadline) {
  if (!session.CanAppend(shard->id())) {
    DEED_CO_RETURN_IF_ERROR(co_await session.WaitUntilIdle(deadline));
  }
  if (session.Find(shard->id()) != shard) {
    co_return MakeError(StatusCode::kUnavailable, "the leader of {} has changed",
                        QuoteText(FormatShardName(shard->namespace_name())));
  }
  co_return Status();
}

}  // namespace deed
