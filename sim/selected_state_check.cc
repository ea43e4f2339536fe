#include "sim/selected_state_check.h"

#include <algorithm>

namespace deed::sim {
namespace {

// Returns the true wall-clock time at a timestamp of the reporter.
int64_t ConvertToWallTimeMs(Context& context, int64_t time_ns) {
  return static_cast<int64_t>(context.cluster.runtime().GetWallTimeMs()) -
         Duration(context.reporter.TakeTimestamp() - time_ns) / 1ms;
}

// The rounding of the wall clock, and a leader whose own clock is wrong.
int64_t GetMaxErrorMs(const Context& context) {
  return 2 + std::chrono::ceil<std::chrono::milliseconds>(context.max_clock_error).count();
}

void CheckPosition(Context& context, const RestoreRequest& request,
                   const pb::RevisionToken& revision, const VersionMap& versions) {
  const std::string& name = request.namespace_name;
  context.reporter.Check(context.catalog.intents().FindCut(name, revision, {}) == versions,
                         "S261: the listing of {} differs from its selected position", name);
  const auto& states = context.catalog.GetShard(name).states;
  const auto next = std::ranges::upper_bound(states, revision.shards(0).position().index(), {},
                                             &NamespaceModel::State::last_index);
  context.reporter.Check(!request.time_ms || next == states.end() ||
                             std::cmp_greater(ConvertToWallTimeMs(context, next->start_ns) + 1000 +
                                                  GetMaxErrorMs(context),
                                              request.time_ms.value_or(0)),
                         "S261: the state of {} at time_ms {} had ended over a second earlier",
                         name, request.time_ms.value_or(0));
}

}  // namespace

void CheckSelectedState(Context& context, const RestoreRequest& request, const RestoreReport& point,
                        const pb::RevisionToken& revision, const VersionMap& versions) {
  const std::string& name = request.namespace_name;
  context.reporter.Check(
      !request.time_ms || (point.state_time_ms > 0 && point.state_time_ms <= request.time_ms),
      "S261: time_ms {} selects a state of {} with state_time_ms {}", request.time_ms.value_or(0),
      name, point.state_time_ms);
  if (revision.shards_size() == 1) {
    CheckPosition(context, request, revision, versions);
  }
  // The model applies a try at its decision, and a sole shard may apply later transactions first.
  const auto& states = context.catalog.GetNamespace(name).states;
  const auto state = std::ranges::find(states, versions, &NamespaceModel::State::versions);
  if (state == states.end()) {
    context.reporter.Check(revision.shards_size() == 1,
                           "S262: the selected state of {} has never existed", name);
    return;
  }
  for (const TransactionOracle::Commit& commit : context.catalog.transactions().ListCommits(name)) {
    if (commit.logged_ns > state->start_ns) {
      break;
    }
    context.reporter.Check(commit.operation_id != request.before,
                           "S262: the state of {} before operation {} contains it", name,
                           commit.operation_id.ToString());
    context.reporter.Check(
        point.state_time_ms == 0 ||
            std::cmp_less_equal(
                ConvertToWallTimeMs(context, commit.creation_ns) - GetMaxErrorMs(context),
                point.state_time_ms),
        "S261: the state of {} with state_time_ms {} contains the later operation {}", name,
        point.state_time_ms, commit.operation_id.ToString());
  }
}

}  // namespace deed::sim
