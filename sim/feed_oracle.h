// The specification of the change feed: the effect of each transaction on each namespace. It shares
// no code with src/feed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "deed/operation_id.h"
#include "format/records.pb.h"
#include "sim/namespace_model.h"

namespace deed::sim {

class FeedOracle {
 public:
  struct Writer {
    OperationId operation_id;  // Canonical.
    int64_t time_ns = 0;       // At which it took effect.
  };
  struct Effect {
    VersionMap removed;
    VersionMap added;
    std::map<std::string, Writer> previous_writers;  // By name, if it has had one.
  };

  // `change` names a namespace. Requires the changes of each record in order; the last one has the
  // receipt.
  void ApplyChange(const pb::Change& change, int64_t time_ns);
  // `change` names a shard.
  void ApplyShardChange(const pb::Change& change);

  // Returns null unless the operation has changed a part of the namespace.
  const Effect* FindEffect(const std::string& namespace_name, const OperationId& id) const;

  // Returns the least wall-clock time of the shard's changes after the position `index`.
  std::optional<uint64_t> FindMinTimeMs(const std::string& shard_name, uint64_t index) const;

 private:
  std::map<std::string, Effect> open_effects_;  // Of the current record, by namespace.
  std::map<std::pair<std::string, OperationId>, Effect> effects_;
  std::map<std::pair<std::string, std::string>, Writer> last_writers_;   // By namespace and name.
  std::map<std::string, std::map<uint64_t, uint64_t>> change_times_ms_;  // By shard and position.
};

}  // namespace deed::sim
