#include "routing/writes/operation_preparation.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/drop_history.h"
#include "catalog/key_locks.h"
#include "format/shard_name.h"
#include "routing/writes/snapshot_sources.h"
#include "runtime/combinators.h"
#include "sharding/stated_sequences.h"

namespace deed {
namespace {

// Returns true if the mutation copies a source that is not read yet, and that the planner cannot
// find among the bound parts of the locked namespaces.
bool HasUnreadSource(const Preparation& preparation, int mutation_index) {
  const pb::Mutation& mutation = preparation.operation.mutations(mutation_index);
  return IsCopy(mutation) && !preparation.input.copied_parts.contains(mutation_index) &&
         (mutation.has_source_version() ||
          !preparation.locked_names.contains(mutation.source_namespace()));
}

bool IsCurrentSource(const pb::Mutation& mutation) {
  return !mutation.source_namespace().empty() && !mutation.has_source_version();
}

// S100: two reads of sources show different instants, between which a part can move from one source
// to the other. Only a sole source, and a version, which never changes, need no lock.
bool HasSeveralSources(const pb::Operation& operation) {
  std::set<std::pair<std::string_view, std::string_view>> sources;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (IsCurrentSource(mutation)) {
      sources.emplace(mutation.source_namespace(), mutation.source_name());
    }
  }
  return sources.size() > 1;
}

bool IsSnapshot(const pb::Mutation& mutation) { return mutation.type() == pb::Mutation::SNAPSHOT; }

// The source's block, the part, its copy and the record are in memory together. The factors are
// measured; see journal/bugs/snapshot_exceeds_memory_limit.md.
constexpr uint64_t kSnapshotCopyCount = 4;

uint64_t EstimateSnapshotBytes(const SerializedPart& part) {
  constexpr uint64_t kBytesPerPart = 400;
  return kSnapshotCopyCount * part.bytes().size() + kBytesPerPart;
}

// A rename also repeats the manifest that it removes. See
// journal/bugs/renames_of_wide_parts_exceed_memory_limit.md.
constexpr uint64_t kSourceCopyCount = 5;
// The blocks also have other parts, so they may take this greater share of the memory.
constexpr uint64_t kBlockShareDivisor = 3;
// A block has at least one manifest, and few are larger than this.
constexpr uint64_t kExpectedMaxBlockBytes = uint64_t{4} << 20;
// An operation that reads more than this share of its limit does so only after the earlier ones.
constexpr uint64_t kUnqueuedShareDivisor = 16;

// Of the clones of a restore, which divides a refused transaction. The target's leader may have the
// least memory-limit, and also retains each dropped part that a clone replaces.
constexpr uint64_t kMaxRestoredBytes = uint64_t{4} << 20;
constexpr size_t kSampledSourceCount = 16;
constexpr size_t kMaxSourceReadCount = 256;
constexpr uint64_t kMaxSourceBytesInFlight = uint64_t{4} << 20;

// Returns true if the size of its manifests is limited, and known only once they are read.
bool HasUnmeasuredSources(const Preparation& preparation) {
  const auto has_source_part = [](const pb::Mutation& mutation) {
    return mutation.type() == pb::Mutation::REMOVE || mutation.type() == pb::Mutation::RENAME ||
           mutation.type() == pb::Mutation::CLONE || mutation.type() == pb::Mutation::CONCATENATE;
  };
  const auto& mutations = preparation.operation.mutations();
  return preparation.session->tuning().limits_source_manifests &&
         std::ranges::any_of(mutations, has_source_part) &&
         std::ranges::none_of(mutations, IsSnapshot);
}

bool MayKeepReadBytes(const Preparation& preparation, uint64_t size_bytes, uint64_t max_bytes) {
  return size_bytes <= (preparation.is_queued() ? max_bytes : max_bytes / kUnqueuedShareDivisor);
}

void AddSnapshotSource(const NamespaceReader::AllParts& source, int mutation_index,
                       Preparation& preparation) {
  preparation.input.copied_parts[mutation_index] = source.parts;
  if (!source.exists) {
    preparation.input.absent_sources.insert(
        preparation.operation.mutations(mutation_index).source_namespace());
  }
}

bool IsUndoableDrop(const pb::Mutation& mutation) {
  return IsDrop(mutation) && !mutation.is_permanent();
}

}  // namespace

