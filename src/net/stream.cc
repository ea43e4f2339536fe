#include "net/stream.h"

#include <absl/cleanup/cleanup.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/errors.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

constexpr Duration kStalledWriteDelay = 1s;
constexpr size_t kInputReadBytes = size_t{16} << 10;
constexpr size_t kMaxIdleInputCapacityBytes = 2048;
constexpr size_t kMaxBlockBytes = size_t{4} << 20;
// Between two jobs of a write, the stream can read, and the thread serves other streams.
constexpr size_t kMaxBytesPerJob = size_t{4} << 20;
// A connection that never blocks yields after this much work, so that it starves no other.
constexpr size_t kYieldIntervalBytes = size_t{1} << 20;
constexpr size_t kSystemCallCostBytes = size_t{16} << 10;
// Lets a peer that was slow for long recover within a few seconds.
constexpr Duration kMaxAccumulatedLag = 3s;

}  // namespace

Stream::Stream(EventLoop& loop, Socket socket)
    : loop_(loop),
      shared_(new SharedState{.channel = Channel(std::move(socket))}),
      watch_(loop.GetPoller(), GetSocket().descriptor()),
      abort_error_(watch_.status()) {
  GetSocket().SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
}

template <typename Work>
Task<std::invoke_result_t<Work, Channel&>> Stream::OffloadChannel(Work work) {
  using T = std::invoke_result_t<Work, Channel&>;
  DEED_CHECK(!std::exchange(shared_->is_offloaded, true));
  const Future<T> future;
  auto result = std::make_shared<std::optional<T>>();
  auto run_work = [result, channel = &channel_, work = std::move(work)]() mutable {
    result->emplace(work(*channel));
  };
  // The writer resumes first, so that a complete write has ended when its response is read.
  loop_.OffloadTo(WorkerKind::kTransfer, std::move(run_work), [result, future, shared = shared_] {
    shared->is_offloaded = false;
    future.Set(std::move(result->value()));
    shared->offload_ended.NotifyAll();
  });
  co_return co_await future.Take();
}

Duration Stream::GetLag(TimePoint now) const {
  return wait_start_time_ ? lag_ + (now - *wait_start_time_) : Duration::zero();
}

void Stream::Abort(Status error) {
  abort_error_ = std::move(error);
  wait_start_time_.reset();
  watch_.readable().condition.NotifyAll();
  watch_.writable().condition.NotifyAll();
}

void Stream::ConsumeInput(size_t size) {
  input_offset_ += size;
  if (input_offset_ == input_.size()) {
    input_offset_ = 0;
    input_.clear();
    if (input_.capacity() > kMaxIdleInputCapacityBytes) {
      input_.shrink_to_fit();
    }
  }
}

Task<Status> Stream::ReadMoreInput(std::optional<TimePoint> deadline) {
  if (RecordTransfer()) {
    co_await SleepUntil(TimePoint::min());
  }
  while (true) {
    thread_local std::array<char, kInputReadBytes> scratch;
    DEED_CO_ASSIGN_OR_RETURN(const size_t size, TryRead(scratch));
    if (size > 0) {
      input_.erase(0, std::exchange(input_offset_, 0));
      input_.append(scratch.data(), size);
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(watch_.readable(), deadline));
  }
}

Task<Result<Cord>> Stream::ReadExactly(size_t size) {
  Cord bytes;
  while (bytes.size() < size) {
    const size_t block_size = std::min(size - bytes.size(), kMaxBlockBytes);
    auto block = std::make_unique_for_overwrite<char[]>(block_size);  // NOLINT(*-c-arrays)
    size_t offset = GetInput().copy(block.get(), block_size);
    ConsumeInput(offset);
    while (offset < block_size) {
      DEED_CO_ASSIGN_OR_RETURN(const size_t read_size,
                               TryRead({block.get() + offset, block_size - offset}));
      offset += read_size;
      if (read_size == 0) {
        DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(watch_.readable()));
      } else if (RecordTransfer()) {
        co_await SleepUntil(TimePoint::min());
      }
    }
    const absl::string_view view(block.get(), block_size);
    bytes.Append(absl::MakeCordFromExternal(view, [owner = std::move(block)] {}));
  }
  co_return bytes;
}

bool Stream::IsOpenAndIdle() {
  std::array<char, 1> byte{};
  const Result<size_t> size = TryRead(byte);
  return size.ok() && *size == 0 && GetInput().empty();
}

Task<Status> Stream::RunHandshake() {
  while (true) {
    ConsumeReadEvent();
    const Result<bool> is_complete =
        co_await OffloadChannel(std::mem_fn(&Channel::AdvanceHandshake));
    const Status send_error = co_await Write({});  // After an error, this is the alert.
    DEED_CO_RETURN_IF_ERROR(is_complete.status());
    if (*is_complete || !send_error.ok()) {
      co_return send_error;
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(watch_.readable()));
  }
}

