// Operation ids for S3 requests, which have none of their own.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "deed/transaction.h"
#include "s3_server/s3_backend.h"

namespace deed {

// The time that a retry is assumed to be signed after the first try, at most, while the namespace
// is in service. A retry is answered only if the receipts reach back this far.
inline constexpr uint64_t kRetryWindowMs = uint64_t{10} * 60 * 1000;

// One try of an SDK call. All tries of the call have the same `key`.
struct Invocation {
  // Returns nullopt unless `request` has an amz-sdk-invocation-id header and a signing time.
  static std::optional<Invocation> Find(const S3Request& request);

  // Gives `transaction` an id that is the same operation in every try. A call moves to the next
  // `generation` when its operation was refused for a reason that a retry can overcome.
  void SetOperationId(uint32_t generation, Transaction& transaction) const;

  std::string key;
  uint64_t signing_time_ms = 0;
  std::optional<uint32_t> try_number;  // Starts at 1. Unset if the SDK does not state it.
};

}  // namespace deed