Preparation::Preparation(SessionPointer session, const pb::Request& request)
    : session(std::move(session)),
      operation(request.execute()),
      home_id(request.namespace_name()),
      locked_names(GetMutatedNamespaces(operation)) {
  ResetBlocks();
  input.home = GetNamespaceOfShard(request.namespace_name());
  input.max_parts_per_change = this->session->tuning().max_parts_per_change;
  input.max_resolved_bytes = this->session->tuning().max_resolved_bytes;
  const LeaderTuning& tuning = this->session->tuning();
  if (tuning.max_snapshot_memory_bytes == UINT64_MAX && tuning.max_shard_count == SIZE_MAX) {
    return;
  }
  if (tuning.limits_source_manifests) {
    input.max_source_bytes = tuning.max_snapshot_memory_bytes / kSourceCopyCount;
  }
  needs_memory =
      locked_names.size() > 1 ||
      std::ranges::any_of(operation.mutations(), [](const pb::Mutation& mutation) {
        return IsSnapshot(mutation) || mutation.has_properties() || IsUndoableDrop(mutation);
      });
}

void Preparation::ResetBlocks() {
  *input.blocks = BlockSet(&session->GetCatalogCache());
  if (HasUnmeasuredSources(*this)) {
    const uint64_t max_bytes = session->tuning().max_snapshot_memory_bytes;
    input.blocks->LimitMemory(1 + max_bytes / kExpectedMaxBlockBytes,
                              max_bytes / kUnqueuedShareDivisor);
  }
}

Preparation::~Preparation() {
  ReleaseHeldLocks();
  if (pin_) {
    session->RemovePin(*pin_);
  }
  if (queue_ != nullptr) {
    queue_->erase(queue_entry_);
  }
}

SnapshotQueue::iterator Preparation::JoinQueue(std::shared_ptr<SnapshotQueue> queue,
                                               uint64_t size_bytes) {
  DEED_CHECK(queue_ == nullptr);
  queue_ = std::move(queue);
  return queue_entry_ = queue_->insert(queue_->end(), size_bytes);
}

void Preparation::ReleaseHeldLocks() {
  for (const ShardLeaderPointer& shard : std::exchange(held_shards, {})) {
    shard->control().locks().Erase(held_lock_id);
    shard->gate().NotifyChange();
  }
}

void Preparation::Pin(Epoch epoch) {
  if (!pin_) {
    session->AddPin(pin_.emplace(epoch));
  }
}

Preparation::Need Preparation::CollectNamespaces(TimePoint now) {
  input.namespaces.clear();
  if (!input.blocks->is_complete()) {
    return Need::kBlocks;
  }
  if (needs_memory) {
    return Need::kMemory;
  }
  if (input.exceeds_memory_limit) {  // Like an abort, this refusal needs no lock.
    AddView(input.home, session->Find(home_id));
    return Need::kNothing;
  }
  Need need = MayDeleteNamespace(operation) ? Need::kIntents : Need::kNothing;
  for (auto name = locked_names.begin(); name != locked_names.end() && need == Need::kNothing;) {
    need = CollectLockedNamespace(*name++, now);
  }
  for (int index = 0; index < operation.mutations_size() && need == Need::kNothing; ++index) {
    if (!HasUnreadSource(*this, index)) {
      continue;
    }
    const std::string& name = operation.mutations(index).source_namespace();
    if (const ShardLeaderPointer shard = session->Find(ShardId(name));
        shard != nullptr && shard->control().IsPlain() &&
        !operation.mutations(index).has_source_version()) {
      AddView(name, shard);
      if (operation.mutations(index).type() == pb::Mutation::SNAPSHOT) {
        shard->MarkPartsShared();
      }
    } else {
      need = Need::kCopiedParts;
    }
  }
  if (need != Need::kNothing) {
    input.namespaces.clear();
  } else if (operation.mutations().empty()) {
    AddView(input.home, session->Find(home_id));
  }
  return need;
}

