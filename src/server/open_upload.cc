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

// Each of thousands of files arrives slowly, so a request waits for its client without a
// reservation, and holds at most this many bytes meanwhile. Otherwise a shortage would disconnect
// it.
constexpr size_t kAwaitedPieceBytes = size_t{4} << 10;
// A short timeout does not end the wait for a healthy disk.
constexpr Duration kMinStallDuration = 1s;
// The requests of one upload divide this among their pieces.
constexpr size_t kOpenUploadInputBytes = size_t{8} << 20;
constexpr size_t kMinFilePieceBytes = size_t{16} << 10;
constexpr size_t kMaxFilePieceBytes = size_t{256} << 10;

}  // namespace

struct OpenUpload::State {
  struct File {
    uint64_t put_number = 0;
    std::optional<OpenFileId> id = {};  // Unset once the writer has removed the file.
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
    DEED_ASSIGN_OR_RETURN(const bool is_prepared, writer.TryPrepareFile(path));
    lacks_manifest_memory = !is_prepared;
    if (!is_prepared) {
      return false;
    }
    DEED_RETURN_IF_ERROR(earlier == files.end() ? Status() : RemoveFile(earlier->second));
    const Result<OpenFileId> id = writer.OpenFile(path);
    if (!id.ok()) {  // The part must not be finished without a file that it has had.
      return earlier == files.end() ? id.status() : writer.RecordError(id.status());
    }
    files[path] = {put_number, *id};
    return true;
  }

  Status RemoveFile(File& file) {
    file.is_complete = false;
    const std::optional<OpenFileId> id = std::exchange(file.id, std::nullopt);
    return id ? writer.RemoveFile(*id) : Status();
  }

  // Removes what it has appended from `piece`.
  Result<bool> TryAppendPiece(const std::string& path, uint64_t put_number, Cord& piece,
                              bool is_last) {
    File& file = files.at(path);
    if (file.put_number != put_number || !file.id) {
      return MakeError(StatusCode::kPreconditionFailed, "a later request has replaced file {}",
                       QuoteText(path));
    }
    current_file = &file;
    do {
      const std::string_view bytes = piece.empty() ? "" : ToStdView(*piece.chunk_begin());
      std::string_view rest = bytes;
      DEED_ASSIGN_OR_RETURN(const bool is_appended, writer.TryAppend(*file.id, rest));
      part.size += bytes.size() - rest.size();
      piece.RemovePrefix(bytes.size() - rest.size());
      if (!is_appended) {
        return false;
      }
    } while (!piece.empty());
    if (!is_last) {
      return true;
    }
    DEED_ASSIGN_OR_RETURN(file.is_complete, writer.TryCloseFile(*file.id));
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
  File* current_file = nullptr;            // The one to which the running step appends.
  bool lacks_manifest_memory = false;      // For the latest file that was started.
  StagedPart part = {};                    // It is constant once it has an upload.
};

Status MakeFinishedUploadError() {
  return {StatusCode::kPreconditionFailed, "the upload is finished, so its files cannot change"};
}

OpenUpload::OpenUpload(Runtime& runtime, DiskOffloader& disk_threads, AsyncPartWriter writer)
    : runtime_(runtime),
      disk_threads_(disk_threads),
      state_(std::make_shared<State>(WidePartWriter(std::move(writer)))) {}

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
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await body.read_piece(kAwaitedPieceBytes));
    is_last = piece.size() < kAwaitedPieceBytes;
    // The pieces start small, since the first requests precede most others.
    const size_t max_bytes =
        std::clamp(std::min(kOpenUploadInputBytes / receiving_file_count_, size_bytes),
                   kMinFilePieceBytes, kMaxFilePieceBytes);
    DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(runtime_, MemoryClass::kUploadInput,
                                                   is_last ? piece.size() : max_bytes,
                                                   runtime_.GetTime() + timeout));
    if (!is_last && body.read_available) {
      DEED_CO_ASSIGN_OR_RETURN(Cord rest, co_await body.read_available(max_bytes - piece.size()));
      piece.Append(std::move(rest));
    }
    memory.SetSize(piece.size());
    size_bytes += piece.size();
    is_last = is_last || size_bytes == body.size;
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

