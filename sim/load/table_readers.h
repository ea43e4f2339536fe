#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/load/client.h"

namespace deed::sim::load {

// A database server on each node that follows or lists the shared table through the library. Each
// ends with its node's process.
class TableReaders {
 public:
  TableReaders(const Parameters& parameters, Fleet& fleet, Client& client,
               Measurements& measurements)
      : parameters_(parameters), fleet_(fleet), client_(client), measurements_(measurements) {}

  // No listing starts after `end_time`.
  void Start(TimePoint end_time);

  // Requires that the writes have ended. Adds one sample for each listing, and one for each node
  // and sampled operation: from its acknowledgement to its arrival at that node.
  Task<> Finish();

 private:
  struct SampledOperation {
    double acknowledgement_s = kInfinity;
    std::vector<double> arrival_times_s;  // By node.
  };

  Task<> FollowChanges(SimNode& node, size_t node_index);
  Task<> ListRepeatedly(SimNode& node, size_t node_index, TimePoint end_time);
  Task<> ListAllPages(SimNode& node, size_t sample_index);
  // Returns null unless the operation is sampled.
  SampledOperation* FindOperation(const OperationId& id);
  double GetTimeS() const { return measurements_.ToSeconds(fleet_.runtime().GetTime()); }

  const Parameters& parameters_;
  Fleet& fleet_;
  Client& client_;
  Measurements& measurements_;
  std::map<OperationId, SampledOperation> operations_;
  std::vector<Sample> listings_;
};

}  // namespace deed::sim::load