Preparation::Need Preparation::CollectLockedNamespace(const std::string& name, TimePoint now) {
  const ShardLeaderPointer shard = session->Find(name == input.home ? home_id : ShardId(name));
  if (shard == nullptr) {
    return Need::kIntents;
  }
  // S144: the markers of deleted namespaces change only under the locks of a try.
  if (shard->control().properties().is_deleted() &&
      GetNamespacesWithNewProperties(operation).contains(name)) {
    return Need::kIntents;
  }
  // A repair requires a marker in order to make the try remove it; see RepairDeletionMarkers.
  if (name == kDeletionNamespace && !GetNamespacesWithNewProperties(operation).empty()) {
    return Need::kIntents;
  }
  const bool is_across_namespaces = UsesSeveralNamespaces(operation);
  NamespaceFence& fence = shard->gate().fence();
  bool is_blocked = shard->gate().IsPaused(now) || (is_across_namespaces && fence.IsActive(now));
  if (ShardControl& control = shard->control(); !control.IsPlain()) {
    const pb::ShardRequest::Lock lock = GetNamespaceLock(operation, name);
    if (!control.OwnsScope(lock.scope())) {
      return Need::kIntents;
    }
    if (!control.IsSoleShard() && StatesSequence(operation, name) &&
        !StatesOnlyRemovedSequences(operation, name, shard->state().part_table(), *input.blocks)) {
      return input.blocks->is_complete() ? Need::kIntents : Need::kBlocks;
    }
    const auto is_blocking = [this](const LockTable::Lock& other) {
      return other.state != LockTable::State::kQueued && other.intent.try_id() != held_lock_id;
    };
    const bool is_locked = control.locks().FindOverlap(lock.scope(), is_blocking) != nullptr;
    // Locks within a prefix, and shared ones, may overlap without end. Only a try can queue.
    if (is_locked && (!lock.scope().prefixes().empty() ||
                      control.locks().FindWriter(lock.scope(), is_blocking) == nullptr)) {
      return Need::kIntents;
    }
    // So may the exclusive locks on a key.
    if (BindsLockedKey(operation, name, control.shard_key_delimiter(), control.locks())) {
      return Need::kIntents;
    }
    is_blocked =
        is_blocked || is_locked ||
        control.key_reservations().QueueOperation(operation, name, control.shard_key_delimiter());
  }
  if (is_blocked) {
    blocking_shard = shard;
    return Need::kUnlock;
  }
  if (is_across_namespaces) {  // S85
    fence.RecordTransaction();
  }
  AddView(name, shard);
  return Need::kNothing;
}

void Preparation::AddView(const std::string& name, const ShardLeaderPointer& shard) {
  const bool violates_drop_fence =
      name == operation.drop_fence().namespace_name() &&
      ViolatesDropFence(operation.drop_fence(), shard->control().number(),
                        shard->state().timeline().message(),
                        GetNamespaceLock(operation, name).scope());
  input.namespaces.try_emplace(
      name, shard->term(), session->log(), shard->state().part_table(), shard->state().last_index(),
      shard->control().number(), shard->control().reserved_index(), violates_drop_fence,
      shard->control().shared_properties(), !shard->control().IsSoleShard());
}

