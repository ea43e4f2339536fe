#include "fsck/placement_check.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"

namespace deed {

void PlacementCheck::SetState(const NamespaceState& state) {
  const ShardControl control(shard_name_, state);
  maps_ = {control.map()};
  for (const LockTable::Lock& lock : std::views::values(control.locks().locks())) {
    if (lock.intent.has_map()) {
      maps_.push_back(lock.intent.map());
    }
  }
}

void PlacementCheck::CheckPart(const SerializedPart& part) { CheckName(part.name(), parts_); }

void PlacementCheck::CheckShadow(std::string_view name) {
  if (!IsInternalName(name)) {
    CheckName(name, shadows_);
  }
}

void PlacementCheck::CheckName(std::string_view name, Findings& findings) const {
  const auto is_owner = [&](const pb::ShardMap& map) {
    return GetShardOfName(map, GetCurrentGeneration(map), name) == GetShardNumber(shard_name_);
  };
  if (std::ranges::none_of(maps_, is_owner) && findings.count++ == 0) {
    findings.first_name = name;
  }
}

void PlacementCheck::Report(FsckContext& context) const {
  if (parts_.count > 0) {
    context.AddProblem(
        {.kind = FsckProblemKind::kMisplacedPart,
         .message = fmt::format("the shard has {} parts whose names belong to other shards, such "
                                "as this one",
                                parts_.count),
         .namespace_name = shard_name_,
         .part_name = parts_.first_name});
  }
  if (shadows_.count > 0) {
    context.pool.runtime.Count<"fsck.misplaced_shadows">(shadows_.count);
    GetLogger().warn(
        "the catalog of {} has {} removed entries outside the shard's range, such as {}; they need "
        "no repair, since no call sees them and the next split, join or transfer omits them",
        QuoteText(FormatShardName(shard_name_)), shadows_.count, QuoteText(shadows_.first_name));
  }
}

}  // namespace deed
