#include "store/refreshing_credentials.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "runtime/backoff.h"
#include "store/credential_fetcher.h"

namespace deed {
namespace {

constexpr Duration kProfilePollInterval = 2s;
constexpr Duration kMinRefreshDelay = 1s;
constexpr Duration kMaxRetryDelay = 30s;
constexpr std::chrono::milliseconds kMaxLifetime = std::chrono::hours(24);

class RefreshingCredentials final : public CredentialsProvider {
 public:
  RefreshingCredentials(EventLoop& loop, CredentialSource source, std::string ca_file)
      : loop_(loop), source_(std::move(source)), fetcher_(loop, std::move(ca_file)), tasks_(loop) {}

  Task<Result<Credentials>> GetCredentials(TimePoint deadline) override {
    if (!credentials_ && tasks_.size() == 0) {
      tasks_.Spawn(RunRefreshes());
    }
    // Credentials expire without a failed fetch if the process was paused.
    const bool is_valid = credentials_ && loop_.GetTime() < expiry_time_;
    if (!is_valid && last_error_.ok() && !co_await fetch_ended_.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while fetching credentials");
    }
    if (!credentials_) {
      co_return last_error_;
    }
    co_return *credentials_;
  }

  Task<bool> RenewCredentials(Credentials expired, TimePoint deadline) override {
    if (credentials_ == expired && last_error_.ok() &&
        !std::holds_alternative<Credentials>(source_)) {
      refresh_requested_.NotifyAll();
      if (!co_await fetch_ended_.Wait(deadline)) {
        co_return true;
      }
    }
    co_return credentials_ != expired || IsTransient(last_error_.code());
  }

 private:
  Task<> RunRefreshes() {
    while (true) {
      const TimePoint refresh_time = Accept(co_await FetchUntilSuccess());
      fetch_ended_.NotifyAll();
      const TimePoint min_refresh_time = loop_.GetTime() + kMinRefreshDelay;
      co_await refresh_requested_.Wait(refresh_time);
      co_await SleepUntil(min_refresh_time);
    }
  }

  Task<CredentialLease> FetchUntilSuccess() {
    Backoff backoff(loop_, 200ms, kMaxRetryDelay);
    while (true) {
      Result<CredentialLease> lease = co_await std::visit(
          [this](const auto& source) { return fetcher_.Fetch(source); }, source_);
      last_error_ = lease.status();
      if (lease.ok()) {
        co_return *std::move(lease);
      }
      loop_.Count<"store.credential_refresh_failures">();
      if (credentials_) {  // Otherwise the callers report the error.
        GetLogger().warn("cannot refresh the store credentials: {}", last_error_.message());
      }
      fetch_ended_.NotifyAll();
      co_await backoff.Wait();
    }
  }

  // Returns the time of the next refresh.
  TimePoint Accept(CredentialLease lease) {
    if (credentials_ && credentials_ != lease.credentials) {
      loop_.Count<"store.credential_changes">();
    }
    credentials_ = std::move(lease.credentials);
    expiry_time_ = kNoDeadline;
    const TimePoint now = loop_.GetTime();
    if (!lease.expiry_time_ms) {
      return std::holds_alternative<ProfileSource>(source_) ? now + kProfilePollInterval
                                                            : kNoDeadline;
    }
    const Duration lifetime = std::min(
        kMaxLifetime, std::chrono::milliseconds(*lease.expiry_time_ms -
                                                static_cast<int64_t>(loop_.GetWallTimeMs())));
    // The source has nothing newer, or this machine's clock is ahead. Waiting would not help.
    if (lifetime <= kMinRefreshDelay) {
      return now + (lifetime > -kMaxRetryDelay ? kMinRefreshDelay : kMaxRetryDelay);
    }
    expiry_time_ = now + lifetime;
    return now + std::max(lifetime / 2, kMinRefreshDelay);
  }

  EventLoop& loop_;
  const CredentialSource source_;
  CredentialFetcher fetcher_;
  std::optional<Credentials> credentials_;
  TimePoint expiry_time_ = kNoDeadline;
  Status last_error_;
  Condition refresh_requested_;
  Condition fetch_ended_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<CredentialsProvider> CreateCredentialsProvider(EventLoop& loop,
                                                               CredentialSource source,
                                                               std::string ca_file) {
  return std::make_unique<RefreshingCredentials>(loop, std::move(source), std::move(ca_file));
}

}  // namespace deed
