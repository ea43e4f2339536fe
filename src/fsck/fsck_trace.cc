#include "fsck/fsck_trace.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "fsck/fsck_catalog.h"
#include "fsck/move_follower.h"
#include "fsck/placement_check.h"
#include "fsck/shard_group.h"
#include "fsck/traced_transfers.h"
#include "gc/index_root.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "pool/unloaded_directory.h"
#include "replica/hidden_parts.h"
#include "replica/replica_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentNamespaceCount = 16;
constexpr size_t kConcurrentShardCount = 4;
constexpr size_t kConcurrentLogCount = 16;
constexpr size_t kConcurrentReadsPerLog = 16;
constexpr size_t kMaxTransferredNamespaceCount = 32;

class Tracer {
 public:
  Tracer(FsckContext& context, const Cut& cut, TracedCounts& counts)
      : context_(context), pool_(context.pool), cut_(cut), counts_(counts) {
    for (const auto& [log, entry] : cut) {
      logs_.insert(log);
    }
  }

  Task<Result<TraceSummary>> Run() {
    if (progress_.phase() == pb::FsckCheckpoint::NAMESPACES) {
      DEED_CO_RETURN_IF_ERROR(co_await VisitLogs("finding namespaces in logs", &Tracer::FindTerms));
      DEED_CO_RETURN_IF_ERROR(co_await ListNamespaces());
      DEED_CO_RETURN_IF_ERROR(co_await FindUnloadedNamespaces());
    }
    for (const pb::FsckCheckpoint::Namespace& traced : progress_.namespaces()) {
      RecordNamespace(traced);
    }
    if (progress_.phase() == pb::FsckCheckpoint::NAMESPACES) {
      DEED_CO_RETURN_IF_ERROR(co_await TraceNamespaces());
      progress_.set_phase(pb::FsckCheckpoint::LOGS);
    }
    if (progress_.phase() == pb::FsckCheckpoint::LOGS) {
      DEED_CO_RETURN_IF_ERROR(co_await VisitLogs("tracing logs", &Tracer::TraceLogOnce));
      if (summary_.IsComplete()) {
        DEED_CO_RETURN_IF_ERROR(co_await CheckTracedTransfers(context_, progress_));
      }
      progress_.set_phase(pb::FsckCheckpoint::MERGE);
    }
    co_return std::move(summary_);
  }

 private:
  struct Namespace {
    uint64_t logged_term = 0;    // The newest term that a log showed before the trace.
    LogId log;                   // Of that term.
    uint64_t unloaded_term = 0;  // Of its entry in the directory.
    bool is_traced = false;
    // The traced state includes all earlier terms, and `traced_term` below `traced_position`.
    uint64_t traced_term = 0;
    uint64_t traced_position = 0;
    std::vector<pb::FsckCheckpoint::Namespace::NameRange> earlier_ranges = {};
  };
  using NameGroup = std::pair<LogId, std::vector<std::string>>;  // The names are of shards.
  using LogVisitor = Task<Status> (Tracer::*)(LogId, const pb::LogCut&, const LogView&);

  // Visits each known or registered log that the cut includes or that is not retired.
  Task<Status> VisitLogs(std::string_view phase, LogVisitor visit) {
    DEED_CO_ASSIGN_OR_RETURN(registered_logs_, co_await ReadRegisteredLogs(context_));
    logs_.insert(registered_logs_.begin(), registered_logs_.end());
    const std::vector<LogId> logs(logs_.begin(), logs_.end());
    const auto visit_log = [&](size_t index) -> Task<Status> {
      const LogId log = logs[index];
      if (summary_.unreadable_logs.contains(log)) {
        co_return Status();
      }
      const std::shared_ptr<LogTail> tail = context_.tails.Get(log);
      const auto view = co_await ReadWholeView(log, *tail);
      Status status = view.status();
      if (const auto entry = cut_.find(log); view.ok() && entry != cut_.end()) {
        status = co_await (this->*visit)(log, entry->second, **view);
      } else if (view.ok() && (*view)->head.state() != pb::Head::RETIRED) {
        status = co_await (this->*visit)(log, pb::LogCut::default_instance(), **view);
      }
      if (!status.ok()) {
        summary_.unreadable_logs.insert(log);
      }
      co_return context_.AddDamage(status, {.kind = FsckProblemKind::kUnreadableLog});
    };
    co_return co_await context_.RunPhase(phase, logs.size(), kConcurrentLogCount, visit_log);
  }

