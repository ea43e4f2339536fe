#include "gc/condemnation.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// Adds the difference that `change` makes to the index, and returns the object's new value.
IndexValue ApplyChange(const ObjectChange& change, int64_t object_size, RoundResult& result) {
  const IndexValue& before = change.parent_value;
  IndexValue after{before.count + change.delta.count,
                   before.referenced_bytes + change.delta.referenced_bytes};
  after.object_size = after.HasReferences() ? object_size : 0;
  if (after != before) {
    result.index_deltas.push_back({change.object_id, after - before});
    AddToTotals(before, -1, result.totals);
    AddToTotals(after, 1, result.totals);
  }
  return after;
}

void EvaluateChange(const ObjectChange& change, const RoundInput& input, RoundResult& result) {
  const ObjectId object = DecodeValidId(change.object_id);
  const IndexValue& before = change.parent_value;
  const int64_t object_size = std::max(before.object_size, change.delta.object_size);
  DEED_CHECK(!change.is_absent_from_parent || (change.is_candidate && before == IndexValue()));
  const IndexValue after = ApplyChange(change, object_size, result);

  const bool is_candidate_without_add = change.is_candidate && !change.has_add;
  // A cut can see a remove before its add (S24), but the next complete cut includes that add.
  if (is_candidate_without_add && before.HasReferences() && before.count <= 0) {
    result.inconsistency =
        fmt::format("{} has {} references to {} bytes in round {}, and the next round adds none",
                    object.ToKey(), before.count, before.referenced_bytes, input.parent->round());
  }
  if (after.count > 0) {
    return;
  }
  const bool is_eligible =
      IsEligible(object, input.parent->round() + 1, *input.parent, input.retired_logs);
  IndexEntry entry{change.object_id,
                   {change.is_recorded ? 1 : 0, after.HasReferences() ? 1 : 0, object_size}};
  if (is_candidate_without_add && is_eligible && !before.HasReferences() &&
      !after.HasReferences()) {
    result.condemned.push_back(std::move(entry));
  } else if (is_eligible || change.is_recorded) {
    result.candidates.push_back(std::move(entry));
  }
}

}  // namespace

std::set<uint64_t> GetSealSlots(const pb::Head& head) {
  std::set<uint64_t> slots(head.extra_seals().begin(), head.extra_seals().end());
  slots.insert(head.floor());
  return slots;
}

bool IsEligible(const ObjectId& object, Epoch round, const pb::IndexRoot& parent,
                const RetiredLogs& retired_logs) {
  if (object.kind() == ObjectId::Kind::kPack || object.kind() == ObjectId::Kind::kBlob) {
    return round > object.GetGeneration() + 1;
  }
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  if (const auto retired = retired_logs.find(object.GetLog()); retired != retired_logs.end()) {
    return !is_segment ||
           !retired->second.contains(object.GetNumber());  // S6: a seal is never deleted.
  }
  // The position of a cut is at most the floor of its log.
  const pb::LogCut* cut = FindLogCut(parent, object.GetLog());
  return cut != nullptr &&
         object.GetNumber() < (is_segment ? cut->position() : cut->checkpoint_number());
}

RoundResult EvaluateRound(const RoundInput& input) {
  // A second entry of an object would be evaluated without the references of the first.
  DEED_CHECK(std::ranges::adjacent_find(input.changes, std::greater_equal(),
                                        &ObjectChange::object_id) == input.changes.end());
  RoundResult result{.totals = input.parent->totals()};
  for (const ObjectChange& change : input.changes) {
    EvaluateChange(change, input, result);
  }
  return result;
}

}  // namespace deed
