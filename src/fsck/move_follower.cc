#include "fsck/move_follower.h"

#include <algorithm>
#include <utility>

#include "attempt/register.h"
#include "catalog/internal_parts.h"
#include "format/keys.h"
#include "fsck/fsck_cut.h"
#include "fsck/traced_transfers.h"
#include "gc/index_root.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentFollowedLogCount = 64;
constexpr uint64_t kConcurrentFollowedSlotCount = 16;

// Returns the position of the first segment of `view`, or that of the seal of a retired log.
uint64_t GetViewFloor(const LogView& view) {
  return view.head.state() == pb::Head::RETIRED ? view.head.floor() : view.checkpoint->position();
}

}  // namespace

std::vector<const pb::Part*> ListMovedParts(const pb::Change& change) {
  const bool has_other_changes = change.try_id() != 0 || !change.operation_id().empty() ||
                                 change.share_count() > 0 || change.partner_links_size() > 0;
  std::set<std::pair<std::string_view, uint64_t>> removed_spans;
  for (const pb::Part& part : change.removed()) {
    for (const pb::Span& span : part.content().spans()) {
      removed_spans.emplace(span.object_id(), span.offset());
    }
  }
  const auto is_removed = [&](const pb::Span& span) {
    return removed_spans.contains({span.object_id(), span.offset()});
  };
  std::vector<const pb::Part*> parts;
  for (const pb::Part& part : change.added()) {
    if (!IsControlName(part.name()) &&
        (has_other_changes || part.name().starts_with(kStagedPrefix) ||
         std::ranges::any_of(part.content().spans(), is_removed))) {
      parts.push_back(&part);
    }
  }
  return parts;
}

Task<Status> MoveFollower::Start(std::set<std::string>& shard_names) {
  const auto skip_segments = [&](LogId /*log*/, FollowedLog& followed,
                                 const LogView& view) -> Task<Status> {
    followed.position = GetViewFloor(view) + view.segments.size();
    if (view.head.state() == pb::Head::RETIRED) {
      co_return Status();  // Its view has no checkpoint.
    }
    for (const auto& term : view.checkpoint->terms()) {
      shard_names.insert(term.namespace_name());
    }
    for (const SegmentPointer& segment : view.segments) {
      for (const pb::Change& change : segment->changes()) {
        shard_names.insert(change.namespace_name());
      }
    }
    co_return Status();
  };
  co_return co_await VisitLogs(skip_segments);
}

Task<Status> MoveFollower::Poll() {
  const Status status = co_await VisitLogs(std::bind_front(&MoveFollower::ReadSegments, this));
  QueueCommittedMoves();
  co_return status;
}

// If the decision was removed after `state` was loaded, a later poll finds the resolution.
Task<Status> MoveFollower::AddIntents(const std::string& shard_name, const NamespaceState& state) {
  for (auto entry = state.parts().lower_bound(kIntentPrefix);
       entry != state.parts().end() && entry->second->name().starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*entry->second, intent);
    if (intent.inherited().runs().empty()) {
      continue;
    }
    prepared_moves_[{intent.try_id(), shard_name}].runs = intent.inherited();
    const Result<bool> is_decided = co_await ReadIsDecided(context_, intent);
    // The visit of the home reports its damage.
    DEED_CO_RETURN_IF_ERROR(context_.IsDamage(is_decided.status()) ? Status()
                                                                   : is_decided.status());
    if (is_decided.ok() && *is_decided) {
      committed_try_ids_.insert(intent.try_id());
    }
  }
  co_return Status();
}

// A log that is registered and retired between two polls is in a cut between them (S20). During a
// pin, a round retires only logs that have ended in the pinned cut, and deletes the later roots.
Task<Status> MoveFollower::AddLogsOfNewCuts(std::set<LogId>& logs) {
  DEED_CO_ASSIGN_OR_RETURN(
      const Revision<pb::CollectorState> state,
      co_await FindRegister<pb::CollectorState>(context_.pool, std::string(kCollectorStateKey),
                                                context_.GetDeadline()));
  pb::CollectorObject name = state.value.index();
  followed_round_ = followed_round_.value_or(name.round());
  const auto keeps_new_logs = [&](const pb::IndexPin& pin) {
    return pin.index().round() <= *followed_round_;
  };
  if (std::ranges::any_of(state.value.pins(), keeps_new_logs)) {
    co_return Status();
  }
  while (name.round() > *followed_round_) {
    DEED_CO_ASSIGN_OR_RETURN(const IndexRootPointer root,
                             co_await ReadIndexRoot(context_.pool, name, context_.GetDeadline()));
    for (const pb::LogCut& cut : root->cut()) {
      logs.insert({cut.log_id()});
    }
    name = root->parent();
  }
  followed_round_ = state.value.index().round();
  co_return Status();
}

