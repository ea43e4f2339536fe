#include "log/checkpoint_builder.h"

#include <algorithm>
#include <utility>

#include "format/change.h"
#include "format/compression.h"
#include "format/size_limits.h"
#include "log/segment.h"

namespace deed {
namespace {

using Section = pb::Checkpoint::Section;
using TermState = pb::Checkpoint::TermState;

size_t GetReferencesPerSection(const LogOptions& options) {
  constexpr size_t kBlobReferenceBytes = 64;
  constexpr size_t kMinCount = 8;
  return std::max(options.section_bytes / kBlobReferenceBytes, kMinCount);
}

}  // namespace

CheckpointBuilder::CheckpointBuilder(CheckpointInput input, const LogOptions& options)
    : input_(std::move(input)),
      options_(options),
      position_(input_.previous.position() + input_.segments.size()) {}

BuiltCheckpoint CheckpointBuilder::BuildNext() {
  DEED_CHECK(!is_finished_);
  if (!std::exchange(is_started_, true)) {
    StartTerms();
  }
  BuiltCheckpoint checkpoint;
  pb::Checkpoint& metadata = checkpoint.metadata;
  metadata.set_log_id(input_.log.value);
  metadata.set_number(input_.previous.number() + 1);
  for (size_t size = 0; FindPendingSections() && size < options_.checkpoint_object_bytes;) {
    size += AddNextSection(checkpoint);
  }
  is_finished_ = !FindPendingSections();
  if (is_finished_) {
    AddFinalMetadata(metadata);
    AddRetained(checkpoint, references_);
    // The caller's thread would otherwise free them.
    input_ = {};
    references_ = {};
    return checkpoint;
  }
  metadata.set_position(input_.previous.position());
  *metadata.mutable_link() = input_.previous.link();
  *metadata.mutable_terms() = input_.previous.terms();
  *metadata.mutable_open_holds() = input_.previous.open_holds();
  ReferenceDeltas references;
  AddRetained(checkpoint, references);
  input_.previous = metadata;
  return checkpoint;
}

void CheckpointBuilder::StartTerms() {
  for (const TermState& term : input_.previous.terms()) {
    TermKey key(term.namespace_name(), term.term());
    if (!input_.dropped_terms.contains(key)) {
      terms_.emplace(std::move(key), term);
    }
  }
  const auto start_term = [this](const TermKey& key) -> TermState& {
    TermState& term = terms_[key];
    const bool is_released = std::exchange(term, {}).is_released();
    term.set_namespace_name(key.first);
    term.set_term(key.second);
    term.set_is_released(is_released);
    term.set_has_net_deltas(true);
    return term;
  };
  for (auto& [key, snapshot] : input_.snapshots) {
    pending_.push_back({SnapshotEncoder(std::move(snapshot)), start_term(key).mutable_snapshot()});
  }
  holds_.AddAll(input_.previous.open_holds());
}

bool CheckpointBuilder::FindPendingSections() {
  while (pending_.empty() && folded_segment_count_ < input_.segments.size()) {
    FoldSegment(std::move(input_.segments[folded_segment_count_++]));
  }
  if (pending_.empty()) {
    FinishDeltas();
  }
  return !pending_.empty() || HasExcessReferences();
}

bool CheckpointBuilder::HasExcessReferences() const {
  return references_.entries().size() > GetReferencesPerSection(options_);
}

void CheckpointBuilder::FoldSegment(Cord bytes) {
  google::protobuf::Arena arena;
  pb::Segment& segment = *google::protobuf::Arena::CreateMessage<pb::Segment>(&arena);
  DEED_CHECK(ParseMessage(ToStdView(bytes.Flatten()), segment).ok());
  DEED_CHECK(ExpandSpanMappings(segment).ok());
  folded_bytes_ += bytes.size();
  references_.AddSegment(segment);
  holds_.AddAll(segment.hold_deltas());
  link_ = GetLink(segment);
  for (const pb::Change& change : segment.changes()) {
    FoldChange(change, segment.slot());
  }
  if (segment.is_continued()) {
    FinishDeltas();  // Bounds the memory for a large record.
  }
}

void CheckpointBuilder::FoldChange(const pb::Change& change, const pb::Slot& slot) {
  const TermKey key(change.namespace_name(), change.term());
  DEED_CHECK(terms_.contains(key));
  if (change.is_release()) {
    terms_[key].set_is_released(true);
  }
  if (!input_.snapshots.contains(key)) {
    deltas_[key].AddChange(change, slot);
  }
}

void CheckpointBuilder::FinishDeltas() {
  for (auto& [key, folded] : std::exchange(deltas_, {})) {
    pending_.push_back({SnapshotEncoder(std::move(folded).Finish()), terms_[key].mutable_deltas()});
  }
}

size_t CheckpointBuilder::AddNextSection(BuiltCheckpoint& checkpoint) {
  if (pending_.empty()) {
    pb::Checkpoint piece;
    *piece.mutable_reference_deltas() = references_.TakeFirst(GetReferencesPerSection(options_));
    return AddSection(piece.SerializeAsString(), reference_sections_, checkpoint);
  }
  auto& [encoder, destination] = pending_.front();
  const size_t size =
      AddSection(encoder.EncodePiece(options_.section_bytes), *destination, checkpoint);
  if (encoder.is_finished()) {
    pending_.pop_front();
  }
  return size;
}

size_t CheckpointBuilder::AddSection(std::string bytes, SectionList& destination,
                                     BuiltCheckpoint& checkpoint) const {
  DEED_CHECK(bytes.size() <= kMaxMessageBytes);
  Section& section = *destination.Add();
  // Manifests shrink by almost half. Receipt blocks are compressed already.
  if (std::string frame = Compress(bytes); frame.size() < bytes.size() - bytes.size() / 8) {
    section.set_uncompressed_size(bytes.size());
    bytes = std::move(frame);
  }
  bytes.shrink_to_fit();
  section.set_checkpoint_number(checkpoint.metadata.number());
  section.set_position(position_);
  section.set_offset(checkpoint.payload.size());
  section.set_size(bytes.size());
  section.set_crc32c(ComputeCrc32c(bytes));
  checkpoint.payload.Append(std::move(bytes));
  return GetDecodedSize(section);
}

void CheckpointBuilder::AddFinalMetadata(pb::Checkpoint& metadata) {
  metadata.set_position(position_);
  *metadata.mutable_link() = link_;
  metadata.set_mean_segment_metadata_bytes(folded_bytes_ /
                                           std::max<size_t>(folded_segment_count_, 1));
  *metadata.mutable_reference_sections() = std::move(reference_sections_);
  for (auto& [key, term] : std::exchange(terms_, {})) {
    *metadata.add_terms() = std::move(term);
  }
  for (const auto& [object_id, hold] : holds_.entries()) {
    if (hold.count() != 0) {
      *metadata.add_open_holds() = hold;
    }
  }
}

// Also stores `references`, with the changes to the retained checkpoints.
void CheckpointBuilder::AddRetained(BuiltCheckpoint& checkpoint, ReferenceDeltas& references) {
  pb::Checkpoint& metadata = checkpoint.metadata;
  std::set<uint64_t> named_numbers;
  for (const Section& section : metadata.reference_sections()) {
    named_numbers.insert(section.checkpoint_number());
  }
  for (const TermState& term : metadata.terms()) {
    for (const SectionList* sections : GetSectionLists(term)) {
      for (const Section& section : *sections) {
        named_numbers.insert(section.checkpoint_number());
      }
    }
  }
  for (const pb::Checkpoint::Retained& retained : input_.previous.retained()) {
    if (!is_finished_ || named_numbers.contains(retained.number())) {
      *metadata.add_retained() = retained;
    } else {
      references.Add(ObjectId::ForCheckpoint(input_.log, retained.number()), -1,
                     retained.payload_size());
    }
  }
  pb::Checkpoint::Retained& own = *metadata.add_retained();
  own.set_number(metadata.number());
  own.set_payload_size(checkpoint.payload.size());
  references.Add(ObjectId::ForCheckpoint(input_.log, own.number()), 1, own.payload_size());
  for (const auto& [object_id, delta] : references.entries()) {
    *metadata.add_reference_deltas() = delta;
  }
}

}  // namespace deed
