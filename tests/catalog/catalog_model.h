// An independent model of transactions: maps of names to file contents, with no locations.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "format/peer.pb.h"

namespace deed {

// For each path, the hashes of its extents.
using ModelFiles = std::map<std::string, std::vector<std::string>>;

struct ModelPart {
  bool operator==(const ModelPart&) const = default;

  uint64_t version_index = 0;
  std::string owner;
  ModelFiles files;
  uint64_t sequence = version_index;
};

struct ModelNamespace {
  std::map<std::string, ModelPart> parts;
  uint64_t last_index = 0;
  bool is_snapshot_target = false;  // In the transaction under execution.
};

ModelFiles DecodeModelFiles(const pb::Content& content);

// All terms are 1.
struct CatalogModel {
  // Applies all mutations, or none if it returns a refusal.
  pb::Receipt::Refusal Execute(const pb::Operation& operation);

  std::map<std::string, ModelNamespace> namespaces;
};

}  // namespace deed