void OpenUpload::Abort(Status error) {
  abort_error_ = std::move(error);
  aborted_.NotifyAll();
  // If no step is running, this one ends the writer.
  SpawnFuture(steps_, QueueStep([](State&) { return true; }, Duration::zero()));
}

Task<Status> OpenUpload::RunStep(Step step, Duration timeout) {
  return Race(runtime_, QueueStep(std::move(step), timeout),
              WaitForStall(std::max(timeout, kMinStallDuration)));
}

Task<Status> OpenUpload::QueueStep(Step step, Duration timeout) {
  std::optional<Semaphore::Permit> permit = co_await step_lock_.Acquire(1);
  DEED_CHECK(permit.has_value());
  const Future<Status> status =
      SpawnFuture(steps_, RunStepExclusively(*std::move(permit), std::move(step), timeout));
  co_return co_await status.Take();
}

Task<Status> OpenUpload::RunStepExclusively(Semaphore::Permit permit, Step step, Duration timeout) {
  const Semaphore::Permit held_permit = std::move(permit);
  const auto shared_step = std::make_shared<Step>(std::move(step));
  AsyncPartWriter& writer = state_->writer.writer();
  state_->current_file = nullptr;
  Result<bool> is_done = co_await RunOnDiskThread(shared_step);
  while (is_done.ok() && !*is_done) {
    if (const Status status = co_await WaitForMemory(timeout); status.ok()) {
      is_done = co_await RunOnDiskThread(shared_step);
    } else {
      is_done = memory_error_ = status;
      ++memory_timeout_count_;
      // The writer cannot turn to another file within a chunk. It repeats an error of the removal.
      if (state_->current_file != nullptr) {
        std::ignore = state_->RemoveFile(*state_->current_file);
      }
    }
  }
  std::ignore = state_->writer.RecordError(abort_error_);
  has_failed_ = state_->part.upload == nullptr && !writer.CheckState().ok();
  manifest_bytes_ = writer.GetReservedManifestBytes();
  co_return is_done.status();
}

Task<Result<bool>> OpenUpload::RunOnDiskThread(std::shared_ptr<Step> step) {
  const Future<Result<bool>> future;
  auto result = std::make_shared<Result<bool>>(false);
  disk_start_time_ = runtime_.GetTime();
  disk_threads_([result, state = state_, step] { *result = (*step)(*state); },
                [result, future] { future.Set(std::move(*result)); });
  co_await future.Wait();
  disk_start_time_.reset();
  if (!state_->lacks_manifest_memory) {
    blocked_time_.reset();
  } else if (!blocked_time_) {
    blocked_time_ = runtime_.GetTime();
  }
  co_return future.Get();
}

Task<Status> OpenUpload::WaitForMemory(Duration timeout) {
  DEED_CO_RETURN_IF_ERROR(abort_error_);
  const std::optional<Status> status =
      co_await aborted_.RunUntilNotified(state_->writer.writer().TryWaitForMemory(timeout));
  co_return status.value_or(abort_error_);
}

// Without this, each queued request would wait for a timeout of its own after the previous one.
Task<Status> OpenUpload::WaitForStall(Duration timeout) {
  const uint64_t memory_timeout_count = memory_timeout_count_;
  for (TimePoint start_time = runtime_.GetTime();;) {
    co_await SleepUntil(start_time + timeout);
    if (memory_timeout_count_ > memory_timeout_count) {
      co_return memory_error_;
    }
    start_time = disk_start_time_.value_or(runtime_.GetTime());
    if (runtime_.GetTime() - start_time >= timeout) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout: the temporary files of open uploads have stalled for {} ms; "
                          "check the disk of TMPDIR",
                          timeout / 1ms);
    }
  }
}

}  // namespace deed
