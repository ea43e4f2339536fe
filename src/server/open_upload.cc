#include "server/open_upload.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The requests of one upload divide this among their pieces. Each of thousands of files arrives
// slowly, and their pieces must fit in the share of the budget that slow clients keep in a
// shortage.
constexpr size_t kOpenUploadInputBytes = size_t{8} << 20;
constexpr size_t kMinFilePieceBytes = size_t{16} << 10;
constexpr size_t kMaxFilePieceBytes = size_t{256} << 10;

}  // namespace

struct OpenUpload::State {
  struct File {
    uint64_t put_number = 0;
    OpenFileId id{};
    bool is_complete = false;
  };

  Result<bool> StartFile(const std::string& path, uint64_t put_number) {
    if (part.upload != nullptr) {
      return MakeFinishedUploadError();
    }
    const auto earlier = files.find(path);
    if (earlier != files.end() && earlier->second.put_number >= put_number) {
      return MakeError(StatusCode::kPreconditionFailed,
                       "put_number is {}, but file {} has had the PUT with put_number {}",
                       put_number, QuoteText(path), earlier->second.put_number);
    }
    DEED_RETURN_IF_ERROR(earlier == files.end() ? Status() : writer.RemoveFile(earlier->second.id));
    const Result<OpenFileId> id = writer.OpenFile(path);
    if (!id.ok()) {  // The part must not be finished without a file that it has had.
      return earlier == files.end() ? id.status() : writer.RecordError(id.status());
    }
    files[path] = {put_number, *id};
    return true;
  }

  // Removes what it has appended from `piece`.
  Result<bool> TryAppendPiece(const std::string& path, uint64_t put_number, Cord& piece,
                              bool is_last) {
    File& file = files.at(path);
    if (file.put_number != put_number) {
      return MakeError(StatusCode::kPreconditionFailed, "a later request has replaced file {}",
                       QuoteText(path));
    }
    do {
      const std::string_view bytes = piece.empty() ? "" : ToStdView(*piece.chunk_begin());
      std::string_view rest = bytes;
      DEED_ASSIGN_OR_RETURN(const bool is_appended, writer.TryAppend(file.id, rest));
      part.size += bytes.size() - rest.size();
      piece.RemovePrefix(bytes.size() - rest.size());
      if (!is_appended) {
        return false;
      }
    } while (!piece.empty());
    if (!is_last) {
      return true;
    }
    DEED_ASSIGN_OR_RETURN(file.is_complete, writer.TryCloseFile(file.id));
    return file.is_complete;
  }

  Status CheckPutNumbers(const std::vector<uint64_t>& put_numbers) const {
    std::vector<uint64_t> own_numbers;
    for (const auto& [path, file] : files) {
      if (!file.is_complete) {
        return MakeError(StatusCode::kPreconditionFailed,
                         "file {} is incomplete; wait for its request, or send it again",
                         QuoteText(path));
      }
      if (!std::ranges::binary_search(put_numbers, file.put_number)) {
        return MakeError(StatusCode::kPreconditionFailed,
                         "file {} has the content of the PUT with put_number {}, which put_numbers "
                         "omits; send the file again",
                         QuoteText(path), file.put_number);
      }
      own_numbers.push_back(file.put_number);
    }
    std::ranges::sort(own_numbers);
    if (own_numbers == put_numbers) {
      return {};
    }
    const auto [own, listed] = std::ranges::mismatch(own_numbers, put_numbers);
    return MakeError(StatusCode::kPreconditionFailed,
                     "put_numbers must have one entry for each of the {} files, but {} is that of "
                     "none or of several; send its file again",
                     files.size(),
                     std::min(own == own_numbers.end() ? UINT64_MAX : *own,
                              listed == put_numbers.end() ? UINT64_MAX : *listed));
  }

  Result<bool> TryFinish(const std::vector<uint64_t>& put_numbers) {
    DEED_RETURN_IF_ERROR(CheckPutNumbers(put_numbers));
    if (part.upload != nullptr) {
      return true;
    }
    part.manifest_bytes = writer.writer().GetReservedManifestBytes();
    return writer.TryFinish(part.upload);
  }

  WidePartWriter writer;
  std::map<std::string, File> files = {};  // By path.
  StagedPart part = {};                    // It is constant once it has an upload.
};

Status MakeFinishedUploadError() {
  return {StatusCode::kPreconditionFailed, "the upload is finished, so its files cannot change"};
}

OpenUpload::OpenUpload(Runtime& runtime, AsyncPartWriter writer)
    : runtime_(runtime), state_(std::make_shared<State>(WidePartWriter(std::move(writer)))) {}

Task<Result<ReceivedFile>> OpenUpload::ReceiveFile(std::string path,
                                                   std::optional<uint64_t> put_number,
                                                   BodySource body, Duration timeout) {
  const uint64_t number = put_number.value_or(max_put_number_ + 1);
  max_put_number_ = std::max(max_put_number_, number);
  ++receiving_file_count_;
  const absl::Cleanup end_request = [this] { --receiving_file_count_; };
  DEED_CO_RETURN_IF_ERROR(co_await RunStep(
      [path, number](State& state) { return state.StartFile(path, number); }, timeout));
  MemoryReservation memory(body.account);
  uint64_t size_bytes = 0;
  for (bool is_last = false; !is_last;) {
    // The pieces start small, since the first requests precede most others.
    const size_t max_bytes =
        std::clamp(std::min(kOpenUploadInputBytes / receiving_file_count_, size_bytes),
                   kMinFilePieceBytes, kMaxFilePieceBytes);
    DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(runtime_, MemoryClass::kUploadInput, max_bytes,
                                                   runtime_.GetTime() + timeout));
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await body.read_piece(max_bytes));
    size_bytes += piece.size();
    is_last = piece.size() < max_bytes;
    auto append_piece = [path, number, piece = std::move(piece), is_last](State& state) mutable {
      return state.TryAppendPiece(path, number, piece, is_last);
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunStep(std::move(append_piece), timeout));
    memory.SetSize(0);
  }
  co_return ReceivedFile{size_bytes, number};
}

Task<Result<StagedPart>> OpenUpload::Finish(std::vector<uint64_t> put_numbers, Duration timeout) {
  auto finish = [numbers = std::move(put_numbers)](State& state) {
    return state.TryFinish(numbers);
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunStep(std::move(finish), timeout));
  co_return state_->part;
}

Task<Status> OpenUpload::RunStep(Step step, Duration timeout) {
  return SpawnFuture(steps_, RunStepExclusively(std::move(step), timeout)).Take();
}

Task<Status> OpenUpload::RunStepExclusively(Step step, Duration timeout) {
  const auto permit = co_await step_lock_.Acquire(1);
  const auto try_step = [state = state_, shared_step = std::make_shared<Step>(std::move(step))] {
    return (*shared_step)(*state);
  };
  AsyncPartWriter& writer = state_->writer.writer();
  Result<bool> is_done = co_await RunOnWorker(runtime_, try_step);
  while (is_done.ok() && !*is_done) {
    std::ignore = co_await writer.WaitForMemory(timeout);  // The step repeats an error.
    is_done = co_await RunOnWorker(runtime_, try_step);
  }
  has_failed_ = state_->part.upload == nullptr && !writer.CheckState().ok();
  co_return is_done.status();
}

}  // namespace deed
