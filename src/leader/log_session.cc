#include "leader/log_session.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/file_list.h"
#include "catalog/horizon.h"
#include "catalog/internal_parts.h"
#include "catalog/lookup.h"
#include "catalog/queries.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_map.h"
#include "catalog/view_parts.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kMinReleaseDelay = 5ms;
constexpr Duration kActivityTimeout = 5s;

// `header` has the commit time, or a reading of `clock`. Retention and the timeline need readings,
// since a commit time that is ahead stays so (S261).
void AddClockTimes(const PoolAccess& pool, RetentionClock& clock, pb::Change& header) {
  const uint64_t max_time_ms = pool.clocks.GetMaxTimeMs();
  if (const uint64_t time_ms = clock.CreateTimestampMs(); time_ms < header.time_ms()) {
    header.set_transaction_time_ms(GetCommitTimeMs(header));
    header.set_time_ms(time_ms);
  }
  header.set_max_time_ms(max_time_ms > header.time_ms() ? max_time_ms : 0);
}

// S143: the part is not younger than its arrival, whatever the clock that has stamped it. Nor is it
// younger than `write_time_ms`, at which the store has received a segment with it or after it.
void StartTimerOfEarlierPart(const PoolAccess& pool, const PartFields& part,
                             std::optional<uint64_t> write_time_ms, ShardLeader& shard) {
  const uint64_t now_ms = pool.clocks.GetLowerBoundMs();
  const uint64_t start_time_ms =
      std::max(part.GetExpiryTimeMs() - part.ttl_ms,
               write_time_ms.value_or(now_ms) + WallClocks::kMaxLagMs / 2);
  if (part.is_ttl_pending || part.GetExpiryTimeMs() > now_ms + part.ttl_ms) {
    const std::chrono::milliseconds age(now_ms - std::min(now_ms, start_time_ms));
    shard.ttl_timers().StartTimer(part, pool.runtime.GetRawTime() - age);
  }
}

// A release without a successor is forgotten soon after its shard is unloaded. If a node binds the
// next term first, it may fail like any successor.
Task<> ReportLingeringRelease(Runtime& runtime, const LogSession& session,
                              const LogSession::ReleaseObserver& observer, ShardId id,
                              uint64_t term) {
  constexpr Duration kUnloadingDuration = 10s;
  co_await Sleep(runtime, kUnloadingDuration);
  if (session.HasReleased(id, term)) {
    observer(id, term);
  }
}

}  // namespace

LogSession::LogSession(PoolAccess& pool, const LeaderTuning& tuning, RetentionClock& retention,
                       CatalogReader& catalog_reader, LogId log, Revision<pb::Head> head,
                       Epoch min_epoch, uint64_t receipt_retention_ms)
    : pool_(pool),
      tuning_(tuning),
      receipt_retention_ms_(receipt_retention_ms),
      retention_(retention),
      catalog_reader_(catalog_reader),
      min_epoch_(min_epoch),
      erasure_(min_epoch),
      writer_(pool, log, tuning.log),
      head_(pool, writer_, tuning.log, std::move(head),
            std::bind_front(&LogSession::HandleHeadRequest, this)),

      large_append_(runtime_),
      deferred_releases_(runtime_) {
  writer_.SetCloseObserver(std::bind_front(&LogSession::CompleteSlot, this));
}

ShardLeaderPointer LogSession::Find(const ShardId& id) const {
  const auto entry = shards_.find(id);
  return IsServing() && entry != shards_.end() ? entry->second : nullptr;
}

