#include "net/stream.h"

#include <absl/cleanup/cleanup.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

constexpr Duration kStalledWriteDelay = 1s;
constexpr size_t kMaxIdleInputCapacityBytes = 2048;
constexpr size_t kMaxBlockBytes = size_t{4} << 20;
// Between two jobs of a write, the stream can read, and the thread serves other streams.
constexpr size_t kMaxBytesPerJob = size_t{4} << 20;
// A connection that never blocks yields after this much work, so that it starves no other.
constexpr size_t kYieldIntervalBytes = size_t{1} << 20;
constexpr size_t kSystemCallCostBytes = size_t{16} << 10;
// Lets a peer that was slow for long recover within a few seconds.
constexpr Duration kMaxAccumulatedLag = 3s;
// A larger transfer would delay the other jobs of an I/O thread.
constexpr size_t kMaxIoStepBytes = size_t{384} << 10;
// A large block that arrives in smaller pieces would need two wake-ups for each of them.
constexpr size_t kMinOffloadedUnreadBytes = size_t{96} << 10;

WorkerKind SelectWorkerKind(size_t size) {
  return size <= kMaxIoStepBytes ? WorkerKind::kIo : WorkerKind::kTransfer;
}

}  // namespace

Stream::Stream(EventLoop& loop, Socket socket)
    : loop_(loop),
      shared_(new SharedState{.channel = Channel(std::move(socket))}),
      watch_(loop.GetPoller(), GetSocket().descriptor()),
      abort_error_(watch_.status()) {
  GetSocket().SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
}

template <typename Work>
Task<std::invoke_result_t<Work, Channel&>> Stream::OffloadChannel(WorkerKind kind, Work work) {
  struct Job {
    Work work;
    std::shared_ptr<SharedState> shared;
    std::optional<std::invoke_result_t<Work, Channel&>> result = std::nullopt;
    Condition ended = {};
  };
  DEED_CHECK(!std::exchange(shared_->is_offloaded, true));
  const auto job = std::make_shared<Job>(std::move(work), shared_);
  // The writer resumes first, so that a complete write has ended when its response is read.
  loop_.OffloadTo(
      kind, [&running = *job] { running.result.emplace(running.work(running.shared->channel)); },
      [job] {
        job->shared->is_offloaded = false;
        job->ended.NotifyAll();
        job->shared->offload_ended.NotifyAll();
      });
  co_await job->ended.Wait();
  co_return *std::move(job->result);  // NOLINT(bugprone-unchecked-optional-access)
}

