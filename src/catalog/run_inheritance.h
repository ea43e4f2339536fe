// How a split, a join or a transfer passes catalog runs to the new shards by reference (S116,
// S152), and what the old shards keep for the listings of their earlier positions (S117).
#pragma once

#include <optional>
#include <vector>

#include "catalog/part_table.h"
#include "format/change.h"
#include "format/shards.pb.h"

namespace deed {

// Inclusive. It is empty if `first` exceeds `last`.
struct HashRange {
  uint32_t first = 0;
  uint32_t last = UINT32_MAX;
};

// Returns the hashes of the names that a shard may have in the current generation of `map`.
HashRange GetHashRange(const pb::ShardMap& map, uint32_t shard_number);

// Returns the runs and the shadows of the visible names of `table`, and its attached drops.
pb::RunSet GetVisibleRuns(const PartTable& table);

// Returns a table with only these runs, shadows and drops, which must be valid.
PartTable LoadRunSet(const pb::RunSet& runs);

// Adds the share of the shard with `target` to `inherited`. `runs` are from the one with `source`,
// and neither their dropped parts nor their entries outside that range reach a target.
void InheritRuns(const pb::RunSet& runs, HashRange source, HashRange target,
                 std::string_view delimiter, pb::RunSet& inherited);

// Returns true if a run leaves `table` or arrives there when `intent` is applied.
bool ReplacesRuns(const PartTable& table, const pb::Intent& intent);

// Lets the resolution of `intent`, a committed split, join or transfer, replace the visible runs of
// `table` by the inherited ones. It detaches the pending drops, whose resident parts the resolution
// must have purged. `last` is its last change, and follows the one that reaches `position`.
void PlanInheritance(const PartTable& table, const pb::Intent& intent, uint64_t position,
                     Change& last);

struct FormerTables {
  std::vector<PartTable> tables = {};
  bool has_expired = false;  // One of them is no longer retained.
};

// Returns the stored parts that have left the shard after the version index `index`.
FormerTables LoadFormerTables(const PartTable& table, uint64_t index);

// A stored part that has left its namespace, as it was then.
struct TransferredPart {
  PartPointer part;
  pb::Transfer transfer;
};

// S154. Returns nullopt unless the former runs of a transfer have that version.
std::optional<TransferredPart> FindTransferredPart(const PartTable& table, std::string_view name,
                                                   std::string_view version, BlockSet& blocks);

// Returns the oldest former runs that are still retained.
std::optional<pb::FormerRuns> FindOldestFormerRuns(const PartTable& table);
bool HasFormerRuns(const PartTable& table);
// Returns the control parts of all former runs that are still retained.
std::vector<PartPointer> ListFormerRunParts(const PartTable& table);

// Lets `change` release those runs. Requires that there are some.
void PlanFormerRunsExpiry(const PartTable& table, Change& change);

}  // namespace deed
