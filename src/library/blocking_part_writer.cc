#include "library/blocking_part_writer.h"

#include <atomic>
#include <mutex>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>

#include "library/wide_part_writer.h"
#include "runtime/timeout.h"

namespace deed {
namespace {

struct MemoryWaiter {
  Status WaitForMemory(AsyncPartWriter& writer) const {
    const auto wait = [&]() -> Task<Result<std::monostate>> {
      DEED_CO_RETURN_IF_ERROR(co_await writer.WaitForMemory(ClampTimeout(timeout)));
      co_return std::monostate();
    };
    return writer.RecordError(calls->RunBlocking<std::monostate>(wait).status());
  }

  std::shared_ptr<CallRunner> calls;
  std::chrono::milliseconds timeout;
};

// What a PartWriter shares with its FileWriters. Thread-safe.
class SharedWideWriter {
 public:
  SharedWideWriter(AsyncPartWriter writer, MemoryWaiter waiter)
      : writer_(std::move(writer)), waiter_(std::move(waiter)) {}

  // Calls `try_step(WidePartWriter&)` until it returns true or an error, which ends the writer.
  template <typename TryStep>
  Status RunStep(TryStep try_step) {
    // A node's thread and a forked child must not wait for the holder of the mutex.
    if (is_node_thread) {
      has_rejected_call_ = true;
    }
    if (has_rejected_call_) {  // A later call would leave the rejected bytes out of their file.
      return {StatusCode::kInvalidArgument,
              "a callback must not use a PartWriter that has had an OpenFile"};
    }
    if (waiter_.calls->handle()->IsInherited()) {
      return MakeInheritedError();
    }
    const std::scoped_lock lock(mutex_);
    while (true) {
      const Result<bool> is_done = try_step(writer_);
      if (!is_done.ok() || *is_done) {
        return writer_.RecordError(is_done.status());
      }
      DEED_RETURN_IF_ERROR(writer_.RecordError(waiter_.WaitForMemory(writer_.writer())));
    }
  }

 private:
  std::atomic<bool> has_rejected_call_ = false;
  std::mutex mutex_;
  WidePartWriter writer_;
  const MemoryWaiter waiter_;
};

class BlockingFileWriter final : public FileWriter {
 public:
  BlockingFileWriter(std::weak_ptr<SharedWideWriter> part, OpenFileId id)
      : part_(std::move(part)), id_(id) {}

  Status Append(std::string_view bytes) override {
    return RunStep([&](WidePartWriter& writer) { return writer.TryAppend(id_, bytes); });
  }

  Status Close() override {
    return RunStep([this](WidePartWriter& writer) { return writer.TryCloseFile(id_); });
  }

 private:
  template <typename TryStep>
  Status RunStep(TryStep try_step) const {
    const std::shared_ptr<SharedWideWriter> part = part_.lock();
    return part != nullptr ? part->RunStep(try_step)
                           : Status(StatusCode::kInvalidArgument, "the PartWriter is destroyed");
  }

  const std::weak_ptr<SharedWideWriter> part_;
  const OpenFileId id_;
};

class BlockingPartWriter final : public PartWriter {
 public:
  BlockingPartWriter(AsyncPartWriter writer, MemoryWaiter waiter)
      : writer_(std::move(writer)), waiter_(std::move(waiter)) {}

  Status BeginFile(std::string_view path) override {
    if (wide_writer_ == nullptr) {
      return writer_.BeginFile(path);
    }
    DEED_ASSIGN_OR_RETURN(current_file_, OpenFile(path));
    return {};
  }

  Status Append(std::string_view bytes) override {
    if (wide_writer_ == nullptr) {
      return AppendDirectly(bytes);
    }
    if (current_file_ != nullptr) {
      return current_file_->Append(bytes);
    }
    return wide_writer_->RunStep([](WidePartWriter&) { return MakeMissingFileError(); });
  }

  Result<std::unique_ptr<FileWriter>> OpenFile(std::string_view path) override {
    if (wide_writer_ == nullptr) {
      wide_writer_ = std::make_shared<SharedWideWriter>(std::move(writer_), waiter_);
    }
    if (current_file_ != nullptr) {
      DEED_RETURN_IF_ERROR(std::exchange(current_file_, nullptr)->Close());
    }
    OpenFileId id{};
    DEED_RETURN_IF_ERROR(wide_writer_->RunStep([&](WidePartWriter& writer) -> Result<bool> {
      DEED_ASSIGN_OR_RETURN(const bool is_prepared, writer.TryPrepareFile(path));
      if (is_prepared) {
        DEED_ASSIGN_OR_RETURN(id, writer.OpenFile(path));
      }
      return is_prepared;
    }));
    return {std::make_unique<BlockingFileWriter>(wide_writer_, id)};
  }

  Result<Upload> Finish() override {
    if (wide_writer_ == nullptr) {
      return writer_.Finish();
    }
    Upload upload;
    DEED_RETURN_IF_ERROR(
        wide_writer_->RunStep([&](WidePartWriter& writer) { return writer.TryFinish(upload); }));
    return upload;
  }

 private:
  Status AppendDirectly(std::string_view bytes) {
    while (true) {
      DEED_ASSIGN_OR_RETURN(bytes, writer_.TryAppend(bytes));
      if (bytes.empty()) {
        return {};
      }
      if (!writer_.is_large() || is_node_thread) {
        return writer_.RecordRefusal(bytes.size());
      }
      DEED_RETURN_IF_ERROR(waiter_.WaitForMemory(writer_));
    }
  }

  AsyncPartWriter writer_;  // The first OpenFile moves it into `wide_writer_`.
  const MemoryWaiter waiter_;
  std::shared_ptr<SharedWideWriter> wide_writer_;
  std::unique_ptr<FileWriter> current_file_;  // That of a BeginFile after an OpenFile.
};

}  // namespace

std::unique_ptr<PartWriter> CreateBlockingPartWriter(AsyncPartWriter writer,
                                                     std::shared_ptr<CallRunner> calls,
                                                     std::chrono::milliseconds timeout) {
  return std::make_unique<BlockingPartWriter>(std::move(writer),
                                              MemoryWaiter{std::move(calls), timeout});
}

}  // namespace deed
