#include "sim/world/disk.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "runtime/task_scope.h"

namespace deed::sim {
namespace {

Status CheckDiskCall(const SimDirectory& directory, bool is_write) {
  return (is_write && directory.is_read_only) || directory.should_fail()
             ? Status(StatusCode::kUnavailable, "injected disk error")
             : Status();
}

class SimFile final : public CacheFile {
 public:
  SimFile(SimDirectory& directory, std::shared_ptr<std::string> bytes)
      : directory_(directory), bytes_(std::move(bytes)) {}

  Status Read(uint64_t offset, std::span<char> output) override {
    DEED_RETURN_IF_ERROR(CheckDiskCall(directory_, /*is_write=*/false));
    if (offset + output.size() > bytes_->size()) {
      return {StatusCode::kUnavailable, "the file is too short"};
    }
    bytes_->copy(output.data(), output.size(), offset);
    return {};
  }

  Status Write(uint64_t offset, const Cord& bytes) override {
    const uint64_t growth =
        std::max<uint64_t>(offset + bytes.size(), bytes_->size()) - bytes_->size();
    if (growth > 0 && directory_.GetSizeBytes() + growth > directory_.capacity_bytes) {
      return {StatusCode::kOverloaded, "the disk is full"};
    }
    Status status = CheckDiskCall(directory_, /*is_write=*/true);
    if (!directory_.is_read_only) {
      const std::string written(bytes.Subcord(0, status.ok() ? bytes.size() : bytes.size() / 2));
      bytes_->resize(bytes_->size() + growth);
      bytes_->replace(offset, written.size(), written);
    }
    return status;
  }

 private:
  SimDirectory& directory_;
  const std::shared_ptr<std::string> bytes_;
};

class SimDisk final : public CacheDisk {
 public:
  explicit SimDisk(SimDirectory& directory) : directory_(directory) {}
  SimDisk(const SimDisk&) = delete;
  SimDisk& operator=(const SimDisk&) = delete;
  ~SimDisk() override {
    if (directory_.lock_owner == this) {
      directory_.lock_owner = nullptr;
    }
  }

  Status Lock() override {
    DEED_RETURN_IF_ERROR(CheckDiskCall(directory_, /*is_write=*/false));
    if (directory_.lock_owner != nullptr && directory_.lock_owner != this) {
      return {StatusCode::kUnavailable, "another node uses the directory"};
    }
    directory_.lock_owner = this;
    return {};
  }

  Result<std::map<std::string, uint64_t>> ListFiles() override {
    DEED_RETURN_IF_ERROR(CheckCall(/*is_write=*/false));
    std::map<std::string, uint64_t> sizes;
    for (const auto& [name, bytes] : directory_.files) {
      sizes.emplace(name, bytes->size());
    }
    return sizes;
  }

  Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name) override {
    DEED_RETURN_IF_ERROR(CheckCall(/*is_write=*/!directory_.files.contains(name)));
    const auto file = directory_.files.emplace(name, std::make_shared<std::string>()).first;
    return std::shared_ptr<CacheFile>(std::make_shared<SimFile>(directory_, file->second));
  }

  Status RemoveFile(const std::string& name) override {
    DEED_RETURN_IF_ERROR(CheckCall(/*is_write=*/true));
    directory_.files.erase(name);
    return {};
  }

 private:
  Status CheckCall(bool is_write) const {
    DEED_CHECK(directory_.lock_owner == this);
    return CheckDiskCall(directory_, is_write);
  }

  SimDirectory& directory_;
};

Task<> RunDiskJob(TimePoint time, std::move_only_function<void()> work,
                  std::move_only_function<void()> on_done) {
  co_await SleepUntil(time);
  std::exchange(work, nullptr)();
  on_done();
}

}  // namespace

std::unique_ptr<CacheDisk> SimDirectory::CreateDisk() { return std::make_unique<SimDisk>(*this); }

DiskOffloader SimDirectory::CreateOffloader(Runtime& runtime) {
  return [this, &runtime, jobs = std::make_unique<TaskScope>(runtime)](
             std::move_only_function<void()> work, std::move_only_function<void()> on_done) {
    jobs->Spawn(
        RunDiskJob(runtime.GetTime() + get_job_delay(), std::move(work), std::move(on_done)));
  };
}

uint64_t SimDirectory::GetSizeBytes() const {
  uint64_t size = 0;
  for (const auto& [name, bytes] : files) {
    size += bytes->size();
  }
  return size;
}

bool SimDirectory::ContainsText(std::string_view text) const {
  return std::ranges::any_of(files, [&](const auto& file) { return file.second->contains(text); });
}

}  // namespace deed::sim
