// Operation ids for S3 requests, which have none of their own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "deed/transaction.h"
#include "s3_server/s3_backend.h"

namespace deed {

// A retry finds the receipt of any earlier try within the pool's receipt retention. If there is
// none, it is executed only if the receipts reach back at least this far.
inline constexpr uint64_t kRetryWindowMs = uint64_t{10} * 60 * 1000;

// The tries of a call move to the next generation when its operation was refused for a reason that
// a retry can overcome.
inline constexpr uint32_t kMaxGenerationCount = 8;

// It identifies the call of a PutObject or a CopyObject. Clients that cannot set other headers can
// set metadata.
inline constexpr std::string_view kCallIdHeader = "x-amz-meta-deed-call-id";

// One try of an SDK call that writes. All tries of the call have the same `key`.
struct Invocation {
  // Returns nullopt for a read, and unless `request` has kCallIdHeader, or an amz-sdk-invocation-id
  // header and a signing time.
  static std::optional<Invocation> Find(const S3Request& request);

  bool MayBeRetry() const { return try_number != 1 || !has_verified_try_number; }

  // Returns an id that is the same operation in every try.
  OperationId DeriveOperationId(uint32_t generation) const;

  // Returns the time back to which the receipts must reach for this try to be executed.
  uint64_t GetMinTryTimeMs() const;

  // Returns true if any try of any generation could have derived `id`.
  bool HasOperationId(const OperationId& id) const;

  std::string key;
  uint64_t signing_time_ms = 0;
  std::optional<uint32_t> try_number;          // Starts at 1. Unset if the SDK does not state it.
  std::optional<uint64_t> start_time_ms = {};  // From RetryTable::RecordTry.
  // False if the client may state `try_number` 1 in a retry too.
  bool has_verified_try_number = true;
  // True if calls of other processes may have the same `key`, because the SDK draws its ids from a
  // generator that fork() copies. A receipt then does not prove that this call was executed.
  bool may_collide = false;
  uint64_t retry_window_ms = kRetryWindowMs;  // Applies unless `try_number` is 1.
  // `key` omits it, because each namespace has its own receipts.
  std::string bucket = {};
};

// When the calls that have needed a retry began. A request does not state that, and a client may
// retry for much longer than kRetryWindowMs, for example while this node is cut off. Thread-safe.
class RetryTable {
 public:
  // The table forgets its oldest call beyond `max_call_count`.
  explicit RetryTable(size_t max_call_count = 65'536) : max_call_count_(max_call_count) {}

  // Returns the earliest time at which any try of the call may have been signed.
  uint64_t RecordTry(const Invocation& invocation);
  // Returns the recorded start of the call, and records nothing.
  std::optional<uint64_t> FindStartTimeMs(const Invocation& invocation);

 private:
  const size_t max_call_count_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, uint64_t> start_times_ms_;  // By a digest of the call.
  std::deque<uint64_t> insertion_order_;
};

}  // namespace deed
