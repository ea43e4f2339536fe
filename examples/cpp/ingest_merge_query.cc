// Ingests three parts into an empty table, merges them into one, and sums a column.
// Usage: ingest_merge_query NAMESPACE, with DEED_POOL and the usual AWS variables set.
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "deed/node.h"

namespace {

constexpr const char* kColumnPath = "value.txt";  // One integer per line.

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

deed::Upload StageColumn(deed::Node& node, const std::string& column) {
  // A writer repeats its first error, so checking Finish is enough.
  const auto writer = node.CreatePartWriter();
  (void)writer->BeginFile(kColumnPath);
  (void)writer->Append(column);
  return GetValueOrExit(writer->Finish());
}

std::string ReadColumn(deed::Node& node, const std::string& table, const deed::PartInfo& info) {
  const deed::Part part = GetValueOrExit(node.Resolve({table, info.name, info.version}));
  return GetValueOrExit(node.Read(part, {{kColumnPath}})).front();
}

// All tries have one operation id, so the mutations take effect at most once.
void CommitOrExit(deed::Node& node, std::vector<deed::Mutation> mutations) {
  constexpr int kMaxTryCount = 3;
  const deed::OperationId id = node.CreateOperationId(mutations);
  const deed::Transaction transaction{std::move(mutations), id};
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
    const deed::Outcome outcome = GetValueOrExit(node.Commit(transaction));
    switch (outcome.kind) {
      case deed::OutcomeKind::kCommitted:
        return;
      case deed::OutcomeKind::kRefused:
        ExitWithError("refused: " + outcome.message);
      case deed::OutcomeKind::kUnresolved:
        break;
    }
  }
  ExitWithError("operation " + transaction.operation_id->ToString() + " is unresolved");
}

void IngestParts(deed::Node& node, const std::string& table) {
  for (int block = 1; block <= 3; ++block) {
    std::string column;
    for (int row = 1; row <= 100; ++row) {
      column += std::to_string((block - 1) * 100 + row) + "\n";
    }
    const std::string name = "all_" + std::to_string(block) + "_" + std::to_string(block) + "_0";
    CommitOrExit(node, {deed::Put{table, name, StageColumn(node, column)}});
  }
}

// All pages show the instant of the first, so concurrent merges neither hide nor repeat a row.
std::vector<deed::PartInfo> ListAllParts(deed::Node& node, const std::string& table) {
  std::vector<deed::PartInfo> parts;
  deed::ListOptions options;
  do {
    const deed::PartPage page = GetValueOrExit(node.ListParts(table, options));
    parts.insert(parts.end(), page.parts.begin(), page.parts.end());
    options.page_token = page.next_page_token;
  } while (!options.page_token.empty());
  return parts;
}

// One transaction replaces the sources, so a query sees each row exactly once.
void MergeParts(deed::Node& node, const std::string& table) {
  std::vector<deed::Mutation> mutations;
  std::string column;
  for (const deed::PartInfo& info : ListAllParts(node, table)) {
    column += ReadColumn(node, table, info);
    mutations.emplace_back(deed::Remove{table, info.name, info.version});
  }
  mutations.emplace_back(deed::Put{table, "all_1_3_1", StageColumn(node, column)});
  CommitOrExit(node, std::move(mutations));
}

void PrintSum(deed::Node& node, const std::string& table) {
  const std::vector<deed::PartInfo> parts = ListAllParts(node, table);
  int64_t sum = 0;
  for (const deed::PartInfo& info : parts) {
    std::istringstream column(ReadColumn(node, table, info));
    for (int64_t value = 0; column >> value;) {
      sum += value;
    }
  }
  std::cout << "part_count=" << parts.size() << " sum=" << sum << '\n';
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  if (argc != 2) {
    ExitWithError("usage: ingest_merge_query NAMESPACE");
  }
  const std::string table = argv[1];
  deed::NodeOptions options;
  options.mode = deed::NodeMode::kTransient;  // A database server uses the default, kServer.
  options.server_id = "example-" + table;
  const auto node = GetValueOrExit(deed::Node::Open(options));

  IngestParts(*node, table);
  PrintSum(*node, table);
  MergeParts(*node, table);
  PrintSum(*node, table);
}
