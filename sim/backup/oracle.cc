#include "sim/backup/oracle.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "backup/destination.h"
#include "migration/import_record.h"

namespace deed::sim {
namespace {

// Returns the bytes at each path, joined over all parts of `database` that stem from imports.
std::map<std::string, std::string> CollectImportedFiles(PoolContent& pool,
                                                        const std::string& database) {
  std::map<std::string, std::string> files;
  for (const char* suffix : {kImportSuffix, kArchiveSuffix}) {
    for (const PartContent& part : std::views::values(pool[database + suffix])) {
      for (const auto& [path, bytes] : part.files) {
        files[path] += bytes;
      }
    }
  }
  return files;
}

size_t CountNamesWithPrefix(const NamespaceContent& parts, const std::string& prefix) {
  return std::ranges::count_if(std::views::keys(parts),
                               [&](const std::string& name) { return name.starts_with(prefix); });
}

}  // namespace

void BackupOracle::RecordCompletedBackup(const std::string& prefix,
                                         const TablePositions& start_positions) {
  for (auto& [name, position] : min_positions_) {
    position = std::max(position, name.starts_with(prefix) ? start_positions.at(name) : 0);
  }
}

Task<Status> BackupOracle::CheckBackup(const NodeClient& destination) {
  const TablePositions min_positions = min_positions_;
  DEED_CO_ASSIGN_OR_RETURN(PoolContent backup, co_await ReadPoolContent(destination));
  const NamespaceContent& state = backup[kBackupNamespace];
  const bool is_divided =
      state.contains("pending-enabled") && CountNamesWithPrefix(state, "pending/") > 0;
  const bool is_recovered = state.contains("recovered") && !state.contains(kClaimName);
  reporter_.Check(!is_recovered || CountNamesWithPrefix(state, kStagedCopyPrefix) == 0,
                  "S161: the recovered pool has staged copies");
  reporter_.Trace("the backup is checked{}", is_divided ? " between two switches" : "");
  const Result<TablePositions> positions =
      workload_.history().FindPositions(backup, min_positions, /*is_atomic=*/!is_divided);
  if (reporter_.Check(positions.ok(), "S103: in the backup, {}", positions.status().message())) {
    RecordCompletedBackup("", *positions);
  }
  if (!is_divided) {
    CheckImportedFiles(backup, /*is_complete=*/false);
    DEED_CO_RETURN_IF_ERROR(co_await CheckImportMarkers(destination, backup));
  }
  for (const auto& [name, content] : std::exchange(previous_backup_, backup)) {
    if (IsUserNamespace(name) && !content.empty() && content != backup[name]) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckStateIsRetained(destination, name, content));
    }
  }
  co_return Status();
}

void BackupOracle::CheckImportedFiles(PoolContent pool, bool is_complete) {
  for (const char* database : kDatabases) {
    std::map<std::string, std::string> files = CollectImportedFiles(pool, database);
    for (const auto& [name, part] : workload_.GetImportSource(database).parts()) {
      const std::string& expected = part.files.at(name);
      reporter_.Check(files[name] == expected || (files[name].empty() && !is_complete),
                      "S104: database {} has {} bytes of the imported {}, which has {}", database,
                      files[name].size(), name, expected.size());
    }
  }
}

Task<Status> BackupOracle::CheckImportMarkers(const NodeClient& destination, PoolContent backup) {
  // The recovery converts the table markers one by one, between these two changes.
  const bool has_recovery_begun = backup[kBackupNamespace].contains("recovered");
  const bool has_recovery_ended = has_recovery_begun && !backup[kBackupNamespace].contains("claim");
  for (const std::string database : kDatabases) {
    const std::string table = database + kImportSuffix;
    const std::string prefix = GetImportMarkerPrefix(table);
    const size_t file_count = CollectImportedFiles(backup, database).size();
    const NamespaceContent& markers = backup[std::string(kMarkerNamespaces.front())];
    const size_t table_marker_count = CountNamesWithPrefix(markers, prefix + "table-");
    const size_t marker_count = CountNamesWithPrefix(markers, prefix) - table_marker_count;
    reporter_.Check(marker_count == file_count,
                    "S104: the backup of database {} has {} markers for {} imported parts",
                    database, marker_count, file_count);
    // An import writes it before its first part, and the workload never outdates it.
    reporter_.Check(table_marker_count == 1 || table_marker_count + file_count == 0,
                    "S104: the backup of database {} has {} table markers for {} imported parts",
                    database, table_marker_count, file_count);
    if (file_count == 0 || has_recovery_begun != has_recovery_ended) {
      continue;
    }
    std::string expected_name = prefix + "table-copied";
    if (has_recovery_ended) {
      DEED_CO_ASSIGN_OR_RETURN(
          expected_name, co_await ReadTableMarkerName(
                             destination, {std::string(kMarkerNamespaces.front()), prefix, table}));
    }
    reporter_.Check(markers.contains(expected_name),
                    "S104: the backup of database {} lacks the table marker {}", database,
                    expected_name);
  }
  co_return Status();
}

Task<Status> BackupOracle::CheckStateIsRetained(const NodeClient& destination,
                                                const std::string& namespace_name,
                                                const NamespaceContent& expected) {
  DEED_CO_ASSIGN_OR_RETURN(const ViewList list, co_await destination.ListViews(namespace_name));
  for (const View& view : std::views::reverse(list.views)) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespaceContent content,
                             co_await ReadViewContent(destination, view));
    if (content == expected && view.lease == BackupOptions().undo_period) {
      co_return Status();
    }
  }
  reporter_.Check(false, "S103: no view of the backup has the previous state of {}",
                  namespace_name);
  co_return Status();
}

}  // namespace deed::sim
