#include "sim/pool_view_oracle.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "format/shard_name.h"

namespace deed::sim {
namespace {

bool ChangesParts(const pb::Change& change) {
  const auto is_visible = [](const pb::Part& part) { return !IsInternalName(part.name()); };
  return !change.is_relocation() && !change.is_move() && change.last_index() != 0 &&
         (std::ranges::any_of(change.added(), is_visible) ||
          std::ranges::any_of(change.removed(), is_visible));
}

}  // namespace

void PoolViewOracle::ApplyShardChange(const pb::Change& change) {
  const std::string& operation_id =
      change.has_receipt() ? change.receipt().operation_id() : change.operation_id();
  if (ChangesParts(change)) {
    Shares& shares = change.try_id() != 0 ? tries_[change.try_id()] : open_records_[operation_id];
    shares[change.namespace_name()] = change.last_index();
    for (const Revisions& revisions : checked_revisions_) {
      CheckShares(shares, revisions);
    }
  }
  if (change.has_receipt()) {
    if (auto record = open_records_.extract(operation_id); record && record.mapped().size() > 1) {
      records_.push_back(std::move(record.mapped()));
    }
  }
}

void PoolViewOracle::CheckRevisions(Revisions revisions) {
  for (const Shares& shares : records_) {
    CheckShares(shares, revisions);
  }
  for (const Shares& shares : std::views::values(tries_)) {
    CheckShares(shares, revisions);
  }
  checked_revisions_.push_back(std::move(revisions));
}

// A share in a shard of another generation than the view's tells nothing.
void PoolViewOracle::CheckShares(const Shares& shares, const Revisions& revisions) {
  std::string including_shard;
  std::string excluding_shard;
  for (const auto& [shard_name, index] : shares) {
    const auto revision = revisions.find(std::string(GetNamespaceOfShard(shard_name)));
    if (revision == revisions.end()) {
      excluding_shard = shard_name;
      continue;
    }
    for (const pb::RevisionToken::Shard& shard : revision->second.shards()) {
      if (shard.id() == GetShardNumber(shard_name)) {
        (index <= shard.position().index() ? including_shard : excluding_shard) = shard_name;
      }
    }
  }
  reporter_.Check(including_shard.empty() || excluding_shard.empty(),
                  "S85: the views of the pool have a transaction in {}, but not in {}",
                  FormatShardName(including_shard), FormatShardName(excluding_shard));
}

}  // namespace deed::sim
