#pragma once

#include <array>
#include <cstdint>
#include <iterator>
#include <map>
#include <string>
#include <vector>

#include "sim/backup/memory_files.h"
#include "sim/backup/table_history.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {

// The prefixes of the namespaces. No transaction spans two databases, so a backup may select one.
inline constexpr std::array kDatabases = {"a.", "b."};
// Imports write the first namespace of a database. Their parts are merged there, or move to the
// second one. Each imported file has its part's name as its path, so a merge keeps it apart.
inline constexpr const char* kImportSuffix = "import";
inline constexpr const char* kArchiveSuffix = "archive";

// The writer of the source pool, and of the sources of imports.
class BackupWorkload {
 public:
  BackupWorkload(const Scheduler& scheduler, RandomSource& random, Reporter& reporter);

  // Commits one transaction after another until Stop.
  Task<Status> RunTransactions(const NodeClient& node);
  void Stop() { is_stopped_ = true; }

  const TableHistory& history() const { return history_; }
  // Returns the positions that were acknowledged before that wall-clock time.
  const TablePositions& GetPositionsBefore(uint64_t time_ms) const {
    return std::prev(positions_by_time_ms_.lower_bound(time_ms))->second;
  }
  MemorySource& GetImportSource(const std::string& database) {
    return import_sources_.at(database);
  }

 private:
  struct PlannedTransaction {
    std::vector<Mutation> mutations;  // Each Put still lacks its upload.
    PoolContent changes;
  };

  std::string CreateName() { return fmt::format("part-{}", ++name_count_); }
  std::string DrawBytes();
  PlannedTransaction PlanTransaction(const std::string& database);
  Task<Status> ChangeTables(const NodeClient& node, const std::string& database);
  Task<Status> MergeOrMoveImportedParts(const NodeClient& node, const std::string& database);
  void AddImportablePart(const std::string& database);

  RandomSource& random_;
  Reporter& reporter_;
  TableHistory history_;
  std::map<uint64_t, TablePositions> positions_by_time_ms_ = {
      {0, history_.acknowledged_positions()}};
  std::map<std::string, MemorySource> import_sources_;  // By database.
  uint64_t name_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace deed::sim
