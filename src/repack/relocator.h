#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "leader/epoch_tracker.h"
#include "leader/hold_table.h"
#include "leader/log_session.h"
#include "repack/repack_tuning.h"
#include "repack/span_copier.h"

namespace deed {

// Copies the used bytes of objects into new packs, and logs the new locations of the parts (S23).
class Relocator {
 public:
  using ReferenceFinder = std::function<std::vector<PartReference>()>;

  Relocator(PoolAccess& pool, const RepackTuning& tuning, LogSession& session, EpochTracker& epochs,
            HoldTable& holds, ReferenceSource& references)
      : tuning_(tuning),
        runtime_(pool.runtime),
        session_(session),
        epochs_(epochs),
        holds_(holds),
        copier_(pool, epochs, references) {}

  // `find_references` returns the current parts that have a span in one of the objects. An object
  // that cannot be read keeps its parts. The caller bounds the used bytes.
  Task<Status> MoveObjects(const UsageMap& usages, ReferenceFinder find_references);

 private:
  TimePoint GetDeadline() const;
  Task<Status> PrepareAppend(const CopiedSpans& copied);
  std::optional<uint64_t> AppendRelocation(std::span<const PartReference>& references,
                                           const MoveMap& moves);

  const RepackTuning& tuning_;
  Runtime& runtime_;
  LogSession& session_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  SpanCopier copier_;
};

}  // namespace deed