Task<> Stream::WaitForChannel() {
  if (!shared_->is_offloaded) {
    co_await SleepUntil(TimePoint::min());  // The other waiter was notified, and runs first.
  }
  ++channel_waiter_count_;
  const absl::Cleanup end_wait = [this] { --channel_waiter_count_; };
  while (shared_->is_offloaded) {
    co_await shared_->offload_ended.Wait();
  }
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

void Stream::MoveReceivedToInput() {
  std::string& text = shared_->received.text;
  if (input_.empty()) {
    input_.swap(text);
  } else if (!text.empty()) {
    input_.erase(0, std::exchange(input_offset_, 0));
    input_ += std::exchange(text, {});
  }
}

Task<Status> Stream::ReadMoreInput(std::optional<TimePoint> deadline) {
  if (shared_->is_offloaded) {
    co_await WaitForChannel();
  }
  if (shared_->received.text.empty()) {
    DEED_CO_RETURN_IF_ERROR(
        co_await Receive({shared_, &shared_->received}, /*expected_bytes=*/0, deadline));
  }
  MoveReceivedToInput();
  co_return Status();
}

Task<Result<bool>> Stream::TryReadMoreInput() {
  const size_t size = GetInput().size();
  DEED_CO_RETURN_IF_ERROR(co_await ReadMoreInput(kNoWait));
  co_return GetInput().size() > size;
}

std::optional<Cord> Stream::TryTakeInput(size_t size) {
  if (GetInput().size() < size) {
    return std::nullopt;
  }
  std::string bytes(GetInput().substr(0, size));
  ConsumeInput(size);
  return Cord(std::move(bytes));
}

Task<Result<Cord>> Stream::ReadExactly(size_t size) {
  if (shared_->is_offloaded) {
    co_await WaitForChannel();
  }
  MoveReceivedToInput();
  Cord bytes;
  while (bytes.size() < size) {
    const size_t block_size = std::min(size - bytes.size(), kMaxBlockBytes);
    const auto block =
        std::make_shared<BlockReceiver>(block_size, /*reads_ahead=*/block_size <= kMaxIoStepBytes);
    ConsumeInput(block->AppendPrefix(GetInput()));
    if (!block->IsComplete()) {
      DEED_CO_RETURN_IF_ERROR(co_await Receive(block, block_size));
      input_ += block->GetSurplus();
    }
    bytes.Append(block->TakeBlock());
  }
  co_return bytes;
}

Task<Status> Stream::Receive(std::shared_ptr<Receiver> receiver, size_t expected_bytes,
                             std::optional<TimePoint> deadline) {
  while (true) {
    if (RecordTransfer()) {
      co_await SleepUntil(TimePoint::min());
    }
    if (IsChannelContended()) {
      co_await WaitForChannel();
    }
    ConsumeReadEvent();
    Result<Receiver::State> state = Receiver::State::kNeedsInput;
    if (channel_.MayHaveInput()) {
      // The writer may offload the channel again before this Task resumes.
      const auto read = [receiver](Channel& channel) {
        Result<Receiver::State> result = receiver->ReceiveFrom(channel);
        return std::pair(std::move(result), channel.is_at_end());
      };
      const bool is_offloaded =
          loop_.is_busy() || (expected_bytes >= kMinOffloadedBytes &&
                              GetSocket().GetUnreadBytes() >= kMinOffloadedUnreadBytes);
      std::tie(state, is_at_end_) =
          is_offloaded ? co_await OffloadChannel(SelectWorkerKind(expected_bytes), read)
                       : read(channel_);
    }
    if (!state.ok() || *state == Receiver::State::kComplete) {
      co_return state.status();
    }
    if (*state == Receiver::State::kNeedsInput) {
      // This is WaitUntilReady, without a coroutine for each message.
      DEED_CO_RETURN_IF_ERROR(abort_error_);
      if (deadline == kNoWait) {
        co_return Status();
      }
      if (!watch_.readable().is_set) {
        const TimePoint now = loop_.GetTime();
        DEED_CO_RETURN_IF_ERROR(
            EndWait(now, co_await watch_.readable().condition.Wait(BeginWait(now, deadline))));
      }
    }
  }
}

bool Stream::IsOpenAndIdle() {
  if (shared_->is_offloaded) {
    return false;
  }
  ConsumeReadEvent();
  const Result<Receiver::State> state = shared_->received.ReceiveFrom(channel_);
  return state.ok() && *state == Receiver::State::kNeedsInput && GetInput().empty();
}

Task<Status> Stream::RunHandshake() {
  while (true) {
    ConsumeReadEvent();
    const Result<bool> is_complete =
        co_await OffloadChannel(WorkerKind::kHandshake, std::mem_fn(&Channel::AdvanceHandshake));
    const Status send_error = co_await Write({});  // After an error, this is the alert.
    DEED_CO_RETURN_IF_ERROR(is_complete.status());
    if (*is_complete || !send_error.ok()) {
      co_return send_error;
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(watch_.readable()));
  }
}

Task<Status> Stream::Write(Cord bytes, std::function<void(size_t)> on_stall) {
  const bool is_large = bytes.size() >= kMinOffloadedBytes;
  while (true) {
    if (IsChannelContended()) {
      co_await WaitForChannel();
    }
    const bool is_offloaded = is_large || loop_.is_busy();
    watch_.writable().is_set = false;
    DEED_CO_ASSIGN_OR_RETURN(
        const Channel::SendResult result,
        is_offloaded ? co_await SendOnWorker(bytes) : channel_.TrySend(bytes, kYieldIntervalBytes));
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

bool Stream::TryWriteAll(Cord& bytes) {
  const bool must_yield =
      cost_since_yield_bytes_ + bytes.size() + kSystemCallCostBytes >= kYieldIntervalBytes;
  if (must_yield || IsChannelContended() || loop_.is_busy()) {
    return false;
  }
  const Result<Channel::SendResult> result = channel_.TrySend(bytes, kYieldIntervalBytes);
  RecordTransfer();
  return result.ok() && *result == Channel::SendResult::kComplete;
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

Task<Result<Channel::SendResult>> Stream::SendOnWorker(Cord& bytes) {
  const WorkerKind kind = SelectWorkerKind(bytes.size());
  loop_.Count<"net.transfer_jobs">(kind == WorkerKind::kTransfer ? 1 : 0);
  auto [result, unsent_bytes] =
      co_await OffloadChannel(kind, [unsent = std::move(bytes)](Channel& channel) mutable {
        Result<Channel::SendResult> send_result = channel.TrySend(unsent, kMaxBytesPerJob);
        return std::pair(std::move(send_result), std::move(unsent));
      });
  bytes = std::move(unsent_bytes);
  co_return std::move(result);
}

Task<Status> Stream::WaitUntilReady(DescriptorWatch::Readiness& readiness) {
  if (!abort_error_.ok() || readiness.is_set) {
    co_return abort_error_;
  }
  const TimePoint now = loop_.GetTime();
  co_return EndWait(now, co_await readiness.condition.Wait(BeginWait(now, std::nullopt)));
}

TimePoint Stream::BeginWait(TimePoint start_time, std::optional<TimePoint> deadline) {
  RecordTransfer();
  wait_start_time_ = start_time;
  return deadline.value_or(idle_timeout_ ? start_time + *idle_timeout_ : kNoDeadline);
}

Status Stream::EndWait(TimePoint start_time, bool is_ready) {
  lag_ = std::min(lag_ + (loop_.GetTime() - start_time), kMaxAccumulatedLag);
  wait_start_time_.reset();
  DEED_RETURN_IF_ERROR(abort_error_);
  if (!is_ready) {
    return MakeError(StatusCode::kUnavailable, "timeout on an idle connection");
  }
  cost_since_yield_bytes_ = 0;
  return {};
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

}  // namespace deed
