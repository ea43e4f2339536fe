#pragma once

#include <cstddef>

#include "flow/flow_tuning.h"

namespace deed {

// The one budget of a node for its hedges and early retries. Only answered requests pay into it, so
// a slow or stalled store gets few further requests and bytes.
class RedundancyBudget {
 public:
  explicit RedundancyBudget(const FlowTuning& tuning) : tuning_(tuning) {}

  // For a request that the store has answered.
  void RecordAnswer(size_t size_bytes);

  // Returns true if one more copy of a request may be sent. The last copy may overdraw the bytes,
  // so that small ones do not starve a large one.
  bool TrySpend(size_t size_bytes);

 private:
  const FlowTuning& tuning_;
  double balance_bytes_ = static_cast<double>(tuning_.max_balance_bytes) / 2;
  double spent_request_count_ = 0;
};

}  // namespace deed
