#include "copy/file_batch.h"

#include <utility>

#include "base/errors.h"
#include "runtime/offload.h"

namespace deed {
namespace {

Status WriteBatch(const FileBatch& batch, FileSink& sink) {
  for (const FilePiece& piece : batch.pieces) {
    if (piece.offset == 0) {
      DEED_RETURN_IF_ERROR(sink.BeginFile(piece.path, piece.file_size));
    }
    for (const absl::string_view bytes : piece.bytes.Chunks()) {
      DEED_RETURN_IF_ERROR(sink.Append(ToStdView(bytes)));
    }
  }
  return {};
}

}  // namespace

Task<Status> DistributeBatch(Runtime& runtime, const std::vector<BatchConsumer>& consumers,
                             FileBatch batch) {
  const auto shared_batch = std::make_shared<const FileBatch>(std::move(batch));
  co_return co_await RunInParallel(runtime, consumers.size(), consumers.size(),
                                   [&](size_t index) { return consumers[index](shared_batch); });
}

BatchConsumer CreateSinkConsumer(Runtime& runtime, std::shared_ptr<FileSink> sink, bool may_block) {
  return [&runtime, sink = std::move(sink), may_block](const SharedFileBatch& batch) {
    return RunOnWorkerIf(may_block || batch->size_bytes >= kMinWorkerBatchBytes, runtime,
                         [batch, sink] { return WriteBatch(*batch, *sink); });
  };
}

}  // namespace deed
