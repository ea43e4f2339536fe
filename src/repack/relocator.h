#pragma once

#include <functional>
#include <span>
#include <vector>

#include "format/collector.pb.h"
#include "leader/epoch_tracker.h"
#include "leader/hold_table.h"
#include "leader/log_session.h"
#include "repack/repack_tuning.h"
#include "repack/span_copier.h"

namespace deed {

// Without deletions, a repack only adds bytes.
inline bool PermitsRepacking(const pb::CollectorState& state) {
  return !state.is_paused() && state.stop_reason().empty();
}

// Copies the used bytes of objects into new packs, and logs the new locations of the parts (S23).
class Relocator {
 public:
  using ReferenceFinder = std::function<std::vector<PartReference>()>;

  Relocator(PoolAccess& pool, const RepackTuning& tuning, LogSession& session,
            CatalogReader& reader, EpochTracker& epochs, HoldTable& holds,
            ReferenceSource& references)
      : tuning_(tuning),
        pool_(pool),
        session_(session),
        reader_(reader),
        epochs_(epochs),
        holds_(holds),
        copier_(pool, epochs, references) {}

  // `find_references` names the parts that have a span in one of the objects. An object
  // that cannot be read keeps its parts. The caller bounds the used bytes.
  Task<Status> MoveObjects(const UsageMap& usages, ReferenceFinder find_references);

 private:
  TimePoint GetDeadline() const;
  Task<Status> PrepareAppend(const CopiedSpans& copied);
  Task<Status> RelocateParts(std::span<const PartReference> references, const CopiedSpans& copied);
  void RequestBlocks(std::span<const PartReference> references, BlockSet& blocks) const;
  Record PlanRelocation(std::span<const PartReference>& references, const MoveMap& moves,
                        BlockSet& blocks);

  const RepackTuning& tuning_;
  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  LogSession& session_;
  CatalogReader& reader_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  SpanCopier copier_;
};

}  // namespace deed
