#include "net/receiver.h"

#include <array>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kTextReadBytes = size_t{16} << 10;
constexpr size_t kMaxBlockStepBytes = size_t{1} << 20;

}  // namespace

Result<Receiver::State> TextReceiver::ReceiveFrom(Channel& channel) {
  if (text.empty()) {
    thread_local std::array<char, kTextReadBytes> scratch;
    DEED_ASSIGN_OR_RETURN(const size_t size, channel.TryRead(scratch));
    text.assign(scratch.data(), size);
  }
  return text.empty() ? State::kNeedsInput : State::kComplete;
}

BlockReceiver::BlockReceiver(size_t size, bool reads_ahead)
    : size_(size),
      capacity_(size + (reads_ahead ? 1 : 0)),
      data_(std::make_unique_for_overwrite<char[]>(capacity_)) {}  // NOLINT(*-c-arrays)

size_t BlockReceiver::AppendPrefix(std::string_view bytes) {
  const size_t size = bytes.copy(data_.get() + offset_, size_ - offset_);
  offset_ += size;
  return size;
}

Result<Receiver::State> BlockReceiver::ReceiveFrom(Channel& channel) {
  for (const size_t start_offset = offset_; !IsComplete();) {
    if (offset_ - start_offset >= kMaxBlockStepBytes) {
      return State::kLimitReached;
    }
    DEED_ASSIGN_OR_RETURN(const size_t size,
                          channel.TryRead({data_.get() + offset_, capacity_ - offset_}));
    if (size == 0) {
      return State::kNeedsInput;
    }
    offset_ += size;
  }
  return State::kComplete;
}

Cord BlockReceiver::TakeBlock() {
  DEED_CHECK(IsComplete());
  const absl::string_view view(data_.get(), size_);
  return absl::MakeCordFromExternal(view, [owner = std::move(data_)] {});
}

}  // namespace deed
