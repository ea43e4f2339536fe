#include "service/restore.h"

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "data/part_encoder.h"
#include "deed/limits.h"
#include "node/node_core.h"
#include "runtime/combinators.h"
#include "runtime/timeout.h"
#include "service/restore_record.h"

namespace deed {
namespace {

// The most parts that a leader plans on its own thread.
constexpr size_t kPartsPerTransaction = 1000;
constexpr size_t kMaxCopiesInFlight = 16;
constexpr size_t kMaxSmallCopiesInFlight = 64;
constexpr uint64_t kMaxSmallCopyBytes = uint64_t{256} << 10;
constexpr size_t kMaxReadsInFlight = 256;
// A small copy stays in memory until its commit.
constexpr uint64_t kMaxInlineBytesPerTransaction = uint64_t{32} << 20;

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

// The parts of a namespace at one revision, in name order.
class PartIterator {
 public:
  // An empty `revision` selects that of the first page.
  PartIterator(Runtime& runtime, NodeCore& core, std::string namespace_name,
               const RestoreRequest& request, std::string revision, std::string start_after)
      : runtime_(runtime),
        core_(core),
        namespace_name_(std::move(namespace_name)),
        timeout_(ClampTimeout(request.timeout)),
        options_{.prefix = request.prefix,
                 .start_after = std::move(start_after),
                 .limit = kPartsPerTransaction,
                 .revision = std::move(revision)} {}

  // Returns the first part whose name is at least `name`, or null. It is valid until the next call.
  Task<Result<const PartInfo*>> SeekTo(std::string name) {
    while (true) {
      for (; index_ < page_.parts.size(); ++index_) {
        if (page_.parts[index_].name >= name) {
          co_return &page_.parts[index_];
        }
      }
      if (!page_.is_truncated) {
        co_return nullptr;
      }
      DEED_CO_RETURN_IF_ERROR(co_await ReadNextPage());
    }
  }

  // Returns the next page, which is empty at the end.
  Task<Result<std::vector<PartInfo>>> TakePage() {
    if (page_.is_truncated) {
      DEED_CO_RETURN_IF_ERROR(co_await ReadNextPage());
    }
    co_return std::exchange(page_.parts, {});
  }

  bool has_more_pages() const { return page_.is_truncated; }

 private:
  Task<Status> ReadNextPage() {
    co_await Sleep(runtime_, Duration::zero());  // A local leader answers without suspending.
    DEED_CO_ASSIGN_OR_RETURN(
        page_, co_await core_.ListParts(namespace_name_, options_, runtime_.GetTime() + timeout_));
    options_.page_token = page_.next_page_token;
    index_ = 0;
    co_return Status();
  }

  Runtime& runtime_;
  NodeCore& core_;
  const std::string namespace_name_;
  const Duration timeout_;
  ListOptions options_;
  PartPage page_{.parts = {}, .is_truncated = true};
  size_t index_ = 0;
};

// A part of the restored state, and the version of its name in the target.
struct ExistingPart {
  PartInfo source;
  PartInfo target;
};

// A part of the restored state that the target lacks.
struct AbsentPart {
  PartInfo info;
  bool needs_copy = false;
  Upload upload = nullptr;
  Attributes attributes = {};  // Set with `upload`.
};

class Restorer {
 public:
  Restorer(Runtime& runtime, NodeCore& core, PartStager stage_part, RestoreRequest request,
           TimePoint stop_time, SourceAccess source_access)
      : runtime_(runtime),
        core_(core),
        stage_part_(std::move(stage_part)),
        request_(std::move(request)),
        stop_time_(stop_time),
        source_access_(source_access) {}

  Task<Result<RestoreProgress>> Run() {
    if (request_.is_dry_run) {
      DEED_CO_ASSIGN_OR_RETURN(report_, co_await FindPoint());
    } else {
      if (!request_.keeps_existing) {  // Another restore may begin after the check of the target.
        DEED_CO_RETURN_IF_ERROR(co_await record_.ReadTargetMarker());
      }
      DEED_CO_RETURN_IF_ERROR(co_await OpenRecord());
      DEED_CO_RETURN_IF_ERROR(co_await CheckTarget());
      DEED_CO_RETURN_IF_ERROR(co_await ClaimCallId());
    }
    PartIterator source = ListSource();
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
    // Without its marker, a late request of this call could restart the restore.
    while (!request_.is_dry_run && is_complete_ && request_.call_id && !record_.HasCall()) {
      std::vector<AbsentPart> no_parts;
      DEED_CO_RETURN_IF_ERROR(co_await CommitParts(no_parts, 0, std::nullopt));
    }
    report_.skipped_part_count = request_.is_dry_run ? 0 : report_.part_count - bound_count_;
    co_return RestoreProgress{report_, is_complete_ ? "" : last_name_};
  }

