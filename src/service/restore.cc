#include "service/restore.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/listing.h"
#include "catalog/token_codec.h"
#include "deed/limits.h"
#include "node/node_components.h"
#include "node/restored_properties.h"
#include "routing/outcomes/outcome_decoding.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "runtime/offload.h"
#include "service/identity_parts.h"
#include "service/legacy_restore_records.h"
#include "service/prefix_index.h"
#include "service/restore_copier.h"
#include "service/restore_record.h"
#include "service/restore_successors.h"
#include "service/restore_target.h"
#include "service/restored_sequences.h"
#include "service/sequence_offsets.h"

namespace deed {
namespace {

Status ValidateRequest(const RestoreRequest& request) {
  DEED_RETURN_IF_ERROR(ValidateName("namespace", request.namespace_name, kMaxNamespaceBytes));
  if (!request.is_dry_run) {
    DEED_RETURN_IF_ERROR(ValidateName("to_namespace", request.to_namespace, kMaxNamespaceBytes));
  }
  if ((request.before ? 1 : 0) + (request.time_ms ? 1 : 0) + (request.revision.empty() ? 0 : 1) !=
      1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a restore needs exactly one of before, time_ms and revision");
  }
  return {};
}

Status ValidateRevision(const std::string& pool_id, const RestoreRequest& request) {
  DEED_ASSIGN_OR_RETURN(
      const pb::RevisionToken revision,
      TokenCodec(pool_id, request.namespace_name).DecodeRevision("revision", request.revision));
  if (revision.is_unordered()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "revision is from the feed of the split namespace {}, and need not be one "
                     "instant; restore the revision of a listing or a view",
                     QuoteText(request.namespace_name));
  }
  return {};
}

// The parts of one page that the drops of a target cover.
class DroppedParts {
 public:
  DroppedParts(const ShardDrops& drops, std::span<const PartInfo> page) {
    PrefixIndex index(page);
    for (uint32_t shard_number = 0; shard_number < drops.histories.size(); ++shard_number) {
      const pb::DropHistory& history = drops.histories[shard_number];
      for (int entry = 0; entry < history.indexes_size(); ++entry) {
        const uint64_t digest = history.prefix_digests(entry);
        if (const auto parts = index.FindParts(digest); !parts.empty()) {
          latest_drops_[{shard_number, digest}] = {history.indexes(entry), parts};
        }
      }
    }
  }

  // `part` is an element of the page.
  bool IsDroppedSince(const pb::DropFence& fence, const PartInfo& part) const {
    return std::ranges::any_of(latest_drops_, [&](const auto& entry) {
      const auto& [index, parts] = entry.second;
      return index > GetFenceIndex(fence, entry.first.first) && &part >= &parts.front() &&
             &part <= &parts.back();
    });
  }

 private:
  // By shard number and prefix digest: the version index, and the parts.
  std::map<std::pair<uint32_t, uint64_t>, std::pair<uint64_t, std::span<const PartInfo>>>
      latest_drops_;
};

class Restorer {
 public:
  Restorer(Runtime& runtime, NodeCore& core, const PartStager& stage_part, RestoreRequest request,
           TimePoint stop_time, SourceAccess source_access, size_t page_size)
      : runtime_(runtime),
        core_(core),
        request_(std::move(request)),
        stop_time_(stop_time),
        source_access_(source_access),
        page_size_(page_size),
        copier_(runtime, core, stage_part, request_, stop_time) {}

  Task<Result<RestoreProgress>> Run() {
    if (request_.is_dry_run) {
      DEED_CO_ASSIGN_OR_RETURN(report_, co_await FindPoint());
    } else {
      DEED_CO_RETURN_IF_ERROR(co_await OpenRun());
    }
    PartIterator source = ListSource(last_name_);
    do {
      DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await source.TakePage());
      if (request_.is_dry_run) {
        AdvanceOver(page);
        is_complete_ = !source.has_more_pages();
      } else if (const Status status = co_await RestorePage(page, !source.has_more_pages());
                 !status.ok()) {
        co_return AddContext(status, "the restore is incomplete");
      }
    } while (!is_complete_ && !ShouldStop());
    report_.skipped_part_count = request_.is_dry_run ? 0 : report_.part_count - bound_count_;
    co_return RestoreProgress{report_, is_complete_ ? "" : last_name_};
  }

