#include "sim/marker_oracle.h"

#include <algorithm>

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
  reporter_.Check(root.erasure().erased_epoch() <=
                      std::max(parent.erasure().erased_epoch(), parent.erasure().reported_epoch()),
                  "S35: only the cut of round {} has reported its erased epoch", root.round());
  for (const pb::LogCut& cut : parent.cut()) {
    if (cut.has_sealed()) {
      finally_folded_logs_.insert({cut.log_id()});
    }
  }
  CheckNotIndexed(root.candidates(), root);
  if (root.markers().empty() || root.markers().rbegin()->round() != root.round()) {
    return;
  }
  const GarbageLists& condemned = root.markers().rbegin()->lists();
  CheckNotIndexed(condemned, parent);
  for (const std::string& object_id : DecodeIds(ToTier(condemned))) {
    CheckCondemned(object_id, parent);
  }
}

std::vector<std::string> MarkerOracle::DecodeIds(const pb::Tier& tier) const {
  std::vector<std::string> ids;
  for (const pb::Run& run : tier.runs()) {
    const std::string payload(
        bodies_.at(GetCollectorKey(run.object())).Subcord(0, run.payload_size()));
    for (RunCursor cursor(payload); cursor.Advance();) {
      if (cursor.entry().object_id >= run.lower_bound()) {
        ids.push_back(cursor.entry().object_id);
      }
    }
  }
  return ids;
}

// Deduplication may trust any single entry (S17c).
void MarkerOracle::CheckNotIndexed(const GarbageLists& lists, const pb::IndexRoot& root) const {
  const std::vector<std::string> garbage_ids = DecodeIds(ToTier(lists));
  const auto check = [&](const pb::Tier& tier) {
    for (const std::string& id : garbage_ids.empty() ? garbage_ids : DecodeIds(tier)) {
      if (std::ranges::binary_search(garbage_ids, id)) {
        reporter_.Check(false, "S24: {} is listed as garbage, but index {} has an entry of it",
                        DecodeValidId(id).ToKey(), root.round());
      }
    }
  };
  check(root.base());
  std::ranges::for_each(root.tiers(), check);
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
