// A thread that merges one size class of the tables that this process writes.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "extensions/duckdb/table_merge.h"

namespace duckdb::deedstore {

struct MergeStatistics {
  uint64_t merge_count = 0;
  uint64_t error_count = 0;
  std::string last_error;
};

class BackgroundMerger {
 public:
  // `next_merger` has the next larger size class, or is null. It must outlive this merger.
  BackgroundMerger(Pool& pool, const SizeClass& size_class, BackgroundMerger* next_merger);

  // Schedules a check of the table in each size class that `parts` has.
  void ReportNewParts(const std::string& namespace_name, const DataParts& parts);
  MergeStatistics GetStatistics();

 private:
  void MergeUntilStopped(const std::stop_token& stop_token);
  // Returns true if the table needs no further check.
  bool MergeOnce(const std::string& namespace_name, const std::stop_token& stop_token);

  Pool& pool_;
  SizeClass size_class_;
  BackgroundMerger* next_merger_;
  // A connection to the user's database would keep it, and so this merger, alive for ever.
  std::unique_ptr<DuckDB> database_;
  std::mutex mutex_;
  std::set<std::string> scheduled_namespaces_;
  MergeStatistics statistics_;
  std::jthread thread_;
};

}  // namespace duckdb::deedstore
