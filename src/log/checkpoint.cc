#include "log/checkpoint.h"

#include <algorithm>
#include <optional>

#include "attempt/reader.h"
#include "format/wire.h"
#include "log/reference_deltas.h"

namespace deed {
namespace {

using Section = pb::Checkpoint::Section;
using TermState = pb::Checkpoint::TermState;
using SectionList = google::protobuf::RepeatedPtrField<Section>;

uint64_t SumSizes(const SectionList& sections) {
  uint64_t size = 0;
  for (const Section& section : sections) {
    size += section.size();
  }
  return size;
}

void AddSection(Cord bytes, SectionList& sections, BuiltCheckpoint& checkpoint) {
  Section& section = *sections.Add();
  section.set_checkpoint_number(checkpoint.metadata.number());
  section.set_position(checkpoint.metadata.position());
  section.set_offset(checkpoint.payload.size());
  section.set_size(bytes.size());
  section.set_crc32c(ComputeCrc32c(bytes));
  checkpoint.payload.Append(std::move(bytes));
}

// Accumulates a serialized pb::SegmentList.
class DeltaWriter {
 public:
  void AddChange(const pb::Slot& slot, const pb::Change& change) {
    if (sequence_ != slot.sequence()) {
      EndSegment();
      sequence_ = slot.sequence();
      AppendField(pb::Segment::kSlotFieldNumber, slot, segment_);
    }
    if (change.removed().empty()) {
      AppendField(pb::Segment::kChangesFieldNumber, change, segment_);
      return;
    }
    pb::Change copy = change;
    for (pb::Part& part : *copy.mutable_removed()) {
      part.clear_content();
    }
    AppendField(pb::Segment::kChangesFieldNumber, copy, segment_);
  }

  Cord Finish() {
    EndSegment();
    return std::move(list_);
  }

 private:
  void EndSegment() {
    if (!segment_.empty()) {
      list_.Append(EncodeFieldHeader(pb::SegmentList::kSegmentsFieldNumber, segment_.size()));
      list_.Append(segment_);
      segment_.clear();
    }
  }

