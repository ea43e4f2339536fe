#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/names.h"
#include "copy/node_client.h"
#include "migration/source_parts.h"

namespace deed {

// Returns the start of the names of all markers of `namespace_name`. It ends with their only slash.
std::string GetImportMarkerPrefix(std::string_view namespace_name);

// The names that imports have brought into one namespace. Each has a marker: a part without files
// in a namespace of markers. It tells a part that a merge has replaced from one that is still to be
// imported.
class ImportRecord {
 public:
  ImportRecord(const NodeClient& node, std::string namespace_name);

  // If the namespace has no part, as after a drop, removes the markers of the parts that
  // `visit_source` visits. The others stay, since the source may hold merged forms of their parts.
  Task<Status> ForgetSourceIfNamespaceIsEmpty(
      std::function<Task<Status>(PartVisitor)> visit_source) const;

  Task<Result<std::optional<PartInfo>>> FindFirstMarker() const;
  // It makes one try.
  Task<Result<bool>> HasMarker(std::string_view name) const;
  // Returns a mutation that is refused if the marker exists.
  Result<Put> CreateMarker(std::string_view name) const;

 private:
  std::string GetMarkerName(std::string_view name) const;

  const NodeClient& node_;
  const std::string namespace_name_;
  const std::string marker_namespace_;
  const std::string marker_prefix_;
};

}  // namespace deed
