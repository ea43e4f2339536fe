// Building incremental checkpoints (S8).
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/snapshot_encoder.h"
#include "catalog/state_delta.h"
#include "log/checkpoint.h"
#include "log/reference_deltas.h"

namespace deed {

struct CheckpointInput {
  LogId log;
  pb::Checkpoint previous;
  // All segments from the position of `previous` on, serialized.
  std::vector<Cord> segments;
  // The states after `segments`. Required for each term that `previous` lacks.
  std::map<TermKey, NamespaceSnapshot> snapshots;
  // Terms that no binding lists any more (S11).
  std::set<TermKey> dropped_terms;
};

struct BuiltCheckpoint {
  pb::Checkpoint metadata;
  Cord payload;
};

// Builds the checkpoints that follow `input.previous`, one object at a time. The last one is the
// fold of `input.segments`: a term without a new snapshot keeps its sections and gains a delta.
// Those before it are overflow checkpoints, which hold sections for the last one and otherwise
// repeat `input.previous`. Performs no I/O, and may move between threads.
class CheckpointBuilder {
 public:
  CheckpointBuilder(CheckpointInput input, const LogOptions& options);

  // Requires that the builder is not finished.
  BuiltCheckpoint BuildNext();

  bool is_finished() const { return is_finished_; }

 private:
  using SectionList = google::protobuf::RepeatedPtrField<pb::Checkpoint::Section>;

  struct PendingSections {
    SnapshotEncoder encoder;
    SectionList* destination = nullptr;  // In `terms_`.
  };

  void StartTerms();
  // Returns false if every section has been encoded.
  bool FindPendingSections();
  void FoldSegment(Cord bytes);
  void FoldChange(const pb::Change& change, const pb::Slot& slot);
  void FinishDeltas();
  // Each returns the uncompressed size of the section that it adds.
  size_t AddNextSection(BuiltCheckpoint& checkpoint);
  size_t AddSection(std::string bytes, SectionList& destination, BuiltCheckpoint& checkpoint) const;
  // Returns true if `references_` is too large for the metadata.
  bool HasExcessReferences() const;
  void AddFinalMetadata(pb::Checkpoint& metadata);
  void AddRetained(BuiltCheckpoint& checkpoint, ReferenceDeltas& references);

  CheckpointInput input_;  // Its `previous` advances with each overflow checkpoint.
  const LogOptions options_;
  const uint64_t position_;
  pb::SegmentLink link_ = input_.previous.link();  // Of the last folded segment.
  size_t folded_segment_count_ = 0;
  size_t folded_bytes_ = 0;
  bool is_started_ = false;
  bool is_finished_ = false;
  std::map<TermKey, pb::Checkpoint::TermState> terms_;
  std::map<TermKey, StateDelta> deltas_;
  std::deque<PendingSections> pending_;
  ReferenceDeltas references_;
  SectionList reference_sections_;
  ReferenceDeltas holds_;
};

}  // namespace deed
