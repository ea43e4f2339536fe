#pragma once

#include <chrono>
#include <memory>
#include <string_view>
#include <utility>
#include <variant>

#include "deed/part_writer.h"
#include "library/call_runner.h"
#include "runtime/timeout.h"
#include "service/async_part_writer.h"

namespace deed {

// The implementation of deed::PartWriter. It involves the node's thread only to wait for memory.
class BlockingPartWriter final : public PartWriter {
 public:
  BlockingPartWriter(AsyncPartWriter writer, std::shared_ptr<CallRunner> calls,
                     std::chrono::milliseconds timeout)
      : writer_(std::move(writer)), calls_(std::move(calls)), timeout_(timeout) {}

  Status BeginFile(std::string_view path) override { return writer_.BeginFile(path); }

  Status Append(std::string_view bytes) override {
    while (true) {
      DEED_ASSIGN_OR_RETURN(bytes, writer_.TryAppend(bytes));
      if (bytes.empty()) {
        return {};
      }
      if (!writer_.is_large() || is_node_thread) {
        return writer_.RecordRefusal(bytes.size());
      }
      DEED_RETURN_IF_ERROR(writer_.RecordError(WaitForMemory()));
    }
  }

  Result<Upload> Finish() override { return writer_.Finish(); }

 private:
  Status WaitForMemory() {
    const auto wait = [this]() -> Task<Result<std::monostate>> {
      DEED_CO_RETURN_IF_ERROR(co_await writer_.WaitForMemory(ClampTimeout(timeout_)));
      co_return std::monostate();
    };
    return calls_->RunBlocking<std::monostate>(wait).status();
  }

  AsyncPartWriter writer_;
  std::shared_ptr<CallRunner> calls_;
  std::chrono::milliseconds timeout_;
};

}  // namespace deed
