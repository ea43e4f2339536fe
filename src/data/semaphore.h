#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/condition.h"
#include "runtime/task.h"

namespace deed {

// A weighted semaphore that serves the Tasks of one thread in arrival order. It must outlive its
// permits and its waiters.
class Semaphore {
 public:
  // Returns its amount when it is destroyed.
  class Permit {
   public:
    Permit(Semaphore& semaphore, uint64_t amount) : semaphore_(semaphore), amount_(amount) {
      semaphore_.available_ -= amount_;
    }
    Permit(Permit&& other) noexcept
        : semaphore_(other.semaphore_), amount_(std::exchange(other.amount_, 0)) {}
    Permit& operator=(Permit&&) = delete;
    ~Permit() {
      semaphore_.available_ += amount_;
      semaphore_.NotifyFirstRequest();
    }

   private:
    Semaphore& semaphore_;
    uint64_t amount_;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // Returns nullopt if `deadline` passes first. An amount above the capacity takes the capacity.
  Task<std::optional<Permit>> Acquire(uint64_t amount, TimePoint deadline = kNoDeadline) {
    amount = std::min(amount, capacity_);
    Request request(*this);
    while (&requests_.front() != &request || available_ < amount) {
      if (!co_await request.changed.Wait(deadline)) {
        co_return std::nullopt;
      }
    }
    co_return std::optional<Permit>(std::in_place, *this, amount);
  }

 private:
  struct Request : boost::intrusive::list_base_hook<AutoUnlink> {
    explicit Request(Semaphore& owner) : semaphore(owner) { semaphore.requests_.push_back(*this); }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() {
      unlink();
      semaphore.NotifyFirstRequest();
    }

    Semaphore& semaphore;
    Condition changed;
  };

  void NotifyFirstRequest() {
    if (!requests_.empty()) {
      requests_.front().changed.NotifyAll();
    }
  }

  uint64_t capacity_;
  uint64_t available_;
  boost::intrusive::list<Request, VariableTimeSize> requests_;
};

}  // namespace deed