  // Returns true if Run has failed, before any commit, because another request has stored another
  // revision for the same `before` or `time_ms`.
  bool has_stale_point() const { return has_stale_point_; }

 private:
  PartIterator ListParts(std::string namespace_name, std::string revision,
                         std::string start_after) const {
    return {runtime_,
            core_,
            std::move(namespace_name),
            {.prefix = request_.prefix,
             .start_after = std::move(start_after),
             .limit = page_size_,
             .revision = std::move(revision)},
            request_.timeout};
  }
  PartIterator ListSource(std::string start_after) const {
    return ListParts(request_.namespace_name, report_.revision, std::move(start_after));
  }
  PartIterator ListTarget(std::string start_after) const {
    return ListParts(request_.to_namespace, "", std::move(start_after));
  }

  TimePoint GetDeadline() const { return runtime_.GetTime() + ClampTimeout(request_.timeout); }
  bool ShouldStop() const { return report_.part_count > 0 && runtime_.GetTime() >= stop_time_; }

  void AdvanceOver(std::span<const PartInfo> parts) {
    for (const PartInfo& part : parts) {
      ++report_.part_count;
      report_.size_bytes += part.size;
      last_name_ = part.name;
    }
  }

  Task<Result<RestoreReport>> FindPoint() {
    if (!request_.revision.empty()) {
      co_return RestoreReport{request_.revision};
    }
    if (const std::optional<RestoreReport> point =
            record_.FindEarlierPoint().or_else([&] { return legacy_.FindEarlierPoint(); })) {
      co_return *point;
    }
    co_return co_await core_.FindRestorePoint(request_);
  }