void LogSession::Adopt(ShardReplica replica, uint64_t term) {
  if (replica.term() == term && replica.position() < forgotten_release_position_) {
    return;
  }
  const TimePoint now = runtime_.GetTime();
  const auto shard = std::make_shared<ShardLeader>(std::move(replica), term, retention_, now);
  DEED_CHECK(!HasReleased(shard->id(), term));
  adopted_terms_.push_back(shard);
  new_receipt_bytes_ += shard->state().receipts().unarchived_bytes();
  DEED_CHECK(shards_.emplace(shard->id(), shard).second);
  erasure_.RecordAdoption(*shard, min_epoch_);
  shard->views().table().Load(shard->state().part_table(), now, pool_.clocks.GetMinTimeMs());
  shard->ttl_timers().ShareLimit(ttl_timer_bytes_);
  for (const auto& [time_ms, name] : shard->state().expiry_index().entries()) {
    if (const PartPointer part = shard->state().part_table().FindResident(name)) {
      StartTimerOfEarlierPart(pool_, part->GetFields(), shard->replica().FindLastWriteTimeMs(),
                              *shard);
    }
  }
  StartMaintenance(*shard);
  RecordActivity(shard);
}

bool LogSession::IsFlushBehind(const ShardLeader& shard) const {
  const size_t added_bytes =
      flushable_bytes_ - std::min(flushable_bytes_, adopted_flushable_bytes_);
  const CatalogTuning& catalog = tuning_.catalog;
  return added_bytes > catalog.max_resident_bytes &&
         added_bytes - catalog.max_resident_bytes > 2 * catalog.max_flush_bytes &&
         shard.state().part_table().flushable_bytes() >= flushable_bytes_ / shards_.size();
}

Task<Status> LogSession::WaitForFlush(TimePoint deadline) {
  runtime_.Count<"catalog.waits_for_flush">();
  co_await SleepUntil(std::min(deadline, runtime_.GetTime() + tuning_.maintenance_interval));
  co_return runtime_.GetTime() < deadline
      ? Status()
      : MakeError(StatusCode::kOverloaded, "timeout while the leader flushes {} bytes of manifests",
                  flushable_bytes_);
}

void LogSession::StartMaintenance(const ShardLeader& shard) {
  if (shard.state().GetMinExpiryTimeMs() != UINT64_MAX) {
    expiring_shards_.insert(shard.id());
  }
  RequestCheckpoint();
  adopted_flushable_bytes_ = std::min(adopted_flushable_bytes_, flushable_bytes_) +
                             shard.state().part_table().flushable_bytes();
  flushable_bytes_ += shard.state().part_table().flushable_bytes();
  if (!shard.state().part_table().runs().empty() || HasFormerRuns(shard.state().part_table()) ||
      shard.state().part_table().IsFlushDue(tuning_.catalog.flush_bytes)) {
    catalog_shards_.insert(shard.id());
  }
  if (shard.state().part_table().has_drops()) {
    purged_shards_.insert(shard.id());
  }
  if (!shard.views().table().empty() || HasRetainedParts(shard.state().part_table()) ||
      HasFormerRuns(shard.state().part_table())) {
    viewed_shards_.insert(shard.id());
  }
}

void LogSession::RecordActivity(const ShardLeaderPointer& shard) {
  if (!std::exchange(shard->last_activity_time(), runtime_.GetTime()) && !shard->is_released()) {
    active_shards_.emplace(shard->id(), shard);
  }
}

void LogSession::EraseInactiveShards() {
  const TimePoint min_time = runtime_.GetTime() - kActivityTimeout;
  std::erase_if(active_shards_, [min_time](const auto& entry) {
    ShardLeader& shard = *entry.second;
    if (shard.last_activity_time() < min_time && shard.control().IsPlain() && !shard.HasTries()) {
      shard.last_activity_time().reset();
    }
    return !shard.last_activity_time();
  });
}

uint64_t LogSession::Append(Record record) {
  return AppendRecord(record, std::bind_front(&LogSession::ApplyChange, this));
}

pb::Receipt LogSession::AppendOperation(Record record) {
  pb::Slot last_slot;
  std::shared_ptr<const std::string> attempt_id;
  AppendRecord(record, [&](const Change& change, const pb::Slot& slot) {
    ApplyChange(change, slot);
    last_slot = slot;
    attempt_id = open_attempt_id_;
  });
  last_slot.set_attempt_id(*attempt_id);  // The record may have filled its batch.
  pb::Receipt& receipt = *record.changes.back().header.mutable_receipt();
  new_receipt_bytes_ += receipt.GetCachedSize();
  *receipt.mutable_slot() = std::move(last_slot);
  return std::move(receipt);
}

