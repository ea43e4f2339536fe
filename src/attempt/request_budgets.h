#pragma once

#include <cstddef>

#include "attempt/hedge_limit.h"
#include "attempt/retry_budget.h"

namespace deed {

// Bounds the retries and hedges of one kind of request.
struct RequestBudgets {
  void RecordFirstTransmission(size_t size_bytes) {
    retry_budget.RecordFirstTransmission(size_bytes);
    large_hedge_budget.RecordFirstTransmission(size_bytes);
  }

  RetryBudget retry_budget{8};
  // Separate, so that hedges for latency leave the budget for errors intact.
  RetryBudget early_hedge_budget{5};
  // For large bulk transfers, which a full link can delay before their first progress.
  RetryBudget large_hedge_budget{12, 2};
  HedgeLimit unanswered_hedges{};
};

}  // namespace deed
