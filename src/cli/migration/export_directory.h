// The output of one process of an export, with the state from which a later run continues.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/file_io.h"
#include "cli/migration/plain_part.h"
#include "cli/migration/selection.h"
#include "server/json.h"
#include "server/tar/file_sink.h"

namespace deed {

// Invariant: each part in the index is durable. The index has a prefix of the share's parts, so a
// later run continues after it. A part gets its location only once it is durable, so nothing at a
// location is ever replaced: a file system may take two names, such as "A" and "a", for one.
class ExportDirectory {
 public:
  // `root` must be absent, empty or an export. Fails if another process has the same share open.
  static Result<std::unique_ptr<ExportDirectory>> Open(const std::filesystem::path& root,
                                                       const Share& share);

  // Returns nullopt if no process has stored the settings.
  Result<std::optional<Json>> FindSettings() const;
  // Stores `settings` unless the export has some, and returns those that it has afterwards.
  Result<Json> CreateSettings(const Json& settings) const;

  // Reads the index of earlier runs, and removes their incomplete files. Fails if the directory
  // lacks an indexed file. Call it before the methods below, once the settings are known to be
  // those of this run.
  Status LoadIndex(std::string export_id);
  // Passes the parts of the finished index to `visit`.
  Status VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const;

  // Returns true if the location of `part` has exactly its files, as after an interrupted run.
  // Thread-safe.
  bool HasPart(const PlainPart& part) const;
  // `write_files` passes the files of `part` to its argument. They stay in the work directory until
  // the SyncIndex after AddPart. Thread-safe.
  Status WritePart(const PlainPart& part,
                   const std::function<Status(FileSink&)>& write_files) const;

  // `is_written` is set after WritePart, and clear if HasPart was true.
  void AddPart(PlainPart part, bool is_written);
  // Makes the added parts durable, moves each to its location or else to its escaped location, and
  // then appends them to the index.
  Status SyncIndex();
  Status FinishIndex();

  bool is_finished() const { return is_finished_; }
  uint64_t part_count() const { return part_count_; }
  // The last name that earlier runs have indexed, or an empty string.
  const std::string& last_name() const { return last_name_; }

 private:
  struct PendingPart {
    PlainPart part;
    bool is_written = false;
  };

  ExportDirectory(std::filesystem::path root, const Share& share);

  Status CheckFilesExist(const PlainPart& part) const;
  std::filesystem::path GetTemporaryPath(const PlainPart& part) const;
  // Changes the location of `part` if it is occupied.
  Status MovePart(PlainPart& part) const;
  Status SyncFileSystem() const;

  const std::filesystem::path root_;
  const std::filesystem::path index_path_;
  const std::filesystem::path work_directory_;  // Exists while the share is unfinished.
  const std::filesystem::path partial_index_path_ = work_directory_ / "index";
  FileHandle partial_index_{nullptr, std::fclose};  // It holds the share's lock.
  std::string export_id_;
  std::vector<PendingPart> pending_parts_;
  uint64_t part_count_ = 0;
  std::string last_name_;
  bool is_finished_ = false;
};

// Gives `part` its name as its location if `is_name_usable` is set and file systems accept the
// paths of its files. Otherwise its location is escaped. Requires that `is_file` is set correctly.
void AssignLocations(bool is_name_usable, PlainPart& part);

// Returns true if `name` is a path within an export that file systems accept.
bool IsValidLocation(const std::string& name);

}  // namespace deed