  // Returns true if Run has failed, before any commit, because another request has stored the
  // revision for the same `before` or `time_ms`, or the marker of the same call or target.
  bool has_stale_point() const { return has_stale_point_; }

 private:
  PartIterator ListSource() const {
    return {runtime_, core_, request_.namespace_name, request_, report_.revision, last_name_};
  }
  PartIterator ListTarget() const {
    return {runtime_, core_, request_.to_namespace, request_, "", last_name_};
  }

  bool ShouldStop() const { return report_.part_count > 0 && runtime_.GetTime() >= stop_time_; }

  void AdvanceOver(std::span<const PartInfo> parts) {
    for (const PartInfo& part : parts) {
      ++report_.part_count;
      report_.size_bytes += part.size;
      last_name_ = part.name;
    }
  }

  Task<Result<RestoreReport>> FindPoint() {
    if (request_.revision.empty()) {
      co_return co_await core_.FindRestorePoint(request_);
    }
    co_return RestoreReport{request_.revision};
  }

  // Sets the revision, and reads the progress that this request continues.
  Task<Status> OpenRecord() {
    DEED_CO_RETURN_IF_ERROR((co_await record_.FindCallMarker()).status());
    DEED_CO_RETURN_IF_ERROR(co_await SelectRecord());
    // The marker and the record are separate reads. They agree unless the call has committed since.
    DEED_CO_ASSIGN_OR_RETURN(has_stale_point_, co_await record_.FindCallMarker());
    co_return has_stale_point_ || (record_.is_superseded() && record_.HasCall())
        ? MakeRestartedError()
        : Status();
  }

  Task<Status> SelectRecord() {
    if (request_.revision.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(const auto point, co_await record_.FindEarlierPoint());
      if (point) {
        DEED_CO_RETURN_IF_ERROR(co_await record_.Open(report_ = *point));
        DEED_CO_ASSIGN_OR_RETURN(const bool restarts, co_await ShouldRestart());
        if (!restarts) {
          co_return Status();
        }
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(report_, co_await FindPoint());
    DEED_CO_RETURN_IF_ERROR(co_await record_.Open(report_));
    DEED_CO_ASSIGN_OR_RETURN(const bool restarts, co_await ShouldRestart());
    if (restarts) {
      record_.Restart();
    }
    co_return record_.is_superseded() ? MakeRestartedError() : Status();
  }

  // S48: an abort of the id must not answer `refused` once the call may have bound parts. A claim
  // blocks the operation with that id, so it needs the permission of an abort.
  Task<Status> ClaimCallId() {
    if (!request_.call_id || record_.HasCall()) {
      co_return Status();
    }
    const std::array names{request_.to_namespace, request_.namespace_name};
    const size_t count = names[0] == names[1] || source_access_ == SourceAccess::kRead ? 1 : 2;
    co_return co_await RunInParallel(
        runtime_, count, count, [&, id = *request_.call_id](size_t index) {
          return core_.ClaimRestoreKey({names.at(index), id, request_.timeout});
        });
  }

  // An empty target has no output of a merge that a second binding could duplicate.
  Task<Result<bool>> ShouldRestart() {
    if (record_.HasCall() || !record_.StartsWithRequest()) {
      co_return false;
    }
    if (request_.restarts || !record_.exists()) {
      co_return true;
    }
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await core_.ListParts(request_.to_namespace, {.limit = 1},
                                                      runtime_.GetTime() + timeout_));
    const bool is_target_empty = page.parts.empty();
    co_return is_target_empty;
  }

  // Without `keeps_existing`, the target must have all processed parts, and only parts of the
  // state. With it, a finished restore must not succeed again once its parts are removed.
  Task<Status> CheckTarget() {
    if (record_.HasCall() || (request_.keeps_existing && !record_.is_finished())) {
      co_return Status();
    }
    PartIterator source = ListSource();
    PartIterator target = ListTarget();
    std::vector<ExistingPart> pairs;
    for (std::string min_name;;) {
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(min_name));
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await source.SeekTo(min_name));
      if (part != nullptr && record_.Covers(part->name) &&
          (existing == nullptr || existing->name > part->name)) {
        co_return MakeError(StatusCode::kPreconditionFailed,
                            "this state was restored to namespace {} before, and part {} was "
                            "removed or merged since; restart the restore to bind such parts again",
                            QuoteText(request_.to_namespace), QuoteText(part->name));
      }
      if (existing == nullptr || (request_.keeps_existing && part == nullptr)) {
        co_return co_await CompareParts(pairs);
      }
      min_name = existing->name + '\0';
      if (!request_.keeps_existing) {
        DEED_CO_ASSIGN_OR_RETURN(part, co_await source.SeekTo(existing->name));
        if (part == nullptr || part->name != existing->name) {
          co_return MakeOtherPartError(existing->name);
        }
        pairs.push_back({*part, *existing});
      }
      if (pairs.size() == kPartsPerTransaction) {
        DEED_CO_RETURN_IF_ERROR(co_await CompareParts(pairs));
        pairs.clear();
      }
    }
  }