uint64_t LogSession::AppendRecord(Record& record, LogWriter::ChangeVisitor visit) {
  DEED_CHECK(!is_busy() || std::ranges::all_of(record.changes, [this](const Change& change) {
    return CanAppend(ShardId(change.header.namespace_name()));
  }));
  runtime_.Count<"node.appends_during_planning">(is_busy() ? 1 : 0);
  writer_.BeginRecord(std::move(record.payload));
  for (Change& change : record.changes) {
    AppendChange(change, visit);
  }
  return writer_.EndRecord();
}

void LogSession::AppendChange(Change& change, LogWriter::ChangeVisitor visit) {
  if (IsVisibleChange(change.header)) {
    AddClockTimes(pool_, retention_, change.header);
  }
  if (!change.removed.empty() || change.undo != nullptr) {
    AppendRetention(change);
  }
  // S85. The lock of a try may be from an earlier term.
  if (change.header.last_index() > 0 && change.header.try_id() == 0) {
    ShardLeader& shard = *shards_.at(ShardId(change.header.namespace_name()));
    change.header.set_is_isolated(shard.gate().fence().IsIsolated(shard.state()));
  }
  if (IsVisibleChange(change.header)) {
    StartTtls(*shards_.at(ShardId(change.header.namespace_name())), change);
  }
  if (change.header.has_receipt()) {  // S33
    PlanLateReceipt(shards_.at(ShardId(change.header.namespace_name()))->state().horizon(),
                    pool_.clocks.GetMinTimeMs(), receipt_retention_ms_, change.header);
  }
  erasure_.PrepareChange(*shards_.at(ShardId(change.header.namespace_name())), min_epoch_,
                         retention_, change);
  writer_.AppendChange(change, visit);
}

// S143: a pause may have stopped this machine's clocks, so the start stays pending.
void LogSession::StartTtls(ShardLeader& shard, Change& change) {
  TtlTimers& timers = shard.ttl_timers();
  for (const PartPointer& part : change.removed) {
    timers.StopTimer(part->name());
  }
  for (PartPointer& part : change.added) {
    PartFields fields = part->GetFields();
    if (fields.ttl_ms == 0 || IsInternalName(fields.name)) {
      continue;
    }
    if (IsInternalNamespace(shard.namespace_name())) {  // It never expires there.
      if (std::exchange(fields.is_ttl_pending, false)) {
        part = SerializePart(fields);
      }
      continue;
    }
    if (change.header.is_move() || change.header.is_transfer()) {
      StartTimerOfEarlierPart(pool_, fields, std::nullopt, shard);
      continue;
    }
    timers.StartTimer(fields, runtime_.GetRawTime());
    fields.StartTtl(pool_.clocks.GetUpperBoundMs());
    fields.is_ttl_pending = true;
    part = SerializePart(fields);
  }
}

