// The blocking methods of deed::Node, in terms of its asynchronous ones.
#include <algorithm>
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
constexpr size_t kMaxPiecesInFlight = 16;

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

Status Node::ReadStream(const Part& part, const FileRange& range, const ByteSink& sink,
                        std::chrono::milliseconds timeout) {
  DEED_ASSIGN_OR_RETURN(FileRange unread, ClampRange(PartVersion::Of(part), range));
  std::deque<std::future<Result<Pieces>>> pieces;
  while (unread.length > 0 || !pieces.empty()) {
    while (unread.length > 0 && pieces.size() < kMaxPiecesInFlight) {
      const uint64_t length = std::min(unread.length, kPieceBytes - unread.offset % kPieceBytes);
      pieces.push_back(StartFuture<Pieces>([&](Callback<Pieces> callback) {
        ReadAsync(part, {{unread.path, unread.offset, length}}, timeout, std::move(callback));
      }));
      unread.offset += length;
      unread.length -= length;
    }
    DEED_ASSIGN_OR_RETURN(const Pieces piece, pieces.front().get());
    pieces.pop_front();
    DEED_RETURN_IF_ERROR(sink(piece.front()));
  }
  return {};
}

}  // namespace deed
