#include "runtime/local_cache_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <expected>
#include <filesystem>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "runtime/fork_descriptors.h"
#include "runtime/runtime.h"
#include "runtime/worker_pool.h"

namespace deed {
namespace {

// With requests of 1 MiB, this many saturate an NVMe device.
constexpr size_t kMaxDiskThreadCount = 16;

Status MakeDiskError(std::string_view action, std::string_view path, int error_number = errno) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return MakeError(is_full ? StatusCode::kOverloaded : StatusCode::kUnavailable, "cannot {} {}: {}",
                   action, path, std::generic_category().message(error_number));
}

// A write beyond RLIMIT_FSIZE then fails instead of ending the process.
void BlockFileSizeSignal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

class LocalCacheFile final : public CacheFile {
 public:
  LocalCacheFile(int descriptor, std::string path)
      : descriptor_(descriptor), path_(std::move(path)) {}
  LocalCacheFile(const LocalCacheFile&) = delete;
  LocalCacheFile& operator=(const LocalCacheFile&) = delete;
  ~LocalCacheFile() override { close(descriptor_); }

  Status Read(uint64_t offset, std::span<char> output) override {
    const ssize_t size = TEMP_FAILURE_RETRY(
        pread(descriptor_, output.data(), output.size(), static_cast<off_t>(offset)));
    return std::cmp_equal(size, output.size())
               ? Status()
               : MakeDiskError("read", path_, size < 0 ? errno : ENODATA);
  }

  Status Write(uint64_t offset, const Cord& bytes) override {
    BlockFileSizeSignal();
    std::vector<iovec> chunks;
    for (Cord remaining = bytes; !remaining.empty(); chunks.clear()) {
      for (auto chunk = remaining.chunk_begin();
           chunk != remaining.chunk_end() && chunks.size() < IOV_MAX; ++chunk) {
        chunks.push_back({const_cast<char*>(chunk->data()), chunk->size()});
      }
      const ssize_t size = TEMP_FAILURE_RETRY(pwritev(
          descriptor_, chunks.data(), static_cast<int>(chunks.size()), static_cast<off_t>(offset)));
      if (size <= 0) {
        return MakeDiskError("write", path_, size < 0 ? errno : ENOSPC);
      }
      remaining.RemovePrefix(size);
      offset += size;
    }
    return {};
  }

 private:
  const int descriptor_;
  const std::string path_;
};

class LocalCacheDisk final : public CacheDisk {
 public:
  explicit LocalCacheDisk(std::string path) : path_(std::move(path)) {}
  LocalCacheDisk(const LocalCacheDisk&) = delete;
  LocalCacheDisk& operator=(const LocalCacheDisk&) = delete;
  ~LocalCacheDisk() override { Unlock(); }

  Status Lock() override {
    if (HasCurrentDirectory()) {
      return {};
    }
    Unlock();
    std::error_code error;
    if (std::filesystem::create_directories(path_, error); error) {
      return MakeDiskError("create", path_, error.value());
    }
    directory_ = opendir(path_.c_str());
    if (directory_ == nullptr) {
      return MakeDiskError("open", path_);
    }
    lock_descriptor_ = OpenUninheritedDescriptor(
        [&] { return openat(dirfd(directory_), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC); });
    if (lock_descriptor_ && flock(*lock_descriptor_, LOCK_EX | LOCK_NB) == 0) {
      return {};
    }
    const int error_number = lock_descriptor_ ? errno : lock_descriptor_.error();
    Unlock();
    return error_number == EWOULDBLOCK
               ? MakeError(StatusCode::kUnavailable, "another node uses {}", path_)
               : MakeDiskError("lock", path_, error_number);
  }

