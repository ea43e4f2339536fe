// The specification of views in one shard (S65). It shares no code with src/leader.
#pragma once

#include <map>
#include <set>
#include <string>

#include "sim/namespace_model.h"
#include "sim/reporter.h"

namespace deed::sim {

class ViewOracle {
 public:
  explicit ViewOracle(Reporter& reporter) : reporter_(reporter) {}

  // Promise 4: checks that `shard` references each version that one of its views contains. Call it
  // after each change.
  void CheckShard(const std::string& shard_name, const NamespaceModel& shard);

  // `count` is 1 for a part that a record adds, and -1 for one that it removes.
  void CountReference(const std::string& shard_name, const pb::Part& part, int64_t count);

 private:
  Reporter& reporter_;
  // By namespace and version, in all shards.
  std::map<std::pair<std::string, std::string>, int64_t> reference_counts_;
  // The contents of each view, by the names of its shard and of its internal part.
  std::map<std::string, std::map<std::string, VersionMap>> contents_;
};

// Returns the versions that are bound, dropped or retained in `shard`.
std::set<std::string> GetReferencedVersions(const NamespaceModel& shard);

// Returns true if `shard` has a view or a retained part.
bool HasViewParts(const NamespaceModel& shard);

}  // namespace deed::sim
