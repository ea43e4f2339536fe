#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "data/semaphore.h"
#include "routing/routing_tuning.h"

namespace deed {

// Bounds the manifest bytes that the resolves of a node have in flight. It must outlive its
// reservations. See journal/resolve-memory.md.
class ResolveBudget {
 public:
  // The memory of one resolve. It starts, without a wait, with an allowance that shrinks as the
  // number of concurrent resolves grows.
  class Reservation {
   public:
    explicit Reservation(ResolveBudget& budget)
        : budget_(budget),
          allowance_bytes_(budget.free_allowance_bytes_ / kAllowanceDivisor),
          size_bytes_(std::max(allowance_bytes_, budget.min_allowance_bytes_)) {
      budget_.free_allowance_bytes_ -= allowance_bytes_;
    }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { budget_.free_allowance_bytes_ += allowance_bytes_; }

    uint64_t size_bytes() const { return size_bytes_; }

    // Waits, in arrival order, until the reservation covers `size_bytes`. A size above the whole
    // budget is admitted alone. After an error, the reservation can only be destroyed.
    Task<Status> GrowTo(uint64_t size_bytes, TimePoint deadline) {
      if (size_bytes <= size_bytes_) {
        co_return Status();
      }
      permit_.reset();  // Holding it during the wait could deadlock.
      budget_.free_allowance_bytes_ += std::exchange(allowance_bytes_, 0);
      std::optional<Semaphore::Permit> permit =
          co_await budget_.large_manifests_.Acquire(size_bytes, deadline);
      if (!permit) {
        co_return MakeError(StatusCode::kOverloaded,
                            "timeout while a resolve waited for {} bytes of memory", size_bytes);
      }
      permit_.emplace(*std::move(permit));
      size_bytes_ = size_bytes;
      co_return Status();
    }

   private:
    ResolveBudget& budget_;
    uint64_t allowance_bytes_;
    uint64_t size_bytes_;
    std::optional<Semaphore::Permit> permit_;
  };

  explicit ResolveBudget(const RoutingTuning& tuning)
      : min_allowance_bytes_(tuning.max_small_part_bytes),
        free_allowance_bytes_(tuning.resolve_budget_bytes),
        large_manifests_(tuning.resolve_budget_bytes) {}

 private:
  static constexpr uint64_t kAllowanceDivisor = 256;

  const uint64_t min_allowance_bytes_;
  uint64_t free_allowance_bytes_;
  Semaphore large_manifests_;
};

}  // namespace deed
