#include "sim/backup/memory_files.h"

#include <utility>

namespace deed::sim {

Task<Status> MemorySource::ListFiles(std::string prefix, PageVisitor visit) {
  // The copy keeps a part that is added meanwhile from being listed without its first files.
  for (const auto& [key, bytes] : std::map(files_)) {
    if (key.starts_with(prefix)) {
      DEED_CO_RETURN_IF_ERROR(co_await visit({{.key = key, .size = bytes.size(), .version = "1"}}));
    }
  }
  co_return Status();
}

Task<Result<std::vector<SourcePiece>>> MemorySource::ReadRanges(std::vector<SourceRange> ranges) {
  // During a slow read, another run may import the part, and a merge may replace it.
  co_await SleepUntil(scheduler_.GetTime() + random_.DrawDuration(10ms, 20s));
  std::vector<SourcePiece> pieces;
  for (const SourceRange& range : ranges) {
    const std::string& bytes = files_.at(range.key);
    pieces.push_back({Cord(bytes.substr(range.offset, range.length)), bytes.size(), "1"});
  }
  co_return pieces;
}

void MemorySource::AddPart(const std::string& name, const PartContent& content) {
  parts_[name] = content;
  for (const auto& [path, bytes] : content.files) {
    files_[fmt::format("{}/{}", name, path)] = bytes;
  }
}

class MemoryExport::PartBuffer final : public ExportedPartWriter {
 public:
  Status BeginFile(std::string_view path, uint64_t /*size*/) override {
    open_file_ = &files_[std::string(path)];
    return {};
  }

  Status Append(std::string_view bytes) override {
    *open_file_ += bytes;
    return {};
  }

  Status Finish() override { return {}; }

  const std::map<std::string, std::string>& files() const { return files_; }

 private:
  std::map<std::string, std::string> files_;
  std::string* open_file_ = nullptr;
};

Result<Json> MemoryExport::CreateSettings(const Json& settings) {
  return settings_ ? *settings_ : settings_.emplace(settings);
}

Result<ExportIndexState> MemoryExport::LoadIndex(std::string /*export_id*/) {
  return ExportIndexState{is_finished_, index_.size(), index_.empty() ? "" : index_.back().name};
}

Status MemoryExport::VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const {
  for (const PlainPart& part : index_) {
    DEED_RETURN_IF_ERROR(visit(part));
  }
  return {};
}

Result<std::shared_ptr<ExportedPartWriter>> MemoryExport::CreatePartWriter(PlainPart part) {
  return {buffers_[part.name] = std::make_shared<PartBuffer>()};
}

Status MemoryExport::ExtendIndex(std::vector<ExportedPart> parts) {
  for (ExportedPart& exported : parts) {
    DEED_CHECK(!is_finished_ && (index_.empty() || index_.back().name < exported.part.name));
    index_.push_back(std::move(exported.part));
  }
  return {};
}

Status MemoryExport::FinishIndex() {
  is_finished_ = true;
  return {};
}

NamespaceContent MemoryExport::GetContent() const {
  NamespaceContent content;
  for (const PlainPart& part : index_) {
    content[part.name] = {buffers_.at(part.name)->files(), part.attributes};
  }
  return content;
}

}  // namespace deed::sim
