#include "cli/backup/source_markers.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/retries.h"

namespace deed {
namespace {

// For each destination. The older ones serve a destination that was restored from its own copy.
constexpr size_t kMaxOldMarkerCount = 100;

// Returns the removals of the oldest markers with `prefix`. They exclude `recorded_name`, which the
// destination needs until the run has recorded its own.
Result<std::vector<Mutation>> CreateOldMarkerRemovals(const PoolReader& source,
                                                      const std::string& prefix,
                                                      const std::string& recorded_name) {
  std::vector<Mutation> removals;
  DEED_RETURN_IF_ERROR(source.VisitParts(kBackupNamespace, {.prefix = prefix}, [&](PartInfo info) {
    if (info.name != recorded_name) {
      removals.emplace_back(
          Remove{kBackupNamespace, std::move(info.name), {}, /*ignore_missing=*/true});
    }
    return Status();
  }));
  removals.resize(removals.size() - std::min(removals.size(), kMaxOldMarkerCount));
  return removals;
}

}  // namespace

Status CheckSourceMarker(const PoolReader& source, const Destination& destination) {
  const std::string name = destination.GetSourceMarker();
  if (name.empty()) {
    return {};
  }
  DEED_ASSIGN_OR_RETURN(const auto marker, source.FindPart(kBackupNamespace, name));
  return marker ? Status()
                : MakeError(StatusCode::kPreconditionFailed,
                            "the source lacks the part {0} of {1}, which the previous run wrote, "
                            "so it is an older or a diverged copy of the pool; choose another "
                            "destination, or give up the backup's later state: remove the part "
                            "\"claim\" of {1} in the backup, and pass --adopt",
                            QuoteText(name), kBackupNamespace);
}

Status AdvanceSourceMarker(const PoolReader& source, Destination& destination) {
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, destination.pool().node.GetStatus());
  const std::string prefix = "markers/" + status.pool_id + '/';
  // The id starts with the time, so the oldest markers are listed first.
  const OperationId operation_id = source.node.CreateOperationId();
  const std::string name = prefix + operation_id.ToString();
  DEED_ASSIGN_OR_RETURN(std::vector<Mutation> mutations,
                        CreateOldMarkerRemovals(source, prefix, destination.GetSourceMarker()));
  // Otherwise the listing may have the marker of a later run.
  DEED_RETURN_IF_ERROR(destination.CheckClaim());
  DEED_ASSIGN_OR_RETURN(Upload upload, source.node.CreatePartWriter(source.timeout)->Finish());
  mutations.emplace_back(Put{kBackupNamespace, name, std::move(upload)});
  const auto commit_marker = [&]() -> Status {
    DEED_ASSIGN_OR_RETURN(const Outcome outcome,
                          source.node.Commit({mutations, operation_id, source.timeout}));
    return outcome.kind == OutcomeKind::kCommitted
               ? Status()
               : MakeError(StatusCode::kUnavailable, "the marker {} in the source is {}: {}",
                           QuoteText(name), GetOutcomeName(outcome.kind), outcome.message);
  };
  DEED_RETURN_IF_ERROR(RunWithRetries(commit_marker, source.timeout));
  return destination.RecordSourceMarker(name);
}

}  // namespace deed