  Task<Status> OpenRun() {
    std::array reads{record_.Load(), LoadLegacyRecords(), ReadDrops()};
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, reads.size(), reads.size(),
                               [&](size_t index) { return std::move(reads.at(index)); }));
    request_.restarts = request_.restarts && !legacy_.HasCall();
    start_fence_ = drops_.fence;
    DEED_CO_ASSIGN_OR_RETURN(report_, co_await FindPoint());
    DEED_CO_RETURN_IF_ERROR(co_await successors_.Open(report_.revision));
    DEED_CO_RETURN_IF_ERROR(co_await SelectRun());
    DEED_CO_RETURN_IF_ERROR(co_await CheckMaxSourceSequence(
        core_, request_, GetMaxSourceSequence(record_.run()), GetDeadline()));
    DEED_CO_RETURN_IF_ERROR(co_await CheckLegacyContinuation());
    co_return co_await ClaimCallId();
  }

  Task<Status> LoadLegacyRecords() {
    DEED_CO_ASSIGN_OR_RETURN(legacy_,
                             co_await LegacyRestoreRecords::Load(runtime_, core_, request_));
    co_return Status();
  }

  Task<Status> ReadDrops() {
    DEED_CO_ASSIGN_OR_RETURN(drops_,
                             co_await core_.ReadDrops(request_.to_namespace, GetDeadline()));
    co_return Status();
  }

  Task<Status> PlanProperties() {
    const pb::RestoreRun& run = record_.run();
    if (!properties_) {
      DEED_CO_ASSIGN_OR_RETURN(
          properties_,
          co_await PlanRestoredProperties(
              core_, request_, report_.revision,
              run.has_attributes_digest() ? std::optional(run.attributes_digest()) : std::nullopt));
    }
    co_return Status();
  }

  // S151: only a comparison that follows this call shows all parts that may have the sequences of
  // the state.
  Task<Status> ReserveSourceSequences() {
    const uint64_t max_sequence = GetMaxSourceSequence(record_.run());
    co_return std::exchange(needs_reservation_, false) && max_sequence > 0
        ? co_await ReserveSequences(core_, request_, max_sequence)
        : Status();
  }

  // S151. Without a restart, the check for successors has compared the sequences. Returns true if
  // the record must be loaded again, since the target may have had the parts of a run that it
  // lacks.
  Task<Result<bool>> PlanSequences() {
    if (!record_.run().restarts() || record_.run().part_count() > 0) {
      co_return false;
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReadSourceTable());
    const std::vector<pb::RestoreRun> restarts = record_.FindRestartsOfOtherTables();
    const pb::RestoreRun* earlier = record_.FindEarlierRestart();
    const uint64_t earlier_offset = earlier == nullptr ? 0 : earlier->sequence_offset();
    // A plain restore or a snapshot claims no range, and may have bound parts since the comparison.
    std::vector<uint64_t> copy_versions{record_.ComputeConflictingRunsDigest()};
    for (const pb::RestoreHistory& history : drops_.restores) {
      copy_versions.push_back(history.index());
    }
    if (std::exchange(copy_versions_, copy_versions) != copy_versions &&
        (sequence_offset_ == 0 || was_target_empty_)) {
      comparison_inputs_.reset();
    }
    bool is_new_offset = false;
    if (const std::tuple inputs(restarts.size(), earlier_offset, record_.GetImportNoticeVersion());
        std::exchange(comparison_inputs_, inputs) != inputs) {
      DEED_CO_RETURN_IF_ERROR(co_await ReserveSourceSequences());
      PartIterator target(runtime_, core_, request_.to_namespace, {.limit = 1}, request_.timeout);
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* first_part, co_await target.SeekTo(""));
      was_target_empty_ = first_part == nullptr;
      OtherSequences others{.earlier_restart = earlier,
                            .target_index = std::ranges::max(drops_.fence.indexes())};
      if (request_.namespace_name != request_.to_namespace) {
        others.restarted_prefixes = record_.FindRestartedPrefixes();
      }
      DEED_CO_ASSIGN_OR_RETURN(
          ImportRanges import_ranges,
          co_await ListImportRanges(runtime_, core_, request_, record_.run(), drops_));
      others.claimed_ranges = std::move(import_ranges.of_other_tables);
      others.source_name_ranges = std::move(import_ranges.of_source_name);
      for (const pb::RestoreRun& run : restarts) {
        if (MayBindSequences(run, drops_) && !IsOwnStateAfter(run)) {
          others.claimed_ranges.push_back(GetSequenceRange(run));
        }
      }
      DEED_CO_ASSIGN_OR_RETURN(sequence_offset_, co_await CompareSequences(others));
      DEED_CO_ASSIGN_OR_RETURN(const ShardDrops target_drops,
                               co_await core_.ReadDrops(request_.to_namespace, GetDeadline()));
      comparison_index_ = std::ranges::max(target_drops.fence.indexes());
      is_new_offset = sequence_offset_ != 0 && sequence_offset_ != earlier_offset;
    }
    record_.set_sequence_offset(sequence_offset_);
    record_.set_comparison_index(comparison_index_);
    co_return is_new_offset;
  }

  // `restart` has compared its sequences with the parts of each state of its target that follows
  // its comparison, or has bound them. A run of version 0.5 has stored only its start.
  bool IsOwnStateAfter(const pb::RestoreRun& restart) const {
    uint64_t index = restart.comparison_index();
    for (const uint64_t start_index : restart.start_fence().indexes()) {
      index = std::max(index, start_index);
    }
    return request_.namespace_name == request_.to_namespace &&
           GetMaxSourceSequence(record_.run()) > index;
  }

  // S153: a transfer between two states of one namespace has given its name to another table. So
  // has a drop that a copy follows. This read must follow the load that has found the other state.
  Task<Status> ReadSourceTable() {
    if (!record_.HasOtherRestartFromSource()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                             co_await core_.components().sharded_reader.ReadProperties(
                                 request_.namespace_name, GetDeadline()));
    uint64_t index = properties.base_index();
    // The restore history of the target also has the transactions of these restarts.
    if (request_.namespace_name != request_.to_namespace) {
      DEED_CO_ASSIGN_OR_RETURN(const ShardDrops source,
                               co_await core_.ReadDrops(request_.namespace_name, GetDeadline()));
      index = std::max(index, FindIndexBeforeRefill(source));
    }
    pb::Properties target_properties = properties;
    if (index > 0 && request_.namespace_name != request_.to_namespace) {
      DEED_CO_ASSIGN_OR_RETURN(target_properties,
                               co_await core_.components().sharded_reader.ReadProperties(
                                   request_.to_namespace, GetDeadline()));
    }
    record_.SetSourceHistory(index, std::move(target_properties));
    co_return Status();
  }

  // The restores of all prefixes of another table should find the same offset.
  Task<Result<uint64_t>> CompareSequences(const OtherSequences& others) {
    const auto find_offset = [&](PartIterator source) {
      const ListOptions all_parts{.limit = kMaxListLimit};
      return FindSequenceOffset(
          request_, std::move(source), GetMaxSourceSequence(record_.run()),
          {runtime_, core_, request_.to_namespace, all_parts, request_.timeout}, others);
    };
    if (!request_.prefix.empty() && request_.namespace_name != request_.to_namespace) {
      const ListOptions state{.limit = kMaxListLimit, .revision = report_.revision};
      Result<uint64_t> offset =
          co_await find_offset({runtime_, core_, request_.namespace_name, state, request_.timeout});
      // The view of the drop of a prefix does not show the other names of the state.
      if (offset.code() != StatusCode::kExpired && offset.code() != StatusCode::kInvalidArgument) {
        co_return offset;
      }
    }
    co_return co_await find_offset(ListSource(request_.start_after));
  }

  Task<Status> RegisterRun() {
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                             co_await core_.Commit({.mutations = record_.CreateRegistration(),
                                                    .timeout = request_.timeout,
                                                    .principal = request_.principal}));
    if (outcome.kind != OutcomeKind::kCommitted) {
      co_return Status(StatusCode::kUnavailable, outcome.message);
    }
    co_return co_await ReloadRecord();
  }

  Task<Status> ReloadRecord() {
    properties_.reset();
    DEED_CO_RETURN_IF_ERROR(co_await record_.Load());
    const std::optional<RestoreReport> point = record_.FindEarlierPoint();
    has_stale_point_ = !record_.is_run_stored() && point && point->revision != report_.revision;
    if (has_stale_point_) {
      co_return MakeError(StatusCode::kUnavailable, "the state has another revision");
    }
    co_return co_await SelectRun();
  }

  // S102: without `keeps_existing`, the target must have only parts of the state.
  Task<Status> SelectRun() {
    DEED_CO_RETURN_IF_ERROR(co_await record_.SelectRun(report_, start_fence_));
    DEED_CO_RETURN_IF_ERROR(co_await successors_.CheckUndo());
    if (request_.keeps_existing || record_.run().is_finished()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto min_name, co_await record_.StartTargetCheck());
    if (!min_name) {
      co_return Status();
    }
    const std::string start_after = GetPrecedingName(*min_name);
    co_return co_await CheckTargetParts(core_, request_, ListSource(start_after),
                                        ListTarget(start_after), *min_name);
  }

  // S48: an abort of the id must not answer `refused` once the call may have bound parts. A claim
  // blocks the operation with that id, so it needs the permission of an abort.
  Task<Status> ClaimCallId() {
    if (!request_.call_id || record_.is_run_stored()) {
      co_return Status();
    }
    if (!request_.call_id->PermitsHome(request_.to_namespace)) {
      co_return MakeOtherHomeError(*request_.call_id, request_.to_namespace);
    }
    const std::array names{request_.to_namespace, request_.namespace_name};
    const size_t count = names[0] == names[1] || source_access_ == SourceAccess::kRead ? 1 : 2;
    co_return co_await RunInParallel(
        runtime_, count, count, [&, id = *request_.call_id](size_t index) {
          return core_.ClaimRestoreKey({names.at(index), id, request_.timeout});
        });
  }

  // Processes `page` in name order, until its end or `stop_time_`.
  Task<Status> RestorePage(std::span<const PartInfo> page, bool is_last_page) {
    std::vector<AbsentPart> parts;
    const auto is_processed = [this](const PartInfo& part) {
      return record_.HasProcessed(part.name);
    };
    for (bool is_first = true;; is_first = false) {
      const auto processed_count = std::ranges::partition_point(page, is_processed) - page.begin();
      AdvanceOver(page.first(processed_count));
      page = page.subspan(processed_count);
      is_complete_ = page.empty() && is_last_page && record_.run().is_finished();
      if (is_complete_ || (page.empty() && !is_last_page) || (!is_first && ShouldStop())) {
        co_return Status();
      }
      if (is_first || processed_count > 0) {
        conflicts_.reset();
      }
      Result<std::vector<AbsentPart>> selected =
          co_await SelectAbsentParts(page, is_last_page, std::exchange(parts, {}));
      // The target's parts may be those of a run whose proof has been stored since the last load.
      if (selected.code() == StatusCode::kPreconditionFailed && !record_.FindCheckedTarget()) {
        DEED_CO_RETURN_IF_ERROR(co_await ReloadRecord());
        if (record_.FindCheckedTarget()) {
          continue;
        }
      }
      DEED_CO_ASSIGN_OR_RETURN(parts, std::move(selected));
      DEED_CO_RETURN_IF_ERROR(co_await PlanProperties());
      if (!record_.is_registered()) {  // A request that has failed before this stores nothing.
        DEED_CO_RETURN_IF_ERROR(co_await RegisterRun());
        continue;
      }
      // The first check of the target has kept a restore that it refuses from changing the target.
      if (needs_reservation_ && record_.ForgetCheckedTarget()) {
        DEED_CO_RETURN_IF_ERROR(co_await ReserveSourceSequences());
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(const bool needs_load, co_await PlanSequences());
      if (needs_load) {
        DEED_CO_RETURN_IF_ERROR(co_await ReloadRecord());
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(
          const size_t count, co_await copier_.StageCopies(
                                  std::span(parts).first(std::min(parts.size(), max_part_count_))));
      const auto end =
          count == parts.size()
              ? page.end()
              : std::ranges::lower_bound(page, parts[count].info.name, {}, &PartInfo::name);
      DEED_CO_RETURN_IF_ERROR(co_await CommitParts(
          {page.begin(), end}, is_last_page && end == page.end(), parts, count));
    }
  }

  // Returns the parts of `page` that the run must bind. It keeps the copies of `previous_parts`.
  Task<Result<std::vector<AbsentPart>>> SelectAbsentParts(std::span<const PartInfo> page,
                                                          bool is_last_page,
                                                          std::vector<AbsentPart> previous_parts) {
    DEED_CO_ASSIGN_OR_RETURN(const auto histories,
                             co_await record_.FindHistories(page, is_last_page));
    const DroppedParts dropped(drops_, page);
    PartIterator target = ListTarget(last_name_);
    std::vector<AbsentPart> parts;
    std::vector<ExistingPart> pairs;
    std::vector<std::string> unrecorded_names;
    bool has_restarted_part = false;
    restart_offsets_.clear();
    for (size_t index = 0; index < page.size(); ++index) {
      const PartInfo& part = page[index];
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part.name));
      if (existing != nullptr && existing->name == part.name) {
        if (!request_.keeps_existing) {
          pairs.push_back({part, *existing});
        }
        continue;
      }
      const auto& [earlier_run, restart] = histories[index];
      if (dropped.IsDroppedSince(
              (earlier_run == nullptr ? record_.run() : *earlier_run).start_fence(), part)) {
        co_return MakeDroppedError(part.name);
      }
      if (earlier_run == nullptr) {
        parts.push_back({part});
        has_restarted_part = has_restarted_part || restart != nullptr;
        // A drop ends a restart too, and may have put another table in the target (S101).
        const bool continues_restart =
            restart != nullptr && !dropped.IsDroppedSince(restart->start_fence(), part);
        if (!record_.run().restarts() && !continues_restart) {
          unrecorded_names.push_back(part.name);
        }
        restart_offsets_.push_back(continues_restart ? std::optional(restart->sequence_offset())
                                                     : std::nullopt);
      } else if (record_.run().requires_processed_names()) {
        co_return MakeRemovedError(part.name);
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await CheckLegacyRecords(unrecorded_names));
    DEED_CO_RETURN_IF_ERROR(co_await successors_.CheckAbsentNames(unrecorded_names, drops_));
    needs_proof_ = !unrecorded_names.empty();
    // The rows of a restarted name may have returned before, and so may be in a later drop too.
    record_.set_undoes_drop(successors_.undoes_drop() && !has_restarted_part);
    DEED_CO_RETURN_IF_ERROR(co_await CompareParts(core_, request_, pairs));
    DEED_CO_RETURN_IF_ERROR(co_await CheckIdentityParts(parts));
    DEED_CO_RETURN_IF_ERROR(co_await PrepareCopies(std::move(previous_parts), parts));
    co_return parts;
  }

  // Without a prefix, the order of the names puts the data parts first.
  Task<Status> CheckIdentityParts(std::span<const AbsentPart> parts) {
    ResolveRequest candidates{request_.namespace_name, {}, request_.timeout};
    for (const AbsentPart& part : parts) {
      if (!request_.prefix.empty() && IsIdentityPartName(part.info.name) && part.info.size == 0 &&
          part.info.name != request_.prefix) {
        candidates.parts.push_back({part.info.name, part.info.version});
      }
    }
    if (candidates.parts.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const ResolvedParts resolved,
                             co_await core_.ResolveParts(std::move(candidates)));
    for (const std::optional<Part>& part : resolved) {
      if (part && part->files.empty()) {
        co_return co_await RequireDataParts(runtime_, core_, request_, report_.revision,
                                            part->info.name);
      }
    }
    co_return Status();
  }

  // Version 0.4 kept no history of drops, so an absent name is not known to be merged.
  Task<Status> CheckLegacyRecords(std::vector<std::string> absent_names) {
    if (legacy_.is_empty()) {
      co_return Status();
    }
    auto find = [records = legacy_, selector = record_.run().selector(),
                 revision = report_.revision, names = std::move(absent_names)] {
      return records.FindProcessedName(selector, revision, names);
    };
    const std::optional<std::string> name = co_await RunOnWorker(runtime_, std::move(find));
    co_return name ? MakeRemovedError(*name) : Status();
  }

  // A request that continues a call of version 0.4 checks the names of that call's earlier
  // requests.
  Task<Status> CheckLegacyContinuation() {
    if (record_.run().part_count() > 0 || request_.restarts || request_.start_after.empty() ||
        !legacy_.FindProcessedName(record_.run().selector(), report_.revision,
                                   {request_.start_after.substr(0, kMaxPartNameBytes)})) {
      co_return Status();
    }
    PartIterator source = ListSource("");
    PartIterator target = ListTarget("");
    for (std::string min_name;;) {
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await source.SeekTo(min_name));
      if (part == nullptr || part->name > request_.start_after) {
        co_return Status();
      }
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part->name));
      if (existing == nullptr || existing->name != part->name) {
        co_return MakeRemovedError(part->name);
      }
      min_name = part->name + '\0';
    }
  }

  Status MakeRemovedError(std::string_view name) const {
    return MakeError(StatusCode::kPreconditionFailed,
                     "this state was restored to namespace {} before, and part {} was "
                     "removed or merged since; restart the restore to bind such parts again",
                     QuoteText(request_.to_namespace), QuoteText(name));
  }

  Status MakeDroppedError(std::string_view name) const {
    return MakeError(StatusCode::kPreconditionFailed,
                     "namespace {} has had a drop that may cover part {} since a restore of this "
                     "state began; restart the restore to bind such parts again",
                     QuoteText(request_.to_namespace), QuoteText(name));
  }

  Task<Status> PrepareCopies(std::vector<AbsentPart> previous_parts, std::span<AbsentPart> parts) {
    for (AbsentPart& previous : previous_parts) {
      if (AbsentPart* part = FindPart(parts, previous.info.name)) {
        *part = std::move(previous);
      }
    }
    // A request that follows a truncated one usually starts with a copy. This saves its refusal.
    if (previous_parts.empty() && !parts.empty() && report_.part_count == 0) {
      DEED_CO_RETURN_IF_ERROR(co_await copier_.CheckReferences(parts.first(1)));
      if (parts.front().needs_copy) {
        co_return co_await copier_.CheckReferences(parts);
      }
    }
    co_return Status();
  }

  static AbsentPart* FindPart(std::span<AbsentPart> parts, const std::string& name) {
    const auto part = std::ranges::partition_point(
        parts, [&](const AbsentPart& other) { return other.info.name < name; });
    return part != parts.end() && part->info.name == name ? &*part : nullptr;
  }

  // Tries to bind the first `count` of `parts`, and to extend the run by `processed`. After a
  // refusal that a further try can avoid, it prepares that try and returns ok.
  Task<Status> CommitParts(std::span<const PartInfo> processed, bool is_last,
                           std::span<AbsentPart> parts, size_t count) {
    const RestoredProperties properties = properties_.value_or(RestoredProperties());
    Transaction transaction{
        .mutations = record_.CreateMutations(processed, is_last, properties.attributes_digest),
        .timeout = request_.timeout,
        .principal = request_.principal};
    const size_t record_mutation_count = transaction.mutations.size();
    if (properties.mutation) {
      transaction.mutations.emplace_back(*properties.mutation);
    }
    const size_t first_index = transaction.mutations.size();
    uint64_t max_sequence = 0;
    for (size_t index = 0; index < count; ++index) {
      const uint64_t offset = restart_offsets_.at(index).value_or(record_.run().sequence_offset());
      transaction.mutations.push_back(copier_.CreateMutation(parts[index], offset));
      max_sequence = std::max(max_sequence, GetMaxSourceSequence(record_.run()) + offset);
    }
    pb::DropFence fence = drops_.fence;
    fence.set_properties_version(properties.version);
    fence.set_max_copied_sequence(max_sequence);
    fence.set_restored_state_digest(record_.run().undoes_drop() ? 0 : record_.ComputeStateDigest());
    fence.set_restore_record_id(record_.ComputeId());
    // S151: a snapshot has no run, and needs an empty target. In any other, the restore history
    // also changes with each merge that states a sequence.
    fence.set_excludes_other_restores(needs_proof_ ||
                                      (was_target_empty_ && record_.run().part_count() == 0));
    const Result<Outcome> outcome =
        co_await core_.Commit(std::move(transaction), /*caller=*/nullptr, &fence);
    if (count > 1 && (outcome.ok() ? outcome->reason == Reason::kMemoryLimit ||
                                         outcome->reason == Reason::kInvalidManifest
                                   : outcome.code() == StatusCode::kTooLarge)) {
      max_part_count_ = count / 2;  // The total size of the manifests exceeds a limit.
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(outcome.status());
    if (outcome->kind == OutcomeKind::kCommitted && outcome->evidence) {
      const size_t record_part_count =
          record_.RecordCommit(processed, is_last, properties.attributes_digest, *outcome);
      CountBoundParts(
          parts,
          std::span(outcome->parts).subspan(record_part_count + (properties.mutation ? 1 : 0)));
      if (properties.mutation) {
        properties_.reset();
      }
      max_part_count_ = std::min(2 * max_part_count_, page_size_);
      co_return Status();
    }
    if (outcome->kind == OutcomeKind::kCommitted ||
        outcome->mutation_index.value_or(first_index) < record_mutation_count) {
      DEED_CO_RETURN_IF_ERROR(co_await WaitAfterConflict());
      co_return co_await ReloadRecord();
    }
    if (!outcome->mutation_index && outcome->reason == Reason::kVersionMismatch) {
      runtime_.Count<"restore.fenced_transactions">();
      DEED_CO_RETURN_IF_ERROR(co_await WaitAfterConflict());
      DEED_CO_RETURN_IF_ERROR(co_await ReadDrops());
      co_return co_await ReloadRecord();
    }
    if (!outcome->mutation_index) {
      co_return Status(StatusCode::kUnavailable, outcome->message);
    }
    if (*outcome->mutation_index < first_index) {  // The target cannot have the properties.
      co_return Status(StatusCode::kPreconditionFailed, outcome->message);
    }
    co_return co_await HandleRefusal(parts.subspan(*outcome->mutation_index - first_index),
                                     *outcome);
  }

  // Random delays keep the requests for one target from refusing each other's every transaction.
  Task<Status> WaitAfterConflict() {
    auto& [backoff, deadline] =
        conflicts_ ? *conflicts_ : conflicts_.emplace(Backoff(runtime_, 50ms, 2s), GetDeadline());
    if (co_await backoff.Wait(deadline)) {
      co_return Status();
    }
    co_return MakeError(StatusCode::kUnavailable,
                        "timeout while other restores or splits change namespace {}",
                        QuoteText(request_.to_namespace));
  }

  void CountBoundParts(std::span<AbsentPart> parts, std::span<const BoundName> bound_names) {
    bound_count_ += bound_names.size();
    for (const BoundName& bound : bound_names) {
      const AbsentPart* part = FindPart(parts, bound.name);
      DEED_CHECK(part != nullptr);
      if (part->needs_copy) {
        runtime_.Count<"restore.copied_parts">();
        ++report_.copied_part_count;
        report_.copied_bytes += part->info.size;
      } else {
        runtime_.Count<"restore.cloned_parts">();
      }
    }
  }

  // The first of `parts` has caused the refusal.
  Task<Status> HandleRefusal(std::span<AbsentPart> parts, const Outcome& outcome) {
    if (outcome.reason == Reason::kAlreadyExists) {
      co_return MakeOtherPartError(request_, parts.front().info.name);
    }
    if (outcome.reason != Reason::kNotFound || parts.front().needs_copy) {
      co_return Status(StatusCode::kUnavailable, outcome.message);
    }
    // The refusal names only the first version without a reference.
    parts.front().needs_copy = true;
    co_return co_await copier_.CheckReferences(parts);
  }

  Runtime& runtime_;
  NodeCore& core_;
  RestoreRequest request_;
  const TimePoint stop_time_;
  const SourceAccess source_access_;
  const size_t page_size_;
  RestoreCopier copier_;
  RestoreRecord record_{runtime_, core_, request_};
  LegacyRestoreRecords legacy_;
  SuccessorCheck successors_{runtime_, core_, request_, record_};
  std::optional<RestoredProperties> properties_;  // Unset if they must be read again.
  ShardDrops drops_;                              // Of the target.
  pb::DropFence start_fence_;                     // Its positions at the start of this request.
  std::optional<std::pair<Backoff, TimePoint>> conflicts_;  // Those since the last progress.
  uint64_t sequence_offset_ = 0;                            // For a new run.
  uint64_t comparison_index_ = 0;                           // Of that offset. See pb::RestoreRun.
  // Of that offset: the number of restarts of other tables, the offset of an earlier restart, and
  // the version of the latest notice of an import.
  std::optional<std::tuple<size_t, uint64_t, std::string>> comparison_inputs_;
  std::vector<uint64_t> copy_versions_;  // Of the other copies into the target, in PlanSequences.
  // For each selected part, the sequence offset of the unfinished restart that covers it, if any.
  std::vector<std::optional<uint64_t>> restart_offsets_;
  RestoreReport report_;
  std::string last_name_ = request_.start_after;  // Of the parts that `report_` counts.
  bool is_complete_ = false;
  bool needs_proof_ = false;  // For one of the selected parts (S175).
  bool has_stale_point_ = false;
  bool was_target_empty_ = false;  // At the last comparison of a restart's sequences.
  // S151. A namespace has assigned the sequences of its own states already.
  bool needs_reservation_ = request_.namespace_name != request_.to_namespace;
  uint64_t bound_count_ = 0;
  size_t max_part_count_ = page_size_;
};

}  // namespace

Task<Result<RestoreProgress>> RestoreParts(Runtime& runtime, NodeCore& core, PartStager stage_part,
                                           RestoreRequest request, TimePoint stop_time,
                                           SourceAccess source_access,
                                           size_t parts_per_transaction) {
  DEED_CO_RETURN_IF_ERROR(ValidateRequest(request));
  if (!request.revision.empty()) {
    DEED_CO_RETURN_IF_ERROR(ValidateRevision(GetPoolIdBytes(core), request));
  }
  while (true) {  // Each further try follows the first commit of another request.
    Restorer restorer(runtime, core, stage_part, request, stop_time, source_access,
                      parts_per_transaction);
    Result<RestoreProgress> progress = co_await restorer.Run();
    if (!restorer.has_stale_point()) {
      co_return progress;
    }
  }
}

}  // namespace deed
