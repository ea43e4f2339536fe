#include "extensions/duckdb/part_file_system.h"

#include <utility>

namespace duckdb::deedstore {
namespace {

constexpr char kPathPrefix[] = "deed-part://";
constexpr char kPartFileOption[] = "is_deed_part";  // ExtendedOpenFileInfo has no dynamic type.

// The Parquet writer accepts only a path, so its sink cannot be passed as an argument.
thread_local std::weak_ptr<FileSink> next_file_sink;

struct PartFileHandle : FileHandle {
  using FileHandle::FileHandle;
  void Close() override {}

  OpenFileInfo source;
  std::shared_ptr<FileSink> sink;
};

class PartFileSystem : public FileSystem {
 public:
  std::string GetName() const override { return "DeedPartFileSystem"; }
  bool CanHandleFile(const string& path) override { return path.starts_with(kPathPrefix); }
  bool CanSeek() override { return true; }
  bool OnDiskFile(FileHandle& /*handle*/) override { return false; }
  void FileSync(FileHandle& /*handle*/) override {}
  timestamp_t GetLastModifiedTime(FileHandle& /*handle*/) override { return timestamp_t(0); }

  int64_t GetFileSize(FileHandle& handle) override {
    return NumericCast<int64_t>(GetPartFile(handle.Cast<PartFileHandle>().source).part->info.size);
  }

  void Read(FileHandle& handle, void* buffer, int64_t byte_count, idx_t offset) override {
    const PartFile& file = GetPartFile(handle.Cast<PartFileHandle>().source);
    const auto length = NumericCast<idx_t>(byte_count);
    if (offset > file.part->info.size || length > file.part->info.size - offset) {
      throw IOException("The part \"%s\" has no %d bytes at offset %d", file.part->info.name,
                        length, offset);
    }
    if (file.batch) {
      file.batch->ReadRange(file.index_in_batch, static_cast<char*>(buffer), offset, length);
    } else if (file.part->local_copy) {
      file.part->local_copy->ReadRange(static_cast<char*>(buffer), offset, length);
    } else {
      ThrowUnsupported("reading a statement's own rows outside BEGIN and COMMIT");
    }
  }

  int64_t Write(FileHandle& handle, void* buffer, int64_t byte_count) override {
    const FileSink& sink = *handle.Cast<PartFileHandle>().sink;
    sink({static_cast<const char*>(buffer), NumericCast<size_t>(byte_count)});
    return byte_count;
  }

 protected:
  bool SupportsOpenFileExtended() const override { return true; }

  unique_ptr<FileHandle> OpenFileExtended(const OpenFileInfo& info, FileOpenFlags flags,
                                          optional_ptr<FileOpener> /*opener*/) override {
    auto handle = make_uniq<PartFileHandle>(*this, info.path, flags);
    handle->source = info;
    handle->sink = next_file_sink.lock();
    if (flags.OpenForWriting() && !handle->sink) {
      throw IOException("The path \"%s\" is internal to the deed extension", info.path);
    }
    return handle;
  }
};

}  // namespace

OpenFileInfo CreateFileInfo(PartFile file) {
  // A path never gets other content, so DuckDB may cache its bytes without validation.
  const deed::PartInfo& part = file.part->info;
  OpenFileInfo info(kPathPrefix + (file.batch ? part.manifest_id : part.name));
  file.options = {{kPartFileOption, Value::BOOLEAN(true)},
                  {"validate_external_file_cache", Value::BOOLEAN(false)}};
  info.extended_info = make_shared_ptr<PartFile>(std::move(file));
  return info;
}

const PartFile& GetPartFile(const OpenFileInfo& info) {
  if (!info.extended_info || !info.extended_info->options.contains(kPartFileOption)) {
    throw IOException("The path \"%s\" is internal to the deed extension", info.path);
  }
  return static_cast<const PartFile&>(*info.extended_info);
}

void RedirectNewFile(FileSink sink, const std::function<void(const std::string& path)>& open_file) {
  const auto shared_sink = std::make_shared<FileSink>(std::move(sink));
  next_file_sink = shared_sink;
  open_file(std::string(kPathPrefix) + "new");
  next_file_sink.reset();
}

unique_ptr<FileSystem> CreatePartFileSystem() { return make_uniq<PartFileSystem>(); }

}  // namespace duckdb::deedstore
