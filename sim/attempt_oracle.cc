#include "sim/attempt_oracle.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <variant>

#include "attempt/register.h"
#include "attempt/resolver.h"
#include "sim/stored_message.h"

namespace deed::sim {
namespace {

constexpr std::string_view kKeyPrefix = "attempts/";
constexpr const char* kRegisterKey = "attempts/register";
// Each key of a write-once object is contested for this many think times.
constexpr int kThinkTimesPerKey = 4;

}  // namespace

void AttemptOracle::Observe(const AppliedChange& change) {
  const Trailer trailer = *DecodeTrailer(change.body);
  const bool is_register = trailer.kind == ObjectKind::kRegister;
  if (change.key.starts_with("probe/") || !(is_register || change.key.starts_with(kKeyPrefix))) {
    return;
  }
  applied_ids_.insert(trailer.attempt_id);
  const uint64_t write_count = ++write_counts_[change.key];
  if (is_register) {
    const uint64_t revision = DecodeOrAbort<pb::Register>(change.body).revision();
    reporter_.Check(revision == write_count, "S1: write {} of {} stores revision {}", write_count,
                    change.key, revision);
  }
}

Task<> AttemptOracle::RunWriter(PoolAccess& pool, Duration mean_think_time, TimePoint end_time) {
  Runtime& runtime = pool.runtime;
  StoredRevision base;
  while (runtime.GetTime() < end_time) {
    if (random_.DrawBool(0.3)) {
      const auto key_index = (end_time - runtime.GetTime()) / (kThinkTimesPerKey * mean_think_time);
      co_await ResolveAndCheck(pool, Attempt::Create(fmt::format("{}{}", kKeyPrefix, key_index),
                                                     {ObjectKind::kProbe}, pool.CreateAttemptId()));
    } else if (base.token || base.contents.revision() == 0) {
      auto [next, attempt] = PrepareOverwrite(pool, kRegisterKey, base, "");
      const AttemptOutcome outcome = co_await ResolveAndCheck(pool, std::move(attempt));
      base = std::move(next);
      if (const auto* committed = std::get_if<Committed>(&outcome)) {
        base.token = committed->token;
      }
    } else if (auto current = co_await FindRevision(pool, kRegisterKey, end_time); current.ok()) {
      base = *std::move(current);
      continue;
    }
    const Duration think_time(random_.DrawInteger(0, 2 * mean_think_time.count()));
    co_await SleepUntil(std::min(end_time, runtime.GetTime() + think_time));
  }
}

Task<AttemptOutcome> AttemptOracle::ResolveAndCheck(PoolAccess& pool, Attempt attempt) {
  const AttemptOutcome outcome = co_await ResolveAttempt(
      pool, attempt, pool.runtime.GetTime() + random_.DrawDuration(100ms, 10s));
  const std::string& key = attempt.request.key;
  const bool is_applied = applied_ids_.contains(attempt.id);
  if (std::holds_alternative<Committed>(outcome)) {
    reporter_.Check(is_applied,
                    "promise 1: a write of {} was reported committed, and is not stored", key);
  } else if (std::holds_alternative<Conflict>(outcome)) {
    reporter_.Check(!is_applied && write_counts_[key] >= std::max<uint64_t>(attempt.revision, 1),
                    "promise 3: a write of {} was reported conflicting, and {}", key,
                    is_applied ? "was applied" : "may still be applied");
  }
  co_return outcome;
}

}  // namespace deed::sim
