#pragma once

#include <memory>
#include <set>
#include <vector>

#include "data/reference_source.h"
#include "leader/log_session.h"

namespace deed {

// The references of this node's uploads (S19).
//
// A reference that was obtained under a pin is safe while the node's log accepts that pin. So a
// hold is logged only when the log is about to raise its min_epoch, and most uploads log none.
class HoldTable {
 public:
  explicit HoldTable(Runtime& runtime) : runtime_(runtime) {}

  // Switches to a newly opened log, or to none. A hold survives only if the new log would accept
  // the reference afresh.
  void SetLeader(SessionPointer session);

  // See ReferenceSource::TryHold.
  std::unique_ptr<Hold> TryHold(const ObjectId& object, Epoch pin);

  // Logs the holds whose pins are below `epoch`. Call it before raising min_epoch to `epoch`.
  void LogHoldsBelow(Epoch epoch);

  // Obtains the references of `holds` again under `pin`, the node's current epoch (S17d). Fails
  // with kNotFound if one is lost, and with a transient error if the log ends meanwhile.
  Task<Status> Renew(const std::vector<Hold*>& holds, Epoch pin, TimePoint deadline);

 private:
  class Entry;

  void Log(Entry& entry);
  void AppendDelta(const ObjectId& object, int64_t count);

  Runtime& runtime_;
  SessionPointer session_;
  uint64_t next_entry_id_ = 0;
  std::map<uint64_t, Entry*> entries_;
};

}  // namespace deed
