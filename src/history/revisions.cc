#include "history/revisions.h"

#include <fmt/core.h>

#include <functional>

#include "base/names.h"

namespace deed::history {
namespace {

template <typename Parts>
uint64_t SumHashes(const Parts& parts) {
  uint64_t sum = 0;
  for (const auto& part : parts) {
    sum += std::hash<std::string>()(part.name + '\0' + part.version);
  }
  return sum;
}

}  // namespace

void RevisionGraph::AddListing(const Listing& listing) {
  if (!listing.revision.empty() && listing.prefix.empty() && listing.start_after.empty() &&
      !listing.is_truncated) {
    SetTable({listing.namespace_name, listing.revision}, SumHashes(listing.parts));
  }
}

void RevisionGraph::AddChanges(const Changes& changes) {
  Edge edge{changes.revision};
  for (const ChangeEntry& entry : changes.entries) {
    const uint64_t digest = SumHashes(entry.added) - SumHashes(entry.removed);
    edge.digest_change += digest;
    const Key key(changes.namespace_name, entry.operation_id.ToString());
    if (entry_digests_.try_emplace(key, digest).first->second != digest) {
      mismatches_.push_back(fmt::format("the feed of {} has different entries for operation {}",
                                        QuoteText(key.first), key.second));
    }
  }
  edges_[Key(changes.namespace_name, changes.after)].push_back(std::move(edge));
}

std::vector<std::string> RevisionGraph::FindMismatches() {
  while (!unvisited_revisions_.empty()) {
    const Key revision = std::move(unvisited_revisions_.back());
    unvisited_revisions_.pop_back();
    const uint64_t digest = table_digests_.at(revision);
    for (const Edge& edge : edges_[revision]) {
      SetTable({revision.first, edge.revision}, digest + edge.digest_change);
    }
  }
  return std::move(mismatches_);
}

void RevisionGraph::SetTable(const Key& revision, uint64_t digest) {
  const auto [entry, is_new] = table_digests_.try_emplace(revision, digest);
  if (is_new) {
    unvisited_revisions_.push_back(revision);
  } else if (entry->second != digest) {
    mismatches_.push_back(
        fmt::format("the listings and the feed of {} give different parts for revision {}",
                    QuoteText(revision.first), QuoteText(revision.second)));
  }
}

}  // namespace deed::history
