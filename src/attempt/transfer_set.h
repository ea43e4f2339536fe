#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "attempt/pool_access.h"
#include "attempt/requests.h"
#include "attempt/store_controller.h"
#include "runtime/transfer_progress.h"
#include "store/object_store.h"

namespace deed {

// The copies of one request that are in flight. A copy that makes progress is neither duplicated
// nor timed out, because on a full link either would only send its bytes again.
class TransferSet {
 public:
  // `size_bytes` bounds the body of the request or of its reply.
  TransferSet(PoolAccess& pool, TrafficClass traffic_class, size_t size_bytes)
      : pool_(pool),
        is_bulk_(traffic_class == TrafficClass::kBulk),
        is_large_(IsLargeTransfer(size_bytes)) {}

  // Returns the progress of one more copy, which counts while the result exists.
  std::shared_ptr<TransferProgress> AddCopy() {
    auto progress = std::make_shared<TransferProgress>(pool_.runtime.GetTime(), kInactivityTimeout);
    std::erase_if(copies_, [](const auto& copy) { return copy.expired(); });
    copies_.push_back(progress);
    if (is_bulk_ && is_large_) {
      pool_.controller->AddLargeTransfer(progress);
    }
    return progress;
  }

  // Returns the time until which some copy counts as making progress. It rises with more progress.
  TimePoint GetStallTime(Duration reply_delay) const {
    TimePoint stall_time = TimePoint::min();
    for (const std::weak_ptr<TransferProgress>& copy : copies_) {
      // The acknowledgement of a small request must not delay the hedge for a lost reply.
      if (const auto progress = copy.lock(); progress != nullptr && progress->byte_count() > 0 &&
                                             (is_bulk_ || is_large_ || progress->is_mid_body())) {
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
    return is_bulk_ && is_large_ && pool_.controller->IsLargeTransferActive();
  }

 private:
  PoolAccess& pool_;
  const bool is_bulk_;
  const bool is_large_;
  std::vector<std::weak_ptr<TransferProgress>> copies_;
};

}  // namespace deed
