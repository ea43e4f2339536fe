#include "extensions/duckdb/barrier_listing.h"

#include <utility>
#include <vector>

namespace duckdb::deedstore {
namespace {

constexpr char kBarrierPartName[] = "barrier";  // It exists only within the transaction.

// Returns false if the feed does not give the order of the changes.
bool AdvanceToBarrier(Pool& pool, const std::string& namespace_name,
                      const deed::OperationId& barrier_id, PartListing& listing) {
  std::map<std::string, deed::PartInfo> parts;
  for (deed::PartInfo& part : std::exchange(listing.parts, {})) {
    parts[part.name] = part;
  }
  deed::ChangeRequest request{.namespace_name = namespace_name,
                              .after = listing.revision,
                              .timeout = pool.timeout(),
                              .include_attributes = true};
  while (true) {
    const auto page = pool.node().ReadChanges(request);
    if (!page.ok() || page->changes.empty() || !page->is_in_commit_order) {
      return false;
    }
    for (const deed::ChangeEntry& change : page->changes) {
      if (change.operation_id == barrier_id) {
        for (auto& [name, part] : parts) {
          listing.parts.push_back(std::move(part));
        }
        return true;
      }
      for (const deed::RemovedPart& part : change.removed) {
        parts.erase(part.name);
      }
      for (const deed::PartInfo& part : change.added) {
        parts[part.name] = part;
      }
    }
    request.after = page->revision;
  }
}

}  // namespace

std::optional<std::map<std::string, PartListing>> ListPartsAtBarrier(
    Pool& pool, const std::map<std::string, std::string>& identity_part_names) {
  std::map<std::string, PartListing> listings;
  std::vector<deed::Mutation> mutations;
  for (const auto& [namespace_name, part_name] : identity_part_names) {
    listings[namespace_name] = pool.ListParts(namespace_name, /*include_attributes=*/true);
    mutations.emplace_back(deed::Rename{namespace_name, part_name, kBarrierPartName});
    mutations.emplace_back(deed::Rename{namespace_name, kBarrierPartName, part_name});
  }
  const auto outcome = pool.Commit(std::move(mutations));
  if (!outcome.ok() || outcome->kind != deed::OutcomeKind::kCommitted) {
    return std::nullopt;
  }
  for (auto& [namespace_name, listing] : listings) {
    if (!AdvanceToBarrier(pool, namespace_name, outcome->operation_id, listing)) {
      return std::nullopt;
    }
  }
  return listings;
}

}  // namespace duckdb::deedstore
