#include "server/part_stager.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <optional>
#include <stop_token>
#include <thread>
#include <utility>

#include "deed/limits.h"
#include "server/loop_signal.h"
#include "server/part_writer_sink.h"

namespace deed {
namespace {

constexpr size_t kThreadCount = 16;
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kPieceBytes = size_t{1} << 20;
constexpr size_t kMaxQueuedPieces = 2;

// Returns the next piece of a body, or an empty one at its end.
using PieceSource = std::function<Result<Cord>()>;

Result<StagedPart> WritePart(PartStager::Decoder decoder, PartWriter& writer, PartWriterSink& sink,
                             const PieceSource& source) {
  Cord piece;
  size_t consumed_bytes = 0;
  const auto read_chunk = [&]() -> Result<std::string_view> {
    piece.RemovePrefix(std::exchange(consumed_bytes, 0));
    if (piece.empty()) {
      DEED_ASSIGN_OR_RETURN(piece, source());
    }
    const std::string_view chunk = piece.empty() ? "" : ToStdView(*piece.chunk_begin());
    consumed_bytes = chunk.size();
    return chunk;
  };
  DEED_RETURN_IF_ERROR(decoder(read_chunk, sink));
  DEED_ASSIGN_OR_RETURN(Upload upload, writer.Finish());
  return StagedPart{std::move(upload), sink.GetSize()};
}

// Carries a body from its handler to a blocking thread, and the result back.
class BodyPipe {
 public:
  explicit BodyPipe(std::function<void()> notify_handler)
      : notify_handler_(std::move(notify_handler)) {}

  // The handler's side. An empty piece ends the body.
  void Push(Cord piece) {
    const std::lock_guard lock(mutex_);
    pieces_.push_back(std::move(piece));
    piece_pushed_.notify_one();
  }

  bool IsFull() {
    const std::lock_guard lock(mutex_);
    return pieces_.size() >= kMaxQueuedPieces;
  }

  std::optional<Result<StagedPart>> TakeResult() {
    const std::lock_guard lock(mutex_);
    return std::exchange(result_, std::nullopt);
  }

  void Cancel() {
    cancellation_.request_stop();
    const std::lock_guard lock(mutex_);
    pieces_.clear();
  }

  // The thread's side.
  void Consume(Node& node, PartStager::Decoder decoder, std::chrono::milliseconds timeout) {
    const std::unique_ptr<PartWriter> writer = node.CreatePartWriter(timeout);
    PartWriterSink sink(*writer, kMaxPartBytes, cancellation_.get_token());
    Result<StagedPart> result = WritePart(decoder, *writer, sink, [this] { return Pop(); });
    const std::lock_guard lock(mutex_);
    result_ = std::move(result);
    notify_handler_();
  }

 private:
  Result<Cord> Pop() {
    std::unique_lock lock(mutex_);
    if (!piece_pushed_.wait(lock, cancellation_.get_token(), [this] { return !pieces_.empty(); })) {
      return MakeError(StatusCode::kUnavailable, "the upload was cancelled");
    }
    Cord piece = std::move(pieces_.front());
    pieces_.pop_front();
    notify_handler_();
    return piece;
  }

  std::function<void()> notify_handler_;
  std::stop_source cancellation_;
  std::mutex mutex_;
  std::condition_variable_any piece_pushed_;
  std::deque<Cord> pieces_;
  std::optional<Result<StagedPart>> result_;
};

Task<Result<StagedPart>> FeedPipe(const BodySource& source, BodyPipe& pipe, LoopSignal& signal) {
  bool is_body_complete = false;
  while (true) {
    if (std::optional<Result<StagedPart>> result = pipe.TakeResult()) {
      co_return *std::move(result);
    }
    if (is_body_complete || pipe.IsFull()) {
      co_await signal.Wait();
      continue;
    }
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await source.read_piece(kPieceBytes));
    is_body_complete = piece.empty();
    pipe.Push(std::move(piece));
  }
}

}  // namespace

PartStager::PartStager(Node& node, MemoryBudget& budget, Decoder decoder)
    : node_(node), budget_(budget), decoder_(decoder) {}

PartStager::~PartStager() {
  if (threads_ != nullptr) {
    threads_->join();
  }
}

Task<Result<StagedPart>> PartStager::Stage(BodySource source, std::chrono::milliseconds timeout) {
  if (source.size.value_or(0) > kNonBlockingPartBytes) {
    co_return co_await StageOnThread(source, {}, timeout);
  }
  MemoryReservation reservation(budget_);
  DEED_CO_ASSIGN_OR_RETURN(Cord body,
                           co_await ReadRequestPrefix(source, kNonBlockingPartBytes, reservation));
  if (body.size() <= kNonBlockingPartBytes) {
    const std::unique_ptr<PartWriter> writer = node_.CreatePartWriter(timeout);
    PartWriterSink sink(*writer, kNonBlockingPartBytes);
    Cord remainder = body;
    Result<StagedPart> part =
        WritePart(decoder_, *writer, sink, [&] { return std::exchange(remainder, {}); });
    // Sparse entries make a part larger than its archive, and then the writer may block.
    if (part.code() != StatusCode::kTooLarge) {
      co_return part;
    }
  }
  co_return co_await StageOnThread(source, std::move(body), timeout);
}

Task<Result<StagedPart>> PartStager::StageOnThread(const BodySource& source, Cord prefix,
                                                   std::chrono::milliseconds timeout) {
  if (++job_count_ > kMaxJobCount) {
    --job_count_;
    co_return MakeError(StatusCode::kOverloaded, "{} large uploads are queued", kMaxJobCount);
  }
  LoopSignal signal(source.loop);
  const auto pipe = std::make_shared<BodyPipe>(signal.GetNotifier());
  const std::unique_ptr<BodyPipe, void (*)(BodyPipe*)> cancel_on_exit(
      pipe.get(), [](BodyPipe* ended_pipe) { ended_pipe->Cancel(); });
  if (!prefix.empty()) {
    pipe->Push(std::move(prefix));
  }
  boost::asio::post(GetThreads(), [this, pipe, timeout, notify = signal.GetNotifier()] {
    notify();
    // The upload's blocks are freed later, by the node's thread. mimalloc keeps such memory for the
    // thread that allocated it, unless that thread has ended. So the pool only bounds concurrency.
    std::thread([&] { pipe->Consume(node_, decoder_, timeout); }).join();
    --job_count_;
  });
  // Only the uploads that have a thread read their bodies, which bounds their memory.
  if (!co_await signal.Wait(source.loop.GetTime() + timeout)) {
    co_return MakeError(StatusCode::kOverloaded, "all {} threads for large uploads stayed busy",
                        kThreadCount);
  }
  co_return co_await FeedPipe(source, *pipe, signal);
}

boost::asio::thread_pool& PartStager::GetThreads() {
  std::call_once(threads_flag_,
                 [this] { threads_ = std::make_unique<boost::asio::thread_pool>(kThreadCount); });
  return *threads_;
}

}  // namespace deed
