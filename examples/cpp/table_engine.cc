// What a MergeTree-like engine needs beyond parts: a schema, block numbers, deduplication, pruning,
// merge assignment and a rename. docs/integrating.md explains each step.
// Usage: table_engine NAMESPACE NEW_NAMESPACE, with DEED_POOL and the usual AWS variables set.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "deed/node.h"

namespace {

constexpr const char* kColumnPath = "value.txt";  // One integer per line.
// The names of one partition start alike up to the delimiter, so they are in one shard.
constexpr const char* kDataPrefix = "202701/data_";
constexpr const char* kBlockPrefix = "202701/block_";
constexpr const char* kMergeClaimName = "202701/merge";

using Rows = std::vector<int64_t>;

[[noreturn]] void ExitWithError(const std::string& message) {
  std::cerr << message << '\n';
  std::_Exit(1);  // The node's threads are running. A crash loses no committed part.
}

template <typename T>
T GetValueOrExit(deed::Result<T> result) {
  if (!result.ok()) {
    ExitWithError(result.status().message());
  }
  return *std::move(result);
}

// Returns a commit or a refusal. All tries have one id, so the mutations take effect at most once.
deed::Outcome Commit(deed::Node& node, std::vector<deed::Mutation> mutations) {
  constexpr int kMaxTryCount = 3;
  const deed::OperationId id = node.CreateOperationId(mutations);
  const deed::Transaction transaction{std::move(mutations), id};
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
    deed::Outcome outcome = GetValueOrExit(node.Commit(transaction));
    if (outcome.kind != deed::OutcomeKind::kUnresolved) {
      return outcome;
    }
  }
  ExitWithError("operation " + id.ToString() + " is unresolved");
}

deed::Outcome CommitOrExit(deed::Node& node, std::vector<deed::Mutation> mutations) {
  deed::Outcome outcome = Commit(node, std::move(mutations));
  if (outcome.kind == deed::OutcomeKind::kRefused) {
    ExitWithError("refused: " + outcome.message);
  }
  return outcome;
}

// A table as one server knows it.
struct Table {
  deed::Node& node;
  std::string name;
  std::optional<std::string> schema_version = {};
};

// Creates the table, or alters it unless another server has done so since `table` read it.
void SetSchema(Table& table, const std::string& schema) {
  const deed::NamespaceProperties properties{{{"schema", schema}}, 0, "/"};
  const deed::SetProperties set{table.name, properties, table.schema_version};
  table.schema_version = CommitOrExit(table.node, {set}).parts.front().version;
}

deed::Put CreateDataPart(const Table& table, const Rows& rows) {
  // A writer repeats its first error, so checking Finish is enough.
  const auto writer = table.node.CreatePartWriter();
  (void)writer->BeginFile(kColumnPath);
  for (const int64_t value : rows) {
    (void)writer->Append(std::to_string(value) + "\n");
  }
  deed::Put put{table.name, kDataPrefix + table.node.CreateOperationId().ToString(),
                GetValueOrExit(writer->Finish())};
  const auto [min, max] = std::minmax_element(rows.begin(), rows.end());
  put.attributes = {{"min", std::to_string(*min)}, {"max", std::to_string(*max)}};
  return put;
}

deed::Put CreateMarker(const Table& table, std::string name, std::chrono::milliseconds ttl) {
  deed::Put put{table.name, std::move(name), nullptr};
  put.is_empty = true;
  put.ttl = ttl;
  return put;
}

// `token` identifies the block: a second insert with it is ignored for an hour.
std::string InsertRows(const Table& table, const std::string& token, const Rows& rows) {
  const deed::Outcome outcome =
      Commit(table.node, {deed::RequireProperties{table.name, table.schema_version},
                          CreateMarker(table, kBlockPrefix + token, std::chrono::hours(1)),
                          CreateDataPart(table, rows)});
  if (outcome.kind == deed::OutcomeKind::kCommitted) {
    return "block_number=" + std::to_string(outcome.parts.back().sequence);
  }
  if (outcome.reason == deed::Reason::kAlreadyExists) {
    return "duplicate";
  }
  return "refused " + std::string(deed::GetReasonName(outcome.reason));
}

// Returns the parts of one instant, by rising block number.
std::vector<deed::PartInfo> ListDataParts(const Table& table) {
  std::vector<deed::PartInfo> parts;
  deed::ListOptions options;
  options.prefix = kDataPrefix;
  options.include_attributes = true;
  do {
    const deed::PartPage page = GetValueOrExit(table.node.ListParts(table.name, options));
    parts.insert(parts.end(), page.parts.begin(), page.parts.end());
    options.page_token = page.next_page_token;
  } while (!options.page_token.empty());
  std::sort(parts.begin(), parts.end(),
            [](const auto& a, const auto& b) { return a.sequence < b.sequence; });
  return parts;
}

