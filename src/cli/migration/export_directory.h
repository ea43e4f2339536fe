#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/file_io.h"
#include "migration/export_target.h"
#include "migration/selection.h"

namespace deed {

// An export in the local file system. A part gets its location only once it is durable, so nothing
// at a location is ever replaced: a file system may take two names, such as "A" and "a", for one.
class ExportDirectory final : public ExportTarget {
 public:
  // `root` must be absent, empty or an export. Fails if another process has the same share open.
  static Result<std::unique_ptr<ExportDirectory>> Open(const std::filesystem::path& root,
                                                       const Share& share);

  Result<std::optional<Json>> FindSettings() const override;
  Result<Json> CreateSettings(const Json& settings) override;
  Result<ExportIndexState> LoadIndex(std::string export_id) override;
  Status VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const override;
  bool HasPart(const PlainPart& part) const override;
  Result<std::shared_ptr<ExportedPartWriter>> CreatePartWriter(PlainPart part) override;
  Status ExtendIndex(std::vector<ExportedPart> parts) override;
  Status FinishIndex() override;

 private:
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
  uint64_t part_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace deed
