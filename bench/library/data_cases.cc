#include <algorithm>
#include <cstring>
#include <future>
#include <semaphore>
#include <vector>

#include "base/errors.h"
#include "bench/library/cases.h"
#include "data/part_encoder.h"

namespace deed::library_bench {
namespace {

constexpr size_t kPieceBytes = size_t{1} << 20;
constexpr size_t kMaxReaderCount = 32;

std::string GetColumnPath(size_t index) { return fmt::format("column_{:06}.bin", index); }

// A file of any size. Its pieces of kPieceBytes differ from all others in their first bytes.
class SyntheticFile {
 public:
  SyntheticFile() : piece_(GenerateRandomBytes(kPieceBytes)) {}

  // Returns the bytes of the file `file_id` from `offset`, to the end of their piece at most.
  std::string_view GetBytes(uint64_t file_id, uint64_t offset, uint64_t max_size) {
    const std::array<uint64_t, 2> header = {file_id, offset / kPieceBytes};
    std::memcpy(piece_.data(), header.data(), sizeof(header));
    return std::string_view(piece_).substr(offset % kPieceBytes, max_size);
  }

  bool HasBytes(uint64_t file_id, uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const std::string_view expected = GetBytes(file_id, offset, bytes.size());
      if (!bytes.starts_with(expected)) {
        return false;
      }
      offset += expected.size();
      bytes.remove_prefix(expected.size());
    }
    return true;
  }

 private:
  std::string piece_;
};

// Parts of `file_count` equal-sized files, all with new bytes.
class LargeParts {
 public:
  LargeParts(const Settings& settings, Node& node)
      : settings_(settings), node_(node), name_prefix_(node.CreateOperationId().ToString()) {}

  uint64_t GetTotalBytes() const {
    return file_bytes_ * settings_.file_count * settings_.part_count;
  }

  // One thread stages all parts, and up to `concurrency` of them are uncommitted.
  Status PublishParts() {
    const auto concurrency = static_cast<ptrdiff_t>(settings_.concurrency);
    std::counting_semaphore<> slots(concurrency);
    Status error;  // Written on the node's thread, and read after every callback.
    for (size_t index = 0; index < settings_.part_count; ++index) {
      slots.acquire();
      const Result<Upload> upload =
          settings_.interleaves_files ? StageInterleavedPart(index) : StagePart(index);
      DEED_CHECK(upload.ok());
      const Put put{settings_.namespace_name, GetPartName(index), *upload};
      node_.CommitAsync({.mutations = {put}}, [&](const Result<Outcome>& outcome) {
        error = error.ok() ? CheckCommitted(outcome) : error;
        slots.release();
      });
    }
    for (ptrdiff_t index = 0; index < concurrency; ++index) {
      slots.acquire();
    }
    return error;
  }

  // Resolves, reads and compares the parts on up to `concurrency` threads.
  Status VerifyParts() const {
    const size_t reader_count =
        std::min({settings_.concurrency, settings_.part_count, kMaxReaderCount});
    std::vector<std::future<Status>> readers;
    for (size_t first = 0; first < reader_count; ++first) {
      readers.push_back(std::async(std::launch::async, [=, this, file = file_]() mutable -> Status {
        for (size_t index = first; index < settings_.part_count; index += reader_count) {
          DEED_RETURN_IF_ERROR(VerifyPart(index, file));
        }
        return {};
      }));
    }
    for (std::future<Status>& reader : readers) {
      DEED_RETURN_IF_ERROR(reader.get());
    }
    return {};
  }

 private:
  std::string GetPartName(size_t index) const { return fmt::format("{}_{}", name_prefix_, index); }

  // Like a column store, it appends one block to each file in turn.
  Result<Upload> StageInterleavedPart(size_t part_index) {
    constexpr uint64_t kColumnBlockBytes = uint64_t{64} << 10;
    const std::unique_ptr<PartWriter> writer = node_.CreatePartWriter();
    std::vector<std::unique_ptr<FileWriter>> files(settings_.file_count);
    for (size_t index = 0; index < files.size(); ++index) {
      DEED_ASSIGN_OR_RETURN(files[index], writer->OpenFile(GetColumnPath(index)));
    }
    for (uint64_t offset = 0; offset < file_bytes_; offset += kColumnBlockBytes) {
      const uint64_t size = std::min(kColumnBlockBytes, file_bytes_ - offset);
      for (size_t index = 0; index < files.size(); ++index) {
        const uint64_t file_id = part_index * files.size() + index;
        DEED_RETURN_IF_ERROR(files[index]->Append(file_.GetBytes(file_id, offset, size)));
      }
    }
    return writer->Finish();
  }

  Result<Upload> StagePart(size_t part_index) {
    const std::unique_ptr<PartWriter> writer = node_.CreatePartWriter();
    for (size_t index = 0; index < settings_.file_count; ++index) {
      DEED_RETURN_IF_ERROR(writer->BeginFile(GetColumnPath(index)));
      const uint64_t file_id = part_index * settings_.file_count + index;
      for (uint64_t offset = 0; offset < file_bytes_; offset += kPieceBytes) {
        DEED_RETURN_IF_ERROR(writer->Append(file_.GetBytes(file_id, offset, file_bytes_ - offset)));
      }
    }
    return writer->Finish();
  }

