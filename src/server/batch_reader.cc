#include "server/batch_reader.h"

#include <algorithm>

#include "runtime/backoff.h"

namespace deed {
namespace {

// Read-ahead leaves memory for further reads, and large reads leave some for small ones.
constexpr uint64_t kReadAheadBudgetPercent = 50;
constexpr uint64_t kLargeReadBudgetPercent = 85;

}  // namespace

Result<Cord> JoinBatchContents(const ReadBatch& /*batch*/, BatchContents contents,
                               bool /*is_last*/) {
  Cord bytes;
  for (std::string& content : contents) {
    bytes.Append(std::move(content));
  }
  return bytes;
}

Task<Status> BatchReader::Reserve(uint64_t content_length) {
  const uint64_t bytes = std::min(content_length, kReadBatchBytes);
  const uint64_t max_percent = bytes == kReadBatchBytes ? kLargeReadBudgetPercent : 100;
  const TimePoint deadline = loop_.GetTime() + timeout_;
  Backoff backoff(loop_, 2ms, 50ms);
  while (true) {
    Status status = reservation_.Grow(bytes, max_percent);
    if (status.ok() || !co_await backoff.Wait(deadline)) {
      co_return status;
    }
  }
}

Task<Result<Cord>> BatchReader::ReadNext(const BatchEncoder& encode) {
  if (IsDone()) {
    co_return encode({}, {}, /*is_last=*/true);
  }
  while (!plan_.IsDone() && (reads_.empty() || ReserveReadAhead())) {
    Read& read = reads_.emplace_back(loop_, plan_.TakeBatch());
    node_.ReadAsync(part_, read.batch.ranges, timeout_, read.contents.GetCallback());
  }
  DEED_CO_ASSIGN_OR_RETURN(BatchContents contents, co_await reads_.front().contents.Take());
  const ReadBatch batch = std::move(reads_.front().batch);
  reads_.pop_front();
  reservation_.Shrink(reads_.empty() ? 0 : kReadBatchBytes);
  co_return encode(batch, std::move(contents), IsDone());
}

bool BatchReader::ReserveReadAhead() {
  return reads_.size() < kMaxReadAheadBatches &&
         reservation_.Grow(kReadBatchBytes, kReadAheadBudgetPercent).ok();
}

}  // namespace deed
