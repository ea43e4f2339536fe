#include "service/restore.h"

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "node/node_core.h"
#include "runtime/combinators.h"
#include "runtime/timeout.h"

namespace deed {
namespace {

// The most parts that a leader plans on its own thread.
constexpr size_t kPartsPerTransaction = 1000;
constexpr size_t kMaxTransactionsInFlight = 8;
constexpr size_t kMaxCopiesPerTransaction = 16;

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

Status GetOutcomeError(const Outcome& outcome) {
  if (outcome.kind == OutcomeKind::kCommitted) {
    return {};
  }
  return {outcome.reason == Reason::kAlreadyExists ? StatusCode::kPreconditionFailed
                                                   : StatusCode::kUnavailable,
          outcome.message};
}

// The parts of a namespace at one revision, in name order.
class PartIterator {
 public:
  // An empty `revision` selects that of the first page.
  PartIterator(Runtime& runtime, NodeCore& core, std::string namespace_name,
               const RestoreRequest& request, std::string revision)
      : runtime_(runtime),
        core_(core),
        namespace_name_(std::move(namespace_name)),
        timeout_(ClampTimeout(request.timeout)),
        options_{.prefix = request.prefix,
                 .start_after = request.start_after,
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

class Restorer {
 public:
  Restorer(Runtime& runtime, NodeCore& core, PartStager stage_part, RestoreRequest request)
      : runtime_(runtime),
        core_(core),
        stage_part_(std::move(stage_part)),
        request_(std::move(request)) {}

  Task<Result<RestoreProgress>> Run(TimePoint stop_time) {
    report_.revision = request_.revision;
    if (request_.revision.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(report_, co_await core_.FindRestorePoint(request_));
    }
    if (!request_.is_dry_run && !request_.keeps_existing) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckTarget());
    }
    DEED_CO_ASSIGN_OR_RETURN(std::string next_start_after, co_await RestorePages(stop_time));
    co_return RestoreProgress{report_, std::move(next_start_after)};
  }

 private:
  PartIterator ListSource() const {
    return {runtime_, core_, request_.namespace_name, request_, report_.revision};
  }
  PartIterator ListTarget() const { return {runtime_, core_, request_.to_namespace, request_, ""}; }

  // The target may have the parts that an interrupted restore has bound, and no others.
  Task<Status> CheckTarget() {
    PartIterator source = ListSource();
    for (PartIterator target = ListTarget(); target.has_more_pages();) {
      DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts, co_await target.TakePage());
      for (const PartInfo& existing : parts) {
        DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await source.SeekTo(existing.name));
        if (part == nullptr || part->name != existing.name ||
            part->manifest_id != existing.manifest_id) {
          co_return MakeError(StatusCode::kPreconditionFailed,
                              "namespace {} has a part {} that the restored state lacks; restore "
                              "into an empty namespace, or keep the existing parts",
                              QuoteText(request_.to_namespace), QuoteText(existing.name));
        }
      }
    }
    co_return Status();
  }

  // Returns the last restored name if it stops early.
  Task<Result<std::string>> RestorePages(TimePoint stop_time) {
    PartIterator source = ListSource();
    PartIterator target = ListTarget();
    std::string last_name;
    TaskScope transactions(runtime_);
    do {
      DEED_CO_ASSIGN_OR_RETURN(std::vector<PartInfo> parts, co_await source.TakePage());
      last_name = parts.empty() ? "" : parts.back().name;
      report_.part_count += parts.size();
      for (const PartInfo& part : parts) {
        report_.size_bytes += part.size;
      }
      if (!request_.is_dry_run) {
        DEED_CO_ASSIGN_OR_RETURN(parts, co_await SelectAbsentParts(std::move(parts), target));
        co_await transactions.Join(kMaxTransactionsInFlight - 1);
        transactions.Spawn(RunTransaction(std::move(parts)));
      }
    } while (source.has_more_pages() && error_.ok() && runtime_.GetTime() < stop_time);
    co_await transactions.Join();
    if (!error_.ok()) {
      co_return AddContext(error_, "the restore is incomplete");
    }
    co_return source.has_more_pages() ? last_name : "";
  }

