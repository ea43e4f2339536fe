#pragma once

#include <optional>
#include <string>
#include <utility>

#include "deed/operation_id.h"
#include "deed/status.h"
#include "runtime/task.h"

namespace deed {

struct SentOperation {
  std::string home_namespace;
  OperationId id;
};

// A remote client that waits for the outcome of one operation at a time. Once it has left, it may
// repeat the write elsewhere and make later ones, which the abandoned operation would undo (S92).
class Caller {
 public:
  virtual ~Caller() = default;

  // Returns true only if the caller has waited at some time during this call, even directly after a
  // pause of this process, when WaitForDeparture has not resumed yet.
  virtual Task<bool> IsWaiting() = 0;

  virtual Task<> WaitForDeparture() = 0;

  static Status MakeDepartureError() {
    return {StatusCode::kUnavailable, "the client has closed its side of the connection"};
  }

  // Call it directly before each send of an operation. Fails if the caller has left.
  Task<Status> AdmitSend(SentOperation operation) {
    has_refused_send_ = !co_await IsWaiting();
    if (has_refused_send_) {
      co_return MakeDepartureError();
    }
    sent_operation_ = std::move(operation);
    co_return Status();
  }

  // Returns true if the last AdmitSend has failed.
  bool has_refused_send() const { return has_refused_send_; }

  // Returns the operation of the last send that was admitted since the previous call.
  std::optional<SentOperation> TakeSentOperation() {
    return std::exchange(sent_operation_, std::nullopt);
  }

 private:
  std::optional<SentOperation> sent_operation_;
  bool has_refused_send_ = false;
};

}  // namespace deed
