// The blocking methods of deed::Node, in terms of its asynchronous ones.
#include <algorithm>
#include <atomic>
#include <deque>

#include "base/errors.h"
#include "data/part_reader.h"
#include "deed/node.h"
#include "library/blocking_call.h"

namespace deed {
namespace {

using Pieces = std::vector<std::string>;

// A piece is one store request. Pieces start at multiples of this size, so they share no block.
constexpr uint64_t kPieceBytes = uint64_t{4} << 20;
constexpr size_t kMinPiecesPerStream = 2;
constexpr size_t kMaxPiecesPerStream = 16;
// Beyond this many in the process, a stream reads only its minimum ahead. Completed pieces are
// outside the node's bound on read memory, and slow sinks would accumulate them.
constexpr size_t kMaxPiecesPerProcess = 64;

std::atomic<size_t> process_piece_count = 0;

// The pieces of one stream that were requested and not yet consumed.
class ReadAheadQueue {
 public:
  ReadAheadQueue() = default;
  ReadAheadQueue(const ReadAheadQueue&) = delete;
  ReadAheadQueue& operator=(const ReadAheadQueue&) = delete;
  ~ReadAheadQueue() { process_piece_count -= pieces_.size(); }

  bool empty() const { return pieces_.empty(); }

  bool HasCapacity() const {
    return pieces_.size() <
           (process_piece_count < kMaxPiecesPerProcess ? kMaxPiecesPerStream : kMinPiecesPerStream);
  }

  void PushPiece(std::future<Result<Pieces>> piece) {
    pieces_.push_back(std::move(piece));
    ++process_piece_count;
  }

  Result<Pieces> WaitForPiece() {
    Result<Pieces> piece = pieces_.front().get();
    pieces_.pop_front();
    --process_piece_count;
    return piece;
  }

 private:
  std::deque<std::future<Result<Pieces>>> pieces_;
};

}  // namespace

Result<Outcome> Node::Commit(Transaction transaction) {
  return CallBlocking<Outcome>(this, &Node::CommitAsync, std::move(transaction));
}

Result<Outcome> Node::WaitForOperation(OperationRequest request) {
  return CallBlocking<Outcome>(this, &Node::WaitForOperationAsync, std::move(request));
}

Result<Outcome> Node::AbortOperation(OperationRequest request) {
  return CallBlocking<Outcome>(this, &Node::AbortOperationAsync, std::move(request));
}

Result<Part> Node::Resolve(PartRequest request) {
  return CallBlocking<Part>(this, &Node::ResolveAsync, std::move(request));
}

Result<PartPage> Node::ListParts(std::string namespace_name, ListOptions options,
                                 std::chrono::milliseconds timeout) {
  return CallBlocking<PartPage>(this, &Node::ListPartsAsync, std::move(namespace_name),
                                std::move(options), timeout);
}

Result<NamespacePage> Node::ListNamespaces(ListOptions options, std::chrono::milliseconds timeout) {
  return CallBlocking<NamespacePage>(this, &Node::ListNamespacesAsync, std::move(options), timeout);
}

Result<Pieces> Node::Read(const Part& part, std::vector<FileRange> ranges,
                          std::chrono::milliseconds timeout) {
  return CallBlocking<Pieces>(this, &Node::ReadAsync, part, std::move(ranges), timeout);
}

Result<NodeStatus> Node::GetStatus() {
  return CallBlocking<NodeStatus>(this, &Node::GetStatusAsync);
}

Result<std::vector<MemberStatus>> Node::ListMembers(std::chrono::milliseconds timeout) {
  return CallBlocking<std::vector<MemberStatus>>(this, &Node::ListMembersAsync, timeout);
}

Result<CollectorStatus> Node::GetCollectorStatus(std::chrono::milliseconds timeout) {
  return CallBlocking<CollectorStatus>(this, &Node::GetCollectorStatusAsync, timeout);
}

Status Node::ReadStream(const Part& part, const FileRange& range, const ByteSink& sink,
                        std::chrono::milliseconds timeout) {
  DEED_ASSIGN_OR_RETURN(FileRange unread, ClampRange(PartVersion::Of(part), range));
  ReadAheadQueue pieces;
  while (unread.length > 0 || !pieces.empty()) {
    while (unread.length > 0 && pieces.HasCapacity()) {
      const uint64_t length = std::min(unread.length, kPieceBytes - unread.offset % kPieceBytes);
      pieces.PushPiece(StartFuture<Pieces>([&](Callback<Pieces> callback) {
        ReadAsync(part, {{unread.path, unread.offset, length}}, timeout, std::move(callback));
      }));
      unread.offset += length;
      unread.length -= length;
    }
    DEED_ASSIGN_OR_RETURN(const Pieces piece, pieces.WaitForPiece());
    DEED_RETURN_IF_ERROR(sink(piece.front()));
  }
  return {};
}

}  // namespace deed
