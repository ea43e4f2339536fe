#include "server/batch_reader.h"

#include <algorithm>

namespace deed {
namespace {

// A batch occupies an output buffer until it is sent; the node bounds the store's replies. Each
// kind of reservation may fill the budget only up to its percentage. So streams that wait for their
// clients leave memory for new streams, and large reads leave some for small ones.
constexpr uint64_t kReadAheadPercent = 69;
constexpr uint64_t kLargeOutputPercent = 94;

}  // namespace

Result<Cord> JoinBatchContents(const ReadBatch& /*batch*/, BatchContents contents,
                               bool /*is_last*/) {
  Cord bytes;
  for (std::string& content : contents) {
    bytes.Append(std::move(content));
  }
  return bytes;
}

Status ForwardBatch(const ReadBatch& batch, const BatchContents& contents, FileSink& sink) {
  DEED_CHECK(contents.size() == batch.ranges.size());
  for (size_t index = 0; index < contents.size(); ++index) {
    if (batch.ranges[index].offset == 0) {
      DEED_RETURN_IF_ERROR(sink.BeginFile(batch.ranges[index].path, batch.file_sizes[index]));
    }
    DEED_RETURN_IF_ERROR(sink.Append(contents[index]));
  }
  return {};
}

Task<Status> BatchReader::Reserve(uint64_t content_length) {
  batch_bytes_ = std::min(content_length, kReadBatchBytes);
  const uint64_t max_percent = batch_bytes_ == kReadBatchBytes ? kLargeOutputPercent : 100;
  return reservation_.WaitAndGrow(loop_, batch_bytes_, max_percent, timeout_);
}

Task<Result<Cord>> BatchReader::ReadNext(const BatchEncoder& encode) {
  if (IsDone()) {
    co_return encode({}, {}, /*is_last=*/true);
  }
  if (!reads_.empty()) {
    reservation_.Shrink(batch_bytes_);  // The previous batch has been sent.
  }
  while (!plan_.IsDone() && (reads_.empty() || ReserveReadAhead())) {
    Read& read = reads_.emplace_back(loop_, plan_.TakeBatch());
    node_.ReadAsync(part_, read.batch.ranges, timeout_, read.contents.GetCallback());
  }
  window_.AdaptSize(reads_);
  DEED_CO_ASSIGN_OR_RETURN(BatchContents contents, co_await reads_.front().contents.Take());
  const ReadBatch batch = std::move(reads_.front().batch);
  reads_.pop_front();
  co_return encode(batch, std::move(contents), IsDone());
}

bool BatchReader::ReserveReadAhead() {
  return window_.HasCapacity(reads_.size()) &&
         reservation_.Grow(batch_bytes_, kReadAheadPercent).ok();
}

}  // namespace deed
