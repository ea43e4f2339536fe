#include "store/session_credentials.h"

#include <utility>

#include "base/errors.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

constexpr Duration kRenewalAge = 150s;
constexpr Duration kMaxAge = 280s;
constexpr Duration kRequestTimeout = 1s;

class SessionCredentials final : public CredentialsProvider {
 public:
  SessionCredentials(Runtime& runtime, SessionCreator create_session)
      : runtime_(runtime), create_session_(std::move(create_session)), tasks_(runtime) {}

  Task<Result<Credentials>> GetCredentials(TimePoint deadline) override {
    if (!IsYoungerThan(kRenewalAge) && tasks_.size() == 0) {
      tasks_.Spawn(CreateSession());
    }
    if (!IsYoungerThan(kMaxAge) && !co_await creation_ended_.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while creating a session");
    }
    if (!IsYoungerThan(kMaxAge)) {
      co_return last_error_;
    }
    co_return credentials_;
  }

  Task<bool> RenewCredentials(Credentials expired, TimePoint /*deadline*/) override {
    if (credentials_ == expired) {
      creation_time_.reset();
    }
    co_return true;
  }

 private:
  bool IsYoungerThan(Duration age) const {
    return creation_time_ && runtime_.GetTime() < *creation_time_ + age;
  }

  // The timeout grows, so a lost reply delays requests briefly, and a slow bucket still answers.
  Task<> CreateSession() {
    const TimePoint start_time = runtime_.GetTime();
    Result<Credentials> credentials = co_await create_session_(start_time + timeout_);
    timeout_ = credentials.ok() ? kRequestTimeout : std::min(2 * timeout_, 8 * kRequestTimeout);
    if (credentials.ok()) {
      credentials_ = *std::move(credentials);
      creation_time_ = start_time;
      last_error_ = MakeError(StatusCode::kUnavailable, "the session has expired");
    } else {
      last_error_ = credentials.status();
    }
    creation_ended_.NotifyAll();
  }

  Runtime& runtime_;
  const SessionCreator create_session_;
  Credentials credentials_;
  std::optional<TimePoint> creation_time_;
  Duration timeout_ = kRequestTimeout;
  Status last_error_;
  Condition creation_ended_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<CredentialsProvider> CreateSessionProvider(Runtime& runtime,
                                                           SessionCreator create_session) {
  return std::make_unique<SessionCredentials>(runtime, std::move(create_session));
}

}  // namespace deed
