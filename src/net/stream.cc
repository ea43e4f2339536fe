#include "net/stream.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/errors.h"

namespace deed {

namespace asio = boost::asio;
using boost::system::error_code;

namespace {

constexpr size_t kInputReadBytes = size_t{16} << 10;
constexpr size_t kMaxIdleInputCapacityBytes = 2048;
constexpr size_t kMaxBlockBytes = size_t{4} << 20;
constexpr size_t kMaxTlsBatchBytes = size_t{96} << 10;
constexpr size_t kMaxGatherCount = 64;  // Asio passes no more buffers to one system call.
// A connection that never blocks yields after this much work, so that it starves no other.
constexpr size_t kYieldIntervalBytes = size_t{1} << 20;
constexpr size_t kSystemCallCostBytes = size_t{16} << 10;
// Lets a peer that was slow for long recover within a few seconds.
constexpr Duration kMaxAccumulatedLag = 3s;

Result<size_t> ConvertTransferResult(size_t size, const error_code& error) {
  if (!error || error == asio::error::would_block) {
    return size;
  }
  if (error == asio::error::eof) {
    return MakeError(StatusCode::kUnavailable, "connection closed by the peer");
  }
  return Status(StatusCode::kUnavailable, error.message());
}

}  // namespace

void ResetConnection(Tcp::socket& socket) {
  error_code ignored;
  std::ignore = socket.set_option(Tcp::socket::linger(true, 0), ignored);
  std::ignore = socket.close(ignored);  // The destructor would clear the option first.
}

Stream::Stream(EventLoop& loop, Tcp::socket socket)
    : loop_(loop), socket_(std::move(socket)), tls_(nullptr, SSL_free) {
  error_code ignored;  // A broken socket fails its first transfer.
  std::ignore = socket_.non_blocking(true, ignored);
  std::ignore = socket_.set_option(Tcp::no_delay(true), ignored);
  fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
}

Duration Stream::GetLag(TimePoint now) const {
  return wait_start_time_ ? lag_ + (now - *wait_start_time_) : Duration::zero();
}

void Stream::Abort(Status error) {
  abort_error_ = std::move(error);
  wait_start_time_.reset();
  readable_->condition.NotifyAll();
  writable_->condition.NotifyAll();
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
  co_await YieldIfBusy(0);
  while (true) {
    thread_local std::array<char, kInputReadBytes> scratch;
    DEED_CO_ASSIGN_OR_RETURN(const size_t size, TryRead(scratch));
    if (size > 0) {
      input_.erase(0, std::exchange(input_offset_, 0));
      input_.append(scratch.data(), size);
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(Tcp::socket::wait_read, deadline));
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
      if (read_size > 0) {
        co_await YieldIfBusy(read_size);
      } else {
        DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(Tcp::socket::wait_read));
      }
    }
    const absl::string_view view(block.get(), block_size);
    bytes.Append(absl::MakeCordFromExternal(view, [owner = std::move(block)] {}));
  }
  co_return bytes;
}

bool Stream::IsOpenAndIdle() {
  is_drained_ = false;
  std::array<char, 1> byte{};
  const Result<size_t> size = TryRead(byte);
  return size.ok() && *size == 0 && GetInput().empty();
}

uint64_t Stream::GetUnacknowledgedBytes() {
  int byte_count = 0;
  return ioctl(socket_.native_handle(), SIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

Task<Status> Stream::Write(Cord bytes) {
  if (!tls_) {
    co_return co_await Send(std::move(bytes));
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxTlsBatchBytes) {
    DEED_CO_RETURN_IF_ERROR(Encrypt(bytes.Subcord(offset, kMaxTlsBatchBytes)));
    DEED_CO_RETURN_IF_ERROR(co_await SendTlsOutput());
  }
  co_return Status();
}

Task<Status> Stream::Send(Cord bytes) {
  while (!bytes.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(const size_t size, TrySend(bytes));
    bytes.RemovePrefix(size);
    if (size == 0) {
      DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(Tcp::socket::wait_write));
    } else {
      co_await YieldIfBusy(size);
    }
  }
  co_return Status();
}

Task<Status> Stream::WaitUntilReady(Tcp::socket::wait_type direction,
                                    std::optional<TimePoint> deadline) {
  DEED_CO_RETURN_IF_ERROR(abort_error_);
  const bool is_read = direction == Tcp::socket::wait_read;
  const std::shared_ptr<Readiness>& readiness = is_read ? readable_ : writable_;
  if (!std::exchange(readiness->is_requested, true)) {
    socket_.async_wait(direction, [readiness](error_code /*error*/) {
      readiness->is_requested = false;
      readiness->condition.NotifyAll();
    });
  }
  const TimePoint start_time = wait_start_time_.emplace(loop_.GetTime());
  if (!deadline && idle_timeout_) {
    deadline = start_time + *idle_timeout_;
  }
  const bool is_ready = co_await readiness->condition.Wait(deadline.value_or(kNoDeadline));
  lag_ = std::min(lag_ + (loop_.GetTime() - start_time), kMaxAccumulatedLag);
  wait_start_time_.reset();
  DEED_CO_RETURN_IF_ERROR(abort_error_);
  if (!is_ready) {
    co_return MakeError(StatusCode::kUnavailable, "timeout on an idle connection");
  }
  cost_since_yield_bytes_ = 0;
  is_drained_ = is_drained_ && !is_read;
  co_return Status();
}

Task<> Stream::YieldIfBusy(size_t transferred_bytes) {
  cost_since_yield_bytes_ += transferred_bytes + kSystemCallCostBytes;
  if (cost_since_yield_bytes_ >= kYieldIntervalBytes) {
    cost_since_yield_bytes_ = 0;
    co_await SleepUntil(TimePoint::min());
  }
}

void Stream::ReduceLag(size_t transferred_bytes) {
  lag_ -=
      std::min(lag_, Duration(1s) / kMinBytesPerSecond * static_cast<int64_t>(transferred_bytes));
}

Result<size_t> Stream::TryReceive(std::span<char> output) {
  if (is_drained_) {
    return 0;
  }
  error_code error;
  const size_t size = socket_.read_some(asio::buffer(output.data(), output.size()), error);
  ReduceLag(size);
  is_drained_ = size < output.size();
  is_at_end_ = error == asio::error::eof;
  byte_count_ += size;
  return ConvertTransferResult(size, error);
}

// Asio sends with MSG_NOSIGNAL, so a closed connection raises no SIGPIPE in the host process.
Result<size_t> Stream::TrySend(const Cord& bytes) {
  boost::container::static_vector<asio::const_buffer, kMaxGatherCount> buffers;
  for (const absl::string_view chunk : bytes.Chunks()) {
    buffers.emplace_back(chunk.data(), chunk.size());
    if (buffers.size() == kMaxGatherCount) {
      break;
    }
  }
  error_code error;
  const size_t size = socket_.write_some(buffers, error);
  ReduceLag(size);
  byte_count_ += size;
  return ConvertTransferResult(size, error);
}

}  // namespace deed