// Appends the view of a drop (S67), and the copies of the parts that views contain (S65).
void LogSession::AppendRetention(const Change& change) {
  ShardLeader& shard = *shards_.at(ShardId(change.header.namespace_name()));
  const auto append = [&](std::vector<PartPointer> parts) {
    Change addition = shard.CreateChange();
    addition.header.set_is_relocation(true);
    addition.added = std::move(parts);
    erasure_.PrepareChange(shard, min_epoch_, retention_, addition);
    writer_.AppendChange(addition, std::bind_front(&LogSession::ApplyChange, this));
  };
  const uint64_t undo_period_ms = std::max<uint64_t>(retention_.GetUndoPeriod() / 1ms,
                                                     shard.control().properties().undo_period_ms());
  if (change.undo != nullptr && undo_period_ms > 0) {
    pb::View view = CreateView(shard);
    view.set_id(change.undo->operation_id());
    if (change.undo->has_epoch()) {  // S81: the drop may precede its resolution by many rounds.
      view.set_epoch(change.undo->epoch());
    }
    view.set_lease_ms(undo_period_ms);
    pb::View::Drop& drop = *view.mutable_drop();
    *drop.mutable_prefixes() = change.undo->prefixes();
    drop.set_binds_no_name(!change.undo->binds_names());
    drop.set_position(change.header.last_index());
    drop.set_prior_time_ms(shard.state().timeline().GetLastTimeMs());
    drop.set_time_ms(GetMaxTimeMs(change.header));
    if (shard.control().IsFirstShard() && shard.control().properties().has_version() &&
        CoversPrefix(view, "")) {
      *drop.mutable_properties() = shard.control().properties();
    }
    append(CreateNewViewParts(shard.state().part_table(), std::move(view)));
  }
  if (std::vector<PartPointer> retained = shard.views().PlanRetention(change); !retained.empty()) {
    runtime_.Count<"view.retained_parts">(retained.size());
    append(std::move(retained));
  }
}

uint64_t LogSession::CreateCommitTimeMs(const std::map<std::string, NamespaceView>& views) const {
  const uint64_t clock_time_ms = retention_.CreateTimestampMs();
  uint64_t time_ms = clock_time_ms;
  for (const auto& [name, view] : views) {
    const ShardLeader& shard = *shards_.at(ShardId(GetShardName(name, view.shard_number)));
    time_ms = std::max(time_ms, shard.state().timeline().GetNextCommitTimeMs(clock_time_ms));
  }
  return time_ms;
}

pb::View LogSession::CreateView(const ShardLeader& shard) const {
  const pb::ShardMap& map = shard.control().map();
  const auto numbers = GetShardNumbers(map, GetCurrentGeneration(map));
  pb::View view;
  *view.mutable_position() = shard.state().lineage().GetPosition(shard.state().last_index());
  view.set_time_ms(pool_.clocks.GetMaxTimeMs());
  view.set_epoch(min_epoch_);
  view.set_first_shard(numbers.front());
  view.set_last_shard(numbers.back());
  return view;
}

bool LogSession::CanAppend(const ShardId& id) const {
  return large_append_phase_ != LargeAppendPhase::kAppending && !frozen_shards_.contains(id);
}

void LogSession::StartLargeAppend(std::set<ShardId> frozen,
                                  std::move_only_function<Record()> plan) {
  DEED_CHECK(!is_busy());
  large_append_phase_ = LargeAppendPhase::kPlanning;
  frozen_shards_ = std::move(frozen);
  large_append_.Spawn(RunLargeAppend(std::move(plan)));
}

Task<Status> LogSession::WaitUntilIdle(TimePoint deadline) {
  if (!co_await idle_.WaitUntil([this] { return !is_busy(); }, deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "log {} is appending a large record",
                        log().ToString());
  }
  co_return Status();
}

Task<> LogSession::RunLargeAppend(std::move_only_function<Record()> plan) {
  runtime_.Count<"node.large_appends">();
  Record record = co_await RunOnWorker(runtime_, std::move(plan));
  if (!writer_.is_ended() && !record.changes.empty()) {
    large_append_phase_ = LargeAppendPhase::kAppending;
    writer_.CloseOpenBatch();  // Its records would otherwise take effect only with this one (S5).
    writer_.BeginRecord(std::move(record.payload));
    for (Change& change : record.changes) {
      AppendChange(change, std::bind_front(&LogSession::ApplyChange, this));
      change = {};  // Frees its removed parts within this step.
      co_await Sleep(runtime_, Duration::zero());
    }
    writer_.EndRecord();
  }
  frozen_shards_.clear();
  large_append_phase_ = LargeAppendPhase::kNone;
  idle_.NotifyAll();
  // A release erases its entry.
  for (auto entry = shards_.begin(); entry != shards_.end();) {
    const ShardLeaderPointer shard = (entry++)->second;
    ReleaseIfRequested(*shard);
  }
}