  // The survey's listing shows gaps that are longer than a walk detects.
  Task<Result<std::shared_ptr<const LogView>>> ReadWholeView(LogId log, LogTail& tail) {
    DEED_CO_ASSIGN_OR_RETURN(auto view, co_await tail.Refresh(context_.GetDeadline()));
    if (const auto surveyed = context_.survey.logs.find(log);
        surveyed != context_.survey.logs.end() &&
        view->end_position < surveyed->second.min_end_position) {
      co_return MakeLostSegmentError(log, view->end_position);
    }
    co_return view;
  }

  Task<Result<pb::Checkpoint>> ReadRequiredCheckpoint(LogId log, uint64_t number) {
    Result<pb::Checkpoint> checkpoint =
        co_await ReadCheckpoint(pool_, log, number, context_.GetDeadline());
    DEED_CO_RETURN_IF_ERROR(
        RequireExistence(checkpoint.status(), ObjectId::ForCheckpoint(log, number).ToKey()));
    co_return checkpoint;
  }

  // The trace does not use these sections, but the next round does.
  Task<Status> CheckUnfoldedSections(const pb::Checkpoint& checkpoint, const pb::LogCut& cut) {
    const bool is_folded = checkpoint.number() <= cut.checkpoint_number();
    for (int index = 0; !is_folded && index < checkpoint.reference_sections_size(); ++index) {
      DEED_CO_RETURN_IF_ERROR(
          (co_await ReadReferenceSection(pool_, checkpoint, index, context_.GetDeadline()))
              .status());
    }
    co_return Status();
  }

