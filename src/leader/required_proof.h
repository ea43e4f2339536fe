#pragma once

#include <cstdint>

#include "leader/log_session.h"

namespace deed {

// The part of a log that must be proven before a reply is sent (S5). The wait is apart from the
// execution, so that a caller can free the request and serialize the reply while both are in the
// CPU's cache.
struct RequiredProof {
  bool IsNeeded() const { return session != nullptr; }

  // After an error, the reply must be discarded.
  Task<Status> Wait() const { return session->writer().WaitUntilEffective(position, deadline); }

  SessionPointer session;
  uint64_t position = 0;
  TimePoint deadline;
};

}  // namespace deed
