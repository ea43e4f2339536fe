#include "migration/import_record.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "catalog/properties.h"
#include "catalog/restore_history.h"
#include "copy/outcome_status.h"
#include "copy/part_uploader.h"
#include "deed/limits.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMarkersPerRemoval = 1000;
constexpr size_t kMaxRemovalsInFlight = 8;
constexpr std::string_view kTableMarkerInfix = "/table-";
constexpr const char* kRetiredSuffix = "-retired";
constexpr const char* kForgottenSuffix = "-forgotten";
constexpr const char* kArrivalMarkerName = "arrival";

std::string GetTableMarkerName(std::string_view marker_prefix, std::string_view suffix) {
  return fmt::format("{}{}{}", marker_prefix.substr(0, marker_prefix.find('/')), kTableMarkerInfix,
                     suffix);
}

Put CreateTableMarker(std::string marker_namespace, std::string name) {
  return {.namespace_name = std::move(marker_namespace),
          .name = std::move(name),
          .ignore_existing = true,
          .is_empty = true};
}

// S104. Changes nothing, since no part has this version. It makes a change of markers that follows
// from the state of a table a transaction across namespaces, which the views of a backup order.
Remove CreateTableLock(std::string namespace_name, std::string marker_name) {
  return {std::move(namespace_name), std::move(marker_name), "none", /*ignore_missing=*/true};
}

Task<Status> CommitMarkers(const NodeClient& node, std::vector<Mutation> mutations) {
  co_return RequireCommit(co_await node.Commit(std::move(mutations)));
}

struct StoredTable {
  pb::DropFence fence;
  pb::Properties properties;
  std::string marker_name;  // See ReadTableMarkerName.
};

Task<Result<StoredTable>> ReadStoredTable(const NodeClient& node, MarkedNamespace marked) {
  StoredTable table;
  ShardDrops drops;
  if (!marked.name.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(drops, co_await node.ReadDrops(marked.name));
    DEED_CO_ASSIGN_OR_RETURN(table.properties, co_await node.ReadStoredProperties(marked.name));
  }
  table.fence = std::move(drops.fence);
  // A repair that discards markers enters the restore history of their namespace.
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops markers,
                           co_await node.ReadDrops(marked.marker_namespace));
  drops.restores.insert(drops.restores.end(), markers.restores.begin(), markers.restores.end());
  uint64_t copy_index_sum = 0;  // No term ever falls, so each further copy raises it.
  for (const pb::RestoreHistory& history : drops.restores) {
    // An undo counts too, since a restart may have forgotten the markers of its parts.
    const uint64_t index =
        std::max(FindOtherRestoreIndex(history, kImportStateDigest), history.records().index());
    if (index == UINT64_MAX) {
      co_return table;
    }
    copy_index_sum += index;
  }
  // A rename into an unwritten namespace can leave the base index 0.
  std::string origin = fmt::format("{} {}", copy_index_sum, table.properties.base_index());
  for (const pb::Properties::FormerName& former : table.properties.former_names()) {
    origin +=
        fmt::format(" {} {}", ComputeMarkerDigest(former.namespace_name()), former.max_index());
  }
  table.marker_name = GetTableMarkerName(marked.marker_prefix, ComputeMarkerDigest(origin));
  co_return table;
}

// The result has a `marker_name`.
Task<Result<StoredTable>> WaitForStoredTable(const NodeClient& node, MarkedNamespace marked) {
  const TimePoint deadline = node.runtime().GetTime() + ClampTimeout(node.timeout());
  for (Backoff backoff(node.runtime(), 20ms, 1s);;) {
    DEED_CO_ASSIGN_OR_RETURN(StoredTable table, co_await ReadStoredTable(node, marked));
    if (!table.marker_name.empty()) {
      co_return table;
    }
    if (!co_await backoff.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable,
                          "a restore or a snapshot into namespace {} is in progress",
                          QuoteText(marked.name));
    }
  }
}

}  // namespace

bool IsTableMarker(std::string_view marker_name) { return marker_name.contains(kTableMarkerInfix); }

std::string GetCopiedTableMarkerName(std::string_view marker_name) {
  return GetTableMarkerName(marker_name, "copied");
}

Task<Result<std::vector<MarkedNamespace>>> ListMarkedNamespaces(
    const NodeClient& node, const std::vector<std::string>& namespace_names,
    std::string marker_namespace, std::string revision) {
  std::map<std::string, std::string> names;  // By their marker prefixes.
  for (const std::string& name : namespace_names) {
    names[GetImportMarkerPrefix(name)] = name;
  }
  std::vector<MarkedNamespace> namespaces;
  ListOptions options{.limit = kMaxListLimit, .delimiter = "/", .revision = std::move(revision)};
  const auto list_page = [&] { return node.ListParts(marker_namespace, options); };
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await node.RunWithRetries(list_page));
    for (const std::string& prefix : page.common_prefixes) {
      namespaces.push_back({marker_namespace, prefix, names[prefix]});
    }
    options = {.limit = kMaxListLimit, .page_token = page.next_page_token};
    is_truncated = page.is_truncated;
  }
  co_return namespaces;
}

