// The streaming reads of deed::Node, in terms of a ReadStream.
#include <memory>
#include <utility>

#include "library/embedded_node.h"

namespace deed {
namespace {

// The stream belongs to the node's thread, and its plan refers to `files`.
struct StreamState final : SuspendedCall {
  explicit StreamState(std::vector<FileInfo> files) : files(std::move(files)) {}

  void Cancel() override { stream.reset(); }

  std::vector<FileInfo> files;
  std::unique_ptr<ReadStream> stream;
};

struct StreamStep {
  ReadResult result;
  // Null after the last batch. The running call holds the only reference, so that an error or the
  // node's shutdown destroys the stream at once.
  std::shared_ptr<StreamState> state;
};

}  // namespace

Status EmbeddedNode::ReadStream(const Part& part, const FileRange& range, const ByteSink& sink,
                                std::chrono::milliseconds timeout) {
  const PartVersion version = PartVersion::Of(part);
  DEED_ASSIGN_OR_RETURN(const FileRange clamped, ClampRange(version, range));
  if (clamped.length == 0) {
    return {};
  }
  return StreamToSink(
      version, {{clamped.path, clamped.offset + clamped.length}}, clamped.offset,
      [&sink](const FileRange& /*piece*/, std::string_view bytes) { return sink(bytes); }, timeout);
}

Status EmbeddedNode::StreamFiles(const Part& part, const std::vector<std::string>& paths,
                                 const FilePieceSink& sink, std::chrono::milliseconds timeout) {
  const PartVersion version = PartVersion::Of(part);
  std::vector<FileInfo> files;
  files.reserve(paths.size());
  for (const std::string& path : paths) {
    DEED_ASSIGN_OR_RETURN(const uint64_t size, FindFileSize(version, path));
    files.push_back({path, size});
  }
  return StreamToSink(version, std::move(files), /*first_offset=*/0, sink, timeout);
}

Status EmbeddedNode::StreamToSink(const PartVersion& version, std::vector<FileInfo> files,
                                  uint64_t first_offset, const FilePieceSink& sink,
                                  std::chrono::milliseconds timeout) {
  const auto read_next = [&](std::shared_ptr<StreamState> state) -> Task<Result<StreamStep>> {
    if (state->stream == nullptr) {
      state->stream = service().OpenReadStream(version, ReadPlan(state->files, first_offset),
                                               service().account(), timeout);
      calls_->AddSuspendedCall(*state);
    }
    const auto count_bytes = [](const ReadResult& batch) {
      return CountContentBytes(batch.contents);
    };
    DEED_CO_ASSIGN_OR_RETURN(
        ReadResult result, co_await monitor().MeasureRead("ReadStream", version.namespace_name,
                                                          state->stream->ReadNext(), count_bytes));
    // The bytes are now the caller's memory, so a sink may wait for other calls of this node.
    result.memory.SetSize(0);
    co_return StreamStep{std::move(result), state->stream->IsDone() ? nullptr : std::move(state)};
  };
  const std::shared_ptr<CallRunner> calls = calls_;  // The node may be destroyed during a sink.
  auto state = MakeSharedOnRuntime<StreamState>(calls->handle(), std::move(files));
  while (state != nullptr) {
    DEED_ASSIGN_OR_RETURN(
        StreamStep step,
        calls->RunBlocking<StreamStep>([&read_next, moved_state = std::move(state)]() mutable {
          return read_next(std::move(moved_state));
        }));
    for (size_t index = 0; index < step.result.contents.size(); ++index) {
      DEED_RETURN_IF_ERROR(sink(step.result.batch.ranges[index], step.result.contents[index]));
    }
    state = std::move(step.state);
  }
  return {};
}

}  // namespace deed