  std::optional<uint64_t> sequence_;
  std::string segment_;
  Cord list_;
};

void AddTerms(CheckpointInput& input, const pb::SegmentList& list, BuiltCheckpoint& checkpoint) {
  std::map<TermKey, TermState> terms;
  for (TermState& term : *input.previous.mutable_terms()) {
    TermKey key(term.namespace_name(), term.term());
    if (!input.dropped_terms.contains(key)) {
      terms.emplace(std::move(key), std::move(term));
    }
  }
  for (auto& [key, encode] : input.snapshots) {
    TermState& term = terms[key];
    term.set_namespace_name(key.first);
    term.set_term(key.second);
    term.clear_snapshot();
    term.clear_deltas();
    for (Cord& piece : encode()) {
      AddSection(std::move(piece), *term.mutable_snapshot(), checkpoint);
    }
  }
  std::map<TermKey, DeltaWriter> deltas;
  const auto add_delta_sections = [&] {
    for (auto& [key, delta] : std::exchange(deltas, {})) {
      AddSection(delta.Finish(), *terms[key].mutable_deltas(), checkpoint);
    }
  };
  for (const pb::Segment& segment : list.segments()) {
    for (const pb::Change& change : segment.changes()) {
      const TermKey key(change.namespace_name(), change.term());
      DEED_CHECK(terms.contains(key));
      if (change.is_release()) {
        terms[key].set_is_released(true);
      }
      if (!input.snapshots.contains(key)) {
        deltas[key].AddChange(segment.slot(), change);
      }
    }
    if (segment.is_continued()) {
      add_delta_sections();  // Bounds the size of a section.
    }
  }
  add_delta_sections();
  for (auto& [key, term] : terms) {
    *checkpoint.metadata.add_terms() = std::move(term);
  }
}

void AddRetained(const CheckpointInput& input, BuiltCheckpoint& checkpoint,
                 ReferenceDeltas& references) {
  std::set<uint64_t> named_numbers;
  for (const TermState& term : checkpoint.metadata.terms()) {
    for (const SectionList* sections : {&term.snapshot(), &term.deltas()}) {
      for (const Section& section : *sections) {
        named_numbers.insert(section.checkpoint_number());
      }
    }
  }
  for (const pb::Checkpoint::Retained& retained : input.previous.retained()) {
    if (named_numbers.contains(retained.number())) {
      *checkpoint.metadata.add_retained() = retained;
    } else {
      references.Add(ObjectId::ForCheckpoint(input.log, retained.number()), -1,
                     retained.payload_size());
    }
  }
  pb::Checkpoint::Retained& own = *checkpoint.metadata.add_retained();
  own.set_number(checkpoint.metadata.number());
  own.set_payload_size(checkpoint.payload.size());
  references.Add(ObjectId::ForCheckpoint(input.log, own.number()), 1, own.payload_size());
}

}  // namespace

BuiltCheckpoint BuildCheckpoint(CheckpointInput input) {
  BuiltCheckpoint checkpoint;
  checkpoint.metadata.set_log_id(input.log.value);
  checkpoint.metadata.set_number(input.previous.number() + 1);
  checkpoint.metadata.set_position(input.previous.position() + input.segments.size());
  google::protobuf::Arena arena;
  pb::SegmentList& list = *google::protobuf::Arena::CreateMessage<pb::SegmentList>(&arena);
  for (const std::string& bytes : input.segments) {
    DEED_CHECK(list.add_segments()->ParseFromString(bytes));
  }
  AddTerms(input, list, checkpoint);

  ReferenceDeltas references;
  ReferenceDeltas holds;
  holds.AddAll(input.previous.open_holds());
  for (const pb::Segment& segment : list.segments()) {
    references.AddSegment(segment);
    holds.AddAll(segment.hold_deltas());
  }
  AddRetained(input, checkpoint, references);
  for (const auto& [object_id, delta] : references.entries()) {
    *checkpoint.metadata.add_reference_deltas() = delta;
  }
  for (const auto& [object_id, hold] : holds.entries()) {
    if (hold.count() != 0) {
      *checkpoint.metadata.add_open_holds() = hold;
    }
  }
  return checkpoint;
}

const TermState* FindTerm(const pb::Checkpoint& checkpoint, const TermKey& key) {
  const auto get_key = [](const TermState& term) {
    return TermKey(term.namespace_name(), term.term());
  };
  const auto term = std::lower_bound(
      checkpoint.terms().begin(), checkpoint.terms().end(), key,
      [&](const TermState& entry, const TermKey& bound) { return get_key(entry) < bound; });
  return term != checkpoint.terms().end() && get_key(*term) == key ? &*term : nullptr;
}

bool IsSnapshotDue(const TermState& term, uint64_t snapshot_bytes, const LogOptions& options) {
  return SumSizes(term.snapshot()) + SumSizes(term.deltas()) +
             options.section_cost_bytes * term.deltas_size() >
         2 * snapshot_bytes;
}

bool IsFullCheckpointDue(const pb::Checkpoint& checkpoint) {
  uint64_t used_bytes = 0;
  for (const TermState& term : checkpoint.terms()) {
    used_bytes += SumSizes(term.snapshot()) + SumSizes(term.deltas());
  }
  uint64_t retained_bytes = 0;
  for (const pb::Checkpoint::Retained& retained : checkpoint.retained()) {
    retained_bytes += retained.payload_size();
  }
  return retained_bytes > 3 * used_bytes;
}

Task<Result<pb::Checkpoint>> ReadCheckpoint(PoolAccess& pool, LogId log, uint64_t number,
                                            TimePoint deadline) {
  const std::string key = ObjectId::ForCheckpoint(log, number).ToKey();
  DEED_CO_ASSIGN_OR_RETURN(
      pb::Checkpoint checkpoint,
      co_await ReadMessage<pb::Checkpoint>(pool, key, ObjectKind::kCheckpoint, deadline));
  if (checkpoint.log_id() != log.value || checkpoint.number() != number) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt object: it holds another checkpoint",
                        key);
  }
  if (std::ranges::any_of(checkpoint.terms(),
                          [](const TermState& term) { return term.snapshot().empty(); })) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt checkpoint: a term has no snapshot",
                        key);
  }
  co_return checkpoint;
}

Task<Result<Cord>> ReadSection(PoolAccess& pool, LogId log, Section section, TimePoint deadline) {
  if (section.size() == 0) {
    co_return Cord();
  }
  const auto verify = [&](const GetReply& reply) {
    return reply.body.size() == section.size() && ComputeCrc32c(reply.body) == section.crc32c()
               ? Status()
               : MakeError(StatusCode::kCorrupt,
                           "corrupt object: the section at offset {} fails its checksum",
                           section.offset());
  };
  const GetRequest request{.key = ObjectId::ForCheckpoint(log, section.checkpoint_number()).ToKey(),
                           .range = ByteRange{section.offset(), section.size()}};
  Result<GetReply> reply = co_await ReadVerified(pool, request, verify, deadline);
  if (reply.code() == StatusCode::kNotFound) {
    co_return MakeError(StatusCode::kNotFound, "{} does not exist", request.key);
  }
  DEED_CO_RETURN_IF_ERROR(reply.status());
  co_return std::move(reply->body);
}

}  // namespace deed
