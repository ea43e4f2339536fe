// The embedded node of an attached database, and the layout of a table in its namespace.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "deed/node.h"
#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {

// Each data part has one Parquet file.
inline constexpr char kDataPartPrefix[] = "data/";
inline constexpr char kDataFilePath[] = "data.parquet";
inline constexpr char kRowCountAttribute[] = "row_count";

std::string GetNamespaceName(const std::string& table_name);

// A table has an empty part with this name. The definition and the parts are read at different
// instants, and this part proves that the table was not dropped or renamed between them.
std::string GetIdentityPartName(const TableDefinition& definition);
bool HasIdentityPart(const std::vector<deed::PartInfo>& listing, const TableDefinition& definition);

deed::NamespaceProperties CreateProperties(const TableDefinition& definition,
                                           deed::NamespaceProperties previous = {});

// These throw an IOException for an error.
void CheckStatus(const deed::Status& status);
template <typename T>
T GetValueOrThrow(deed::Result<T> result) {
  CheckStatus(result.status());
  return *std::move(result);
}

struct StoredTable {
  std::string version;  // Of the properties.
  deed::NamespaceProperties properties;
  TableDefinition definition;
};

// Thread-safe. All reads are linearizable.
class Pool {
 public:
  Pool(const deed::NodeOptions& options, std::chrono::milliseconds timeout);

  deed::Node& node() { return *node_; }
  std::chrono::milliseconds timeout() const { return timeout_; }

  std::string CreateUniqueName() { return node_->CreateOperationId().ToString(); }

  // Returns null for each namespace that has no table.
  std::vector<std::shared_ptr<const StoredTable>> ReadTables(
      ClientContext& context, const std::vector<std::string>& namespace_names);

  std::vector<std::string> ListNamespaces();

  // Returns all parts of one revision, sorted by name.
  std::vector<deed::PartInfo> ListParts(const std::string& namespace_name, bool include_attributes);

  deed::Result<deed::Outcome> Commit(std::vector<deed::Mutation> mutations);

 private:
  std::shared_ptr<const StoredTable> DecodeTable(ClientContext& context,
                                                 const std::string& namespace_name,
                                                 deed::Result<deed::VersionedProperties> result);

  std::unique_ptr<deed::Node> node_;
  std::chrono::milliseconds timeout_;
  std::mutex mutex_;
  // Saves only the parsing of types. An entry is used if a read has just returned its version.
  std::map<std::string, std::shared_ptr<const StoredTable>> decoded_tables_;
};

}  // namespace duckdb::deedstore
