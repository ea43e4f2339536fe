#include "gc/condemnation.h"

#include "base/errors.h"

namespace deed {
namespace {

// `sum` has no references.
Verdict JudgeGarbage(const ObjectId& object, const IndexValue& sum, bool may_condemn,
                     const RoundRules& rules) {
  const Epoch round = rules.parent->round() + 1;
  const bool is_eligible =
      IsEligible(object, round, *rules.parent, rules.retired_logs) &&
      (rules.pinned == nullptr || IsEligible(object, round, *rules.pinned, rules.retired_logs));
  const IndexValue value = ToGarbageValue(sum);
  if (may_condemn && is_eligible) {
    return {Verdict::kMarker, value};
  }
  return {is_eligible || sum.IsRecorded() ? Verdict::kCandidates : Verdict::kNone, value};
}

}  // namespace

RetiredLog DescribeRetiredLog(const pb::Head& head) {
  RetiredLog log{.seal_slots = {head.extra_seals().begin(), head.extra_seals().end()}};
  log.seal_slots.insert(head.floor());
  if (head.has_tail_position()) {
    log.tail_position = head.tail_position();
  }
  return log;
}

bool IsEligible(const ObjectId& object, Epoch round, const pb::IndexRoot& parent,
                const RetiredLogs& retired_logs) {
  if (object.kind() == ObjectId::Kind::kPack || object.kind() == ObjectId::Kind::kBlob) {
    return round > object.GetGeneration() + 1;
  }
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  if (const auto retired = retired_logs.find(object.GetLog()); retired != retired_logs.end()) {
    // S6: a seal is never deleted.
    return !is_segment || !retired->second.seal_slots.contains(object.GetNumber());
  }
  // The position of a cut is at most the floor of its log.
  const pb::LogCut* cut = FindLogCut(parent, object.GetLog());
  return cut != nullptr &&
         object.GetNumber() < (is_segment ? cut->position() : cut->checkpoint_number());
}

Verdict JudgeObject(std::string_view object_id, const KnownObject& known, const RoundRules& rules) {
  if (!known.change && !known.candidate && !known.indexed) {
    return {};
  }
  IndexValue sum = known.candidate ? ToZeroChange(*known.candidate) : kUnrecordedChange;
  sum += known.change.value_or(kUnrecordedChange);
  sum += known.indexed.value_or(kUnrecordedChange);
  // Even a change of zero may hide a brief reference.
  const bool is_changed = known.change && known.change->IsRecorded();
  const bool is_final = rules.is_complete && !is_changed && !rules.parent->is_rebuilt();
  if (known.candidate && !is_changed && !known.indexed) {
    return JudgeGarbage(DecodeValidId(object_id), sum, is_final, rules);
  }
  if (!known.is_in_slice) {
    return {Verdict::kPending, sum};
  }
  if (sum.count > 0) {
    return {Verdict::kBase, sum};
  }
  const bool is_legacy = !rules.parent->has_base();
  if (sum.HasReferences()) {
    // A cut can see a remove before its add (S24), but the next complete cut includes that add.
    return {is_final && !is_legacy ? Verdict::kInconsistent : Verdict::kPending, sum};
  }
  // An index of format 1 or 2 has listed its garbage already.
  return is_legacy && !known.change ? Verdict()
                                    : JudgeGarbage(DecodeValidId(object_id), sum, false, rules);
}

}  // namespace deed
