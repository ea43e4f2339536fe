#include "leader/log_selector.h"

#include <tuple>
#include <utility>

#include "zonal/cleanup.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kCleanupTimeout = 10min;
constexpr uint64_t kPollsPerCleanup = 6;

}  // namespace

LogSelector::LogSelector(PoolAccess& pool, const NodeIdentity& identity, const LeaderTuning& tuning)
    : pool_(pool),
      is_enabled_(identity.mode == NodeMode::kServer && GetZonalStore(pool) != nullptr),
      poll_interval_(tuning.zonal_poll_interval) {}

Task<LogId> LogSelector::SelectLog() {
  uint32_t number = 0;
  if (is_enabled_) {
    ZonalStore& store = *GetZonalStore(pool_);
    if (!std::exchange(has_read_config_, true)) {
      std::ignore = co_await store.RefreshConfig(runtime_.GetTime() + kRequestTimeout);
    }
    number = store.config().active_number();
    number = co_await store.HasQuorum(number, runtime_.GetTime() + kRequestTimeout) ? number : 0;
  }
  co_return CreateLogId(pool_.CreateUniqueId(), number);
}

Task<Status> LogSelector::ConfirmSelection(LogId log) {
  const uint32_t number = GetZonalSetNumber(log);
  if (number == 0) {
    co_return Status();
  }
  ZonalStore& store = *GetZonalStore(pool_);
  // A damaged configuration fails the status too.
  const Status status = co_await store.RefreshConfig(kNoDeadline);
  DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kCorrupt ? Status() : status);
  co_return store.config().active_number() == number
      ? Status()
      : MakeError(StatusCode::kUnavailable, "the zonal set {} is no longer active", number);
}

Task<> LogSelector::WaitUntilOutdated(const LogWriter& writer) {
  if (!is_enabled_) {
    co_await SleepUntil(kNoDeadline);
  }
  ZonalStore& store = *GetZonalStore(pool_);
  const uint32_t own_number = GetZonalSetNumber(writer.log());
  while (true) {
    const TimePoint send_time = writer.last_send_time();
    co_await Sleep(runtime_, runtime_.AddJitter(poll_interval_));
    if (store.config().sets().empty() && writer.last_send_time() == send_time) {
      continue;
    }
    std::ignore = co_await store.RefreshConfig(runtime_.GetTime() + poll_interval_);
    const uint32_t number = store.config().active_number();
    if (++poll_count_ % kPollsPerCleanup == 0 && !store.config().sets().empty() &&
        cleanups_.size() == 0) {
      cleanups_.Spawn(ApplyCleanups());
    }
    // A log that cannot be sealed must keep serving its namespaces.
    if (number != own_number &&
        co_await store.HasQuorum(number, runtime_.GetTime() + kRequestTimeout) &&
        co_await store.HasQuorum(own_number, runtime_.GetTime() + kRequestTimeout)) {
      co_return;
    }
  }
}

Task<> LogSelector::ApplyCleanups() {
  std::ignore = co_await ApplyPendingCleanups(pool_, runtime_.GetTime() + kCleanupTimeout);
}

}  // namespace deed
