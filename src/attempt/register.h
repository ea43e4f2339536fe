// Registers: objects that are overwritten if their version matches, and never deleted (S3).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "attempt/attempt.h"
#include "attempt/pool_access.h"
#include "attempt/resolver.h"
#include "base/errors.h"
#include "format/control.pb.h"
#include "runtime/backoff.h"
#include "runtime/task.h"

namespace deed {

// One revision of a register, with its value still serialized.
struct StoredRevision {
  pb::Register contents;  // Revision 0 stands for a missing object.
  AttemptId attempt_id;
  // Unset for a missing object, and for a revision that is known to be replaced (S1).
  std::optional<VersionToken> token;
  uint16_t format_version = 0;
  std::optional<uint64_t> store_time_ms = std::nullopt;  // Of the read that has returned it.
};

// Fails with kCorrupt if the object is missing although this process has seen it (S26). Stops the
// process if the object has a later format version (S105).
Task<Result<StoredRevision>> FindRevision(PoolAccess& pool, std::string key,
                                          RequestContext context);

Status MakeMissingRegisterError(const std::string& key);

// Returns the revision that follows `base` with a new attempt id, and the attempt that writes it.
// Without a token in `base`, the attempt creates the object.
std::pair<StoredRevision, Attempt> PrepareOverwrite(PoolAccess& pool, std::string key,
                                                    const StoredRevision& base, std::string value);

// Tries once to replace `base` by a revision with the same value, in the format version of this
// process. Returns true if that attempt is proven to have committed.
Task<Result<bool>> TryRewriteRegister(PoolAccess& pool, std::string key, StoredRevision base,
                                      TimePoint deadline);

// Rewrites the register if it exists and has an earlier format version (S105).
Task<Status> RaiseRegisterVersion(PoolAccess& pool, std::string key, TimePoint deadline);

template <typename Message>
struct Revision {
  bool exists() const { return stored.contents.revision() > 0; }

  Message value;  // The default value for a missing object.
  StoredRevision stored;
  // Set by UpdateRegister: an attempt of that call is proven to have written this revision.
  bool is_own_write = false;
  bool is_only_copy = false;  // Of that attempt; see Committed.
};

// Reads a register that need not exist yet.
template <typename Message>
Task<Result<Revision<Message>>> FindRegister(PoolAccess& pool, std::string key,
                                             RequestContext context) {
  Revision<Message> revision;
  DEED_CO_ASSIGN_OR_RETURN(revision.stored, co_await FindRevision(pool, key, std::move(context)));
  if (Status status = ParseMessage(revision.stored.contents.value(), revision.value);
      !status.ok()) {
    co_return AddContext(status, key);
  }
  co_return revision;
}

// Reads a register that must exist, and otherwise fails with kCorrupt (S26).
template <typename Message>
Task<Result<Revision<Message>>> ReadRegister(PoolAccess& pool, std::string key,
                                             RequestContext context) {
  Result<Revision<Message>> revision =
      co_await FindRegister<Message>(pool, key, std::move(context));
  if (revision.ok() && !revision->exists() && pool.guard->has_all_registers()) {
    co_return MakeMissingRegisterError(key);
  }
  co_return revision;
}

// Overwrites the register with the value that `edit` makes of the current one, and returns the
// revision written. If `edit` returns false, returns the revision that it was given.
//
// After a conflict, `edit` runs again on the newer value. That value may already contain the edit,
// because an attempt that left the history is unresolved. After an error, an attempt may still be
// applied. `base` saves the first read; `edit` must tolerate its age. Only a `base` that does not
// exist makes this create the register.
template <typename Message>
Task<Result<Revision<Message>>> UpdateRegister(
    PoolAccess& pool, std::string key, std::function<bool(Message&)> edit, TimePoint deadline,
    std::optional<Revision<Message>> base = std::nullopt) {
  Backoff backoff(pool.runtime, 2ms, 250ms);
  while (true) {
    if (!base || (base->exists() && !base->stored.token)) {
      DEED_CO_ASSIGN_OR_RETURN(base, co_await ReadRegister<Message>(pool, key, deadline));
    }
    Message value = base->value;
    if (!edit(value)) {
      base->is_own_write = false;
      base->is_only_copy = false;
      co_return std::move(*base);
    }
    auto [next, attempt] = PrepareOverwrite(pool, key, base->stored, value.SerializeAsString());
    AttemptOutcome outcome = co_await ResolveAttempt(pool, std::move(attempt), deadline);
    if (auto* committed = std::get_if<Committed>(&outcome)) {
      next.token = std::move(committed->token);
      DEED_CO_RETURN_IF_ERROR(pool.guard->ObserveRevision(key, {}, next.contents, next.attempt_id));
      co_return Revision<Message>{std::move(value), std::move(next), true, committed->is_only_copy};
    }
    const auto* unresolved = std::get_if<Unresolved>(&outcome);
    const Status cause = unresolved != nullptr
                             ? unresolved->cause
                             : MakeError(StatusCode::kUnavailable, "{} is contended", key);
    if (!IsTransient(cause.code()) || !co_await backoff.Wait(deadline)) {
      co_return cause;
    }
    base.reset();
  }
}

// Creates the register with `value` unless it exists. Returns its current revision.
template <typename Message>
Task<Result<Revision<Message>>> CreateRegister(PoolAccess& pool, std::string key, Message value,
                                               TimePoint deadline) {
  bool is_first_edit = true;
  const auto edit = [&](Message& stored) {
    stored = value;
    return std::exchange(is_first_edit, false);
  };
  co_return co_await UpdateRegister<Message>(pool, std::move(key), edit, deadline,
                                             Revision<Message>());
}

}  // namespace deed
