// The blocking methods of deed::Node, in terms of its asynchronous ones.
#include <atomic>
#include <deque>

#include "base/errors.h"
#include "data/part_reader.h"
#include "deed/node.h"
#include "library/blocking_call.h"
#include "library/read_ahead_window.h"
#include "library/read_plan.h"

namespace deed {
namespace {

using Pieces = std::vector<std::string>;

// Beyond this many in the process, a stream reads only its minimum ahead. Completed batches are
// outside the node's bound on read memory, and stalled sinks would accumulate them.
constexpr size_t kMaxBatchesPerProcess = 64;

std::atomic<size_t> process_batch_count = 0;

// A batch that was requested and not yet consumed.
struct PendingBatch {
  PendingBatch(Node& node, const Part& part, ReadBatch batch, std::chrono::milliseconds timeout)
      : ranges(std::move(batch.ranges)),
        contents(StartFuture<Pieces>([&](Callback<Pieces> callback) {
          node.ReadAsync(part, ranges, timeout, std::move(callback));
        })) {
    ++process_batch_count;
  }
  PendingBatch(const PendingBatch&) = delete;
  PendingBatch& operator=(const PendingBatch&) = delete;
  ~PendingBatch() { --process_batch_count; }

  bool IsReady() const { return contents.wait_for(0s) == std::future_status::ready; }

  std::vector<FileRange> ranges;
  std::future<Result<Pieces>> contents;
};

Status StreamPlan(Node& node, const Part& part, ReadPlan plan, const FilePieceSink& sink,
                  std::chrono::milliseconds timeout) {
  ReadAheadWindow window;
  std::deque<PendingBatch> batches;
  for (; !plan.IsDone() || !batches.empty(); batches.pop_front()) {
    while (!plan.IsDone() && window.HasCapacity(batches.size()) &&
           (batches.size() < ReadAheadWindow::kMinSize ||
            process_batch_count < kMaxBatchesPerProcess)) {
      batches.emplace_back(node, part, plan.TakeBatch(), timeout);
    }
    window.AdaptSize(batches);
    DEED_ASSIGN_OR_RETURN(const Pieces pieces, batches.front().contents.get());
    for (size_t index = 0; index < pieces.size(); ++index) {
      DEED_RETURN_IF_ERROR(sink(batches.front().ranges[index], pieces[index]));
    }
  }
  return {};
}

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
  DEED_ASSIGN_OR_RETURN(const FileRange clamped, ClampRange(PartVersion::Of(part), range));
  if (clamped.length == 0) {
    return {};
  }
  const FileInfo prefix{clamped.path, clamped.offset + clamped.length};
  return StreamPlan(
      *this, part, ReadPlan(prefix, clamped.offset, prefix.size),
      [&sink](const FileRange& /*piece*/, std::string_view bytes) { return sink(bytes); }, timeout);
}

Status Node::StreamFiles(const Part& part, const std::vector<std::string>& paths,
                         const FilePieceSink& sink, std::chrono::milliseconds timeout) {
  const PartVersion version = PartVersion::Of(part);
  std::vector<FileInfo> files;
  files.reserve(paths.size());
  for (const std::string& path : paths) {
    DEED_ASSIGN_OR_RETURN(const uint64_t size, FindFileSize(version, path));
    files.push_back({path, size});
  }
  return StreamPlan(*this, part, ReadPlan(files), sink, timeout);
}

}  // namespace deed
