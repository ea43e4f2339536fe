#include "pool/bucket_checks.h"

#include "attempt/requests.h"
#include "base/errors.h"
#include "base/names.h"
#include "pool/probe_objects.h"

namespace deed {
namespace {

constexpr int kMaxLifecycleTryCount = 3;

Task<Result<std::vector<LifecycleRule>>> ReadLifecycleRules(PoolAccess& pool) {
  int try_count = 0;
  const auto send = [&](TimePoint deadline) -> Task<Result<std::vector<LifecycleRule>>> {
    if (++try_count > kMaxLifecycleTryCount) {
      co_return Status(StatusCode::kMisconfigured, "the lifecycle rules are unreadable");
    }
    co_return co_await pool.store.ListDestructiveRules(deadline);
  };
  co_return co_await SendWithRetries(pool, pool.runtime.GetTime() + kBestEffortTimeout, send);
}

}  // namespace

Task<Result<std::vector<std::string>>> CheckLifecycleRules(PoolAccess& pool) {
  constexpr std::string_view kUnreadableRules =
      "the bucket's lifecycle rules cannot be read; allow s3:GetLifecycleConfiguration, or make "
      "sure that no rule expires or archives the pool's objects";
  const Result<std::vector<LifecycleRule>> rules = co_await ReadLifecycleRules(pool);
  if (rules.code() == StatusCode::kPermissionDenied) {
    co_return AddContext(rules.status(), fmt::format("{} and pass --accept-unreadable-lifecycle "
                                                     "(StoreOptions::accepts_unreadable_lifecycle)",
                                                     kUnreadableRules));
  }
  std::vector<std::string> warnings;
  if (!rules.ok()) {
    warnings.emplace_back(kUnreadableRules);
    co_return warnings;
  }
  for (const LifecycleRule& rule : *rules) {
    if (rule.key_prefix.starts_with("probe/")) {
      continue;
    }
    if (rule.risk.empty()) {
      co_return MakeStoreDefect(
          kLifecycleCheck,
          fmt::format("the rule {} has the action {}; restrict it to another prefix",
                      QuoteText(rule.id), rule.action));
    }
    warnings.push_back(fmt::format("the lifecycle rule {} has the action {}, so {}",
                                   QuoteText(rule.id), rule.action, rule.risk));
  }
  co_return warnings;
}

Task<Result<bool>> QueryVersioning(PoolAccess& pool, TimePoint deadline) {
  return SendWithRetries(pool, deadline, [&pool](TimePoint request_deadline) {
    return pool.store.IsVersioningEnabled(request_deadline);
  });
}

}  // namespace deed