  Task<Result<std::vector<PartInfo>>> SelectAbsentParts(std::vector<PartInfo> parts,
                                                        PartIterator& target) {
    std::vector<PartInfo> absent_parts;
    for (PartInfo& part : parts) {
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part.name));
      if (existing != nullptr && existing->name == part.name) {
        ++report_.skipped_part_count;
      } else {
        absent_parts.push_back(std::move(part));
      }
    }
    co_return absent_parts;
  }

  Task<> RunTransaction(std::vector<PartInfo> parts) {
    if (const Status status = parts.empty() ? Status() : co_await CloneParts(parts); error_.ok()) {
      error_ = status;
    }
  }

  // NOLINTNEXTLINE(misc-no-recursion): each level halves the parts.
  Task<Status> CloneParts(std::span<const PartInfo> parts) {
    Transaction transaction{.mutations = {}, .timeout = request_.timeout};
    for (const PartInfo& part : parts) {
      transaction.mutations.emplace_back(Clone{.namespace_name = request_.namespace_name,
                                               .name = part.name,
                                               .to_name = part.name,
                                               .to_namespace = request_.to_namespace,
                                               .version = part.version,
                                               .ignore_missing = true});
    }
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await core_.Commit(std::move(transaction)));
    if (outcome.reason == Reason::kInvalidManifest && parts.size() > 1) {  // Their total size.
      DEED_CO_RETURN_IF_ERROR(co_await CloneParts(parts.first(parts.size() / 2)));
      co_return co_await CloneParts(parts.subspan(parts.size() / 2));
    }
    DEED_CO_RETURN_IF_ERROR(GetOutcomeError(outcome));
    runtime_.Count<"restore.cloned_parts">(outcome.parts.size());
    std::set<std::string_view> cloned_names;
    for (const BoundName& bound : outcome.parts) {
      cloned_names.insert(bound.name);
    }
    const auto copy = [&](size_t index) -> Task<Status> {
      co_return cloned_names.contains(parts[index].name) ? Status()
                                                         : co_await CopyPart(parts[index]);
    };
    co_return co_await RunInParallel(runtime_, parts.size(), kMaxCopiesPerTransaction, copy);
  }

  // The objects of a version without a reference may be condemned, so it needs new ones (S17).
  Task<Status> CopyPart(const PartInfo& info) {
    DEED_CO_ASSIGN_OR_RETURN(
        const Part part, co_await core_.Resolve(
                             {request_.namespace_name, info.name, info.version, request_.timeout}));
    Put put{.namespace_name = request_.to_namespace,
            .name = info.name,
            .upload = nullptr,
            .attributes = part.attributes};
    DEED_CO_ASSIGN_OR_RETURN(put.upload, co_await stage_part_(part));
    DEED_CO_ASSIGN_OR_RETURN(
        const Outcome outcome,
        co_await core_.Commit({.mutations = {std::move(put)}, .timeout = request_.timeout}));
    DEED_CO_RETURN_IF_ERROR(GetOutcomeError(outcome));
    runtime_.Count<"restore.copied_parts">();
    ++report_.copied_part_count;
    report_.copied_bytes += info.size;
    co_return Status();
  }

  Runtime& runtime_;
  NodeCore& core_;
  const PartStager stage_part_;
  const RestoreRequest request_;
  RestoreReport report_;
  Status error_;  // Of the first transaction that failed.
};

}  // namespace

Task<Result<RestoreProgress>> RestoreParts(Runtime& runtime, NodeCore& core, PartStager stage_part,
                                           RestoreRequest request, TimePoint stop_time) {
  DEED_CO_RETURN_IF_ERROR(ValidateRequest(request));
  Restorer restorer(runtime, core, std::move(stage_part), std::move(request));
  co_return co_await restorer.Run(stop_time);
}

}  // namespace deed
