#include "feed/event_builder.h"

#include <string>
#include <utility>

#include "catalog/timeline.h"
#include "format/wire.h"

namespace deed {
namespace {

// The `dropped_prefix` of an unlisted transfer. No visible name contains NUL.
constexpr std::string_view kTransferPrefix{"\0", 1};

void RemoveAttributes(pb::FeedEvent& event) {
  pb::FeedParts parts;
  event.set_is_omitted(!parts.ParseFromString(event.parts()) || event.is_omitted());
  for (pb::Part& part : *parts.mutable_added()) {
    event.set_omits_attributes(event.omits_attributes() || !part.attributes().empty());
    part.clear_attributes();
  }
  event.set_parts(parts.SerializeAsString());
}

}  // namespace

bool IsEventIncomplete(const pb::FeedEvent& event, bool includes_attributes) {
  return event.is_omitted() || (includes_attributes && event.omits_attributes());
}

bool IsUnlistedTransfer(const pb::FeedEvent& event) {
  return event.dropped_prefix() == kTransferPrefix;
}

void AppendAddedPart(const SerializedPart& summary, pb::FeedEvent& event) {
  AppendBytes(pb::FeedParts::kAddedFieldNumber, summary.bytes(), *event.mutable_parts());
}

void AppendRemovedPart(const SerializedPart& part, pb::FeedEvent& event) {
  std::string& bytes = *event.mutable_parts();
  const size_t start = BeginField(pb::FeedParts::kRemovedFieldNumber, bytes);
  AppendBytes(pb::Part::kNameFieldNumber, part.name(), bytes);
  AppendField(pb::Part::kVersionFieldNumber, part.version(), bytes);
  EndField(start, bytes);
}

void LimitEventSize(size_t max_bytes, pb::FeedEvent& event) {
  if (!event.is_omitted() && event.parts().size() > max_bytes) {
    RemoveAttributes(event);
  }
  if (event.is_omitted() || event.parts().size() > max_bytes) {
    event.set_is_omitted(true);
    std::string().swap(*event.mutable_parts());
  }
}

void EventBuilder::AddChange(const Change& change, uint64_t log_id) {
  const pb::Change& header = change.header;
  pb::FeedEvent event;
  event.mutable_position()->set_index(header.last_index());
  event.mutable_position()->set_log_id(log_id);
  event.set_operation_id(header.operation_id());
  event.set_principal(header.principal());
  event.set_time_ms(GetCommitTimeMs(header));
  event.set_try_id(header.try_id());
  event.set_share_count(header.share_count());
  if (header.transfers_runs()) {  // S152: the record lacks the stored parts.
    event.set_is_omitted(true);
    event.set_dropped_prefix(std::string(kTransferPrefix));
  } else if (!header.drop_list().drops().empty()) {
    event.set_dropped_prefix(header.drop_list().drops().rbegin()->prefix());
  }
  if (header.has_move_target()) {
    *event.mutable_move_target() = header.move_target();
  } else {
    for (const PartPointer& part : change.added) {
      AppendAddedPart(*SummarizePart(*part), event);
    }
    for (const PartPointer& part : change.removed) {
      AppendRemovedPart(*part, event);
    }
  }
  AddEvent(std::move(event));
}

// Concatenated protobuf messages parse as their union.
void EventBuilder::AddEvent(pb::FeedEvent event) {
  if (events_.empty() || events_.back().position().index() != event.position().index()) {
    events_.push_back(std::move(event));
  } else {
    if (events_.back().omits_attributes()) {
      RemoveAttributes(event);
    }
    *events_.back().mutable_parts() += event.parts();
    events_.back().set_omits_attributes(events_.back().omits_attributes() ||
                                        event.omits_attributes());
    events_.back().set_is_omitted(events_.back().is_omitted() || event.is_omitted());
  }
  LimitEventSize(max_event_bytes_, events_.back());
}

}  // namespace deed
