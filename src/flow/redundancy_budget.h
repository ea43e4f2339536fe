#pragma once

#include <cstddef>

#include "flow/flow_tuning.h"

namespace deed {

// The one budget of a node for its hedges and retries. Only answered requests pay into it, so a
// slow or stalled store gets few further requests and bytes.
class RedundancyBudget {
 public:
  // In ascending precedence: each may still spend what the earlier ones have to leave.
  enum class Purpose {
    kHedge,           // The request is slow or has failed, and will become overdue without a copy.
    kOverdueBulk,     // The request has probably been lost, or is a segment that has failed.
    kOverdueControl,  // The same, so that a stalled prefix of blobs cannot block the log.
  };

  explicit RedundancyBudget(const FlowTuning& tuning) : tuning_(tuning) {}

  // For a request that the store has answered.
  void RecordAnswer(size_t size_bytes);

  // Returns true if one more copy of a request may be sent. The last copy may overdraw the budget,
  // so that small ones do not starve a large one.
  bool TrySpend(TimePoint now, Purpose purpose, size_t size_bytes);
  // Returns the cost of `copy_count` overdue copies.
  void Refund(int copy_count, size_t size_bytes);

 private:
  // An outage pays no bytes in, so an overdue copy pays for its size in requests.
  double GetOverdueCost(size_t size_bytes) const;

  const FlowTuning& tuning_;
  double balance_bytes_ = static_cast<double>(tuning_.max_balance_bytes) / 2;
  double spent_request_count_ = 0;
  TimePoint update_time_;
};

}  // namespace deed
