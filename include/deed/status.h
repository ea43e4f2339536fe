// Errors as values. No function of the library throws.
#pragma once

#include <any>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace deed {

// Classifies an error by what the caller should do about it.
enum class StatusCode {
  kOk,
  kInvalidArgument,     // The request is malformed. Fix it.
  kTooLarge,            // The request exceeds a limit in deed/limits.h. Split it.
  kNotFound,            // Absence is proven.
  kExpired,             // The version was replaced and its retention period ended. Resolve again.
  kOperationIdReused,   // The operation id has a receipt for other mutations or content.
  kPreconditionFailed,  // The target of a restore has other parts, or the store answered 412.
  kOverloaded,          // A bounded queue is full, or the store throttles. Retry after a delay.
  kUnavailable,         // A timeout, a reset or a server error. Retry.
  kPermissionDenied,    // Fix the credentials or the permissions.
  kMisconfigured,       // The bucket, endpoint or store is unusable. Fix the configuration.
  kCorrupt,             // Stored bytes failed verification.
  kUnsupportedFormat,   // A stored object has a newer format version. Upgrade deedstore.
  // The store has no such key, which proves nothing about a part. Callers of a node get kCorrupt or
  // kExpired instead.
  kMissingObject,
};

// Returns the snake_case name of `code`, such as "invalid_argument".
std::string_view GetCodeName(StatusCode code);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return message_; }

  // Returns the detail if it has the type `Detail`, and null otherwise.
  template <typename Detail>
  const Detail* GetDetail() const {
    return std::any_cast<Detail>(detail_.get());
  }

  // Each returns a copy with one field replaced.
  Status WithDetail(std::any detail) const {
    Status copy = *this;
    copy.detail_ = std::make_shared<const std::any>(std::move(detail));
    return copy;
  }
  Status WithMessage(std::string message) const {
    Status copy(code_, std::move(message));
    copy.detail_ = detail_;
    return copy;
  }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
  std::shared_ptr<const std::any> detail_;
};

// A value, or the Status that explains its absence. Dereferencing requires ok().
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(const T& value) : state_(value) {}           // NOLINT(google-explicit-constructor)
  Result(T&& value) : state_(std::move(value)) {}     // NOLINT(google-explicit-constructor)
  Result(Status error) : state_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return std::holds_alternative<T>(state_); }
  Status status() const { return ok() ? Status() : std::get<Status>(state_); }
  StatusCode code() const { return ok() ? StatusCode::kOk : std::get<Status>(state_).code(); }

  T& operator*() & { return std::get<T>(state_); }
  const T& operator*() const& { return std::get<T>(state_); }
  T&& operator*() && { return std::get<T>(std::move(state_)); }
  T* operator->() { return &std::get<T>(state_); }
  const T* operator->() const { return &std::get<T>(state_); }

 private:
  std::variant<T, Status> state_;
};

// Receives the result of an asynchronous call, exactly once. It runs on the node's thread, so it
// must not block or make a blocking call on the node. If callbacks keep starting calls while the
// node is destroyed, the last callback of that chain is destroyed without a call after 5 s.
template <typename T>
using Callback = std::function<void(Result<T>)>;

}  // namespace deed
