#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "attempt/pool_access.h"
#include "attempt/request_budgets.h"
#include "attempt/store_controller.h"
#include "runtime/transfer_progress.h"
#include "store/object_store.h"

namespace deed {

// The copies of one request that are in flight. A copy that makes progress is neither duplicated
// nor timed out, because on a full link either would only send its bytes again.
class TransferSet {
 public:
  // `size_bytes` bounds the body of the request or of its reply. `is_batched` is true for one of
  // many concurrent requests, which can fill the link together although each is small.
  TransferSet(PoolAccess& pool, TrafficClass traffic_class, size_t size_bytes,
              bool is_batched = false)
      : pool_(pool),
        size_bytes_(size_bytes),
        is_small_control_(traffic_class != TrafficClass::kBulk && size_bytes <= kMaxSmallBytes),
        tracks_progress_(!is_small_control_ || is_batched),
        is_large_bulk_(traffic_class == TrafficClass::kBulk && size_bytes > kMaxSmallBytes) {}

  // Prepares one more copy, and returns its deadline. It counts while the request exists.
  template <typename Request>
  TimePoint AddCopy(Request& request, TimePoint deadline) {
    const TimePoint now = pool_.runtime.GetTime();
    if (!tracks_progress_) {
      return std::min(deadline, now + GetRequestTimeout(size_bytes_));
    }
    request.progress = std::make_shared<TransferProgress>(now, GetRequestTimeout(size_bytes_));
    std::erase_if(copies_, [](const auto& copy) { return copy.expired(); });
    copies_.push_back(request.progress);
    if (is_large_bulk_) {
      pool_.controller->AddLargeTransfer(request.progress);
    }
    return deadline;
  }

  // Returns the time until which some copy counts as making progress. It rises with more progress.
  TimePoint GetStallTime(Duration reply_delay) const {
    TimePoint stall_time = TimePoint::min();
    for (const std::weak_ptr<TransferProgress>& copy : copies_) {
      // The acknowledgement of a small request must not delay the hedge for a lost reply.
      if (const auto progress = copy.lock(); progress != nullptr && progress->byte_count() > 0 &&
                                             (!is_small_control_ || progress->is_mid_body())) {
        stall_time = std::max(stall_time, progress->GetStallTime(reply_delay));
      }
    }
    return stall_time;
  }

  // Returns true if the body of some copy is still in transit.
  bool IsTransferring() const {
    return std::ranges::any_of(copies_, [](const std::weak_ptr<TransferProgress>& copy) {
      const auto progress = copy.lock();
      return progress != nullptr && progress->is_mid_body();
    });
  }

  // Returns true if a copy without any progress may be waiting behind other transfers.
  bool MayWaitForLink() const {
    return is_large_bulk_ && pool_.controller->IsLargeTransferActive();
  }

  RetryBudget& SelectHedgeBudget(RequestPolicy& policy) const {
    return is_large_bulk_ ? policy.budgets->large_hedge_budget : policy.budgets->retry_budget;
  }

 private:
  static constexpr size_t kMaxSmallBytes = size_t{256} << 10;

  PoolAccess& pool_;
  const size_t size_bytes_;
  const bool is_small_control_;
  const bool tracks_progress_;
  const bool is_large_bulk_;
  std::vector<std::weak_ptr<TransferProgress>> copies_;
};

}  // namespace deed
