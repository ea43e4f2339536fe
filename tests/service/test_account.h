#pragma once

#include <cstdint>
#include <memory>

#include "runtime/memory_budget.h"

namespace deed {

// Returns an account of a new budget that belongs to the calling thread.
inline std::shared_ptr<MemoryAccount> CreateAccount(uint64_t limit_bytes) {
  return std::make_shared<MemoryAccount>(
      std::make_shared<MemoryBudget>(limit_bytes, std::make_shared<RuntimeHandle>()));
}

}  // namespace deed
