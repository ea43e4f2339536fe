#include "service/restore_successors.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string_view>

#include "base/names.h"
#include "node/node_components.h"
#include "service/part_iterator.h"
#include "service/restore_target.h"

namespace deed {
namespace {

Status MakeSuccessorError(std::string_view name, const std::string& cause) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "restoring part {} may duplicate its rows, since {}; remove the parts that have "
                   "replaced it, restore into another namespace or with a longer prefix, or pass "
                   "restart (--restart) to bind it in any case",
                   QuoteText(name), cause);
}

}  // namespace

// A name stays a successor after its removal, since the undo of a drop may bind its rows again.
void SuccessorCheck::FindSuccessors() {
  successors_.clear();
  std::set<std::string_view> later_names;  // Those that a later entry has bound or removed.
  // For each name: itself or a later successor, if that is bound now.
  std::map<std::string_view, std::string_view> bound_names;
  for (const ChangeEntry& entry : std::views::reverse(entries_)) {
    Successor successor{.has_outputs = !entry.added.empty()};
    for (const PartInfo& output : entry.added) {
      if (later_names.insert(output.name).second) {
        bound_names[output.name] = output.name;
      }
      if (const auto bound = bound_names.find(output.name); bound != bound_names.end()) {
        successor.bound_name = bound->second;
      }
    }
    for (const RemovedPart& source : entry.removed) {
      later_names.insert(source.name);
      successors_[source.name] = successor;
      if (!successor.bound_name.empty()) {
        bound_names.try_emplace(source.name, successor.bound_name);
      }
    }
  }
}

Task<Status> SuccessorCheck::CheckAbsentNames(std::vector<std::string> names,
                                              std::optional<std::string> undropped_name) {
  // A busy namespace always has a further change, which might remove or bind the successor.
  const TimePoint deadline = runtime_.GetTime() + ClampTimeout(request_.timeout) / 4;
  const auto is_removed = [&](const std::string& name) { return successors_.contains(name); };
  const auto has_outputs = [&](const std::string& name) {
    return is_removed(name) && successors_.at(name).has_outputs;
  };
  const auto is_replaced = [&](const std::string& name) {
    return is_removed(name) && !successors_.at(name).bound_name.empty();
  };
  for (bool has_changes = true; !is_feed_expired_;) {
    const bool is_last_page = !has_changes || runtime_.GetTime() >= deadline;
    if (const auto replaced = std::ranges::find_if(names, is_replaced);
        replaced != names.end() && is_last_page) {
      runtime_.Count<"restore.refused_successors">();
      co_return MakeSuccessorError(
          *replaced,
          fmt::format("part {} has replaced it", QuoteText(successors_.at(*replaced).bound_name)));
    }
    if (!has_changes || (std::ranges::all_of(names, is_removed) &&
                         (is_last_page || std::ranges::none_of(names, has_outputs)))) {
      co_return Status();
    }
    const Result<bool> result = co_await ReadNextChanges();
    // The state may be older than the feed, or that of a time in a split namespace.
    is_feed_expired_ =
        result.code() == StatusCode::kExpired || result.code() == StatusCode::kInvalidArgument;
    if (!is_feed_expired_) {
      DEED_CO_ASSIGN_OR_RETURN(has_changes, result);
    }
  }
  co_return undropped_name ? co_await RequireNoOtherParts(*undropped_name) : Status();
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
  const size_t entry_count = entries_.size();
  const auto was_removed = [&](const PartInfo& part) { return successors_.contains(part.name); };
  for (ChangeEntry& entry : page.changes) {
    if (!entry.removed.empty() || std::ranges::any_of(entry.added, was_removed)) {
      for (const RemovedPart& part : entries_.emplace_back(std::move(entry)).removed) {
        successors_.try_emplace(part.name);
      }
    }
  }
  if (entries_.size() > entry_count) {
    FindSuccessors();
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
  is_feed_expired_ = false;
  entries_.clear();
  successors_.clear();
  co_return Status();
}

}  // namespace deed
