#include "sim/marker_oracle.h"

#include "gc/index_root.h"
#include "gc/run_format.h"
#include "sim/stored_message.h"

namespace deed::sim {

void MarkerOracle::ObserveReference(const ObjectId& object, const pb::Slot& slot) {
  last_references_[object.encoded()][{slot.log_id()}] = slot.sequence();
  reporter_.Check(!condemned_ids_.contains(object.encoded()),
                  "promise 4: a record refers to {}, which is condemned", object.ToKey());
}

void MarkerOracle::ObserveCommit(const pb::CollectorState& state) {
  const pb::IndexRoot root = DecodeRoot(state.index());
  const pb::IndexRoot parent = DecodeRoot(root.parent());
  for (const pb::LogCut& cut : parent.cut()) {
    if (cut.has_sealed()) {
      finally_folded_logs_.insert({cut.log_id()});
    }
  }
  if (root.markers().empty() || root.markers().rbegin()->round() != root.round()) {
    return;
  }
  for (const pb::GarbageList& list : root.markers().rbegin()->lists()) {
    const Cord& body = bodies_.at(GetCollectorKey(list.run().object()));
    const std::string payload(body.Subcord(0, list.run().payload_size()));
    for (RunCursor cursor(payload); cursor.Advance();) {
      CheckCondemned(cursor.entry().object_id, parent);
    }
  }
}

pb::IndexRoot MarkerOracle::DecodeRoot(const pb::CollectorObject& name) const {
  return name.attempt_id().empty()
             ? pb::IndexRoot()
             : DecodeOrAbort<pb::IndexRoot>(bodies_.at(GetCollectorKey(name)));
}

void MarkerOracle::CheckCondemned(const std::string& object_id, const pb::IndexRoot& parent) {
  condemned_ids_.insert(object_id);
  for (const auto& [log, sequence] : last_references_[object_id]) {
    const pb::LogCut* cut = FindLogCut(parent, log);
    if (!finally_folded_logs_.contains(log) && (cut == nullptr || sequence >= cut->position())) {
      reporter_.Check(false, "promise 4: round {} condemns {}, to which {} adds a reference",
                      parent.round() + 1, DecodeValidId(object_id).ToKey(),
                      ObjectId::ForSegment(log, sequence).ToKey());
    }
  }
}

}  // namespace deed::sim
