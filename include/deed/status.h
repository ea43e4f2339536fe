// Errors as values. No function of the library throws.
#pragma once

#include <any>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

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

// A success is passed through many layers, so it has no allocation and little code. The rest of an
// error is behind a pointer, and the compiler is told that its functions are rarely called.
class [[nodiscard]] Status {
 public:
  Status() = default;
  [[gnu::cold, gnu::noinline]] Status(StatusCode code, std::string message)
      : code_(code), description_(new Description{std::move(message), nullptr}) {}

  Status(const Status& other)
      : code_(other.code_), description_(other.description_ ? other.CopyDescription() : nullptr) {}
  Status& operator=(const Status& other) { return *this = Status(other); }
  Status(Status&&) noexcept = default;
  Status& operator=(Status&&) noexcept = default;
  ~Status() = default;

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return GetDescription().message; }

  // Returns the detail if it has the type `Detail`, and null otherwise.
  template <typename Detail>
  const Detail* GetDetail() const {
    return description_ ? std::any_cast<Detail>(description_->detail.get()) : nullptr;
  }

  // Each returns a copy with one field replaced.
  Status WithDetail(std::any detail) const {
    Status copy(code_, message());
    copy.description_->detail = std::make_shared<const std::any>(std::move(detail));
    return copy;
  }
  Status WithMessage(std::string message) const {
    Status copy(code_, std::move(message));
    copy.description_->detail = GetDescription().detail;
    return copy;
  }

 private:
  struct Description {
    std::string message;
    std::shared_ptr<const std::any> detail;
  };
  struct Deleter {
    [[gnu::cold, gnu::noinline]] void operator()(Description* description) const {
      delete description;
    }
  };

  [[gnu::cold, gnu::noinline]] Description* CopyDescription() const {
    return new Description(*description_);
  }

  [[gnu::noinline]] const Description& GetDescription() const {
    // Never destroyed, because a node may run while the program exits.
    static const Description* const kEmpty = new Description();
    return description_ ? *description_ : *kEmpty;
  }

  StatusCode code_ = StatusCode::kOk;
  std::unique_ptr<Description, Deleter> description_;  // May be null.
};

// A value, or the Status that explains its absence. Dereferencing requires ok().
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(const T& value) : value_(std::in_place, value) {}  // NOLINT(google-explicit-constructor)
  Result(T&& value)                                         // NOLINT(google-explicit-constructor)
      : value_(std::in_place, std::move(value)) {}
  Result(Status error) : error_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return value_.has_value(); }
  Status status() const { return error_; }
  StatusCode code() const { return error_.code(); }

  // NOLINTBEGIN(bugprone-unchecked-optional-access)
  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_.value()); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }
  // NOLINTEND(bugprone-unchecked-optional-access)

 private:
  // Moving these takes less code than moving a variant.
  std::optional<T> value_;
  Status error_;
};

// Receives the result of an asynchronous call, exactly once. It runs on the node's thread, so it
// must not block or make a blocking call on the node. If callbacks keep starting calls while the
// node is destroyed, the last callback of that chain is destroyed without a call after 5 s.
template <typename T>
using Callback = std::function<void(Result<T>)>;

}  // namespace deed
