#include "backup/source_markers.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "copy/part_uploader.h"

namespace deed {
namespace {

// For each destination. The older ones serve a destination that was restored from its own copy.
constexpr size_t kMaxOldMarkerCount = 100;

// Returns the removals of the oldest markers with `prefix`. They exclude `recorded_name`, which the
// destination needs until the run has recorded its own.
Task<Result<std::vector<Mutation>>> CreateOldMarkerRemovals(const NodeClient& source,
                                                            std::string prefix,
                                                            std::string recorded_name) {
  std::vector<Mutation> removals;
  const auto add_removal = [&](PartInfo info) {
    if (info.name != recorded_name) {
      removals.emplace_back(
          Remove{kBackupNamespace, std::move(info.name), {}, /*ignore_missing=*/true});
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await source.VisitParts(kBackupNamespace, {.prefix = prefix}, add_removal));
  removals.resize(removals.size() - std::min(removals.size(), kMaxOldMarkerCount));
  co_return removals;
}

}  // namespace

Task<Status> CheckSourceMarker(const NodeClient& source, std::string name) {
  if (name.empty()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto marker, co_await source.FindPart(kBackupNamespace, name));
  if (marker) {
    co_return Status();
  }
  co_return MakeError(StatusCode::kPreconditionFailed,
                      "the source lacks the part {0} of {1}, which the previous run wrote, "
                      "so it is an older or a diverged copy of the pool; choose another "
                      "destination, or give up the backup's later state: remove the part "
                      "\"claim\" of {1} in the backup, and pass --adopt",
                      QuoteText(name), kBackupNamespace);
}

Task<Status> AdvanceSourceMarker(const NodeClient& source, Destination& destination) {
  const std::string prefix =
      kSourceMarkerPrefix + (co_await destination.pool().DescribePool()).id + '/';
  // The id starts with the time, so the oldest markers are listed first.
  const OperationId operation_id = source.CreateOperationId();
  const std::string name = prefix + operation_id.ToString();
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<Mutation> mutations,
      co_await CreateOldMarkerRemovals(source, prefix, destination.GetSourceMarker()));
  // Otherwise the listing may have the marker of a later run.
  DEED_CO_RETURN_IF_ERROR(co_await destination.CheckClaim());
  DEED_CO_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(source));
  mutations.emplace_back(Put{kBackupNamespace, name, std::move(upload)});
  const Result<Outcome> outcome = co_await source.Commit(std::move(mutations), operation_id);
  const std::string context = fmt::format("the marker {} in the source", QuoteText(name));
  if (!outcome.ok()) {
    co_return AddContext(outcome.status(), context);
  }
  if (outcome->kind != OutcomeKind::kCommitted) {
    co_return MakeError(StatusCode::kUnavailable, "{} is refused: {}", context, outcome->message);
  }
  co_return co_await destination.RecordSourceMarker(name);
}

}  // namespace deed