Task<Result<std::string>> ReadTableMarkerName(const NodeClient& node, MarkedNamespace marked) {
  DEED_CO_ASSIGN_OR_RETURN(StoredTable table, co_await ReadStoredTable(node, std::move(marked)));
  co_return std::move(table.marker_name);
}

Task<Status> ConvertCopiedTableMarker(const NodeClient& node, std::string marker_namespace,
                                      MarkedNamespace marked) {
  DEED_CO_ASSIGN_OR_RETURN(const StoredTable table, co_await WaitForStoredTable(node, marked));
  std::vector<Mutation> mutations{
      Remove{marker_namespace, GetCopiedTableMarkerName(table.marker_name)}};
  // A repair may have discarded markers, which only a later update copies again.
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops markers, co_await node.ReadDrops(marker_namespace));
  if (std::ranges::none_of(markers.restores, [](const pb::RestoreHistory& history) {
        return history.state_digest() == kRepairStateDigest;
      })) {
    mutations.emplace_back(CreateTableMarker(marker_namespace, table.marker_name));
  }
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await node.Commit(std::move(mutations)));
  co_return outcome.kind == OutcomeKind::kCommitted || outcome.reason == Reason::kNotFound
      ? Status()
      : Status(StatusCode::kUnavailable, outcome.message);
}

ImportRecord::ImportRecord(const NodeClient& node, std::string namespace_name)
    : node_(node),
      namespace_name_(std::move(namespace_name)),
      marker_namespace_(GetImportMarkerNamespace(namespace_name_)),
      marker_prefix_(GetImportMarkerPrefix(namespace_name_)) {}

Task<Result<ImportRecord::TableState>> ImportRecord::ReadTable() {
  DEED_CO_ASSIGN_OR_RETURN(
      StoredTable table,
      co_await WaitForStoredTable(node_, {marker_namespace_, marker_prefix_, namespace_name_}));
  if (table_marker_name_.empty()) {
    table_marker_name_ = table.marker_name;
  } else if (table.marker_name != table_marker_name_) {
    co_return Status(StatusCode::kPreconditionFailed,
                     "the namespace was renamed or exchanged during the import, or has received "
                     "the parts of a snapshot or a restore");
  }
  table.fence.set_properties_version(FormatPropertiesVersion(table.properties));
  table.fence.set_restored_state_digest(kImportStateDigest);
  table.fence.set_excludes_other_restores(true);
  co_return TableState{DecodeProperties(table.properties), table.properties.is_deleted(),
                       std::make_shared<const pb::DropFence>(std::move(table.fence))};
}

