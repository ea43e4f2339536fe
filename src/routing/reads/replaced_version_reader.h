#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "routing/reads/namespace_reader.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Reads versions from the segments that have replaced them. One segment may have removed thousands,
// so the calls that arrive during a read of it share the next one.
class ReplacedVersionReader {
 public:
  ReplacedVersionReader(Runtime& runtime, NamespaceReader& reader)
      : runtime_(runtime), reader_(reader) {}

  // Returns the version of a resolve `request` that the segment in `slot` replaced, or null.
  Task<Result<PartPointer>> ReadVersion(const pb::Request& request, const pb::Slot& slot,
                                        TimePoint deadline);

 private:
  using SegmentKey = std::tuple<std::string, uint64_t, uint64_t>;  // Shard, log id and sequence.
  using VersionKey = std::pair<std::string, std::string>;          // Name and version.
  using PartMap = std::map<VersionKey, PartPointer>;

  struct Batch {
    std::set<VersionKey> versions;
    TimePoint deadline;  // The latest of its calls.
    Future<Result<PartMap>> result;
  };

  Task<> ReadBatches(SegmentKey segment);
  Task<Result<PartMap>> ReadParts(SegmentKey segment, std::set<VersionKey> versions,
                                  TimePoint deadline);

  Runtime& runtime_;
  NamespaceReader& reader_;
  std::map<SegmentKey, std::optional<Batch>> next_batches_;  // Of the segments that are being read.
  TaskScope reads_{runtime_};
};

}  // namespace deed
