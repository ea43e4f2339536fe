// Decides how many batches a stream requests ahead of its consumer. See journal/large-parts.md.
#pragma once

#include <cstddef>

namespace deed {

// A stream delivers in order, so its window must cover the store's tail latency at the consumer's
// rate. The window doubles when the consumer waits, and shrinks while batches wait for the
// consumer. The streams of a node share kMaxSize batches in proportion to their windows.
class ReadAheadWindow {
 public:
  static constexpr size_t kMinSize = 2;
  static constexpr size_t kInitialSize = 16;
  static constexpr size_t kMaxSize = 48;

  // `total_size` is the sum over the node's windows, and must outlive this one.
  explicit ReadAheadWindow(size_t& total_size) : total_size_(total_size) {}
  ReadAheadWindow(const ReadAheadWindow&) = delete;
  ReadAheadWindow& operator=(const ReadAheadWindow&) = delete;
  ~ReadAheadWindow() { SetSize(0); }

  // Returns true if a stream with `batch_count` unconsumed batches may request another.
  bool HasCapacity(size_t batch_count);

  // Call it before waiting for the first of `batches`, which are the unconsumed ones in request
  // order. Each has a method IsReady.
  template <typename Batches>
  void AdaptSize(const Batches& batches) {
    AdaptSize(batches.front().IsReady(), batches[batches.size() * 15 / 16].IsReady());
  }

  void ShrinkToMinimum() { SetSize(kMinSize); }
  // Leaves all batches to the other streams, until this one reads ahead again.
  void ReleaseShare() { SetSize(0); }

 private:
  void AdaptSize(bool is_first_ready, bool is_recent_ready);
  void SetSize(size_t size);

  size_t& total_size_;
  size_t size_ = 0;  // 0 until the stream has a second batch, so that small reads take no share.
};

}  // namespace deed