Task<Result<ImportRecord::MarkerVersions>> ImportRecord::ListMarkers() const {
  MarkerVersions markers;
  const auto add_marker = [&](PartInfo marker) {
    if (!IsTableMarker(marker.name) && !marker.name.starts_with(GetClaimPrefix())) {
      markers.emplace(std::move(marker.name), std::move(marker.version));
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(marker_namespace_, {.prefix = marker_prefix_}, add_marker));
  co_return markers;
}

// The markers are listed first, so they are not those of a share that has just started.
Task<Status> ImportRecord::ForgetSourceIfNamespaceIsEmpty(SourceVisit visit_source,
                                                          ExportSummary summary) const {
  DEED_CO_ASSIGN_OR_RETURN(MarkerVersions markers, co_await ListMarkers());
  DEED_CO_ASSIGN_OR_RETURN(const auto part, co_await node_.FindFirstPart(namespace_name_, {}));
  if (part || (markers.empty() && !summary.has_shares)) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(std::set<std::string> forgotten_names,
                           co_await FindSourceMarkers(std::move(visit_source), markers));
  if (const std::string name = GetRestartMarkerName(summary); markers.erase(name) > 0) {
    // Another share may have restarted just now, and have stored the offset for all.
    std::erase_if(markers, [&](const auto& entry) {
      return entry.first.starts_with(GetOffsetMarkerPrefix(summary.table_id));
    });
  } else if (!name.empty()) {
    const Put marker{.namespace_name = marker_namespace_,
                     .name = name,
                     .ignore_existing = true,
                     .is_empty = true};
    DEED_CO_RETURN_IF_ERROR(
        co_await CommitMarkers(node_, {CreateTableLock(namespace_name_, name), marker}));
  }
  co_return co_await RetireMarkers(std::move(markers), std::move(forgotten_names));
}

Task<Status> ImportRecord::RetireForgottenMarkers(SourceVisit visit_source) const {
  DEED_CO_ASSIGN_OR_RETURN(MarkerVersions markers, co_await ListMarkers());
  std::erase_if(markers,
                [](const auto& entry) { return !entry.first.ends_with(kForgottenSuffix); });
  if (markers.empty()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(std::set<std::string> forgotten_names,
                           co_await FindSourceMarkers(std::move(visit_source), markers));
  co_return co_await RetireMarkers(std::move(markers), std::move(forgotten_names));
}

Task<Result<std::set<std::string>>> ImportRecord::FindSourceMarkers(
    SourceVisit visit_source, const MarkerVersions& markers) const {
  std::set<std::string> names;
  const auto add_part = [&](PlainPart source_part, Status /*error*/) -> Task<Status> {
    const std::string name = GetMarkerName(source_part.name);
    for (const std::string& marker_name : {name, name + kRetiredSuffix, name + kForgottenSuffix}) {
      if (markers.contains(marker_name)) {
        names.insert(marker_name);
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await visit_source(add_part));
  co_return names;
}

// Returns no bytes if the source needs none.
std::string ImportRecord::GetRestartMarkerName(const ExportSummary& summary) const {
  return summary.has_shares && !summary.id.empty() ? GetMarkerName(summary.id) + "-restart" : "";
}

Task<Result<bool>> ImportRecord::HasRestartMarker(ExportSummary summary) const {
  const std::string name = GetRestartMarkerName(summary);
  if (name.empty()) {
    co_return false;
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto marker, co_await node_.FindPart(marker_namespace_, name));
  co_return marker.has_value();
}

Task<Status> ImportRecord::RetireMarkers(MarkerVersions markers,
                                         std::set<std::string> forgotten_names) const {
  std::vector<std::vector<Mutation>> batches;
  for (const auto& [name, version] : markers) {
    // The source may also hold merged forms of the parts that an earlier restart has forgotten.
    const std::string new_name =
        name.substr(0, std::min(name.rfind(kRetiredSuffix), name.rfind(kForgottenSuffix))) +
        (forgotten_names.contains(name) ? kForgottenSuffix : kRetiredSuffix);
    if (new_name == name) {
      continue;
    }
    if (batches.empty() || batches.back().size() >= kMarkersPerRemoval) {
      batches.push_back({CreateTableLock(namespace_name_, name)});
    }
    batches.back().emplace_back(Remove{marker_namespace_, name, version, /*ignore_missing=*/true});
    batches.back().emplace_back(Put{.namespace_name = marker_namespace_,
                                    .name = new_name,
                                    .ignore_existing = true,
                                    .is_empty = true});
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

Task<Result<bool>> ImportRecord::BelongsToTable() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await node_.FindPart(marker_namespace_, table_marker_name_));
  co_return marker.has_value();
}

Task<Status> ImportRecord::AssignToTable(bool has_arrived_parts) const {
  std::vector<Mutation> mutations{CreateTableLock(namespace_name_, table_marker_name_),
                                  CreateTableMarker(marker_namespace_, table_marker_name_)};
  if (has_arrived_parts) {  // A delayed restart retires only the version that it has listed.
    mutations.emplace_back(Put{.namespace_name = marker_namespace_,
                               .name = marker_prefix_ + kArrivalMarkerName,
                               .overwrite = true,
                               .is_empty = true});
  }
  return CommitMarkers(node_, std::move(mutations));
}

Task<Result<bool>> ImportRecord::HasArrivalMarker() const {
  DEED_CO_ASSIGN_OR_RETURN(
      const auto marker,
      co_await node_.FindPart(marker_namespace_, marker_prefix_ + kArrivalMarkerName));
  co_return marker.has_value();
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

Task<Result<bool>> ImportRecord::HasForgottenMarker(std::string_view name) const {
  DEED_CO_ASSIGN_OR_RETURN(
      const auto marker,
      co_await node_.TryFindPart(marker_namespace_, GetMarkerName(name) + kForgottenSuffix));
  co_return marker.has_value();
}

Result<Put> ImportRecord::CreateMarker(std::string_view name) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(node_));
  return Put{marker_namespace_, GetMarkerName(name), std::move(upload)};
}

Task<Result<std::optional<uint64_t>>> ImportRecord::ReadSequenceOffset(
    std::string source_id) const {
  const std::string prefix = GetOffsetMarkerPrefix(source_id);
  std::optional<uint64_t> max_offset;
  const auto add_marker = [&](const PartInfo& marker) {
    // The suffix of a retired marker is no number.
    if (uint64_t offset = 0; absl::SimpleAtoi(marker.name.substr(prefix.size()), &offset)) {
      max_offset = std::max(max_offset.value_or(0), offset);
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(marker_namespace_, {.prefix = prefix}, add_marker));
  co_return max_offset;
}

std::string ImportRecord::GetOffsetMarkerPrefix(const std::string& source_id) const {
  return GetMarkerName(source_id) + "-offset-";
}

Task<Result<ImportRecord::MarkerStates>> ImportRecord::ListMarkerStates() const {
  MarkerStates states;
  const auto add_marker = [&](PartInfo marker) {
    const bool is_retired = marker.name.ends_with(kRetiredSuffix);
    if (is_retired) {
      marker.name.resize(marker.name.rfind(kRetiredSuffix));
    }
    // A marker precedes the retired one of its name, and overrides it.
    states.try_emplace(std::hash<std::string>()(marker.name), is_retired);
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(marker_namespace_, {.prefix = marker_prefix_}, add_marker));
  co_return states;
}

size_t ImportRecord::HashPartName(std::string_view name) const {
  return std::hash<std::string>()(GetMarkerName(name));
}

std::string ImportRecord::GetMarkerName(std::string_view name) const {
  return marker_prefix_ + ComputeMarkerDigest(name);
}

}  // namespace deed
