#pragma once

#include "base/errors.h"
#include "deed/transaction.h"

namespace deed {

// For a transaction without a condition, whose refusal is therefore transient.
inline Status RequireCommit(const Result<Outcome>& outcome) {
  return !outcome.ok() || outcome->kind == OutcomeKind::kCommitted
             ? outcome.status()
             : Status(StatusCode::kUnavailable, outcome->message);
}

}  // namespace deed
