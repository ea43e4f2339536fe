#include "catalog/view_query.h"

#include <optional>

#include "catalog/internal_parts.h"
#include "catalog/queries.h"
#include "catalog/restore_history.h"
#include "catalog/view_parts.h"

namespace deed {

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
    *fields.mutable_postdated_ranges() = state.timeline().message().postdated_ranges();
    *fields.mutable_restore_history() = ReadRestoreHistory(state);
  } else if (query.has_time_ms()) {
    index = state.timeline().FindIndex(query.time_ms());
  }
  if (index && *index >= state.lineage().min_index() && *index <= state.last_index()) {
    *fields.mutable_position() = state.lineage().GetPosition(*index);
  }
  if (query.has_evidence_time_ms()) {
    pb::ClockEvidence& evidence = *fields.mutable_clock_evidence();
    evidence.set_is_quiet(state.timeline().IsQuietAt(query.evidence_time_ms()));
    *evidence.mutable_record() = state.timeline().message().clock_record();
  }
  VisitViews(state.part_table(), [&](const PartPointer& /*part*/, const pb::View& view) {
    // The position before a drop outlasts the timeline and the lineage. A state from format 2
    // has no timeline, so the time of its last change is unknown. A later transaction can refute
    // the timestamp of the drop.
    const bool is_at_time =
        query.has_time_ms() && view.drop().prior_time_ms() > 0 &&
        view.drop().prior_time_ms() <= query.time_ms() && query.time_ms() < view.drop().time_ms() &&
        !state.timeline().IsAmbiguous(query.time_ms()) &&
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
