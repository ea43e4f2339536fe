#include "migration/import_record.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "copy/part_uploader.h"
#include "deed/limits.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kMarkersPerRemoval = 1000;
constexpr size_t kMaxRemovalsInFlight = 8;
constexpr std::string_view kTableMarkerInfix = "/table-";
constexpr const char* kRetiredSuffix = "-retired";

// A marker outlasts the erasure of its part, so it does not contain the name.
std::string ComputeShortDigest(std::string_view text) {
  constexpr size_t kDigestBytes = 16;
  return EncodeHex(ViewBytes(ComputeSha256(text)).substr(0, kDigestBytes));
}

Task<Status> CommitMarkers(const NodeClient& node, std::vector<Mutation> mutations) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await node.Commit(std::move(mutations)));
  co_return outcome.kind == OutcomeKind::kCommitted
      ? Status()
      : Status(StatusCode::kUnavailable, outcome.message);
}

}  // namespace

std::string GetImportMarkerPrefix(std::string_view namespace_name) {
  return ComputeShortDigest(namespace_name) + '/';
}

bool IsTableMarker(std::string_view marker_name) { return marker_name.contains(kTableMarkerInfix); }

Task<Result<std::vector<std::string>>> SelectImportedNamespaces(
    const NodeClient& node, std::vector<std::string> namespace_names, std::string marker_namespace,
    std::string revision) {
  std::set<std::string> prefixes;
  ListOptions options{.limit = kMaxListLimit, .delimiter = "/", .revision = std::move(revision)};
  const auto list_page = [&] { return node.ListParts(marker_namespace, options); };
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await node.RunWithRetries(list_page));
    prefixes.insert(page.common_prefixes.begin(), page.common_prefixes.end());
    options = {.limit = kMaxListLimit, .page_token = page.next_page_token};
    is_truncated = page.is_truncated;
  }
  std::erase_if(namespace_names, [&](const std::string& name) {
    return !prefixes.contains(GetImportMarkerPrefix(name));
  });
  co_return namespace_names;
}

ImportRecord::ImportRecord(const NodeClient& node, std::string namespace_name)
    : node_(node),
      namespace_name_(std::move(namespace_name)),
      marker_namespace_(namespace_name_ < kMarkerNamespaces.front() ? kMarkerNamespaces.front()
                                                                    : kMarkerNamespaces.back()),
      marker_prefix_(GetImportMarkerPrefix(namespace_name_)) {}

Task<Status> ImportRecord::Open() {
  DEED_CO_ASSIGN_OR_RETURN(base_index_, co_await node_.ReadBaseIndex(namespace_name_));
  co_return Status();
}

Task<Status> ImportRecord::CheckTable() const {
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t base_index,
                           co_await node_.ReadBaseIndex(namespace_name_));
  co_return base_index == base_index_
      ? Status()
      : Status(StatusCode::kPreconditionFailed,
               "the namespace was renamed or exchanged during the import");
}