  Status VerifyPart(size_t part_index, SyntheticFile& file) const {
    DEED_ASSIGN_OR_RETURN(const Part part,
                          node_.Resolve({settings_.namespace_name, GetPartName(part_index)}));
    std::vector<std::string> paths(part.files.size());
    std::ranges::transform(part.files, paths.begin(), &FileInfo::path);
    uint64_t next_file_id = part_index * settings_.file_count;
    uint64_t equal_bytes = 0;
    DEED_RETURN_IF_ERROR(
        node_.StreamFiles(part, paths, [&](const FileRange& piece, std::string_view bytes) {
          next_file_id += piece.offset == 0 ? 1 : 0;
          equal_bytes += file.HasBytes(next_file_id - 1, piece.offset, bytes) ? bytes.size() : 0;
          return Status();
        }));
    return equal_bytes == file_bytes_ * settings_.file_count
               ? Status()
               : MakeError(StatusCode::kCorrupt, "the content of part {} differs", part_index);
  }

  const Settings& settings_;
  Node& node_;
  const std::string name_prefix_;
  const uint64_t file_bytes_ = settings_.part_bytes / settings_.file_count;
  SyntheticFile file_;
};

double GetGigabytesPerSecond(uint64_t size, Clock::time_point start_time) {
  return static_cast<double>(size) / GetElapsedMs(start_time) / 1e6;
}

// Returns the best rate of several trials, in GB/s, so that a busy machine does not lower it.
double MeasureHashRate() {
  const std::string bytes = GenerateRandomBytes(kPieceBytes);
  double best_rate = 0;
  for (int trial = 0; trial < 100; ++trial) {
    const Clock::time_point start_time = Clock::now();
    ComputeSha256(bytes);
    best_rate = std::max(best_rate, GetGigabytesPerSecond(bytes.size(), start_time));
  }
  return best_rate;
}

}  // namespace

Result<Report> MeasureLargeParts(const Settings& settings) {
  if (settings.part_bytes < settings.file_count) {
    return MakeError(StatusCode::kInvalidArgument, "--part-bytes must be at least --files");
  }
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node,
                        Node::Open({.server_id = settings.server_id,
                                    .buffer_limit_bytes = settings.buffer_limit_bytes,
                                    .pool_settings = {.chunk_bytes = settings.chunk_bytes}}));
  // The first commit binds the namespace, which is no part of a transfer.
  DEED_RETURN_IF_ERROR(CheckCommitted(node->Commit({{Drop{settings.namespace_name}}})));
  LargeParts parts(settings, *node);
  Report report{{"sha256_gb_per_second", MeasureHashRate()}};
  Clock::time_point start_time = Clock::now();
  DEED_RETURN_IF_ERROR(parts.PublishParts());
  report["publish_gb_per_second"] = GetGigabytesPerSecond(parts.GetTotalBytes(), start_time);
  AddMemory(report["after_publish"]);
  start_time = Clock::now();
  DEED_RETURN_IF_ERROR(parts.VerifyParts());
  report["read_gb_per_second"] = GetGigabytesPerSecond(parts.GetTotalBytes(), start_time);
  AddMemory(report["after_read"]);
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, node->GetStatus());
  for (const char* name : {"attempt.retransmissions", "attempt.hedged_reads"}) {
    report[name] = status.counters.at(name);
  }
  return report;
}

Result<Report> MeasureEncoder(const Settings& settings) {
  const size_t file_bytes = settings.part_bytes / settings.file_count;
  std::vector<std::pair<std::string, std::string>> files;
  for (size_t index = 0; index < settings.file_count; ++index) {
    files.emplace_back(GetColumnPath(index), GenerateRandomBytes(file_bytes));
  }
  const auto part_count = static_cast<double>(settings.part_count);
  Clock::time_point start_time = Clock::now();
  for (size_t index = 0; index < settings.part_count; ++index) {
    PartEncoder encoder({PoolSettings().pack_threshold_bytes, settings.chunk_bytes});
    for (const auto& [path, content] : files) {
      DEED_RETURN_IF_ERROR(encoder.BeginFile(path));
      DEED_RETURN_IF_ERROR(encoder.Append(content));
    }
    DEED_RETURN_IF_ERROR(encoder.Finish().status());
  }
  Report report{{"encode_us_per_part", GetElapsedMs(start_time) * 1000 / part_count}};
  start_time = Clock::now();
  for (size_t index = 0; index < settings.part_count; ++index) {
    for (const auto& [path, content] : files) {
      ComputeSha256(content);
    }
  }
  report["sha256_us_per_part"] = GetElapsedMs(start_time) * 1000 / part_count;
  return report;
}

}  // namespace deed::library_bench
