// The source of an import and the output of an export, in memory.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "migration/export_target.h"
#include "migration/source.h"
#include "sim/backup/pool_content.h"
#include "sim/random_source.h"
#include "sim/world/scheduler.h"

namespace deed::sim {

// It may gain files at any time, but a file never changes.
class MemorySource final : public Source {
 public:
  MemorySource(const Scheduler& scheduler, RandomSource& random)
      : scheduler_(scheduler), random_(random) {}

  Task<Status> ListFiles(std::string prefix, PageVisitor visit) override;
  Task<Result<std::vector<SourcePiece>>> ReadRanges(std::vector<SourceRange> ranges) override;
  uint64_t GetReadAheadBytes() const override { return 0; }

  void AddPart(const std::string& name, const PartContent& content);
  const NamespaceContent& parts() const { return parts_; }

 private:
  const Scheduler& scheduler_;
  RandomSource& random_;
  NamespaceContent parts_;
  std::map<std::string, std::string> files_;  // By key.
};

// Like a directory, it outlives the processes that write it.
class MemoryExport final : public ExportTarget {
 public:
  Result<std::optional<Json>> FindSettings() const override { return settings_; }
  Result<Json> CreateSettings(const Json& settings) override;
  Result<ExportIndexState> LoadIndex(std::string export_id) override;
  Status VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const override;
  bool HasPart(const PlainPart& /*part*/) const override { return false; }
  Result<std::shared_ptr<ExportedPartWriter>> CreatePartWriter(PlainPart part) override;
  Status ExtendIndex(std::vector<ExportedPart> parts) override;
  Status FinishIndex() override;

  // Returns the parts of the index.
  NamespaceContent GetContent() const;
  bool is_finished() const { return is_finished_; }

 private:
  class PartBuffer;

  std::optional<Json> settings_;
  std::map<std::string, std::shared_ptr<PartBuffer>> buffers_;  // By part name.
  std::vector<PlainPart> index_;
  bool is_finished_ = false;
};

}  // namespace deed::sim
