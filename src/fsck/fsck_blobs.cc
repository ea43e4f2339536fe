#include "fsck/fsck_blobs.h"

#include <algorithm>
#include <limits>
#include <set>

#include "attempt/register.h"
#include "data/damaged_blobs.h"
#include "format/keys.h"

namespace deed {
namespace {

constexpr Epoch kNoTrustingPin = std::numeric_limits<Epoch>::max();
// fsck does not read a blob that has lost its last reference. After this many rounds, S17 no longer
// admits such a blob, unless its removal waits for a slice. A pass over a growing base is longer.
constexpr Epoch kReuseRoundCount = 3;

}  // namespace

Task<Status> RecordDamagedBlobs(FsckContext& context) {
  const FsckReport& report = context.report;
  std::set<ObjectId> blobs;
  for (const FsckProblem& problem : report.problems) {
    const std::optional<ObjectId> id = ObjectId::ParseKey(problem.object_key);
    if (id && id->kind() == ObjectId::Kind::kBlob &&
        (problem.kind == FsckProblemKind::kMissingObject ||
         problem.kind == FsckProblemKind::kDamagedTrailer ||
         problem.kind == FsckProblemKind::kCorruptData)) {
      blobs.insert(*id);
    }
  }
  const bool has_unlisted_problems = report.problem_count > report.problems.size();
  const bool is_all_data_intact = context.options.verify_data && report.problem_count == 0;
  const auto update = [&](pb::CollectorState& state) {
    pb::BlobDamage& list = *state.mutable_blob_damage();
    const Epoch old_pin = list.min_trusting_pin();
    if (has_unlisted_problems) {
      list.set_min_trusting_pin(kNoTrustingPin);
    } else if (is_all_data_intact && old_pin == kNoTrustingPin) {
      list.set_min_trusting_pin(
          state.announced_round() + kReuseRoundCount +
          (context.is_merged_in_slices ? 2 * IndexTuning().max_pass_round_count : 0));
    }
    return std::ranges::count_if(
               blobs, [&](const ObjectId& blob) { return AddDamagedBlob(blob, list); }) > 0 ||
           list.min_trusting_pin() != old_pin;
  };
  co_return (co_await UpdateRegister<pb::CollectorState>(context.pool, kCollectorStateKey, update,
                                                         context.GetDeadline()))
      .status();
}

}  // namespace deed