  Status MakeOtherPartError(std::string_view name) const {
    return MakeError(StatusCode::kPreconditionFailed,
                     "namespace {} has a part {} that the restored state lacks, or has with other "
                     "files or attributes; restore into an empty namespace, or keep the existing "
                     "parts",
                     QuoteText(request_.to_namespace), QuoteText(name));
  }

  // Fails unless both parts of each pair have the same files and attributes.
  // NOLINTNEXTLINE(misc-no-recursion): each level halves the pairs.
  Task<Status> CompareParts(std::span<const ExistingPart> pairs) {
    ResolveRequest sources{request_.namespace_name, {}, request_.timeout};
    ResolveRequest targets{request_.to_namespace, {}, request_.timeout};
    for (const auto& [source, target] : pairs) {
      if (source.manifest_id != target.manifest_id) {
        co_return MakeOtherPartError(target.name);
      }
      if (request_.namespace_name != request_.to_namespace || source.version != target.version) {
        sources.parts.push_back({source.name, source.version});
        targets.parts.push_back({target.name, target.version});
      }
    }
    if (sources.parts.empty()) {
      co_return Status();
    }
    const Result<ResolvedParts> expected = co_await core_.ResolveParts(std::move(sources));
    if (expected.code() == StatusCode::kTooLarge && pairs.size() > 1) {
      DEED_CO_RETURN_IF_ERROR(co_await CompareParts(pairs.first(pairs.size() / 2)));
      co_return co_await CompareParts(pairs.subspan(pairs.size() / 2));
    }
    DEED_CO_RETURN_IF_ERROR(expected.status());
    DEED_CO_ASSIGN_OR_RETURN(const ResolvedParts found, co_await core_.ResolveParts(targets));
    for (size_t index = 0; index < found.size(); ++index) {
      const std::optional<Part>& part = (*expected)[index];
      if (!part || !found[index] || part->attributes != found[index]->attributes) {
        co_return MakeOtherPartError(targets.parts[index].name);
      }
    }
    co_return Status();
  }

