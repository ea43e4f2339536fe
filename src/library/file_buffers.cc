#include "library/file_buffers.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <system_error>

#include "base/errors.h"
#include "base/standard_descriptors.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// It fits in a core's cache.
constexpr uint64_t kSpillBlockBytes = uint64_t{256} << 10;
// A reservation grows in such steps, so that few calls take the budget's lock.
constexpr uint64_t kTailReservationStepBytes = uint64_t{64} << 10;

Status MakeSpillError(std::string_view verb, int error_number) {
  return MakeError(StatusCode::kMisconfigured,
                   "cannot {} the temporary file for the open files of a part: {}; set TMPDIR to a "
                   "writable directory with free space",
                   verb, std::generic_category().message(error_number));
}

Result<std::FILE*> CreateSpillFile() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "deed-part-XXXXXX";
  int descriptor = error ? -1 : mkostemp(path.data(), O_CLOEXEC);
  if (descriptor >= 0) {
    unlink(path.c_str());
    descriptor = MoveAboveStandardDescriptors(descriptor);
  }
  if (descriptor < 0) {
    return MakeSpillError("create", error ? error.value() : errno);
  }
  std::FILE* file = fdopen(descriptor, "r+b");
  DEED_CHECK(file != nullptr);
  return file;
}

}  // namespace

Status FileBuffers::Append(OpenFileId id, std::string_view bytes) {
  DEED_CHECK(!bytes.empty());
  Queue& queue = queues_[id];
  if (!TryReserveBytes(bytes.size())) {
    DEED_RETURN_IF_ERROR(SpillTails());
    return SpillBytes(queue, bytes);
  }
  queue.tail.Append(ToAbslView(bytes));
  tail_bytes_ += bytes.size();
  return {};
}

uint64_t FileBuffers::GetSize(OpenFileId id) const {
  const auto entry = queues_.find(id);
  if (entry == queues_.end()) {
    return 0;
  }
  const Queue& queue = entry->second;
  return queue.spilled_end - queue.spilled_begin + queue.tail.size();
}

Result<std::string_view> FileBuffers::ReadPrefix(OpenFileId id) {
  const Queue& queue = queues_.at(id);
  if (queue.spilled_begin == queue.spilled_end) {
    return ToStdView(*queue.tail.chunk_begin());
  }
  const uint64_t block_index = queue.spilled_begin / kSpillBlockBytes;
  const Block& block = queue.blocks[block_index];
  transfer_buffer_.resize(
      std::min(queue.spilled_end - block_index * kSpillBlockBytes, kSpillBlockBytes));
  for (size_t read_bytes = 0; read_bytes < transfer_buffer_.size();) {
    const ssize_t size =
        pread(fileno(spill_file_.get()), transfer_buffer_.data() + read_bytes,
              transfer_buffer_.size() - read_bytes, static_cast<off_t>(block.offset + read_bytes));
    if (size <= 0) {
      return MakeSpillError("read", size < 0 ? errno : EIO);
    }
    read_bytes += size;
  }
  if (ComputeCrc32c(transfer_buffer_) != block.crc32c) {
    return MakeError(
        StatusCode::kMisconfigured,
        "the temporary file for the open files of a part has a wrong checksum at offset "
        "{}; check the disk of TMPDIR, and write the part again",
        block.offset);
  }
  return std::string_view(transfer_buffer_).substr(queue.spilled_begin % kSpillBlockBytes);
}

void FileBuffers::RemovePrefix(OpenFileId id, uint64_t size_bytes) {
  if (size_bytes == 0) {
    return;
  }
  Queue& queue = queues_.at(id);
  const uint64_t spilled_bytes = std::min(size_bytes, queue.spilled_end - queue.spilled_begin);
  queue.spilled_begin += spilled_bytes;
  queue.tail.RemovePrefix(size_bytes - spilled_bytes);
  tail_bytes_ -= size_bytes - spilled_bytes;
  if (queue.spilled_begin == queue.spilled_end && queue.tail.empty()) {
    for (const Block& block : queue.blocks) {
      free_block_offsets_.push_back(block.offset);
    }
    queues_.erase(id);
    memory_.SetSize(tail_bytes_);
  }
}

// The budget admits one reservation of any size to an empty class, so that needs its own limit.
bool FileBuffers::TryReserveBytes(uint64_t added_bytes) {
  const uint64_t size_bytes = tail_bytes_ + added_bytes;
  return size_bytes <= memory_.size() ||
         (size_bytes <= memory_.account()->budget->limit_bytes() * kOpenFilesPercent / 100 &&
          memory_.TryResize(MemoryClass::kOpenFiles, size_bytes + kTailReservationStepBytes));
}

Status FileBuffers::SpillTails() {
  for (auto entry = queues_.begin(); tail_bytes_ > 0; ++entry) {
    Queue& queue = entry->second;
    tail_bytes_ -= queue.tail.size();
    while (!queue.tail.empty()) {
      absl::CopyCordToString(queue.tail.Subcord(0, kSpillBlockBytes), &transfer_buffer_);
      queue.tail.RemovePrefix(transfer_buffer_.size());
      DEED_RETURN_IF_ERROR(SpillBytes(queue, transfer_buffer_));
    }
  }
  memory_.SetSize(0);
  return {};
}

Status FileBuffers::SpillBytes(Queue& queue, std::string_view bytes) {
  while (!bytes.empty()) {
    const uint64_t used_bytes = queue.spilled_end % kSpillBlockBytes;
    if (used_bytes == 0) {
      DEED_ASSIGN_OR_RETURN(const uint64_t offset, AllocateBlock());
      queue.blocks.push_back({offset});
    }
    Block& block = queue.blocks.back();
    const ssize_t size = pwrite(fileno(spill_file_.get()), bytes.data(),
                                std::min(bytes.size(), kSpillBlockBytes - used_bytes),
                                static_cast<off_t>(block.offset + used_bytes));
    if (size <= 0) {
      return MakeSpillError("write", size < 0 ? errno : EIO);
    }
    block.crc32c = ComputeCrc32c(bytes.substr(0, size), block.crc32c);
    queue.spilled_end += size;
    bytes.remove_prefix(size);
  }
  return {};
}

// The file is sparse, so a block occupies only the bytes that were written to it.
Result<uint64_t> FileBuffers::AllocateBlock() {
  if (spill_file_ == nullptr) {
    DEED_ASSIGN_OR_RETURN(auto* file, CreateSpillFile());
    spill_file_.reset(file);
  }
  if (!free_block_offsets_.empty()) {
    const uint64_t offset = free_block_offsets_.back();
    free_block_offsets_.pop_back();
    return offset;
  }
  // A write beyond the limit would end the process with SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
                      (block_count_ + 1) * kSpillBlockBytes > limit.rlim_cur) {
    return MakeError(StatusCode::kMisconfigured,
                     "the temporary file for the open files of a part has reached the process's "
                     "file size limit of {} bytes; raise RLIMIT_FSIZE",
                     limit.rlim_cur);
  }
  return block_count_++ * kSpillBlockBytes;
}

}  // namespace deed
