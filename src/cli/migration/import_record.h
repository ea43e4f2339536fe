#pragma once

#include <array>
#include <chrono>
#include <string>
#include <string_view>

#include "deed/node.h"

namespace deed {

// The markers' namespace sorts after that of the parts, which so is the home of each import (S13).
// The second one starts with the greatest code point, for names that are not ASCII.
inline constexpr std::array<std::string_view, 2> kMarkerNamespaces = {"~deed-import",
                                                                      "\U0010FFFF~deed-import"};

bool IsMarkerNamespace(std::string_view namespace_name);

// The names that imports have brought into one namespace. Each has a marker: a part without files
// in a namespace of markers. It tells a part that a merge has replaced from one that is still to be
// imported. Thread-safe.
class ImportRecord {
 public:
  ImportRecord(Node& node, std::string namespace_name, std::chrono::milliseconds timeout);

  // Removes all markers if the namespace has no part, as after a drop.
  Status ClearIfNamespaceIsEmpty() const;

  Result<bool> HasMarker(std::string_view name) const;
  // Returns a mutation that is refused if the marker exists.
  Result<Put> CreateMarker(std::string_view name) const;

 private:
  std::string GetMarkerName(std::string_view name) const;

  Node& node_;
  const std::string namespace_name_;
  const std::string marker_namespace_;
  const std::string marker_prefix_;
  const std::chrono::milliseconds timeout_;
};

}  // namespace deed
