#pragma once

#include <memory>
#include <vector>

#include "data/extent_reader.h"
#include "data/uploader.h"
#include "leader/epoch_tracker.h"
#include "repack/span_relocation.h"

namespace deed {

// Durable packs, and where the copied spans are in them.
struct CopiedSpans {
  MoveMap moves;
  std::vector<std::unique_ptr<Hold>> holds;
};

// Copies the used extents of segments and packs into new packs. The shared spans of one object and
// one namespace become a blob instead, so all leaders that have just those spans store one copy.
class SpanCopier {
 public:
  SpanCopier(PoolAccess& pool, EpochTracker& epochs, ReferenceSource& references)
      : clocks_(pool.clocks),
        epochs_(epochs),
        references_(references),
        reader_(pool),
        uploader_(pool, references) {}

  // Verifies every extent's SHA-256, and omits the objects that it cannot read. The reads end
  // after `stall_timeout` without progress. The caller bounds the used bytes, which are all in
  // memory at once.
  Task<Result<CopiedSpans>> CopySpans(const UsageMap& usages, Duration stall_timeout);

 private:
  struct SpanCopy;

  Task<Result<std::vector<SpanCopy>>> ReadSpans(const ObjectUsage& usage,
                                                TransferQueue::Entry& entry);
  static std::vector<std::span<SpanCopy>> GroupCopies(std::vector<SpanCopy>& copies);
  Task<> LoadCurrentIndex(TimePoint deadline);
  Task<Status> WritePack(std::span<SpanCopy> copies, CopiedSpans& result);

  const WallClocks& clocks_;
  EpochTracker& epochs_;
  ReferenceSource& references_;
  ExtentReader reader_;
  Uploader uploader_;
};

}  // namespace deed