void AppendRows(const Table& table, const deed::PartInfo& info, Rows& rows) {
  const deed::Part part = GetValueOrExit(table.node.Resolve({table.name, info.name, info.version}));
  std::istringstream column(GetValueOrExit(table.node.Read(part, {{kColumnPath}})).front());
  for (int64_t value = 0; column >> value;) {
    rows.push_back(value);
  }
}

// The listing has the bounds of each part, so only the parts that may match are read.
std::string SelectRows(const Table& table, int64_t min, int64_t max) {
  Rows rows;
  int read_part_count = 0;
  for (const deed::PartInfo& info : ListDataParts(table)) {
    const deed::Attributes bounds = info.attributes.value_or(deed::Attributes());
    if (std::stoll(bounds.at("min")) <= max && std::stoll(bounds.at("max")) >= min) {
      AppendRows(table, info, rows);
      ++read_part_count;
    }
  }
  std::string result = "read_part_count=" + std::to_string(read_part_count) + " rows";
  for (const int64_t value : rows) {
    result += min <= value && value <= max ? " " + std::to_string(value) : "";
  }
  return result;
}

// Returns the version of the claim, unless another server has it. The claim of a dead server
// expires. A long merge renews it by another put with `if_version`.
std::optional<std::string> ClaimMerge(const Table& table) {
  const deed::Outcome outcome =
      Commit(table.node, {CreateMarker(table, kMergeClaimName, std::chrono::minutes(1))});
  if (outcome.kind == deed::OutcomeKind::kRefused) {
    return std::nullopt;
  }
  return outcome.parts.front().version;
}

// The removal of the claim refuses the merge if the claim has expired meanwhile.
void MergeParts(const Table& table, const std::string& claim_version) {
  std::vector<deed::Mutation> mutations{deed::Remove{table.name, kMergeClaimName, claim_version}};
  Rows rows;
  uint64_t max_block_number = 0;
  for (const deed::PartInfo& info : ListDataParts(table)) {
    AppendRows(table, info, rows);
    max_block_number = info.sequence;
    mutations.emplace_back(deed::Remove{table.name, info.name, info.version});
  }
  deed::Put merged = CreateDataPart(table, rows);
  merged.sequence = max_block_number;  // It precedes the parts that were inserted during the merge.
  merged.is_background = true;
  mutations.emplace_back(std::move(merged));
  (void)CommitOrExit(table.node, std::move(mutations));
}

Table RenameTable(const Table& table, const std::string& new_name) {
  const deed::Outcome outcome =
      CommitOrExit(table.node, {deed::RenameNamespace{table.name, new_name}});
  return {table.node, new_name, outcome.parts.front().version};
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  if (argc != 3) {
    ExitWithError("usage: table_engine NAMESPACE NEW_NAMESPACE");
  }
  deed::NodeOptions options;
  options.mode = deed::NodeMode::kTransient;  // A database server uses the default, kServer.
  options.server_id = std::string("example-") + argv[1];
  const auto node = GetValueOrExit(deed::Node::Open(options));

  Table table{*node, argv[1]};
  SetSchema(table, "value Int32");
  std::cout << "insert: " << InsertRows(table, "a", {1, 2, 3}) << '\n';
  std::cout << "repeated insert: " << InsertRows(table, "a", {1, 2, 3}) << '\n';

  const Table outdated = table;
  SetSchema(table, "value Int64");
  std::cout << "insert with the old schema: " << InsertRows(outdated, "b", {11, 12}) << '\n';
  std::cout << "insert: " << InsertRows(table, "b", {11, 12}) << '\n';
  std::cout << "select: " << SelectRows(table, 10, 20) << '\n';

  if (const std::optional<std::string> claim_version = ClaimMerge(table)) {
    std::cout << "second merge claim: " << (ClaimMerge(table) ? "granted" : "refused") << '\n';
    MergeParts(table, *claim_version);
  }

  const Table renamed = RenameTable(table, argv[2]);
  std::cout << "insert into the old name: " << InsertRows(table, "c", {21}) << '\n';
  std::cout << "repeated insert: " << InsertRows(renamed, "b", {11, 12}) << '\n';
  std::cout << "insert: " << InsertRows(renamed, "c", {21}) << '\n';
  std::cout << "select: " << SelectRows(renamed, 0, 100) << '\n';
}
