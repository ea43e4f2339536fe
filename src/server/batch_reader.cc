#include "server/batch_reader.h"

#include <algorithm>

namespace deed {
namespace {

// A batch occupies an output buffer until it is sent, and meanwhile the store's reply until it is
// verified. Each kind of reservation may fill the budget only up to its percentage. So streams that
// wait for their clients leave memory for replies, and large reads leave some for small ones.
constexpr uint64_t kReadAheadPercent = 50;
constexpr uint64_t kLargeOutputPercent = 75;
constexpr uint64_t kLargeReplyPercent = 87;
constexpr uint64_t kSmallOutputPercent = 94;
constexpr uint64_t kSmallReplyPercent = 100;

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
  batch_bytes_ = std::min(content_length, kReadBatchBytes);
  return ReserveBuffer(kLargeOutputPercent, kSmallOutputPercent);
}

Task<Status> BatchReader::ReserveBuffer(uint64_t large_percent, uint64_t small_percent) {
  const uint64_t max_percent = batch_bytes_ == kReadBatchBytes ? large_percent : small_percent;
  return reservation_.WaitAndGrow(loop_, batch_bytes_, max_percent, timeout_);
}

Task<Result<Cord>> BatchReader::ReadNext(const BatchEncoder& encode) {
  if (IsDone()) {
    co_return encode({}, {}, /*is_last=*/true);
  }
  if (reads_.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await ReserveBuffer(kLargeReplyPercent, kSmallReplyPercent));
  } else {
    reservation_.Shrink(batch_bytes_);  // The previous batch has been sent.
  }
  while (!plan_.IsDone() && (reads_.empty() || ReserveReadAhead())) {
    Read& read = reads_.emplace_back(loop_, plan_.TakeBatch());
    node_.ReadAsync(part_, read.batch.ranges, timeout_, read.contents.GetCallback());
  }
  DEED_CO_ASSIGN_OR_RETURN(BatchContents contents, co_await reads_.front().contents.Take());
  const ReadBatch batch = std::move(reads_.front().batch);
  reads_.pop_front();
  reservation_.Shrink(batch_bytes_);  // The store's reply.
  co_return encode(batch, std::move(contents), IsDone());
}

bool BatchReader::ReserveReadAhead() {
  return reads_.size() < kMaxReadAheadBatches &&
         reservation_.Grow(2 * batch_bytes_, kReadAheadPercent).ok();
}

}  // namespace deed
