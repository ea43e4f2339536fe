// Internal to the net layer: a buffered TCP or TLS connection.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "deed/status.h"
#include "net/channel.h"
#include "net/receiver.h"
#include "runtime/condition.h"
#include "runtime/event_loop.h"
#include "runtime/poller.h"
#include "runtime/task.h"

namespace deed {

// The loop only reports readiness, and each transfer is a non-blocking call of the Task itself, or
// of a worker thread that shares the Channel while the loop is busy. So a Task may be cancelled at
// any co_await. One reader and one writer may run at the same time. A cancelled ReadExactly, Write
// or RunHandshake loses its position, after which the stream can only be closed. All errors are
// kUnavailable unless stated otherwise.
class Stream {
 public:
  static constexpr int64_t kMinBytesPerSecond = int64_t{256} << 10;

  // A transfer thread sends or receives this many bytes also for a loop that is not busy. Fewer
  // occupy the loop for less than half a millisecond, and would not repay two wake-ups.
  static constexpr size_t kMinOffloadedBytes = size_t{1} << 20;

  // `socket` is connected.
  Stream(EventLoop& loop, Socket socket);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() = default;

  // Bounds each wait for the peer. There is no bound by default.
  void SetIdleTimeout(Duration timeout) { idle_timeout_ = timeout; }

  // Returns by how much the peer has fallen behind kMinBytesPerSecond since ResetLag, counting only
  // the time in which this side waited for it. Returns zero unless this side is waiting now.
  Duration GetLag(TimePoint now) const;
  void ResetLag() { lag_ = {}; }

  // Fails the present and all later waits for the peer with `error`.
  void Abort(Status error);

  // Routes all further bytes through TLS. Configure the returned session, then call RunHandshake.
  SSL* EnableTls(SSL_CTX* context) { return channel_.EnableTls(context); }
  // Computes on a transfer thread. Fails with kMisconfigured for a rejected certificate.
  Task<Status> RunHandshake();

  std::string_view GetInput() const { return std::string_view(input_).substr(input_offset_); }
  void ConsumeInput(size_t size);
  // Appends at least one byte to the input. A `deadline` replaces the idle timeout.
  Task<Status> ReadMoreInput(std::optional<TimePoint> deadline = std::nullopt);
  // Like ReadMoreInput, but returns false instead of waiting for the peer.
  Task<Result<bool>> TryReadMoreInput();
  // Consumes `size` bytes if the input has them.
  std::optional<Cord> TryTakeInput(size_t size);
  // Consumes `size` bytes. Those that are not yet in the input are read into their final memory.
  Task<Result<Cord>> ReadExactly(size_t size);
  // Runs `receiver` until it is complete. It bypasses the input. `expected_bytes` selects the
  // thread, and a `deadline` replaces the idle timeout.
  Task<Status> Receive(std::shared_ptr<Receiver> receiver, size_t expected_bytes = 0,
                       std::optional<TimePoint> deadline = std::nullopt);
  // Returns true if a read failed because the peer closed the connection without a reset.
  bool IsAtEnd() const { return is_at_end_; }
  // Returns true if the loop has seen the peer close its side. Input may still be unread.
  bool IsHungUp() const { return watch_.is_hung_up(); }
  // See Channel::PeekCloseNotify.
  bool PeekCloseNotify() { return !shared_->is_offloaded && channel_.PeekCloseNotify(); }
  // Waits for further input, the peer's close or a reset. It reads nothing, and has no timeout.
  WaitAwaiter WaitForInputEvent() { return watch_.readable().condition.Wait(); }
  // Returns true if the connection is open and the loop has seen no input that is unread.
  // Otherwise the stream can only be closed.
  bool IsOpenAndIdle();

  // With `on_stall`, it discards the unsent bytes once the socket has been full for a second, and
  // passes their number. It then returns when the socket has space again.
  Task<Status> Write(Cord bytes, std::function<void(size_t)> on_stall = nullptr);
  // Returns true if all of `bytes` were sent at once. Otherwise pass what is left of them to Write,
  // which also reports any error.
  bool TryWriteAll(Cord& bytes);
  // Makes a waiting Write with `on_stall` discard its bytes now.
  void DiscardStalledWrite();
  // Writes what fits without a wait, and returns its size. The next Write reports an error.
  size_t TryWrite(std::string_view bytes);

  // Returns the sum of the bytes that were written to the socket and read from it.
  uint64_t GetByteCount() const { return channel_.GetByteCount(); }

  bool IsLoopBusy() const { return loop_.is_busy(); }
  const Socket& GetSocket() const { return channel_.socket(); }
  // Returns null without TLS, and while a worker thread uses the session.
  SSL* GetTls() const { return shared_->is_offloaded ? nullptr : channel_.tls(); }

 private:
  // With this deadline, Receive succeeds instead of waiting, and leaves its receiver incomplete.
  static constexpr TimePoint kNoWait = TimePoint::min();

  // Outlives the stream while a worker thread uses it.
  struct SharedState {
    Channel channel;
    bool is_offloaded = false;
    Condition offload_ended;
    TextReceiver received;  // Keeps the bytes of a cancelled ReadMoreInput.
  };

  // Returns the result of `work`, which runs on a thread of `kind` with the channel.
  template <typename Work>
  Task<std::invoke_result_t<Work, Channel&>> OffloadChannel(WorkerKind kind, Work work);
  Task<Result<Channel::SendResult>> SendOnWorker(Cord& bytes);
  Task<Status> WaitOrDiscard(Cord& bytes, std::function<void(size_t)>& on_stall);
  Task<> DiscardWriteAfterDelay();
  // The reader and the writer alternate, so that neither keeps the channel on a worker forever.
  bool IsChannelContended() const { return shared_->is_offloaded || channel_waiter_count_ > 0; }
  Task<> WaitForChannel();
  Task<Status> WaitUntilReady(DescriptorWatch::Readiness& readiness);
  // Enclose a wait for the peer. The first returns its deadline.
  TimePoint BeginWait(TimePoint start_time, std::optional<TimePoint> deadline);
  Status EndWait(TimePoint start_time, bool is_ready);
  // Returns true if the caller should yield.
  bool RecordTransfer();
  void ConsumeReadEvent();
  void MoveReceivedToInput();

  EventLoop& loop_;
  const std::shared_ptr<SharedState> shared_;
  Channel& channel_ = shared_->channel;
  DescriptorWatch watch_;
  std::optional<Duration> idle_timeout_;
  std::optional<TimePoint> wait_start_time_;
  Duration lag_{};  // Without the present wait.
  Status abort_error_;
  std::function<void()> discard_write_;
  std::string input_;
  size_t input_offset_ = 0;
  uint64_t recorded_byte_count_ = 0;
  size_t cost_since_yield_bytes_ = 0;
  int channel_waiter_count_ = 0;
  bool is_at_end_ = false;
};

}  // namespace deed