Task<Result<ImportRecord::MarkerVersions>> ImportRecord::ListMarkers() const {
  MarkerVersions markers;
  const auto add_marker = [&](PartInfo marker) {
    if (!IsTableMarker(marker.name)) {
      markers.emplace(std::move(marker.name), std::move(marker.version));
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(marker_namespace_, {.prefix = marker_prefix_}, add_marker));
  co_return markers;
}

// The markers are listed first, so they are not those of a share that has just started.
Task<Status> ImportRecord::ForgetSourceIfNamespaceIsEmpty(SourceVisit visit_source) const {
  DEED_CO_ASSIGN_OR_RETURN(MarkerVersions markers, co_await ListMarkers());
  DEED_CO_ASSIGN_OR_RETURN(const auto part, co_await node_.FindFirstPart(namespace_name_, {}));
  if (markers.empty() || part) {
    co_return Status();
  }
  std::set<std::string> forgotten_names;
  const auto forget_part = [&](PlainPart source_part, Status /*error*/) -> Task<Status> {
    const std::string name = GetMarkerName(source_part.name);
    for (const std::string& marker_name : {name, name + kRetiredSuffix}) {
      if (markers.contains(marker_name)) {
        forgotten_names.insert(marker_name);
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await visit_source(forget_part));
  co_return co_await RetireMarkers(std::move(markers), std::move(forgotten_names));
}

// The markers are listed first, since another share imports only after its AssignToTable.
Task<Status> ImportRecord::RetireMarkersOfOtherTable() const {
  DEED_CO_ASSIGN_OR_RETURN(MarkerVersions markers, co_await ListMarkers());
  DEED_CO_ASSIGN_OR_RETURN(const bool belongs_to_table, co_await BelongsToTable());
  co_return belongs_to_table ? Status() : co_await RetireMarkers(std::move(markers), {});
}

Task<Status> ImportRecord::RetireMarkers(MarkerVersions markers,
                                         std::set<std::string> forgotten_names) const {
  std::vector<std::vector<Mutation>> batches;
  for (const auto& [name, version] : markers) {
    const bool is_forgotten = forgotten_names.contains(name);
    if (!is_forgotten && name.ends_with(kRetiredSuffix)) {
      continue;
    }
    if (batches.empty() || batches.back().size() >= kMarkersPerRemoval) {
      batches.emplace_back();
    }
    batches.back().emplace_back(Remove{marker_namespace_, name, version, /*ignore_missing=*/true});
    if (!is_forgotten) {
      batches.back().emplace_back(Put{.namespace_name = marker_namespace_,
                                      .name = name + kRetiredSuffix,
                                      .ignore_existing = true,
                                      .is_empty = true});
    }
  }
  // A batch is refused if another share has imported one of its names, after all its own batches.
  co_return co_await RunInParallel(
      node_.runtime(), batches.size(), kMaxRemovalsInFlight, [&](size_t index) -> Task<Status> {
        co_return (co_await node_.Commit(std::move(batches[index]))).status();
      });
}

Task<Status> ImportRecord::MarkBoundNames() const {
  std::vector<std::vector<Mutation>> batches;
  const auto add_marker = [&](const PartInfo& part) {
    if (batches.empty() || batches.back().size() >= kMarkersPerRemoval) {
      batches.emplace_back();
    }
    batches.back().emplace_back(Put{.namespace_name = marker_namespace_,
                                    .name = GetMarkerName(part.name),
                                    .ignore_existing = true,
                                    .is_empty = true});
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await node_.VisitParts(namespace_name_, {}, add_marker));
  co_return co_await RunInParallel(
      node_.runtime(), batches.size(), kMaxRemovalsInFlight,
      [&](size_t index) { return CommitMarkers(node_, std::move(batches[index])); });
}

Task<Result<bool>> ImportRecord::BelongsToTable(std::string revision) const {
  if (base_index_ == 0) {
    co_return true;
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const auto marker,
      co_await node_.FindFirstPart(
          marker_namespace_, {.prefix = GetTableMarkerName(), .revision = std::move(revision)}));
  co_return marker.has_value();
}

Task<Status> ImportRecord::AssignToTable() const {
  if (base_index_ == 0) {
    co_return Status();
  }
  const Put put{.namespace_name = marker_namespace_,
                .name = GetTableMarkerName(),
                .ignore_existing = true,
                .is_empty = true};
  co_return co_await CommitMarkers(node_, {put});
}

Task<Result<std::optional<PartInfo>>> ImportRecord::FindFirstMarker() const {
  return node_.FindFirstPart(marker_namespace_, {.prefix = marker_prefix_});
}

Task<Result<bool>> ImportRecord::HasMarker(std::string_view name) const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await node_.TryFindPart(marker_namespace_, GetMarkerName(name)));
  co_return marker.has_value();
}

Task<Result<bool>> ImportRecord::HasRetiredMarker(std::string_view name) const {
  DEED_CO_ASSIGN_OR_RETURN(
      const auto marker,
      co_await node_.TryFindPart(marker_namespace_, GetMarkerName(name) + kRetiredSuffix));
  co_return marker.has_value();
}

Result<Put> ImportRecord::CreateMarker(std::string_view name) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(node_));
  return Put{marker_namespace_, GetMarkerName(name), std::move(upload)};
}

std::string ImportRecord::GetMarkerName(std::string_view name) const {
  return marker_prefix_ + ComputeShortDigest(name);
}

std::string ImportRecord::GetTableMarkerName() const {
  return fmt::format("{}{}{:016x}", ComputeShortDigest(namespace_name_), kTableMarkerInfix,
                     base_index_);
}

}  // namespace deed
