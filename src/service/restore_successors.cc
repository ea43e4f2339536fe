#include "service/restore_successors.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string_view>

#include "base/names.h"
#include "node/node_components.h"
#include "service/part_iterator.h"
#include "service/restore_target.h"

namespace deed {
namespace {

// Returns a bound successor of the first version of each removed name, or an empty name.
std::map<std::string_view, std::string_view> FindSuccessors(
    const std::vector<ChangeEntry>& removals) {
  std::map<std::string_view, std::string_view> successors;
  for (const ChangeEntry& entry : std::views::reverse(removals)) {
    std::string_view successor;
    for (const PartInfo& output : entry.added) {
      const auto later = successors.extract(output.name);
      if (successor.empty()) {
        successor = later.empty() ? std::string_view(output.name) : later.mapped();
      }
    }
    for (const RemovedPart& source : entry.removed) {
      successors[source.name] = successor;
    }
  }
  return successors;
}

Status MakeSuccessorError(std::string_view name, const std::string& cause) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "restoring part {} may duplicate its rows, since {}; remove the parts that have "
                   "replaced it, restore into another namespace or with a longer prefix, or pass "
                   "restart (--restart) to bind it in any case",
                   QuoteText(name), cause);
}

}  // namespace

Task<Status> SuccessorCheck::CheckAbsentNames(std::vector<std::string> names) {
  // A busy namespace always has a further change, which might remove the successor.
  const TimePoint deadline = runtime_.GetTime() + ClampTimeout(request_.timeout) / 4;
  for (bool has_changes = true;;) {
    const auto successors = FindSuccessors(removals_);
    const auto replaced = std::ranges::find_if(names, [&](const std::string& name) {
      return successors.contains(name) && !successors.at(name).empty();
    });
    if (replaced != names.end() && (!has_changes || runtime_.GetTime() >= deadline)) {
      runtime_.Count<"restore.refused_successors">();
      co_return MakeSuccessorError(
          *replaced, fmt::format("part {} has replaced it", QuoteText(successors.at(*replaced))));
    }
    const auto is_removed = [&](const std::string& name) { return successors.contains(name); };
    if (replaced == names.end() && (!has_changes || std::ranges::all_of(names, is_removed))) {
      co_return Status();
    }
    const Result<bool> result = co_await ReadNextChanges();
    // The state may be older than the feed, or that of a time in a split namespace.
    if (result.code() == StatusCode::kExpired || result.code() == StatusCode::kInvalidArgument) {
      co_return co_await RequireNoOtherParts(names.front());
    }
    DEED_CO_ASSIGN_OR_RETURN(has_changes, result);
  }
}

Task<Result<bool>> SuccessorCheck::ReadIsTransferred() {
  return core_.components().revisions.WerePartsTransferred(
      request_.namespace_name, state_revision_, request_.prefix,
      runtime_.GetTime() + ClampTimeout(request_.timeout));
}

Task<Result<bool>> SuccessorCheck::ReadNextChanges() {
  DEED_CO_ASSIGN_OR_RETURN(
      ChangePage page, co_await core_.ReadChanges({request_.namespace_name, feed_revision_, 0ms}));
  feed_revision_ = std::move(page.revision);
  for (ChangeEntry& entry : page.changes) {
    if (!entry.removed.empty()) {
      removals_.push_back(std::move(entry));
    }
  }
  co_return !page.changes.empty();
}

Task<Status> SuccessorCheck::RequireNoOtherParts(const std::string& absent_name) {
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPage current,
      co_await core_.ListParts(request_.to_namespace, {.limit = 1},
                               runtime_.GetTime() + ClampTimeout(request_.timeout)));
  const auto list_parts = [&](const std::string& name, const std::string& revision) {
    return PartIterator(runtime_, core_, name, {.revision = revision}, request_.timeout);
  };
  const Status status = co_await CheckTargetParts(
      core_, request_, list_parts(request_.namespace_name, state_revision_),
      list_parts(request_.to_namespace, current.revision), "");
  if (status.code() == StatusCode::kPreconditionFailed) {
    runtime_.Count<"restore.refused_successors">();
    co_return MakeSuccessorError(
        absent_name, "the namespace has newer parts, and the feed does not show their origin");
  }
  DEED_CO_RETURN_IF_ERROR(status);
  feed_revision_ = current.revision;
  removals_.clear();
  co_return Status();
}

}  // namespace deed