Task<Status> OperationPreparer::Satisfy(Preparation& preparation, Preparation::Need need,
                                        const PeerRequest& request, TimePoint deadline) {
  if (need == Preparation::Need::kBlocks) {
    co_return co_await ReadBlocks(preparation, deadline);
  }
  if (need == Preparation::Need::kUnlock) {
    preparation.ReleaseHeldLocks();
    co_return co_await WaitForUnlock(std::move(preparation.blocking_shard), deadline);
  }
  if (need == Preparation::Need::kMemory) {  // The operation holds no lock yet.
    preparation.needs_memory = false;
    DEED_CO_RETURN_IF_ERROR(co_await ReserveShardState(preparation, deadline));
    DEED_CO_RETURN_IF_ERROR(co_await ReserveProperties(preparation, deadline));
    co_return co_await ReserveSnapshots(preparation, deadline);
  }
  ShardLeaderPointer home = preparation.session->Find(preparation.home_id);
  DEED_CO_RETURN_IF_ERROR(co_await ReadSeveralSnapshots(preparation, home, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await SelectLockedSources(preparation, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await ReadCopiedParts(preparation, deadline));
  if (preparation.input.exceeds_memory_limit ||
      (need == Preparation::Need::kCopiedParts && preparation.ignored_sources.empty())) {
    co_return Status();
  }
  preparation.ReleaseHeldLocks();
  preparation.transaction =
      std::make_unique<DistributedTransaction>(commit_, preparation.session, std::move(home));
  DEED_CO_RETURN_IF_ERROR(co_await preparation.transaction->Prepare(
      request, preparation.locked_names, std::move(preparation.input), preparation.pin(),
      deadline));
  co_return co_await ConfirmAbsence(preparation.ignored_sources, deadline);
}

Task<Status> OperationPreparer::WaitForUnlock(ShardLeaderPointer shard, TimePoint deadline) {
  runtime_.Count<"shard.waits_for_unlock">();
  co_await shard->gate().WaitForChange(runtime_.GetTime(), deadline);
  co_return runtime_.GetTime() < deadline
      ? Status()
      : MakeError(StatusCode::kUnavailable, "timeout while another transaction locks names in {}",
                  QuoteText(FormatShardName(shard->namespace_name())));
}

Task<Status> OperationPreparer::ReadBlocks(Preparation& preparation, TimePoint deadline) {
  LogSession& session = *preparation.session;
  const ShardLeaderPointer shard = session.Find(preparation.home_id);
  DEED_CO_RETURN_IF_ERROR(
      co_await session.ReadMissingBlocks(*shard, *preparation.input.blocks, deadline));
  const uint64_t size_bytes = preparation.input.blocks->pinned_memory_bytes();
  const uint64_t max_bytes = session.tuning().max_snapshot_memory_bytes / kBlockShareDivisor;
  if (!HasUnmeasuredSources(preparation) || MayKeepReadBytes(preparation, size_bytes, max_bytes)) {
    co_return Status();
  }
  preparation.ResetBlocks();
  co_return co_await HandleLargeRead(preparation, size_bytes, max_bytes, deadline);
}

// The total is still unknown, so the operation takes a share with which it runs alone.
Task<Status> OperationPreparer::HandleLargeRead(Preparation& preparation, uint64_t size_bytes,
                                                uint64_t max_bytes, TimePoint deadline) {
  if (size_bytes > max_bytes) {
    preparation.input.exceeds_memory_limit = true;
    co_return Status();
  }
  co_return co_await WaitInQueue(
      preparation, preparation.session->tuning().max_snapshot_memory_bytes / 4 * 3, deadline);
}

Task<Status> OperationPreparer::ReserveShardState(const Preparation& preparation,
                                                  TimePoint deadline) {
  for (const std::string& name : preparation.locked_names) {
    DEED_CO_RETURN_IF_ERROR(co_await commit_.caller.WaitForSpace(ShardId(name), deadline));
  }
  if (std::ranges::none_of(preparation.operation.mutations(), IsUndoableDrop)) {
    co_return Status();
  }
  // A waiting drop uses its shards. Their eviction would admit it, and it would load them again.
  Status status;
  do {
    for (const std::string& name : preparation.locked_names) {
      if (const ShardLeaderPointer shard = preparation.session->Find(ShardId(name))) {
        shard->RecordUse(runtime_.GetTime());
      }
    }
    status = co_await commit_.caller.shard_budget().WaitForDropSpace(
        preparation.session, std::min(deadline, runtime_.GetTime() + 1s));
  } while (!status.ok() && runtime_.GetTime() < deadline);
  co_return status;
}

// The home is charged for all, until the unloader counts each shard's own properties.
Task<Status> OperationPreparer::ReserveProperties(Preparation& preparation, TimePoint deadline) {
  uint64_t size_bytes = 0;
  for (const pb::Mutation& mutation : preparation.operation.mutations()) {
    size_bytes += mutation.properties().ByteSizeLong();
  }
  if (woken_shards_.CountsProperties(size_bytes)) {
    DEED_CO_RETURN_IF_ERROR(co_await woken_shards_.WaitForSpace(deadline));
    woken_shards_.RecordProperties(preparation.session->Find(preparation.home_id), size_bytes);
  }
  co_return Status();
}

Task<Status> OperationPreparer::ReserveSnapshots(Preparation& preparation, TimePoint deadline) {
  const uint64_t max_bytes = preparation.session->tuning().max_snapshot_memory_bytes;
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                           co_await MeasureSnapshots(preparation, deadline));
  preparation.input.exceeds_memory_limit = size_bytes > max_bytes;
  if (size_bytes == 0 || size_bytes > max_bytes) {
    co_return Status();
  }
  co_return co_await WaitInQueue(preparation, size_bytes, deadline);
}

// The parts of an earlier copy take memory until they are flushed.
Task<Status> OperationPreparer::WaitInQueue(Preparation& preparation, uint64_t size_bytes,
                                            TimePoint deadline) {
  LogSession& session = *preparation.session;
  const uint64_t max_bytes = session.tuning().max_snapshot_memory_bytes;
  const auto entry = preparation.JoinQueue(snapshot_queue_, size_bytes);
  const auto get_needed_bytes = [&] {
    const uint64_t resident_bytes = session.flushable_bytes();
    const uint64_t excess_bytes =
        resident_bytes - std::min(resident_bytes, session.tuning().catalog.max_resident_bytes);
    return std::accumulate(snapshot_queue_->begin(), std::next(entry),
                           kSnapshotCopyCount * excess_bytes);
  };
  while (get_needed_bytes() > max_bytes) {
    if (!(co_await session.WaitForFlush(deadline)).ok()) {
      co_return MakeError(StatusCode::kOverloaded,
                          "timeout while a transaction waits for {} of the {} bytes that the "
                          "memory-limit permits for all copied manifests",
                          size_bytes, max_bytes);
    }
  }
  co_return Status();
}

// The runs are compressed, so only a scan shows the size of their manifests. It ends above the
// limit.
Task<Result<uint64_t>> OperationPreparer::MeasureSnapshots(const Preparation& preparation,
                                                           TimePoint deadline) {
  const uint64_t max_bytes = preparation.session->tuning().max_snapshot_memory_bytes;
  uint64_t size_bytes = 0;
  const auto add_parts = [&](std::vector<PartPointer> parts) -> Task<Status> {
    for (const PartPointer& part : parts) {
      size_bytes += EstimateSnapshotBytes(*part);
    }
    co_return size_bytes > max_bytes ? Status(StatusCode::kTooLarge, "the scan has ended")
                                     : Status();
  };
  for (const pb::Mutation& mutation : preparation.operation.mutations()) {
    if (IsSnapshot(mutation) && size_bytes <= max_bytes) {
      const Status status =
          co_await reader_.ScanRecentParts(mutation.source_namespace(), add_parts, deadline);
      DEED_CO_RETURN_IF_ERROR(size_bytes > max_bytes ? Status() : status);
    }
  }
  co_return size_bytes;
}

// A lock would create an absent namespace, so such a source counts as empty without one.
Task<Status> OperationPreparer::SelectLockedSources(Preparation& preparation, TimePoint deadline) {
  const pb::Operation& operation = preparation.operation;
  std::map<std::string, std::vector<int>> mutation_indexes;  // By source namespace.
  for (int index = 0; index < operation.mutations_size(); ++index) {
    if (const pb::Mutation& mutation = operation.mutations(index);
        HasUnreadSource(preparation, index) && !mutation.has_source_version()) {
      mutation_indexes[mutation.source_namespace()].push_back(index);
    }
  }
  if (mutation_indexes.empty() || !HasSeveralSources(operation)) {
    co_return Status();
  }
  auto next_source = mutation_indexes.begin();
  const auto select = [&](size_t /*index*/) -> Task<Status> {
    const auto& [name, indexes] = *next_source++;
    DEED_CO_ASSIGN_OR_RETURN(const bool has_binding, co_await reader_.HasBinding(name, deadline));
    if (has_binding) {
      preparation.locked_names.insert(name);
      co_return Status();
    }
    for (const int index : indexes) {
      preparation.input.copied_parts.try_emplace(index);
    }
    preparation.input.absent_sources.insert(name);
    if (std::ranges::all_of(
            indexes, [&](int index) { return operation.mutations(index).ignore_missing(); })) {
      preparation.ignored_sources.push_back(name);
    }
    co_return Status();
  };
  co_return co_await RunInParallel(runtime_, mutation_indexes.size(), 256, select);
}

// S100. No binding is ever deleted. So a namespace that has none after the other sources were
// locked was absent while they had their locked state, and no part has moved from them into it.
Task<Status> OperationPreparer::ConfirmAbsence(const std::vector<std::string>& namespace_names,
                                               TimePoint deadline) {
  const auto confirm = [&](size_t index) -> Task<Status> {
    const std::string& name = namespace_names[index];
    DEED_CO_ASSIGN_OR_RETURN(const bool has_binding, co_await reader_.HasBinding(name, deadline));
    runtime_.Count<"node.sources_created_during_copy">(has_binding ? 1 : 0);
    co_return has_binding
        ? MakeError(StatusCode::kUnavailable,
                    "source namespace {} was created during the transaction", QuoteText(name))
        : Status();
  };
  co_return co_await RunInParallel(runtime_, namespace_names.size(), 256, confirm);
}

Task<Status> OperationPreparer::ReadCopiedParts(Preparation& preparation, TimePoint deadline) {
  const pb::Operation& operation = preparation.operation;
  std::vector<int> indexes;
  // Mutations with one source share one read, so that its manifests are in memory only once.
  std::map<std::tuple<std::string_view, std::string_view, std::string_view>, int> first_indexes;
  std::vector<std::pair<int, int>> repeated_indexes;
  for (int index = 0; index < operation.mutations_size(); ++index) {
    if (const pb::Mutation& mutation = operation.mutations(index);
        HasUnreadSource(preparation, index)) {
      const auto [first, is_new] = first_indexes.try_emplace(
          {mutation.source_namespace(), mutation.source_name(), mutation.source_version()}, index);
      if (is_new) {
        indexes.push_back(index);
      } else {
        repeated_indexes.emplace_back(index, first->second);
      }
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReadSources(preparation, indexes, deadline));
  auto& copied_parts = preparation.input.copied_parts;
  for (const auto& [index, first_index] : repeated_indexes) {
    if (copied_parts.contains(first_index)) {
      copied_parts[index] = copied_parts.at(first_index);
    }
  }
  co_return Status();
}

Task<Status> OperationPreparer::ReadSources(Preparation& preparation,
                                            const std::vector<int>& indexes, TimePoint deadline) {
  PlannerInput& input = preparation.input;
  const auto is_clone = [&](int index) {
    return preparation.operation.mutations(index).type() == pb::Mutation::CLONE;
  };
  const bool is_limited = HasUnmeasuredSources(preparation);
  const bool is_divisible = preparation.operation.has_drop_fence() && indexes.size() > 1;
  const uint64_t max_bytes = is_limited ? input.max_source_bytes : UINT64_MAX;
  while (!input.exceeds_memory_limit) {
    uint64_t size_bytes = 0;
    const auto exceeds_restore_limit = [&] {
      return is_divisible && size_bytes > kMaxRestoredBytes;
    };
    const auto may_keep = [&] {
      return !exceeds_restore_limit() && MayKeepReadBytes(preparation, size_bytes, max_bytes);
    };
    size_t read_count = 0;
    const auto read_source = [&](size_t /*position*/) -> Task<Status> {
      const int index = indexes[read_count++];
      DEED_CO_RETURN_IF_ERROR(co_await ReadSource(preparation, index, deadline));
      if (is_clone(index) && !input.copied_parts.at(index).empty()) {
        size_bytes += input.copied_parts.at(index).front()->bytes().size();
      }
      co_return may_keep() ? Status() : Status(StatusCode::kTooLarge, "the reads have ended");
    };
    // Each read pins a block in its source's leader, so a sample sets the concurrency of the
    // others.
    const size_t sample_count =
        is_limited || is_divisible ? std::min(indexes.size(), kSampledSourceCount) : 0;
    Status status =
        co_await RunInParallel(runtime_, sample_count, kSampledSourceCount, read_source);
    if (status.ok()) {
      const size_t concurrency =
          size_bytes == 0 ? kMaxSourceReadCount
                          : std::clamp<size_t>(kMaxSourceBytesInFlight * sample_count / size_bytes,
                                               1, kMaxSourceReadCount);
      status =
          co_await RunInParallel(runtime_, indexes.size() - sample_count, concurrency, read_source);
    }
    if (may_keep()) {
      co_return status;
    }
    for (const int index : indexes) {
      input.copied_parts.erase(index);
    }
    DEED_CO_RETURN_IF_ERROR(co_await HandleLargeRead(
        preparation, size_bytes, exceeds_restore_limit() ? kMaxRestoredBytes : max_bytes,
        deadline));
  }
  co_return Status();
}

Task<Status> OperationPreparer::ReadSource(Preparation& preparation, int mutation_index,
                                           TimePoint deadline) {
  runtime_.Count<"node.remote_copy_sources">();
  preparation.Pin(commit_.epochs.epoch());  // S17d: the read follows the pin.
  const pb::Mutation& mutation = preparation.operation.mutations(mutation_index);
  if (mutation.type() == pb::Mutation::CLONE) {
    DEED_CO_ASSIGN_OR_RETURN(
        PartPointer part,
        co_await shards_.ResolveReferenced(
            mutation.source_namespace(), mutation.source_name(),
            mutation.has_source_version() ? std::optional(mutation.source_version()) : std::nullopt,
            deadline));
    std::vector<PartPointer>& parts = preparation.input.copied_parts[mutation_index];
    if (part != nullptr) {
      parts.push_back(std::move(part));
    }
    co_return Status();
  }
  TaskScope scope(runtime_);
  AnnounceSnapshot(reader_, mutation.source_namespace(), scope, deadline);
  DEED_CO_ASSIGN_OR_RETURN(NamespaceReader::LoadedTable table,
                           co_await reader_.LoadTable(mutation.source_namespace(), deadline));
  DEED_CO_ASSIGN_OR_RETURN(NamespaceReader::AllParts source,
                           co_await reader_.ReadAllParts(std::move(table), deadline));
  if (source.needs_lock) {
    runtime_.Count<"shard.locked_snapshot_sources">();
    preparation.locked_names.insert(mutation.source_namespace());
  } else {
    AddSnapshotSource(source, mutation_index, preparation);
  }
  co_return Status();
}

// S100. If this reads nothing, the sources are locked until the commit instead.
Task<Status> OperationPreparer::ReadSeveralSnapshots(Preparation& preparation,
                                                     ShardLeaderPointer home, TimePoint deadline) {
  const pb::Operation& operation = preparation.operation;
  std::set<std::string> names;
  std::vector<int> indexes;
  for (int index = 0; index < operation.mutations_size(); ++index) {
    const pb::Mutation& mutation = operation.mutations(index);
    if (!IsCurrentSource(mutation)) {
      continue;
    }
    if (!IsSnapshot(mutation) || !HasUnreadSource(preparation, index)) {
      co_return Status();
    }
    names.insert(mutation.source_namespace());
    indexes.push_back(index);
  }
  if (!HasSeveralSources(operation)) {
    co_return Status();
  }
  preparation.ReleaseHeldLocks();
  preparation.Pin(commit_.epochs.epoch());  // S17d: the reads follow the pin.
  CommitTry commit_try(commit_, preparation.session, std::move(home));
  DEED_CO_ASSIGN_OR_RETURN(
      const SnapshotSources sources,
      co_await ReadSnapshotSources(runtime_, reader_, commit_try, std::move(names), deadline));
  if (!sources.empty()) {
    for (const int index : indexes) {
      AddSnapshotSource(sources.at(operation.mutations(index).source_namespace()), index,
                        preparation);
    }
  }
  co_return Status();
}

}  // namespace deed
