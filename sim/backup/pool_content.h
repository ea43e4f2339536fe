// The content of parts and namespaces, as the oracles compare it.
#pragma once

#include <map>
#include <string>

#include "copy/node_client.h"

namespace deed::sim {

struct PartContent {
  bool operator==(const PartContent&) const = default;

  std::map<std::string, std::string> files = {};  // By path.
  Attributes attributes = {};
};

using NamespaceContent = std::map<std::string, PartContent>;  // By part name.
using PoolContent = std::map<std::string, NamespaceContent>;  // By namespace name.

Task<Result<NamespaceContent>> ReadViewContent(const NodeClient& node, const View& view);
// The result divides no transaction (S85).
Task<Result<PoolContent>> ReadPoolContent(const NodeClient& node);

Task<Result<Upload>> UploadContent(const NodeClient& node, const PartContent& content);

}  // namespace deed::sim
