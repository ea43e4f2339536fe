// The form in which the files of a part pass from a reader to its consumers.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "deed/status.h"
#include "runtime/task.h"
#include "server/tar/file_sink.h"

namespace deed {

// Hashing fewer bytes takes less time than waking a worker.
inline constexpr uint64_t kMinWorkerBatchBytes = uint64_t{16} << 10;

struct FilePiece {
  std::string path;
  uint64_t file_size = 0;
  uint64_t offset = 0;  // Zero starts the file.
  Cord bytes;
};

// Consecutive pieces of the files of one part.
struct FileBatch {
  std::vector<FilePiece> pieces = {};
  uint64_t size_bytes = 0;
};

// A worker may still use a batch after the cancellation of its reader.
using SharedFileBatch = std::shared_ptr<const FileBatch>;
// An error stops the reader.
using BatchConsumer = std::function<Task<Status>(SharedFileBatch)>;

// Passes `batch` to all consumers concurrently.
Task<Status> DistributeBatch(Runtime& runtime, const std::vector<BatchConsumer>& consumers,
                             FileBatch batch);

// Returns a consumer that calls `sink`. It uses a worker for a large batch, or if `sink` may block.
BatchConsumer CreateSinkConsumer(Runtime& runtime, std::shared_ptr<FileSink> sink,
                                 bool may_block = false);

}  // namespace deed
