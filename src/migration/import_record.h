#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/names.h"
#include "copy/node_client.h"
#include "migration/source_parts.h"

namespace deed {

// Returns the start of the names of all markers of `namespace_name`. It ends with their only slash.
std::string GetImportMarkerPrefix(std::string_view namespace_name);

// Returns true for the marker that names the table of the other markers. It is valid only in its
// own pool.
bool IsTableMarker(std::string_view marker_name);

// Returns those of `namespace_names` that have markers in `marker_namespace` at `revision`. An
// empty `revision` selects the current instant.
Task<Result<std::vector<std::string>>> SelectImportedNamespaces(
    const NodeClient& node, std::vector<std::string> namespace_names, std::string marker_namespace,
    std::string revision);

// The names that imports have brought into one namespace. Each has a marker: a part without files
// in a namespace of markers. It tells a part that a merge has replaced from one that is still to be
// imported.
//
// Markers stay with the name of the namespace. After a rename or an exchange, they count as those
// of its table only if a *table marker* has the base index (S153) of that table. A *retired* marker
// is from before the namespace was emptied, or from another table.
class ImportRecord {
 public:
  using SourceVisit = std::function<Task<Status>(PartVisitor)>;

  ImportRecord(const NodeClient& node, std::string namespace_name);

  // Notes which table the namespace has. Required before the other methods.
  Task<Status> Open();
  // Fails with kPreconditionFailed if the namespace has had a transfer since Open.
  Task<Status> CheckTable() const;

  // If the namespace has no part, as after a drop, removes the markers of the parts that
  // `visit_source` visits. The others are retired, since the source may hold merged forms of their
  // parts.
  Task<Status> ForgetSourceIfNamespaceIsEmpty(SourceVisit visit_source) const;
  // Retires all markers, unless they are those of the namespace's table.
  Task<Status> RetireMarkersOfOtherTable() const;
  // Gives each part of the namespace a marker, since an import under another name may have bound
  // it.
  Task<Status> MarkBoundNames() const;

  // Returns true unless a transfer has followed the markers at `revision` of their namespace.
  Task<Result<bool>> BelongsToTable(std::string revision = "") const;
  // States that each name that was imported into the namespace's table has a marker.
  Task<Status> AssignToTable() const;

  Task<Result<std::optional<PartInfo>>> FindFirstMarker() const;
  // These two make one try.
  Task<Result<bool>> HasMarker(std::string_view name) const;
  Task<Result<bool>> HasRetiredMarker(std::string_view name) const;
  // Returns a mutation that is refused if the marker exists.
  Result<Put> CreateMarker(std::string_view name) const;

 private:
  using MarkerVersions = std::map<std::string, std::string>;  // By name.

  std::string GetMarkerName(std::string_view name) const;
  std::string GetTableMarkerName() const;
  // Omits the table markers.
  Task<Result<MarkerVersions>> ListMarkers() const;
  // Removes those of `markers` that `forgotten_names` has, and retires the others.
  Task<Status> RetireMarkers(MarkerVersions markers, std::set<std::string> forgotten_names) const;

  const NodeClient& node_;
  const std::string namespace_name_;
  const std::string marker_namespace_;
  const std::string marker_prefix_;
  uint64_t base_index_ = 0;  // 0 if the namespace has had no transfer.
};

}  // namespace deed
