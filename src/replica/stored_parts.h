#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "replica/shard_replica.h"
#include "runtime/task.h"

namespace deed {

// Looks up single names in the sections that a summary covers (S38).
class StoredParts {
 public:
  using PartsByName = std::map<std::string, PartPointer>;

  StoredParts(PoolAccess& pool, SummarizedTerm term) : pool_(pool), term_(std::move(term)) {}

  // Must succeed before the first FindParts.
  Task<Status> ReadIndexes(TimePoint deadline);

  // Returns an entry for each of `names`, which is null for one that the sections leave unbound.
  // Fails with kTooLarge if it would need many sections.
  Task<Result<PartsByName>> FindParts(std::set<std::string> names, TimePoint deadline) const;

 private:
  PoolAccess& pool_;
  const SummarizedTerm term_;
  std::vector<pb::NameIndex> indexes_;
};

}  // namespace deed
