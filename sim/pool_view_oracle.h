// The specification of the views of many namespaces (S85). It shares no code with src/node.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "format/records.pb.h"
#include "format/token.pb.h"
#include "sim/reporter.h"

namespace deed::sim {

class PoolViewOracle {
 public:
  using Revisions = std::map<std::string, pb::RevisionToken>;  // By namespace.

  explicit PoolViewOracle(Reporter& reporter) : reporter_(reporter) {}

  // Requires each change of each shard, in order.
  void ApplyShardChange(const pb::Change& change);

  // Checks that the views of all namespaces contain each transaction whole or not at all. That
  // includes the shares that shards apply later.
  void CheckRevisions(Revisions revisions);

 private:
  // The position of each shard that a transaction has changed, by shard name.
  using Shares = std::map<std::string, uint64_t>;

  void CheckShares(const Shares& shares, const Revisions& revisions);

  Reporter& reporter_;
  std::map<uint64_t, Shares> tries_;            // By try id.
  std::map<std::string, Shares> open_records_;  // By operation id, until the receipt.
  std::vector<Shares> records_;
  std::vector<Revisions> checked_revisions_;
};

}  // namespace deed::sim