Task<Status> Stream::Write(Cord bytes, std::function<void(size_t)> on_stall) {
  DEED_CHECK(!shared_->is_offloaded);
  const bool is_offloaded = channel_.tls() != nullptr && bytes.size() >= kMinOffloadedBytes;
  while (true) {
    watch_.writable().is_set = false;
    DEED_CO_ASSIGN_OR_RETURN(const Channel::SendResult result,
                             is_offloaded ? co_await SendOnTransferThread(bytes)
                                          : channel_.TrySend(bytes, kYieldIntervalBytes));
    const bool should_yield = RecordTransfer();
    if (result == Channel::SendResult::kComplete && (is_offloaded || !should_yield)) {
      co_return Status();
    }
    if (result == Channel::SendResult::kSocketFull && !watch_.writable().is_set) {
      DEED_CO_RETURN_IF_ERROR(
          co_await (on_stall ? WaitOrDiscard(bytes, on_stall) : WaitUntilReady(watch_.writable())));
    } else {
      co_await SleepUntil(TimePoint::min());
    }
  }
}

Task<Status> Stream::WaitOrDiscard(Cord& bytes, std::function<void(size_t)>& on_stall) {
  discard_write_ = [&] { std::exchange(on_stall, nullptr)(std::exchange(bytes, Cord()).size()); };
  const absl::Cleanup unregister = [this] { discard_write_ = nullptr; };
  TaskScope timer(loop_);
  timer.Spawn(DiscardWriteAfterDelay());
  co_return co_await WaitUntilReady(watch_.writable());
}

Task<> Stream::DiscardWriteAfterDelay() {
  co_await SleepUntil(loop_.GetTime() + kStalledWriteDelay);
  DiscardStalledWrite();
}

void Stream::DiscardStalledWrite() {
  if (discard_write_) {
    loop_.Count<"net.discarded_writes">();
    std::exchange(discard_write_, nullptr)();
  }
}

size_t Stream::TryWrite(std::string_view bytes) {
  DEED_CHECK(!shared_->is_offloaded);
  Cord unsent(ToAbslView(bytes));
  std::ignore = channel_.TrySend(unsent, kYieldIntervalBytes);
  return bytes.size() - unsent.size();
}

Task<Result<Channel::SendResult>> Stream::SendOnTransferThread(Cord& bytes) {
  loop_.Count<"net.transfer_jobs">();
  auto [result, unsent_bytes] =
      co_await OffloadChannel([unsent = std::move(bytes)](Channel& channel) mutable {
        Result<Channel::SendResult> send_result = channel.TrySend(unsent, kMaxBytesPerJob);
        return std::pair(std::move(send_result), std::move(unsent));
      });
  bytes = std::move(unsent_bytes);
  co_return std::move(result);
}

Task<Status> Stream::WaitUntilReady(DescriptorWatch::Readiness& readiness,
                                    std::optional<TimePoint> deadline) {
  DEED_CO_RETURN_IF_ERROR(abort_error_);
  if (!readiness.is_set) {
    RecordTransfer();
    const TimePoint start_time = wait_start_time_.emplace(loop_.GetTime());
    if (!deadline && idle_timeout_) {
      deadline = start_time + *idle_timeout_;
    }
    const bool is_ready = co_await readiness.condition.Wait(deadline.value_or(kNoDeadline));
    lag_ = std::min(lag_ + (loop_.GetTime() - start_time), kMaxAccumulatedLag);
    wait_start_time_.reset();
    DEED_CO_RETURN_IF_ERROR(abort_error_);
    if (!is_ready) {
      co_return MakeError(StatusCode::kUnavailable, "timeout on an idle connection");
    }
    cost_since_yield_bytes_ = 0;
  }
  while (shared_->is_offloaded) {
    co_await shared_->offload_ended.Wait();
  }
  co_return Status();
}

bool Stream::RecordTransfer() {
  const uint64_t byte_count = GetByteCount();
  const uint64_t size = byte_count - std::exchange(recorded_byte_count_, byte_count);
  lag_ -= std::min(lag_, Duration(1s) / kMinBytesPerSecond * static_cast<int64_t>(size));
  cost_since_yield_bytes_ += size + kSystemCallCostBytes;
  if (cost_since_yield_bytes_ < kYieldIntervalBytes) {
    return false;
  }
  cost_since_yield_bytes_ = 0;
  return true;
}

// One event can announce both the last bytes and the end, so a connection that hung up stays ready.
void Stream::ConsumeReadEvent() {
  if (std::exchange(watch_.readable().is_set, watch_.is_hung_up())) {
    channel_.MarkReadable();
  }
}

Result<size_t> Stream::TryRead(std::span<char> output) {
  if (shared_->is_offloaded) {
    watch_.readable().is_set = true;  // The session may hold input, for which no event would come.
    return 0;
  }
  ConsumeReadEvent();
  Result<size_t> size = channel_.TryRead(output);
  is_at_end_ = channel_.is_at_end();
  return size;
}

}  // namespace deed