Task<Status> MoveFollower::VisitLogs(LogVisitor visit) {
  DEED_CO_ASSIGN_OR_RETURN(std::set<LogId> logs, co_await ReadRegisteredLogs(context_));
  Status cut_status = co_await AddLogsOfNewCuts(logs);
  if (!followed_round_ && context_.IsDamage(cut_status)) {
    cut_status = Status();  // No round can follow a damaged `gc/state`.
  }
  for (const LogId log : logs) {
    if (!logs_.contains(log)) {
      logs_[log].tail = context_.tails.Get(log);
    }
  }
  auto next_log = logs_.begin();
  const auto visit_log = [&](size_t /*index*/) -> Task<Status> {
    auto& [log, followed] = *next_log++;
    if (followed.tail == nullptr) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto view,
                             co_await followed.tail->Refresh(context_.GetDeadline()));
    DEED_CO_RETURN_IF_ERROR(co_await visit(log, followed, *view));
    if (view->is_sealed || view->head.state() == pb::Head::RETIRED) {
      followed.tail = nullptr;
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.pool.runtime, logs_.size(),
                                                 kConcurrentFollowedLogCount, visit_log));
  co_return cut_status;
}

Task<Status> MoveFollower::ReadSegments(LogId log, FollowedLog& followed, const LogView& view) {
  const uint64_t floor = GetViewFloor(view);
  while (followed.position < floor) {
    std::vector<SegmentPointer> segments(
        std::min(floor - followed.position, kConcurrentFollowedSlotCount));
    const auto read_segment = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(
          segments[index], co_await ReadFoldedSegment(context_, log, followed.position + index));
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.pool.runtime, segments.size(),
                                                   segments.size(), read_segment));
    for (SegmentPointer& segment : segments) {
      DEED_CO_RETURN_IF_ERROR(AddSegment(std::move(segment), followed));
    }
  }
  while (followed.position < floor + view.segments.size()) {
    DEED_CO_RETURN_IF_ERROR(AddSegment(view.segments[followed.position - floor], followed));
  }
  co_return Status();
}

Status MoveFollower::AddSegment(SegmentPointer segment, FollowedLog& followed) {
  followed.unfinished_segments.push_back(std::move(segment));
  if (!followed.unfinished_segments.back()->is_continued()) {
    for (const SegmentPointer& finished : followed.unfinished_segments) {
      for (const pb::Change& change : finished->changes()) {
        DEED_RETURN_IF_ERROR(AddChange(change));
      }
    }
    followed.unfinished_segments.clear();
  }
  ++followed.position;
  return {};
}

Status MoveFollower::AddChange(const pb::Change& change) {
  const std::string& shard_name = change.namespace_name();
  if (change.try_id() != 0) {
    committed_try_ids_.insert(change.try_id());
  }
  for (const pb::Part& part : change.added()) {
    if (part.name().starts_with(kDecisionPrefix)) {
      committed_try_ids_.insert(ParseTryId(part.name()));
    } else if (part.name().starts_with(kIntentPrefix)) {
      const PartPointer control_part = SerializePart(part);
      DEED_RETURN_IF_ERROR(ValidateControlPart(*control_part));
      pb::Intent intent;
      ParseControlPart(*control_part, intent);
      if (!intent.inherited().runs().empty()) {
        prepared_moves_[{intent.try_id(), shard_name}].runs = intent.inherited();
      }
    }
  }
  std::vector<PartPointer> bound_parts;
  for (const pb::Part* part : ListMovedParts(change)) {
    (part->name().starts_with(kStagedPrefix)
         ? prepared_moves_[{ParseTryId(part->name()), shard_name}].parts
         : bound_parts)
        .push_back(SerializePart(*part));
  }
  if (!bound_parts.empty()) {
    moves_.push_back({shard_name, std::move(bound_parts)});
  }
  return {};
}

void MoveFollower::QueueCommittedMoves() {
  for (auto entry = prepared_moves_.begin(); entry != prepared_moves_.end();) {
    if (const auto& [try_id, shard_name] = entry->first; committed_try_ids_.contains(try_id)) {
      entry->second.shard_name = shard_name;
      moves_.push_back(std::move(entry->second));
      entry = prepared_moves_.erase(entry);
    } else {
      ++entry;
    }
  }
}

}  // namespace deed
