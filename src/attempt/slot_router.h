#pragma once

#include <functional>
#include <string>
#include <vector>

#include "attempt/attempt.h"
#include "runtime/task.h"

namespace deed {

// Makes each slot of a zonal log look like one write-once key (S50). The functions of this layer
// call it, and src/zonal implements it with the same functions on each bucket.
class SlotRouter {
 public:
  virtual ~SlotRouter() = default;

  // Both replace the function of the same name for a key that IsZonalSlotKey accepts.
  virtual Task<AttemptOutcome> ResolveAttempt(Attempt attempt, TimePoint deadline) = 0;
  virtual Task<Result<GetReply>> ReadVerified(GetRequest request,
                                              std::function<Status(const GetReply&)> verify,
                                              TimePoint deadline) = 0;

  // Deletes the zonal copies of those `keys` that have some.
  virtual Task<Status> DeleteCopies(const std::vector<std::string>& keys, TimePoint deadline) = 0;

  // The pages of the zonal buckets follow the last page of the standard bucket, in no order.
  // GetFirstToken returns an empty string if there are none.
  virtual Task<Result<std::string>> GetFirstToken(std::string prefix, TimePoint deadline) = 0;
  virtual bool IsOwnToken(const std::string& continuation_token) const = 0;
  virtual Task<Result<ListReply>> ListPage(ListRequest request, TimePoint deadline) = 0;
};

}  // namespace deed