  // LIST may omit a binding. But when the phase starts, each namespace with parts is named by the
  // checkpoint or the tail of some registered log, and so by one of the objects that this reads, or
  // by the directory.
  Task<Status> FindTerms(LogId log, const pb::LogCut& cut, const LogView& view) {
    const auto add_terms = [&](const auto& entries) {
      for (const auto& entry : entries) {
        Namespace& found = namespaces_[entry.namespace_name()];
        if (entry.term() > found.logged_term) {
          found = {.logged_term = entry.term(), .log = log};
        }
      }
    };
    add_terms(view.checkpoint->terms());
    for (const SegmentPointer& segment : view.segments) {
      add_terms(segment->changes());
    }
    const uint64_t first_number = std::max<uint64_t>(cut.checkpoint_number(), 1);
    const auto read_checkpoint = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(const pb::Checkpoint checkpoint,
                               co_await ReadRequiredCheckpoint(log, first_number + index));
      add_terms(checkpoint.terms());
      co_return co_await CheckUnfoldedSections(checkpoint, cut);
    };
    DEED_CO_RETURN_IF_ERROR(co_await CheckUnfoldedSections(*view.checkpoint, cut));
    co_return co_await RunInParallel(
        pool_.runtime, std::max(view.checkpoint->number(), first_number) - first_number,
        kConcurrentReadsPerLog, read_checkpoint);
  }

  Task<Status> ListNamespaces() {
    DEED_CO_ASSIGN_OR_RETURN(const std::set<std::string> names, co_await ListShardNames(context_));
    for (const std::string& name : names) {
      namespaces_.try_emplace(name);
    }
    co_return Status();
  }

  // S36: a namespace has its entry before its log forgets it.
  Task<Status> FindUnloadedNamespaces() {
    const auto read = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(
          const UnloadedEntryMap entries,
          co_await ReadUnloadedDirectory(pool_, index, context_.GetDeadline()));
      for (const auto& [name, entry] : entries) {
        namespaces_[name].unloaded_term = entry.term();
      }
      co_return Status();
    };
    co_return co_await RunInParallel(pool_.runtime, kUnloadedDirectoryCount,
                                     kUnloadedDirectoryCount, read);
  }

  Task<Status> TraceNamespaces() {
    // The loaders of one log share its tail while they overlap.
    std::vector<NameGroup> groups;
    for (const auto& [name, entry] : namespaces_) {  // The shards of a namespace are adjacent.
      if (groups.empty() ||
          GetNamespaceOfShard(groups.back().second.front()) != GetNamespaceOfShard(name)) {
        groups.emplace_back(entry.log, std::vector<std::string>());
      }
      groups.back().second.push_back(name);
    }
    std::erase_if(groups, [this](const auto& group) {
      return std::ranges::any_of(
          group.second, [this](const std::string& name) { return namespaces_.at(name).is_traced; });
    });
    OrderGroups(groups);
    co_return co_await context_.RunPhase(
        "tracing namespaces", groups.size(), kConcurrentNamespaceCount,
        [&](size_t index) { return TraceShards(std::move(groups[index].second)); });
  }

  // Orders by log, but first makes one group of the namespaces with the most transfers. It comes
  // first, since their next transfer may involve a namespace that does not exist yet.
  void OrderGroups(std::vector<NameGroup>& groups) const {
    const auto get_transfer_count = [this](const NameGroup& group) -> uint64_t {
      const auto entry =
          context_.transfer_counts.find(std::string(GetNamespaceOfShard(group.second.front())));
      return entry == context_.transfer_counts.end() ? 0 : entry->second;
    };
    std::ranges::sort(groups, [&](const NameGroup& a, const NameGroup& b) {
      return std::forward_as_tuple(get_transfer_count(b), a) <
             std::forward_as_tuple(get_transfer_count(a), b);
    });
    for (size_t count = 1; count < kMaxTransferredNamespaceCount && groups.size() > 1 &&
                           get_transfer_count(groups[1]) > 0;
         ++count) {
      std::ranges::move(groups[1].second, std::back_inserter(groups[0].second));
      groups.erase(groups.begin() + 1);
    }
  }

  Task<Status> TraceShards(std::vector<std::string> names) {
    TracedCounts::Step step = co_await counts_.BeginStep();
    ShardGroup group(context_);
    co_await group.Load(std::move(names));
    bool is_readable = true;
    auto next_shard = group.shards().begin();
    const auto trace = [&](size_t /*index*/) -> Task<Status> {
      auto& [name, shard] = *next_shard++;
      Status status = shard.status;
      if (shard.has_outdated_map) {
        summary_.shards_with_outdated_map.insert(name);
        status = MakeError(StatusCode::kCorrupt,
                           "{}: the shard lacks a split or a join that another shard has resolved",
                           GetBindingKey(name));
      }
      if (status.ok()) {
        status = co_await TraceNamespace(name, group, namespaces_[name]);
      }
      if (!status.ok()) {
        is_readable = false;
        summary_.unreadable_namespaces.insert(name);
        if (FindObjectKey(status.message()) == GetBindingKey(name) && !shard.has_outdated_map) {
          summary_.namespaces_with_lost_binding.insert(name);
        }
        for (const pb::Binding::Term& term : shard.loader.binding().value.terms()) {
          summary_.logs_of_unreadable_namespaces.insert({term.log_id()});
        }
      }
      co_return context_.AddDamage(
          status, {.kind = FsckProblemKind::kUnreadableNamespace, .namespace_name = name});
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, group.shards().size(), kConcurrentShardCount, trace));
    if (is_readable) {
      step.Complete();
    }
    co_return Status();
  }

  Task<Status> TraceNamespace(const std::string& name, ShardGroup& group, Namespace& traced) {
    ReplicaLoader& loader = group.shards().at(name).loader;
    traced.traced_term = GetCurrentTerm(loader.binding().value).term();
    DEED_CO_RETURN_IF_ERROR(CheckBindingFollowsLog(loader.binding().value, ShardId(name),
                                                   traced.logged_term, traced.log));
    if (traced.traced_term < traced.unloaded_term) {
      co_return MakeError(
          StatusCode::kCorrupt, "{} is missing or outdated: {} lists term {}", GetBindingKey(name),
          GetUnloadedDirectoryKey(GetUnloadedDirectoryIndex(ShardId(name))), traced.unloaded_term);
    }
    if (!loader.binding().exists()) {
      co_return Status();
    }
    pb::FsckCheckpoint::Namespace result;
    result.set_name(name);
    DEED_CO_RETURN_IF_ERROR(co_await TraceParts(group, loader, result));
    if (!loader.state().partners().empty()) {
      summary_.partner_tables[name] = loader.state().partners();
    }
    for (const CatalogRunPointer& run : loader.state().part_table().runs().GetRuns()) {
      for (const pb::Span& copy : run->copies()) {
        counts_.AddReachableSpan(copy);
      }
    }
    for (const ReceiptRunPointer& run : loader.state().receipts().runs().entries()) {
      counts_.AddReachableSpan(run->span());
    }
    RecordNamespace(*progress_.add_namespaces() = std::move(result));
    if (IsUnloaded(loader.binding().value) && traced.unloaded_term + 1 < traced.traced_term) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckUnloadedEntry(ShardId(name), loader));
    }
    co_return context_.AddDamage(co_await CheckMarker(name, loader),
                                 {.kind = FsckProblemKind::kDamagedControlObject,
                                  .object_key = GetBindingMarkerKey(name),
                                  .namespace_name = name});
  }

  Task<Status> TraceParts(const ShardGroup& group, ReplicaLoader& loader,
                          pb::FsckCheckpoint::Namespace& result) {
    PlacementCheck placement(result.name());
    const auto select_table = [&](const std::string& last_name) {
      placement.SetState(loader.state());
      if (!last_name.empty()) {
        pb::FsckCheckpoint::Namespace::NameRange& range = *result.add_earlier_ranges();
        range.set_last_name(last_name);
        range.set_term(result.term());
        range.set_position(result.position());
      }
      const LogView& view = loader.GetCurrentView();
      result.set_term(GetCurrentTerm(loader.binding().value).term());
      result.set_position(view.checkpoint->position() + view.segments.size());
      for (const pb::Binding::Term& term : loader.binding().value.terms()) {
        if (term.log_id() != 0) {
          result.add_log_ids(term.log_id());
        }
      }
      RecordTransferIntent(group, loader.state(), result);
      return group.SelectTable(result.name());
    };
    const auto count_part = [&](const SerializedPart& part) {
      result.set_logical_bytes(result.logical_bytes() + part.GetFields().content.size);
      result.set_part_count(result.part_count() + 1);
    };
    const auto add_parts = [&](std::vector<PartPointer> parts) {
      for (PartPointer& part : parts) {
        counts_.AddReachablePart(part->Decode());
        if (part->name().starts_with(kIntentPrefix) || part->name().starts_with(kDecisionPrefix)) {
          summary_.transaction_parts.emplace(result.name(), std::move(part));
        } else if (part->name().starts_with(kStagedPrefix) &&
                   group.IsTransferDecided(ParseTryId(part->name()))) {
          count_part(*part);  // The source of the transfer no longer counts it.
        } else if (!IsInternalName(part->name()) &&
                   loader.state().part_table().FindDropPosition(*part) == 0) {
          placement.CheckPart(*part);
          count_part(*part);
        }
      }
      return counts_.Flush();
    };
    DEED_CO_RETURN_IF_ERROR(co_await ScanShardParts(
        context_, loader, /*includes_dropped=*/true, add_parts, select_table,
        std::bind_front(&PlacementCheck::CheckShadow, &placement)));
    placement.Report(context_);
    co_return co_await ReportHiddenParts(result.name(), loader.state());
  }

  Task<Status> ReportHiddenParts(const std::string& shard, const NamespaceState& state) {
    const Result<std::vector<PartPointer>> parts =
        co_await FindHiddenParts(context_.catalog, state);
    if (context_.IsDamage(parts.status())) {  // The scan has just read these runs.
      co_return MakeError(StatusCode::kUnavailable,
                          "a compaction has replaced catalog runs while they were read")
          .WithDetail(DividedTrace{});
    }
    DEED_CO_RETURN_IF_ERROR(parts.status());
    for (const PartPointer& part : *parts) {
      if (!context_.repair_checks.shards_with_copied_parts.contains(shard)) {
        summary_.shards_with_hidden_parts.insert(shard);
      }
      context_.AddProblem({.kind = FsckProblemKind::kHiddenPart,
                           .message = "a join of release 0.5.0 has hidden this part; `deed repair` "
                                      "copies it",
                           .namespace_name = shard,
                           .part_name = std::string(part->name()),
                           .part_version = FormatVersion(part->version())});
    }
    co_return Status();
  }

  void RecordTransferIntent(const ShardGroup& group, const NamespaceState& state,
                            pb::FsckCheckpoint::Namespace& result) {
    const std::optional<pb::Intent> intent = FindTransferIntent(state);
    if (!intent) {
      return;
    }
    if (!group.IsTransferDecided(intent->try_id())) {
      result.set_undecided_transfer_id(intent->try_id());
    } else if (ReplacesRuns(state.part_table(), *intent)) {
      progress_.add_included_transfer_ids(intent->try_id());
    }
  }

  void RecordNamespace(const pb::FsckCheckpoint::Namespace& result) {
    Namespace& traced = namespaces_[result.name()];
    traced.is_traced = true;
    traced.traced_term = result.term();
    traced.traced_position = result.position();
    traced.earlier_ranges.assign(result.earlier_ranges().begin(), result.earlier_ranges().end());
    for (const uint64_t log_id : result.log_ids()) {
      logs_.insert({log_id});
    }
    summary_.namespace_names.push_back(result.name());
    summary_.part_count += result.part_count();
    summary_.logical_bytes += result.logical_bytes();
  }

  // The namespace may have been unloaded since the directory was read. Only a later term removes
  // its entry.
  Task<Status> CheckUnloadedEntry(ShardId shard, ReplicaLoader& loader) {
    const uint64_t term = GetCurrentTerm(loader.binding().value).term();
    if (!CreateUnloadedEntry(shard, term - 1, loader.state(), 0, 0)) {
      co_return Status();
    }
    const uint32_t index = GetUnloadedDirectoryIndex(shard);
    DEED_CO_ASSIGN_OR_RETURN(const UnloadedEntryMap entries,
                             co_await ReadUnloadedDirectory(pool_, index, context_.GetDeadline()));
    const auto entry = entries.find(shard.namespace_name());
    if (entry != entries.end() && entry->second.term() + 1 >= term) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                             co_await ReadBinding(pool_, shard, context_.GetDeadline()));
    if (GetCurrentTerm(binding.value).term() == term) {
      const std::string key = GetUnloadedDirectoryKey(index);
      context_.AddProblem(
          {.kind = FsckProblemKind::kDamagedControlObject,
           .message = key + " is corrupt, missing or outdated: it lacks an unloaded namespace",
           .object_key = key,
           .namespace_name = shard.namespace_name()});
    }
    co_return Status();
  }

  // The marker precedes the first record, and the removal of a term from the binding.
  Task<Status> CheckMarker(const std::string& name, const ReplicaLoader& loader) {
    const bool is_required = pool_.guard->has_all_registers() && loader.state().last_index() > 0;
    const uint64_t min_term = is_required ? GetMinMarkerTerm(loader.binding().value) : 0;
    const std::string key = GetBindingMarkerKey(name);
    DEED_CO_ASSIGN_OR_RETURN(const auto marker, co_await FindRegister<pb::BindingMarker>(
                                                    pool_, key, context_.GetDeadline()));
    co_return marker.value.term() >= min_term
        ? Status()
        : MakeError(StatusCode::kCorrupt,
                    "{} is missing or outdated: its binding starts at term {}", key, min_term);
  }

  Task<Status> TraceLogOnce(LogId log, const pb::LogCut& cut, const LogView& view) {
    if (std::ranges::count(progress_.traced_log_ids(), log.value) > 0) {
      co_return Status();
    }
    TracedCounts::Step step = co_await counts_.BeginStep();
    DEED_CO_RETURN_IF_ERROR(co_await TraceLog(log, cut, view));
    progress_.add_traced_log_ids(log.value);
    step.Complete();
    co_return Status();
  }

  Task<Status> TraceLog(LogId log, const pb::LogCut& cut, const LogView& view) {
    const bool is_retired = view.head.state() == pb::Head::RETIRED;
    // S20: the log was in use before the members were read, and was not retired after that.
    if (!is_retired && !registered_logs_.contains(log)) {
      summary_.has_unregistered_log = true;
      context_.AddProblem(
          {.kind = FsckProblemKind::kUnregisteredLog,
           .message = fmt::format("no object under members/ lists log {}", log.ToString()),
           .object_key = GetHeadKey(log)});
    }
    if (cut.has_sealed()) {
      AddSealedLog(log, cut);
      co_return Status();
    }
    if (view.checkpoint->number() < cut.checkpoint_number()) {
      co_return MakeError(StatusCode::kCorrupt,
                          "{} is missing or outdated: the collector has folded checkpoint {}",
                          GetHeadKey(log), cut.checkpoint_number());
    }
    if (cut.checkpoint_number() > 0) {
      DEED_CO_ASSIGN_OR_RETURN(const pb::Checkpoint checkpoint,
                               co_await ReadRequiredCheckpoint(log, cut.checkpoint_number()));
      AddCheckpoint(log, checkpoint);
    }
    for (const SegmentPointer& segment : view.segments) {
      UndoSegment(*segment);
      DEED_CO_RETURN_IF_ERROR(co_await counts_.Flush());
    }
    co_return co_await RunInParallel(
        pool_.runtime, view.checkpoint->position() - cut.position(), kConcurrentReadsPerLog,
        [&](size_t index) { return UndoSlot(log, cut.position() + index); });
  }

  void AddSealedLog(LogId log, const pb::LogCut& cut) {
    for (const uint64_t number : cut.sealed().retained_checkpoint_numbers()) {
      counts_.Add(ObjectId::ForCheckpoint(log, number).encoded(), {.count = 1});
    }
    for (uint64_t sequence = cut.position(); sequence < cut.sealed().seal_position(); ++sequence) {
      counts_.Add(ObjectId::ForSegment(log, sequence).encoded(), {.count = 1});
    }
  }

  void AddCheckpoint(LogId log, const pb::Checkpoint& checkpoint) {
    for (const pb::Checkpoint::Retained& retained : checkpoint.retained()) {
      counts_.Add(ObjectId::ForCheckpoint(log, retained.number()).encoded(),
                  {.count = 1, .object_size = static_cast<int64_t>(retained.payload_size())});
    }
    for (const pb::ReferenceDelta& hold : checkpoint.open_holds()) {
      counts_.Add(hold.object_id(), {.count = hold.count()});
    }
  }

  Task<Status> UndoSlot(LogId log, uint64_t sequence) {
    DEED_CO_ASSIGN_OR_RETURN(const SegmentPointer segment,
                             co_await ReadFoldedSegment(context_, log, sequence));
    UndoSegment(*segment);
    co_return co_await counts_.Flush();
  }

  // Undoes the changes that the traced states include. A namespace that no log named when the trace
  // began was empty then, and has no change between the cut and that instant.
  void UndoSegment(const pb::Segment& segment) {
    for (const pb::Change& change : segment.changes()) {
      if (change.transfers_runs()) {
        ++context_.transfer_counts[std::string(GetNamespaceOfShard(change.namespace_name()))];
      }
      const auto entry = namespaces_.find(change.namespace_name());
      if (entry == namespaces_.end()) {
        RecordUntracedChange(change);
        continue;
      }
      const Namespace& traced = entry->second;
      const std::pair position(change.term(), segment.slot().sequence());
      const auto is_included = [&](const std::string& name) {
        const auto range = std::ranges::find_if(traced.earlier_ranges, [&](const auto& earlier) {
          return name <= earlier.last_name();
        });
        return range == traced.earlier_ranges.end() ||
               position < std::pair(range->term(), range->position());
      };
      if (position < std::pair(traced.traced_term, traced.traced_position)) {
        counts_.UndoRunEdits(change);
        // The parts of detached drops were traced last.
        counts_.UndoPartChanges(change, [&](const std::string& name) {
          return change.is_former_purge() || is_included(name);
        });
        if (change.transfers_runs()) {
          progress_.add_included_transfer_ids(change.try_id());
        }
        if (change.transfers_runs() &&
            !is_included("")) {  // The first names were traced before it.
          progress_.add_excluded_transfer_ids(change.try_id());
        }
        if (is_included("")) {
          continue;
        }
      }
      RecordUntracedChange(change);
    }
  }

  // The source of a moved part may have been traced after the move, so no state need have the part.
  void RecordUntracedChange(const pb::Change& change) {
    RecordUntracedTransfers(change, progress_);
    for (const pb::Part* part : ListMovedParts(change)) {
      counts_.AddReachablePart(*part);
      for (const pb::Span& span : part->content().spans()) {  // The cut lacks these references.
        counts_.Add(span.object_id(), {-1, -static_cast<int64_t>(span.size())});
      }
    }
  }

  FsckContext& context_;
  PoolAccess& pool_;
  const Cut& cut_;
  TracedCounts& counts_;
  pb::FsckCheckpoint& progress_ = counts_.progress();
  std::set<LogId> logs_;
  std::set<LogId> registered_logs_;
  std::map<std::string, Namespace> namespaces_;
  TraceSummary summary_;
};

}  // namespace

Task<Result<TraceSummary>> TraceReferences(FsckContext& context, const Cut& cut,
                                           TracedCounts& counts) {
  Tracer tracer(context, cut, counts);
  co_return co_await tracer.Run();
}

}  // namespace deed
