// The embedded node of an attached database, and the layout of a table in its namespace.
#pragma once

#include <chrono>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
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
inline constexpr char kTableIdAttribute[] = "table_id";
inline constexpr char kIdentityPartPrefix[] = "table/";  // See table_identity.h.

std::string GetNamespaceName(const std::string& table_name);
std::string GetTableName(const std::string& namespace_name);  // In lower case.
// DuckDB looks up a file path as a table first, and a path need not give a valid name.
bool IsValidNamespaceName(const std::string& namespace_name);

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

// All parts of one revision, sorted by name.
struct PartListing {
  std::string revision;
  std::vector<deed::PartInfo> parts;
};

// Thread-safe. All reads are linearizable.
class Pool {
 public:
  Pool(const deed::NodeOptions& options, std::chrono::milliseconds timeout);

  deed::Node& node() { return *node_; }
  std::chrono::milliseconds timeout() const { return timeout_; }

  std::string CreateUniqueName() { return node_->CreateOperationId().ToString(); }

  // A result is null if its namespace has no table.
  using TableResult = deed::Result<std::shared_ptr<const StoredTable>>;
  std::map<std::string, TableResult> ReadTables(ClientContext& context,
                                                const std::set<std::string>& namespace_names);
  std::shared_ptr<const StoredTable> ReadTable(ClientContext& context,
                                               const std::string& namespace_name);

  std::set<std::string> ListNamespaces();

  // An empty `revision` selects the current one.
  PartListing ListParts(const std::string& namespace_name, bool include_attributes,
                        std::string revision = {});
  // The page has the current revision.
  std::future<deed::Result<deed::PartPage>> StartRevisionRead(const std::string& namespace_name);

  // Returns the time since the first call that had this version of the part.
  std::chrono::steady_clock::duration MeasureVersionAge(const std::string& namespace_name,
                                                        const deed::PartInfo& part);

  deed::Result<deed::Outcome> Commit(std::vector<deed::Mutation> mutations);

 private:
  TableResult DecodeTable(ClientContext& context, const std::string& namespace_name,
                          deed::Result<deed::VersionedProperties> result);

  std::unique_ptr<deed::Node> node_;
  std::chrono::milliseconds timeout_;
  std::mutex mutex_;
  // Saves only the parsing of types. An entry is used if a read has just returned its version.
  std::map<std::string, std::shared_ptr<const StoredTable>> decoded_tables_;
  // By namespace name and version.
  std::map<std::pair<std::string, std::string>, std::chrono::steady_clock::time_point>
      first_read_times_;
};

}  // namespace duckdb::deedstore
