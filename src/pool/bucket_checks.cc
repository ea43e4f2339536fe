#include "pool/bucket_checks.h"

#include "attempt/requests.h"
#include "base/errors.h"
#include "base/names.h"
#include "pool/probe_objects.h"

namespace deed {

Task<Result<std::vector<std::string>>> CheckLifecycleRules(PoolAccess& pool, TimePoint deadline) {
  constexpr std::string_view kUnreadableRules =
      "the bucket's lifecycle rules cannot be read; allow s3:GetLifecycleConfiguration, or make "
      "sure that no rule expires or archives the pool's objects";
  const Result<std::vector<LifecycleRule>> rules =
      co_await SendWithRetries(pool, deadline, [&pool](TimePoint request_deadline) {
        return pool.store.ListDestructiveRules(request_deadline);
      });
  if (rules.code() == StatusCode::kPermissionDenied || IsTransient(rules.code())) {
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
