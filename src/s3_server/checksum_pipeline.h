#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "runtime/task_scope.h"
#include "s3_server/checksum.h"

namespace deed {

// Feeds one body to several checksums. For a large body the slow ones run on workers, beside one
// another and beside the transfer, so that one server thread is not limited to the sum of their
// times.
class ChecksumPipeline {
 public:
  explicit ChecksumPipeline(Runtime& runtime) : runtime_(runtime), updates_(runtime) {}

  // Call it before Append.
  void AddChecksum(std::shared_ptr<Checksum> checksum) {
    (checksum->IsAccelerated() ? inline_checksums_ : worker_checksums_)
        .push_back(std::move(checksum));
  }

  // Waits while the workers have the previous batch, so at most two batches are buffered.
  Task<> Append(Cord bytes);

  // Afterwards, each checksum has received all bytes.
  Task<> Flush();

 private:
  Runtime& runtime_;
  std::vector<std::shared_ptr<Checksum>> inline_checksums_;
  std::vector<std::shared_ptr<Checksum>> worker_checksums_;
  Cord batch_;
  TaskScope updates_;
};

}  // namespace deed
