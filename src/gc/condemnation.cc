#include "gc/condemnation.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kMaxSparseObjectCount = 1024;

class Evaluator {
 public:
  explicit Evaluator(const RoundInput& input) : input_(input) {
    result_.totals = input.parent->totals();
    for (const pb::SparseObject& object : input.parent->sparse_objects()) {
      sparse_objects_.emplace(object.object_id(), object);
    }
  }

  void Evaluate(const ObjectChange& change) {
    const std::optional<ObjectId> object = ObjectId::Decode(change.object_id);
    DEED_CHECK(object.has_value());
    const IndexValue& before = change.parent_value;
    const int64_t object_size = std::max(before.object_size, change.delta.object_size);
    IndexValue after{before.count + change.delta.count,
                     before.referenced_bytes + change.delta.referenced_bytes};
    after.object_size = after.HasReferences() ? object_size : 0;
    if (after != before) {
      result_.index_deltas.push_back({change.object_id, after - before});
      AddToTotals(before, -1, result_.totals);
      AddToTotals(after, 1, result_.totals);
    }
    TrackSparseness(*object, after, after != before);

    const bool is_candidate_without_add = change.is_candidate && !change.has_add;
    // A cut can see a remove before its add (S24), but the next complete cut includes that add.
    if (is_candidate_without_add && before.HasReferences() && before.count <= 0) {
      result_.inconsistency = fmt::format(
          "{} has {} references to {} bytes in round {}, and the next round adds none",
          object->ToKey(), before.count, before.referenced_bytes, input_.parent->round());
    }
    if (after.count > 0) {
      return;
    }
    const bool is_eligible = IsEligible(*object, *input_.parent, input_.retired_logs);
    IndexEntry entry{change.object_id,
                     {change.is_recorded ? 1 : 0, after.HasReferences() ? 1 : 0, object_size}};
    if (is_candidate_without_add && is_eligible && !before.HasReferences() &&
        !after.HasReferences()) {
      result_.condemned.push_back(std::move(entry));
    } else if (is_eligible || change.is_recorded) {
      result_.candidates.push_back(std::move(entry));
    }
  }

  RoundResult Finish() {
    std::vector<pb::SparseObject>& objects = result_.sparse_objects;
    for (auto& [object_id, object] : sparse_objects_) {
      objects.push_back(std::move(object));
    }
    std::ranges::sort(objects, std::greater(), [](const pb::SparseObject& object) {
      return object.object_size() - object.referenced_bytes();
    });
    objects.resize(std::min(objects.size(), kMaxSparseObjectCount));
    return std::move(result_);
  }

 private:
  void TrackSparseness(const ObjectId& object, const IndexValue& value, bool is_changed) {
    const bool is_shared =
        object.kind() == ObjectId::Kind::kSegment || object.kind() == ObjectId::Kind::kPack;
    if (!is_shared || value.referenced_bytes <= 0 ||
        2 * value.referenced_bytes >= value.object_size) {
      sparse_objects_.erase(object.encoded());
      return;
    }
    const auto [position, is_new] = sparse_objects_.try_emplace(object.encoded());
    if (is_new || is_changed) {
      pb::SparseObject& sparse = position->second;
      sparse.set_object_id(object.encoded());
      sparse.set_object_size(value.object_size);
      sparse.set_referenced_bytes(value.referenced_bytes);
      sparse.set_changed_round(input_.parent->round() + 1);
    }
  }

  const RoundInput& input_;
  RoundResult result_;
  std::map<std::string, pb::SparseObject> sparse_objects_;
};

}  // namespace

bool IsEligible(const ObjectId& object, const pb::IndexRoot& parent,
                const std::map<LogId, uint64_t>& retired_logs) {
  if (object.kind() == ObjectId::Kind::kPack || object.kind() == ObjectId::Kind::kBlob) {
    const Epoch round = parent.round() + 1;
    return round > object.GetGeneration() + 1;
  }
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  if (const auto retired = retired_logs.find(object.GetLog()); retired != retired_logs.end()) {
    return !is_segment || object.GetNumber() != retired->second;  // S6: a seal is never deleted.
  }
  // The position of a cut is at most the floor of its log.
  const pb::LogCut* cut = FindLogCut(parent, object.GetLog());
  return cut != nullptr &&
         object.GetNumber() < (is_segment ? cut->position() : cut->checkpoint_number());
}

RoundResult EvaluateRound(RoundInput input) {
  Evaluator evaluator(input);
  for (const ObjectChange& change : input.changes) {
    evaluator.Evaluate(change);
  }
  return evaluator.Finish();
}

}  // namespace deed
