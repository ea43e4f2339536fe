#include "catalog/view_query.h"

#include <algorithm>
#include <optional>

#include "catalog/internal_parts.h"
#include "catalog/queries.h"
#include "catalog/restore_history.h"
#include "catalog/view_parts.h"

namespace deed {
namespace {

// S262. A cut that contains a transaction has at least its commit time.
void AddCuts(const NamespaceState& state, const pb::ViewQuery& query, pb::ShardReply& reply) {
  const auto is_selected = [&](const pb::Cut& cut) {
    return query.has_time_ms() ? cut.time_ms() <= query.time_ms()
                               : cut.max_commit_time_ms() < query.before_commit_time_ms();
  };
  const pb::Timeline& timeline = state.timeline().message();
  if (const auto cut = std::find_if(timeline.cuts().rbegin(), timeline.cuts().rend(), is_selected);
      cut != timeline.cuts().rend()) {
    *reply.mutable_logged_cut() = *cut;
  }
  if (timeline.has_move() && is_selected(timeline.move()) &&
      timeline.move_index() >= state.lineage().min_index()) {
    pb::Cut& move = *reply.mutable_move() = timeline.move();
    *move.add_positions() = state.lineage().GetPosition(timeline.move_index());
  }
}

}  // namespace

pb::Reply AnswerViewQuery(const NamespaceState& state, const pb::ViewQuery& query) {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::ShardReply& fields = *reply.mutable_shard();
  if (const PartPointer map = state.FindPart(kMapPartName)) {
    ParseControlPart(*map, *fields.mutable_map());
  }
  std::optional<uint64_t> index;
  if (query.has_index()) {
    index = query.index();
  } else if (query.reads_drop_history()) {
    index = state.last_index();
    *fields.mutable_drop_history() = state.timeline().message().drops();
    fields.set_native_change_time_ms(state.timeline().message().native_change_time_ms());
    fields.set_native_change_index(state.timeline().message().native_change_index());
    *fields.mutable_restore_history() = ReadRestoreHistory(state);
  } else if (query.has_time_ms()) {
    if (const std::optional<Timeline::Entry> entry = state.timeline().FindEntry(query.time_ms());
        entry && entry->index >= state.timeline().message().move_index()) {
      index = entry->index;
      fields.set_position_time_ms(entry->time_ms);
    }
  }
  if (index && *index >= state.lineage().min_index() && *index <= state.last_index()) {
    *fields.mutable_position() = state.lineage().GetPosition(*index);
  }
  if (query.has_time_ms() || query.has_before_commit_time_ms()) {
    AddCuts(state, query, fields);
  }
  VisitViews(state.part_table(), [&](const PartPointer& /*part*/, const pb::View& view) {
    // The position before a drop outlasts the timeline and the lineage. A state from format 2
    // has no timeline, so the time of its last change is unknown. A later transaction can lower
    // the time of the drop.
    const bool is_at_time =
        query.has_time_ms() && view.drop().prior_time_ms() > 0 &&
        view.drop().prior_time_ms() <= query.time_ms() && query.time_ms() < view.drop().time_ms() &&
        state.timeline().FindIndexBefore(query.time_ms()) <= view.drop().position();
    if (!view.has_inheritance() &&
        (query.lists_views() || is_at_time || view.id() == query.view_id())) {
      pb::View& copy = *fields.add_views() = view;
      if (view.id() == query.view_id()) {
        AddSharedAttributes(state.part_table(), copy);
      }
    }
  });
  return reply;
}

}  // namespace deed
