#include "s3_server/checksum_pipeline.h"

#include <utility>

#include "runtime/combinators.h"

namespace deed {
namespace {

// Hashing this takes about a millisecond, which is long compared with waking a worker.
constexpr size_t kBatchBytes = size_t{1} << 20;

void UpdateChecksum(Checksum& checksum, const Cord& bytes) {
  for (const absl::string_view chunk : bytes.Chunks()) {
    checksum.Update(ToStdView(chunk));
  }
}

Task<> UpdateOnWorker(Runtime& runtime, std::shared_ptr<Checksum> checksum, Cord bytes) {
  co_await RunOnWorker(runtime, [checksum, bytes] {
    UpdateChecksum(*checksum, bytes);
    return true;
  });
}

}  // namespace

Task<> ChecksumPipeline::Append(Cord bytes) {
  for (const std::shared_ptr<Checksum>& checksum : inline_checksums_) {
    UpdateChecksum(*checksum, bytes);
  }
  if (worker_checksums_.empty()) {
    co_return;
  }
  batch_.Append(std::move(bytes));
  if (batch_.size() >= kBatchBytes) {
    co_await updates_.Join();
    for (const std::shared_ptr<Checksum>& checksum : worker_checksums_) {
      updates_.Spawn(UpdateOnWorker(runtime_, checksum, batch_));
    }
    batch_.Clear();
  }
}

Task<> ChecksumPipeline::Flush() {
  co_await updates_.Join();
  for (const std::shared_ptr<Checksum>& checksum : worker_checksums_) {
    UpdateChecksum(*checksum, batch_);
  }
  batch_.Clear();
}

}  // namespace deed
