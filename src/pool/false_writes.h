#pragma once

#include <deque>
#include <string>

#include "pool/probe_objects.h"

namespace deed {

// Registers that no write changes on a correct store.
struct ProbeRegisters {
  struct Entry {
    std::string key;
    StoredRevision revision;
  };

  Task<Status> AddRegister(PoolAccess& pool, TimePoint deadline);

  ProbeObjects objects;
  std::deque<Entry> entries = {};
  size_t write_count = 0;      // Writes use the entries in rotation.
  bool was_throttled = false;  // Then there are many entries.
  TimePoint last_throttle_time = TimePoint::min();
};

// Sends writes with both kinds of false condition to `registers`, of which there must be one,
// until the store has refused one of each kind. A write that is throttled, fails or is never sent
// is no refusal. Fails with a StoreDefect if the store applies one, and with kUnavailable at
// `deadline`.
//
// A store whose replies to all writes are lost cannot report a refusal. It passes only if it
// applies every valid write of a batch, and none of the false writes between them.
Task<Status> VerifyFalseWritesAreRefused(PoolAccess& pool, ProbeRegisters& registers,
                                         TimePoint deadline);

}  // namespace deed
