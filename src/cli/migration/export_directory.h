// The output of one process of an export, with the state from which a later run continues.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/file_io.h"
#include "cli/migration/plain_part.h"
#include "cli/migration/selection.h"
#include "server/json.h"
#include "server/tar/file_sink.h"

namespace deed {

// Invariant: each part in the index is durable. The index has a prefix of the share's parts, so a
// later run writes all those after it again.
class ExportDirectory {
 public:
  // `root` must be absent, empty or an export. Fails if another process has the same share open.
  static Result<std::unique_ptr<ExportDirectory>> Open(const std::filesystem::path& root,
                                                       const Share& share);

  // Returns nullopt if no process has stored the settings.
  Result<std::optional<Json>> FindSettings() const;
  // Stores `settings` unless the export has some, and returns those that it has afterwards.
  Result<Json> CreateSettings(const Json& settings) const;

  // Reads the index of earlier runs, and removes their incomplete files. Call it before the
  // methods below, once the settings are known to be those of this run.
  Status LoadIndex();

  // `write_files` passes the files of `part` to its argument. They then appear at once, and replace
  // those of an interrupted run. Thread-safe.
  Status WritePart(const PlainPart& part,
                   const std::function<Status(FileSink&)>& write_files) const;

  void AddIndexLine(const std::string& line);
  // Makes the written parts durable, and then appends the added lines to the index.
  Status SyncIndex();
  Status FinishIndex();

  bool is_finished() const { return is_finished_; }
  uint64_t part_count() const { return part_count_; }
  // The last name that earlier runs have indexed, or an empty string.
  const std::string& last_name() const { return last_name_; }

 private:
  ExportDirectory(std::filesystem::path root, const Share& share);

  const std::filesystem::path root_;
  const std::filesystem::path index_path_;
  const std::filesystem::path work_directory_;  // Exists while the share is unfinished.
  const std::filesystem::path partial_index_path_ = work_directory_ / "index";
  FileHandle partial_index_{nullptr, std::fclose};  // It holds the share's lock.
  std::string pending_lines_;
  uint64_t part_count_ = 0;
  std::string last_name_;
  bool is_finished_ = false;
};

// Returns the location of a part that cannot have its name as a path.
std::string GetEscapedLocation(const std::string& name);

// Returns true if `name` is a path within an export that file systems accept.
bool IsValidLocation(const std::string& name);

}  // namespace deed