  Result<std::map<std::string, uint64_t>> ListFiles() override {
    std::map<std::string, uint64_t> sizes;
    rewinddir(directory_);
    errno = 0;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses the stream.
    for (const dirent* entry = nullptr; (entry = readdir(directory_)) != nullptr; errno = 0) {
      struct stat status{};
      if (fstatat(dirfd(directory_), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
          S_ISREG(status.st_mode)) {
        sizes.emplace(entry->d_name, status.st_size);
      }
    }
    if (errno != 0) {
      return MakeDiskError("list", path_);
    }
    return sizes;
  }

  Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name) override {
    const std::string path = path_ + "/" + name;
    const int descriptor = openat(dirfd(directory_), name.c_str(),
                                  O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR);
    if (descriptor < 0) {
      return MakeDiskError("open", path);
    }
    std::shared_ptr<CacheFile> file = std::make_shared<LocalCacheFile>(descriptor, path);
    // Anyone can compute the checksums, so the blocks of another user prove nothing.
    if (struct stat status{}; fstat(descriptor, &status) != 0 || status.st_uid != geteuid()) {
      return MakeError(StatusCode::kPermissionDenied, "{} belongs to another user", path);
    }
    return file;
  }

  Status RemoveFile(const std::string& name) override {
    return unlinkat(dirfd(directory_), name.c_str(), 0) == 0 || errno == ENOENT
               ? Status()
               : MakeDiskError("remove", path_ + "/" + name);
  }

 private:
  // Returns false if the locked directory was removed or replaced.
  bool HasCurrentDirectory() const {
    struct stat locked{};
    struct stat current{};
    return directory_ != nullptr && fstat(dirfd(directory_), &locked) == 0 &&
           stat(path_.c_str(), &current) == 0 && locked.st_dev == current.st_dev &&
           locked.st_ino == current.st_ino;
  }

  void Unlock() {
    if (lock_descriptor_) {
      // Closing does not suffice, since a child of posix_spawn shares the lock until its exec.
      flock(*lock_descriptor_, LOCK_UN);
      CloseUninheritedDescriptor(*std::exchange(lock_descriptor_, std::unexpected(EBADF)));
    }
    if (directory_ != nullptr) {
      closedir(std::exchange(directory_, nullptr));
    }
  }

  const std::string path_;
  DIR* directory_ = nullptr;
  std::expected<int, int> lock_descriptor_ = std::unexpected(EBADF);
};

class DiskThreads {
 public:
  explicit DiskThreads(std::shared_ptr<RuntimeHandle> handle) : handle_(std::move(handle)) {}
  DiskThreads(const DiskThreads&) = delete;
  DiskThreads& operator=(const DiskThreads&) = delete;

  // The pool's destructor joins its threads, so another thread runs it if some may be blocked.
  ~DiskThreads() {
    if (state_->unfinished_job_count > 0) {
      try {
        std::thread([state = state_.release()] { delete state; }).detach();
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it leaks the pool.
      }
    }
  }

  void Offload(WorkerPool::Job work, WorkerPool::Job on_done) {
    ++state_->unfinished_job_count;
    state_->pool.Post([&state = *state_, handle = handle_, work = std::move(work),
                       on_done = std::move(on_done)]() mutable {
      std::exchange(work, nullptr)();
      --state.unfinished_job_count;
      handle->Dispatch(std::move(on_done));
    });
  }

 private:
  struct State {
    std::atomic<size_t> unfinished_job_count = 0;
    WorkerPool pool{kMaxDiskThreadCount, /*idle_timeout=*/10s};
  };

  const std::shared_ptr<RuntimeHandle> handle_;
  std::unique_ptr<State> state_ = std::make_unique<State>();
};

}  // namespace

std::unique_ptr<CacheDisk> CreateLocalCacheDisk(std::string directory) {
  return std::make_unique<LocalCacheDisk>(std::move(directory));
}

DiskOffloader CreateDiskThreads(std::shared_ptr<RuntimeHandle> handle) {
  return [threads = std::make_unique<DiskThreads>(std::move(handle))](WorkerPool::Job work,
                                                                      WorkerPool::Job on_done) {
    threads->Offload(std::move(work), std::move(on_done));
  };
}

}  // namespace deed
