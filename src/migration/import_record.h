#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/names.h"
#include "copy/node_client.h"
#include "migration/source_parts.h"
#include "service/import_claims.h"

namespace deed {

// Returns true for a marker that names the table of the other markers, instead of a part.
bool IsTableMarker(std::string_view marker_name);

// Returns the name that the table marker `marker_name` has in a backup. The indexes of that pool
// are others, and change with each update, so the recovery converts it again.
std::string GetCopiedTableMarkerName(std::string_view marker_name);

// A namespace that has markers.
struct MarkedNamespace {
  std::string marker_namespace;
  std::string marker_prefix;
  // Empty if it was never written in this pool, since a backup omits empty namespaces.
  std::string name;
};

// Returns those with markers in `marker_namespace` at `revision`, which may be empty for the
// current instant. It finds their names among `namespace_names`.
Task<Result<std::vector<MarkedNamespace>>> ListMarkedNamespaces(
    const NodeClient& node, const std::vector<std::string>& namespace_names,
    std::string marker_namespace, std::string revision);

// Returns the name of the table marker that shows the markers to be those of the current table.
// Returns no bytes while a restore or a snapshot into it is in progress.
Task<Result<std::string>> ReadTableMarkerName(const NodeClient& node, MarkedNamespace marked);

// Replaces the table marker that a backup has copied, if there is one, with that of this pool. It
// only removes it if a repair has changed the markers since their last update.
Task<Status> ConvertCopiedTableMarker(const NodeClient& node, std::string marker_namespace,
                                      MarkedNamespace marked);

// The names that imports have brought into one namespace. Each has a marker: a part without files
// in a namespace of markers. It tells a part that a merge has replaced from one that is still to be
// imported.
//
// Markers stay with the name of the namespace, whereas a transfer, a snapshot or a restore gives it
// the parts of another table. So they are complete only beside a *table marker* with the positions
// of the latest such events. A *retired* marker is from before the namespace was emptied. So is a
// *forgotten* one, whose name the source of a restart has, and which counts as absent. Neither
// proves anything beside an *arrival marker*: the parts from before the restart may have returned.
class ImportRecord {
 public:
  using SourceVisit = std::function<Task<Status>(PartVisitor)>;

  ImportRecord(const NodeClient& node, std::string namespace_name);

  struct TableState {
    std::optional<VersionedProperties> properties;
    bool is_deleted = false;
    // Refuses a put once the table or its properties may be others.
    std::shared_ptr<const pb::DropFence> fence;
  };

  // The first call notes which table the namespace has, and is required before the other methods.
  // A later one fails with kPreconditionFailed if the table is another.
  Task<Result<TableState>> ReadTable();

  // If the namespace has no part, as after a drop, forgets the markers of the parts that
  // `visit_source` visits. The others are retired, since the source may hold merged forms of their
  // parts. A share may not know all names of its export, so it also stores a restart marker.
  Task<Status> ForgetSourceIfNamespaceIsEmpty(SourceVisit visit_source,
                                              ExportSummary summary) const;
  // For an import without a restart into an empty namespace. Retires the forgotten markers of other
  // parts than those that `visit_source` visits, for the same reason.
  Task<Status> RetireForgottenMarkers(SourceVisit visit_source) const;
  // Returns true if the last restart is by a share of that export. The retired markers of its names
  // then count as removed.
  Task<Result<bool>> HasRestartMarker(ExportSummary summary) const;
  // Gives each part of the namespace a marker, since an import under another name may have bound
  // it.
  Task<Status> MarkBoundNames() const;

  // Returns true if the table has its table marker.
  Task<Result<bool>> BelongsToTable() const;
  // States that each name that was imported into the namespace's table has a marker.
  // `has_arrived_parts` also stores the arrival marker, which lasts until the next restart.
  Task<Status> AssignToTable(bool has_arrived_parts) const;
  Task<Result<bool>> HasArrivalMarker() const;

  // These three make one try.
  Task<Result<bool>> HasMarker(std::string_view name) const;
  Task<Result<bool>> HasRetiredMarker(std::string_view name) const;
  Task<Result<bool>> HasForgottenMarker(std::string_view name) const;
  // Returns a mutation that is refused if the marker exists.
  Result<Put> CreateMarker(std::string_view name) const;

  // See OffsetDecisions.
  std::string GetOffsetMarkerPrefix(const std::string& source_id) const;
  // Returns the highest offset that a marker without a decision has for `source_id`, if any.
  Task<Result<std::optional<uint64_t>>> ReadSequenceOffset(std::string source_id) const;

  // By HashPartName: true if the name has only a retired marker.
  using MarkerStates = std::unordered_map<size_t, bool>;

  Task<Result<MarkerStates>> ListMarkerStates() const;
  size_t HashPartName(std::string_view name) const;

  // See SequenceClaims.
  const std::string& marker_namespace() const { return marker_namespace_; }
  std::string GetClaimPrefix() const { return GetImportClaimPrefix(namespace_name_); }
  const std::string& namespace_name() const { return namespace_name_; }

 private:
  using MarkerVersions = std::map<std::string, std::string>;  // By name.

  std::string GetMarkerName(std::string_view name) const;
  std::string GetRestartMarkerName(const ExportSummary& summary) const;
  // Omits the table markers and the claims.
  Task<Result<MarkerVersions>> ListMarkers() const;
  // Returns the names of those of `markers` whose parts `visit_source` visits.
  Task<Result<std::set<std::string>>> FindSourceMarkers(SourceVisit visit_source,
                                                        const MarkerVersions& markers) const;
  // Forgets those of `markers` that `forgotten_names` has, and retires the others.
  Task<Status> RetireMarkers(MarkerVersions markers, std::set<std::string> forgotten_names) const;

  const NodeClient& node_;
  const std::string namespace_name_;
  const std::string marker_namespace_;
  const std::string marker_prefix_;
  std::string table_marker_name_;
};

}  // namespace deed
