#include "copy/part_uploader.h"

#include <utility>

#include "base/errors.h"
#include "runtime/offload.h"
#include "service/node_service.h"

namespace deed {

struct PartUploader::State {
  // Returns false if the writer must wait for memory. The next call continues the same batch.
  Result<bool> TryAppendBatch(const FileBatch& batch) {
    while (!remaining_bytes.empty() || next_piece_index < batch.pieces.size()) {
      if (remaining_bytes.empty()) {
        const FilePiece& piece = batch.pieces[next_piece_index++];
        DEED_RETURN_IF_ERROR(piece.offset == 0 ? writer.BeginFile(piece.path) : Status());
        remaining_bytes = piece.bytes;
        continue;
      }
      const std::string_view bytes = ToStdView(*remaining_bytes.chunk_begin());
      DEED_ASSIGN_OR_RETURN(const std::string_view rest, writer.TryAppend(bytes));
      if (!rest.empty() && !writer.is_large()) {
        return writer.RecordRefusal(rest.size());
      }
      remaining_bytes.RemovePrefix(bytes.size() - rest.size());
      if (!rest.empty()) {
        return false;
      }
    }
    next_piece_index = 0;
    return true;
  }

  AsyncPartWriter writer;
  size_t next_piece_index = 0;
  Cord remaining_bytes = {};  // Of the current piece.
};

PartUploader::PartUploader(const NodeClient& node)
    : node_(node),
      state_(std::make_shared<State>(node.service_->CreatePartWriter(node.service_->account()))) {}

Task<Status> PartUploader::AppendBatch(SharedFileBatch batch) {
  size_bytes_ += batch->size_bytes;
  const auto try_append = [state = state_, batch] { return state->TryAppendBatch(*batch); };
  const auto wait_for_memory = [state = state_, timeout = ClampTimeout(node_.timeout())] {
    return state->writer.WaitForMemory(timeout);
  };
  const bool is_large = batch->size_bytes >= kMinWorkerBatchBytes;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_appended,
                             co_await RunOnWorkerIf(is_large, node_.runtime(), try_append));
    if (is_appended) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await node_.link_.Run(wait_for_memory));
  }
}

BatchConsumer PartUploader::GetConsumer() {
  return std::bind_front(&PartUploader::AppendBatch, this);
}

Task<Result<Upload>> PartUploader::Finish() {
  return RunOnWorkerIf(size_bytes_ >= kMinWorkerBatchBytes, node_.runtime(),
                       [state = state_] { return state->writer.Finish(); });
}

Result<Upload> PartUploader::CreateEmptyUpload(const NodeClient& node) {
  return PartUploader(node).state_->writer.Finish();
}

Task<Result<Upload>> PartUploader::UploadFile(const NodeClient& node, std::string path,
                                              Cord content) {
  const uint64_t size_bytes = content.size();
  const auto batch = std::make_shared<const FileBatch>(
      FileBatch{{{std::move(path), size_bytes, /*offset=*/0, std::move(content)}}, size_bytes});
  PartUploader uploader(node);
  DEED_CO_RETURN_IF_ERROR(co_await uploader.AppendBatch(batch));
  co_return co_await uploader.Finish();
}

}  // namespace deed
