#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "deed/node.h"

namespace deed {

// The blocking reads that a backup needs of either pool. They repeat a call after a transient
// error. Thread-safe.
struct PoolReader {
  Result<std::vector<std::string>> ListNamespaces(const std::string& prefix) const;
  // Visits the parts of one instant in name order, until `visit` fails.
  Status VisitParts(const std::string& namespace_name, ListOptions options,
                    const std::function<Status(PartInfo)>& visit) const;
  // Returns nullopt if the name is absent.
  Result<std::optional<Part>> FindPart(const std::string& namespace_name,
                                       const std::string& name) const;
  // Returns no bytes if the name is absent.
  Result<std::string> ReadFileOrEmpty(const std::string& namespace_name, const std::string& name,
                                      const std::string& path) const;

  Node& node;
  std::chrono::milliseconds timeout;  // Of each call.
};

}  // namespace deed