  // Processes `page` in name order, until its end or `stop_time_`.
  Task<Status> RestorePage(std::span<const PartInfo> page, bool is_last_page) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<AbsentPart> parts, co_await SelectAbsentParts(page));
    const auto is_covered = [this](const PartInfo& part) { return record_.Covers(part.name); };
    for (bool is_first = true;; is_first = false) {
      const auto covered_count = std::ranges::partition_point(page, is_covered) - page.begin();
      AdvanceOver(page.first(covered_count));
      page = page.subspan(covered_count);
      std::erase_if(parts, [&](const AbsentPart& part) { return is_covered(part.info); });
      is_complete_ = page.empty() && is_last_page && record_.is_finished();
      if (is_complete_ || (page.empty() && !is_last_page) || (!is_first && ShouldStop())) {
        co_return Status();
      }
      DEED_CO_ASSIGN_OR_RETURN(const size_t count, co_await StageCopies(parts));
      std::optional<std::string> last_name;
      if (count < parts.size()) {
        last_name = parts[count - 1].info.name;
      } else if (!is_last_page) {
        last_name = page.back().name;
      }
      DEED_CO_RETURN_IF_ERROR(co_await CommitParts(parts, count, last_name));
    }
  }

  Task<Result<std::vector<AbsentPart>>> SelectAbsentParts(std::span<const PartInfo> page) {
    std::vector<AbsentPart> parts;
    std::vector<ExistingPart> pairs;
    PartIterator target = ListTarget();
    for (const PartInfo& part : page) {
      if (record_.Covers(part.name)) {
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part.name));
      if (existing == nullptr || existing->name != part.name) {
        parts.push_back({part});
      } else if (!request_.keeps_existing) {
        pairs.push_back({part, *existing});
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await CompareParts(pairs));
    // A request that follows a truncated one usually starts with a copy. This saves its refusal.
    if (!parts.empty() && report_.part_count == 0) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckReferences(std::span(parts).first(1)));
      if (parts.front().needs_copy) {
        DEED_CO_RETURN_IF_ERROR(co_await CheckReferences(parts));
      }
    }
    co_return parts;
  }

  // Returns the number of leading `parts` that are ready for a transaction, which is at least one
  // unless there is none. The first copies start even after `stop_time_`, so that each request
  // makes progress on a slow store.
  Task<Result<size_t>> StageCopies(std::span<AbsentPart> parts) {
    parts = parts.first(std::min(parts.size(), max_part_count_));
    const auto is_small = [](const AbsentPart& part) {
      return !part.needs_copy || part.info.size <= kMaxSmallCopyBytes;
    };
    const size_t concurrency =
        std::ranges::all_of(parts, is_small) ? kMaxSmallCopiesInFlight : kMaxCopiesInFlight;
    Status error;
    uint64_t inline_bytes = 0;
    size_t start_count = 0;
    const auto stage = [&](size_t index) -> Task<Status> {
      AbsentPart& part = parts[index];
      inline_bytes +=
          part.needs_copy ? std::min(part.info.size, EncoderOptions().max_inline_bytes) : 0;
      if (part.needs_copy && part.upload == nullptr && error.ok() &&
          inline_bytes <= kMaxInlineBytesPerTransaction &&
          (start_count++ < concurrency || runtime_.GetTime() < stop_time_)) {
        const Status status = co_await StageCopy(part);
        error = error.ok() ? status : error;
      }
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, parts.size(), concurrency, stage));
    const auto lacks_copy = [](const AbsentPart& part) {
      return part.needs_copy && part.upload == nullptr;
    };
    const size_t count = std::ranges::find_if(parts, lacks_copy) - parts.begin();
    if (count > 0 || parts.empty()) {
      co_return count;
    }
    // The other copies may have taken the memory that the first one needs.
    for (AbsentPart& part : parts) {
      part.upload = nullptr;
    }
    if (error.code() != StatusCode::kOverloaded || parts.size() == 1) {
      co_return error;
    }
    DEED_CO_RETURN_IF_ERROR(co_await StageCopy(parts.front()));
    co_return 1;
  }

  // The objects of a version without a reference may be condemned, so it needs new ones (S17).
  Task<Status> StageCopy(AbsentPart& absent) {
    DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await core_.Resolve(SelectSource(absent.info)));
    absent.attributes = part.attributes;
    DEED_CO_ASSIGN_OR_RETURN(absent.upload, co_await stage_part_(part));
    co_return Status();
  }

  PartRequest SelectSource(const PartInfo& part) const {
    return {request_.namespace_name, part.name, part.version, request_.timeout};
  }

  Mutation CreateMutation(const AbsentPart& part) const {
    if (part.needs_copy) {
      return Put{.namespace_name = request_.to_namespace,
                 .name = part.info.name,
                 .upload = part.upload,
                 .attributes = part.attributes,
                 .ignore_existing = request_.keeps_existing};
    }
    return Clone{.namespace_name = request_.namespace_name,
                 .name = part.info.name,
                 .to_name = part.info.name,
                 .to_namespace = request_.to_namespace,
                 .version = part.info.version,
                 .ignore_existing = request_.keeps_existing};
  }

  // Tries to bind the first `count` of `parts`, and to advance the record to `last_name`. After a
  // refusal that a further try can avoid, it prepares that try and returns ok.
  Task<Status> CommitParts(std::vector<AbsentPart>& parts, size_t count,
                           std::optional<std::string> last_name) {
    Transaction transaction{.mutations = record_.CreateMutations(last_name),
                            .timeout = request_.timeout};
    const size_t first_index = transaction.mutations.size();
    for (const AbsentPart& part : std::span(parts).first(count)) {
      transaction.mutations.push_back(CreateMutation(part));
    }
    const Result<Outcome> outcome = co_await core_.Commit(std::move(transaction));
    if (count > 1 && (outcome.ok() ? outcome->reason == Reason::kInvalidManifest
                                   : outcome.code() == StatusCode::kTooLarge)) {
      max_part_count_ = count / 2;  // The total size of the manifests exceeds a limit.
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(outcome.status());
    if (outcome->kind == OutcomeKind::kCommitted && outcome->evidence) {
      record_.RecordCommit(last_name, *outcome);
      CountBoundParts(parts, std::span(outcome->parts).subspan(first_index));
      max_part_count_ = std::min(2 * max_part_count_, kPartsPerTransaction);
      co_return Status();
    }
    if (outcome->kind == OutcomeKind::kCommitted || outcome->mutation_index == 0) {
      co_return co_await ReloadRecord();
    }
    if (!outcome->mutation_index || *outcome->mutation_index < first_index) {
      has_stale_point_ = outcome->mutation_index.has_value();
      co_return Status(StatusCode::kUnavailable, outcome->message);
    }
    co_return co_await HandleRefusal(parts, *outcome->mutation_index - first_index, *outcome);
  }

  // Both lists are in name order.
  void CountBoundParts(std::span<const AbsentPart> parts, std::span<const BoundName> bound_names) {
    bound_count_ += bound_names.size();
    for (const BoundName& bound : bound_names) {
      const AbsentPart& part = *std::ranges::partition_point(
          parts, [&](const AbsentPart& other) { return other.info.name < bound.name; });
      if (part.needs_copy) {
        runtime_.Count<"restore.copied_parts">();
        ++report_.copied_part_count;
        report_.copied_bytes += part.info.size;
      } else {
        runtime_.Count<"restore.cloned_parts">();
      }
    }
  }

  // Another request for this restore has committed a transaction.
  Task<Status> ReloadRecord() {
    DEED_CO_RETURN_IF_ERROR(co_await record_.Reload());
    co_return record_.Covers(last_name_) && !record_.is_superseded() ? Status()
                                                                     : MakeRestartedError();
  }

  static Status MakeRestartedError() {
    return MakeError(
        StatusCode::kPreconditionFailed,
        "another request has restarted the restore, or has removed its record from namespace {}",
        QuoteText(kRestoreNamespace));
  }

  Task<Status> HandleRefusal(std::vector<AbsentPart>& parts, size_t index, const Outcome& outcome) {
    if (outcome.reason == Reason::kAlreadyExists) {
      if (!request_.keeps_existing) {
        co_return MakeOtherPartError(parts[index].info.name);
      }
      // A leader of version 0.3.0 does not know `ignore_existing`.
      parts.erase(parts.begin() + static_cast<ptrdiff_t>(index));
      co_return Status();
    }
    if (outcome.reason != Reason::kNotFound || parts[index].needs_copy) {
      co_return Status(StatusCode::kUnavailable, outcome.message);
    }
    // The refusal names only the first version without a reference.
    parts[index].needs_copy = true;
    co_return co_await CheckReferences(std::span(parts).subspan(index));
  }

  // Sets `needs_copy` for the versions without a reference.
  Task<Status> CheckReferences(std::span<AbsentPart> parts) {
    const auto check = [&](size_t index) -> Task<Status> {
      if (AbsentPart& part = parts[index]; !part.needs_copy) {
        DEED_CO_ASSIGN_OR_RETURN(const bool has_reference,
                                 co_await core_.HasReference(SelectSource(part.info)));
        part.needs_copy = !has_reference;
      }
      co_return Status();
    };
    co_return co_await RunInParallel(runtime_, parts.size(), kMaxReadsInFlight, check);
  }

  Runtime& runtime_;
  NodeCore& core_;
  const PartStager stage_part_;
  const RestoreRequest request_;
  const Duration timeout_ = ClampTimeout(request_.timeout);
  const TimePoint stop_time_;
  const SourceAccess source_access_;
  RestoreRecord record_{core_, request_};
  RestoreReport report_;
  std::string last_name_ = request_.start_after;  // Of the parts that `report_` counts.
  bool is_complete_ = false;
  bool has_stale_point_ = false;
  uint64_t bound_count_ = 0;
  size_t max_part_count_ = kPartsPerTransaction;
};

}  // namespace

Task<Result<RestoreProgress>> RestoreParts(Runtime& runtime, NodeCore& core, PartStager stage_part,
                                           RestoreRequest request, TimePoint stop_time,
                                           SourceAccess source_access) {
  DEED_CO_RETURN_IF_ERROR(ValidateRequest(request));
  while (true) {  // Each further try follows the first commit of another request.
    Restorer restorer(runtime, core, stage_part, request, stop_time, source_access);
    Result<RestoreProgress> progress = co_await restorer.Run();
    if (!restorer.has_stale_point()) {
      co_return progress;
    }
  }
}

}  // namespace deed