void LogSession::ApplyChange(const Change& change, const pb::Slot& slot) {
  const ShardLeaderPointer& entry = shards_.at(ShardId(change.header.namespace_name()));
  if (change.header.has_receipt()) {
    incomplete_shards_.push_back(entry);
  }
  RecordActivity(entry);
  ShardLeader& shard = *entry;
  if (change.header.has_receipt() ||
      (change.header.last_index() > 0 && !change.header.is_purge())) {
    shard.RecordUse(runtime_.GetTime());
  }
  if (change.header.has_drop_list()) {
    purged_shards_.insert(shard.id());
  }
  const PartTable& table = shard.state().part_table();
  const size_t previous_bytes = table.flushable_bytes();
  shard.Apply(change, slot, writer_.effective_position());
  adopted_flushable_bytes_ = std::min(adopted_flushable_bytes_, flushable_bytes_);
  flushable_bytes_ += table.flushable_bytes() - previous_bytes;
  if (change.header.has_catalog_edit()) {
    edited_terms_.emplace(TermKey(shard.namespace_name(), shard.term()), entry);
    viewed_shards_.insert(shard.id());  // It may have former runs.
  }
  if (change.header.has_catalog_edit() || table.IsFlushDue(tuning_.catalog.flush_bytes)) {
    catalog_shards_.insert(shard.id());
  }
  if (change.header.is_relocation()) {
    shard.views().table().Apply(change, runtime_.GetTime());
    if (!shard.views().table().empty()) {
      viewed_shards_.insert(shard.id());
    }
  }
  if (!shard.state().expiry_index().entries().empty() || change.header.has_catalog_edit()) {
    expiring_shards_.insert(shard.id());
  }
  if (change_observer_) {
    change_observer_(shard, change);
  }
}

void LogSession::CompleteSlot(const pb::Slot& slot) {
  for (const ShardLeaderPointer& shard : incomplete_shards_) {
    shard->CompleteSlot(slot);
  }
  incomplete_shards_.clear();
  *std::exchange(open_attempt_id_, std::make_shared<std::string>()) = slot.attempt_id();
}

Task<Status> LogSession::ReadMissingBlocks(const ShardLeader& shard, BlockSet& blocks,
                                           TimePoint deadline) {
  Status status = co_await catalog_reader_.ReadMissingBlocks(blocks, deadline);
  if (status.code() == StatusCode::kMissingObject) {  // A successor may have replaced the run.
    runtime_.Count<"catalog.absent_runs">();
    status = co_await head_.ProveOpen(deadline);
  }
  if (status.ok() && !CanAppend(shard.id())) {
    status = co_await WaitUntilIdle(deadline);
  }
  co_return Find(shard.id()).get() == &shard
      ? status
      : MakeError(StatusCode::kUnavailable, "the leader has changed");
}

