// Checks every write and delete at the instant at which the store applies it. It shares no code
// with src/log's reader or with the collector.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/store_model.h"
#include "format/collector.pb.h"
#include "format/control.pb.h"
#include "format/envelope.h"
#include "format/records.pb.h"
#include "sim/catalog_oracle.h"
#include "sim/erasure_oracle.h"
#include "sim/marker_oracle.h"
#include "sim/reporter.h"

namespace deed::sim {

struct LogModel {
  // Returns true if a reader of the head needs checkpoint `number`.
  bool RequiresCheckpoint(uint64_t number) const;

  // The first object of each slot from `position` on; nullopt for a seal. A later object of a slot
  // is a late write after a delete.
  std::map<uint64_t, std::optional<pb::Segment>> pending_slots;
  std::map<uint64_t, pb::Segment> pending_copies;
  uint64_t position = 0;         // All earlier slots have held a segment or had a copy.
  uint32_t repeat_distance = 0;  // Of the slot `position`.
  // By a seal at `position`, and objects in the slots that could repeat it.
  bool is_sealed = false;
  std::set<uint64_t> seals;  // Of a sealed log: those among these objects.
  // The slots below `position` whose segment is stored only in its carriers.
  std::set<uint64_t> copied_slots;
  std::vector<pb::Segment> unfinished_record;
  pb::Head head;
  uint64_t tail_position = UINT64_MAX;  // The floor of a fenced head that names a witness.
  // For each checkpoint, the numbers of the checkpoints that a reader of it needs.
  std::map<uint64_t, std::set<uint64_t>> required_checkpoints;
  // For each checkpoint that the head has not named, the namespaces and terms of its snapshots.
  std::map<uint64_t, std::vector<std::pair<std::string, uint64_t>>> unnamed_snapshots;
};

class StoreOracle {
 public:
  StoreOracle(Reporter& reporter, CatalogOracle& catalog, Duration retention)
      : reporter_(reporter), catalog_(catalog), retention_(retention) {}

  void Observe(const AppliedChange& change);

  // Returns true if `object` was written and never deleted.
  bool IsIntact(const ObjectId& object) const;

  const std::map<LogId, LogModel>& logs() const { return logs_; }
  const pb::CollectorState& collector_state() const { return collector_state_; }

 private:
  void ObserveSlot(const ObjectId& id, std::optional<pb::Segment> segment);
  void ObserveSegment(const ObjectId& id, const AppliedChange& change);
  void DetectSeal(LogId log_id, LogModel& log);
  void ApplySegment(const pb::Segment& segment);
  void ObserveCheckpoint(const pb::Checkpoint& checkpoint);
  void ObserveRegister(const std::string& key, const pb::Register& contents);
  void ObserveCollectorState(pb::CollectorState state);
  void ObserveHead(LogId log, const pb::Head& head);
  void ObserveBinding(const std::string& namespace_name, const pb::Binding& binding);
  void ObserveBindingMarker(const std::string& namespace_name, const pb::BindingMarker& marker);
  void CheckDelete(const std::string& key, ObjectKind kind);

  Reporter& reporter_;
  CatalogOracle& catalog_;
  ErasureOracle erasure_{reporter_};
  const Duration retention_;
  MarkerOracle markers_{reporter_};
  std::map<LogId, LogModel> logs_;
  pb::CollectorState collector_state_;
  std::map<std::string, pb::Binding::Term> current_terms_;
  std::set<std::pair<std::string, uint64_t>> released_terms_;
  // By namespace: the newest term with a snapshot in a named checkpoint, and that in the marker.
  std::map<std::string, uint64_t> checkpointed_terms_;
  std::map<std::string, uint64_t> marker_snapshot_terms_;
  std::set<std::string> unloaded_names_;  // That the directory has ever listed.
  std::set<ObjectId> written_objects_;
  std::set<ObjectId> deleted_objects_;
};

}  // namespace deed::sim
