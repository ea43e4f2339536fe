#include "service/read_ahead_window.h"

#include <algorithm>
#include <utility>

namespace deed {

bool ReadAheadWindow::HasCapacity(size_t batch_count) {
  if (batch_count == 0) {
    return true;
  }
  if (size_ == 0) {
    SetSize(kInitialSize);
  }
  const size_t share = size_ * kMaxSize / std::max(total_size_, kMaxSize);
  return batch_count < std::max(share, kMinSize);
}

void ReadAheadWindow::AdaptSize(bool is_first_ready, bool is_recent_ready) {
  if (!is_first_ready) {
    SetSize(std::min(2 * size_, kMaxSize));
  } else if (is_recent_ready && size_ > kMinSize) {
    SetSize(size_ - 1);
  }
}

void ReadAheadWindow::SetSize(size_t size) {
  total_size_ += size - std::exchange(size_, size);  // A decrease wraps around.
}

}  // namespace deed