Task<pb::Reply> LogSession::Query(ShardLeaderPointer shard, const pb::Request& request,
                                  TimePoint deadline, PartPointer* shared_part) {
  shard->RecordUse(runtime_.GetTime());
  shard->control().RecordDecisions(request);
  BlockSet blocks(&GetCatalogCache());
  RecordActivity(shard);
  if (request.view_query().announces_snapshot()) {
    shard->MarkPartsShared();
  }
  if (request.has_cut() && !co_await shard->gate().ServeCut(runtime_, request.cut(), deadline)) {
    co_return MakeReply(pb::Reply::LOCK_CONFLICT);
  }
  if (large_append_phase_ == LargeAppendPhase::kAppending && frozen_shards_.contains(shard->id())) {
    const Status status = co_await WaitUntilIdle(deadline);
    if (!status.ok() || Find(shard->id()) != shard) {
      co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the leader is busy"));
    }
  }
  const pb::Request::Resolve& resolve = request.resolve();

  ShardLeader::Answer answer = shard->AnswerUnproven(request, blocks);
  for (; !blocks.is_complete(); answer = shard->AnswerUnproven(request, blocks)) {
    if (const Status status = co_await ReadMissingBlocks(*shard, blocks, deadline); !status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  auto& [reply, part, position, needs_proof] = answer;
  shard->load().RecordQuery(request, reply);
  if (const pb::Request::List& list = request.list(); reply.listing().has_scan_end()) {  // S263
    shard->catalog_work().removed_ranges.AddName(
        std::max({list.prefix(), list.start_after(), list.scan_after(),
                  std::string(GetFirstVisibleName(""))}));
    catalog_shards_.insert(shard->id());
  }
  if (request.cut().is_for_publication() && request.cut().round() == pb::CutRequest::VERIFY) {
    shard->gate().published_index() = shard->state().last_index();
  }
  // S43: a reader of the store sees the records of different logs in the order of their effect.
  if (request.cut().round() == pb::CutRequest::COLLECT) {
    const Status status = co_await writer_.WaitUntilEffective(position, deadline);
    co_return status.ok() ? std::move(reply) : MakeErrorReply(status);
  }
  if (!needs_proof || shard->IsProvenPage(request, reply)) {
    co_return std::move(reply);
  }
  if (part != nullptr && reply.has_removal_slot()) {
    runtime_.Count<"node.recent_removals_read">();
    reply.clear_removal_slot();
  }
  if (part != nullptr && resolve.has_max_part_bytes() &&
      GetPlainBytes(*part) > resolve.max_part_bytes()) {
    reply.set_oversized_part_bytes(GetPlainBytes(*part));
    co_return reply;
  }

  Status status;
  if (shard->AcceptMinPosition(request, writer_.effective_position(), reply)) {
    runtime_.Count<"node.reads_without_proof">();
  } else {
    status = co_await head_.ProveOpen(deadline);
  }
  if (status.ok()) {
    status = co_await writer_.WaitUntilEffective(position, deadline);
  }
  if (status.ok()) {
    shard->RecordProof(reply);
  }
  if (status.ok() && shared_part != nullptr) {
    *shared_part = std::move(part);
  } else if (status.ok() && part != nullptr) {
    *reply.add_parts() = part->Decode();
  }
  co_return status.ok() ? std::move(reply) : MakeErrorReply(status);
}

uint64_t LogSession::GetOutcomePosition(const ShardLeader& shard, const pb::Reply& reply) const {
  // S14: both replies depend on the horizon, whose record may be unproven.
  if (reply.code() == pb::Reply::BELOW_HORIZON ||
      (reply.code() == pb::Reply::OK && !reply.receipt().has_slot())) {
    return shard.appended_position();
  }
  const pb::Slot& slot = reply.receipt().slot();
  return slot.log_id() == log().value ? slot.sequence() + 1 : 0;
}

void LogSession::RequestRelease(ShardLeader& shard, std::string successor_address) {
  if (Find(shard.id()).get() == &shard) {
    shard.RequestRelease(std::move(successor_address));
    ReleaseIfRequested(shard);
  }
}

Task<Status> LogSession::Release(ShardLeaderPointer shard, TimePoint deadline,
                                 std::string successor_address) {
  RequestRelease(*shard, std::move(successor_address));
  if (!co_await released_.WaitUntil([&] { return shard->is_released() || !IsServing(); },
                                    deadline) ||
      !shard->is_released()) {
    co_return MakeError(StatusCode::kUnavailable, "log {} has not released the namespace",
                        log().ToString());
  }
  co_return co_await writer_.WaitUntilEffective(shard->appended_position(), deadline);
}

bool LogSession::HasReleased(const ShardId& id, uint64_t term) const {
  const pb::Route* successor = FindSuccessor(id);
  return successor != nullptr && successor->term() > term;
}

const pb::Route* LogSession::FindSuccessor(const ShardId& id) const {
  const auto entry = successors_.find(id);
  return entry == successors_.end() ? nullptr : &entry->second;
}

void LogSession::ForgetRelease(const ShardLeader& shard) {
  erasure_.ForgetTerm(shard);
  forgotten_release_position_ = std::max(forgotten_release_position_, shard.appended_position());
  if (!HasReleased(shard.id(), shard.term() + 1)) {
    successors_.erase(shard.id());
  }
}

Duration LogSession::GetStallDuration() const {
  return std::max(writer_.GetStallDuration(), head_.GetStallDuration());
}

Epoch LogSession::LimitEpoch(Epoch epoch) const {
  return active_pins_.empty() ? epoch : std::min(epoch, *active_pins_.begin());
}

void LogSession::RaiseMinEpoch(Epoch epoch) {
  DEED_CHECK(epoch >= min_epoch_);
  min_epoch_ = epoch;
}

std::vector<ShardLeaderPointer> LogSession::TakeAdoptedTerms() {
  first_adoption_time_ = kNoDeadline;
  return std::exchange(adopted_terms_, {});
}

bool LogSession::HandleHeadRequest(const pb::NamespaceTerm& request) {
  const ShardLeaderPointer shard = Find(ShardId(request.namespace_name()));
  const bool is_led = shard != nullptr && shard->term() == request.term();
  if (is_led && deferred_terms_.emplace(request.namespace_name(), request.term()).second) {
    deferred_releases_.Spawn(ReleaseIfStillRequested(shard));
  }
  return is_led;
}

// The requester seals a log that stands still, so only an advancing log can afford the delay.
Task<> LogSession::ReleaseIfStillRequested(ShardLeaderPointer shard) {
  const TimePoint start_time = runtime_.GetTime();
  const auto get_wait_end = [&] {
    const bool is_settled = shard->last_peer_request_time() > start_time - tuning_.release_delay &&
                            shard->adoption_time() < start_time - 2 * tuning_.release_delay;
    return std::min(start_time + tuning_.release_delay / (is_settled ? 1 : 8),
                    writer_.last_send_time() + 2 * pool_.control_writes.latency.median());
  };
  do {
    co_await SleepUntil(get_wait_end());
    // After a pause, the queued requests show that the log is busy.
    co_await Sleep(runtime_, kMinReleaseDelay);
  } while (runtime_.GetTime() < get_wait_end());
  deferred_terms_.erase({shard->namespace_name(), shard->term()});
  const auto& requests = head_.value().release_requests();
  const auto request = std::ranges::find_if(requests, [&](const pb::NamespaceTerm& entry) {
    return entry.term() == shard->term() && entry.namespace_name() == shard->namespace_name();
  });
  if (request == requests.end()) {
    runtime_.Count<"node.release_requests_dismissed">();
  } else if (!shard->is_released() && !shard->is_release_requested()) {
    GetLogger().warn(
        "releasing namespace {} to a node that got no answer from this node; if this "
        "repeats, check peer-listen, peer-advertise and the firewall",
        QuoteText(shard->namespace_name()));
    RequestRelease(*shard, request->successor_address());
  }
}

void LogSession::ReleaseIfRequested(ShardLeader& shard) {
  if (!shard.is_release_requested() || is_busy()) {
    return;
  }
  if (IsServing()) {
    runtime_.Count<"node.releases">();
    Change release = shard.CreateChange();
    release.header.set_is_release(true);
    Append({.changes = {std::move(release)}});
    // S10: the leader stops serving when it appends the release.
    pb::Route& successor = successors_[shard.id()];
    successor.set_address(shard.successor_address());
    successor.set_term(shard.term() + 1);
    if (release_observer_ && !successor.address().empty()) {
      release_observer_(shard.id(), shard.term());
    } else if (release_observer_) {
      deferred_releases_.Spawn(
          ReportLingeringRelease(runtime_, *this, release_observer_, shard.id(), shard.term()));
    }
    flushable_bytes_ -= shard.state().part_table().flushable_bytes();
    active_shards_.erase(shard.id());
    shards_.erase(shard.id());
  }
  released_.NotifyAll();
}

}  // namespace deed
