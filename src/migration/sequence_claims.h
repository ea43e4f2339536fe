// The ranges of sequences that the running imports of a namespace may still bind (S151).
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "migration/import_record.h"

namespace deed {

// A *claim* is an import marker whose name has a range. Each run stores its claim before its last
// comparison, so of two runs with overlapping ranges, at least one sees that of the other. A claim
// that outlasts its run can only cause an offset.
class SequenceClaims {
 public:
  // The arguments must outlive the claims.
  SequenceClaims(const NodeClient& node, const ImportRecord& record)
      : node_(node), record_(record) {}

  // `table_id` identifies the exported table, and `run_id` a run and its repetitions.
  void SetRun(const std::string& table_id, const std::string& run_id);
  // Names the exported namespace, which must be in this pool. The restarts from it then do not
  // count as those of another table. All sequences of the export must be below kSequenceOffsetUnit.
  void set_exported_namespace(std::string name) { exported_namespace_ = std::move(name); }

  // Returns the ranges of the claims for other tables, and of the unfinished restores with a
  // restart, that follow the last drop of all names in `drops`. If this run has stored a claim,
  // each restart without a range will compare its sequences with that claim.
  Task<Result<std::vector<SequenceRange>>> ListOtherRanges(const ShardDrops& drops);
  // The ranges that ListOtherRanges has omitted since their restarts are from the exported
  // namespace, although that has had several tables.
  const std::vector<SequenceRange>& source_name_ranges() const { return source_name_ranges_; }
  // Replaces the claims of this run that were listed or stored. `index` is that of the namespace.
  Task<Status> StoreClaim(SequenceRange range, uint64_t index);
  // Removes those claims.
  Task<Status> ReleaseClaims();

 private:
  std::vector<Mutation> CreateRemovals() const;
  Task<Result<std::vector<SequenceRange>>> ListRestartRanges(const ShardDrops& drops);
  Task<Result<bool>> HasSourceHadOneTable() const;

  const NodeClient& node_;
  const ImportRecord& record_;
  uint64_t table_digest_ = 0;
  uint64_t run_digest_ = 0;
  std::string exported_namespace_;
  std::vector<SequenceRange> source_name_ranges_;
  std::vector<std::string> own_names_;
};

}  // namespace deed
