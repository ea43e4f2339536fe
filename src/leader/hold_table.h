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

  // Ends the reference of `hold` before its destruction. It is lost from then on.
  void Revoke(Hold& hold);

  // States that no upload keeps a part that was removed before this erasure request (S35).
  void RecordExecutedErasure(uint64_t request_number) { erasure_request_number_ = request_number; }
  // Also requires that no pack of a generation below `epoch` is held. Operations share such a pack,
  // so one that is still running may keep the bytes of another.
  bool IsErased(uint64_t request_number, Epoch epoch) const;

 private:
  class Entry;

  void Log(Entry& entry);
  void AppendDelta(const ObjectId& object, int64_t count);

  Runtime& runtime_;
  SessionPointer session_;
  uint64_t next_entry_id_ = 0;
  uint64_t erasure_request_number_ = 0;
  std::map<uint64_t, Entry*> entries_;
};

}  // namespace deed
