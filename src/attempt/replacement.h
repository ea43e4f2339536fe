// Overwriting damaged objects, whose bytes cannot serve as the base of an ordinary attempt.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "attempt/register.h"
#include "base/errors.h"

namespace deed {

// Returns true if `code` describes a stored object, and not the store's availability.
inline bool IsDamage(StatusCode code) {
  return code == StatusCode::kCorrupt || code == StatusCode::kMissingObject;
}

// Returns the token of `key` whatever its bytes are, or nullopt if it is missing.
Task<Result<std::optional<VersionToken>>> ReadVersionToken(PoolAccess& pool, std::string key,
                                                           TimePoint deadline);

// Writes `body` if `key` still has `token`, or is still missing. Returns OK once any writer has
// replaced that version, so it proves no authorship.
Task<Status> ReplaceObject(PoolAccess& pool, std::string key, std::optional<VersionToken> token,
                           ObjectBody body, TimePoint deadline);

// The same for whatever version `key` has. Every writer of `key` must write an equivalent `body`.
Task<Status> RestoreObject(PoolAccess& pool, std::string key, ObjectBody body, TimePoint deadline);

// Returns a register with `value` whose revision follows `revision` and every revision that a
// process may have seen before the damage.
ObjectBody EncodeRepairedRegister(PoolAccess& pool, uint64_t revision, std::string value);

// UpdateRegister for a register that may be outdated, missing or corrupt. In the last two cases,
// `edit` gets the default value and the register is always written. `edit` must return false for a
// value that already contains its change.
template <typename Message>
Task<Status> RepairRegister(PoolAccess& pool, std::string key, std::function<bool(Message&)> edit,
                            TimePoint deadline) {
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<VersionToken> token,
                             co_await ReadVersionToken(pool, key, deadline));
    Result<Revision<Message>> base = co_await FindRegister<Message>(pool, key, deadline);
    if (base.code() == StatusCode::kCorrupt) {
      base = Revision<Message>();
    }
    DEED_CO_RETURN_IF_ERROR(base.status());
    if (!edit(base->value) && base->exists()) {
      co_return Status();
    }
    ObjectBody body = EncodeRepairedRegister(pool, base->stored.contents.revision(),
                                             base->value.SerializeAsString());
    DEED_CO_RETURN_IF_ERROR(
        co_await ReplaceObject(pool, key, std::move(token), std::move(body), deadline));
  }
}

}  // namespace deed
