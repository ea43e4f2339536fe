// Recognition of a repeated write that has no invocation id in common with its first try.
//
// Such a write binds a marker in the same transaction: a part without files, in the bucket's marker
// namespace, whose name is a digest of the request. So any gateway that finds the write's effect
// also finds its marker, even after the object was replaced or deleted.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "deed/transaction.h"
#include "gateway/pool_client.h"

namespace deed {

// A marker is kept for at least this long.
inline constexpr std::chrono::milliseconds kMarkerLifetime = std::chrono::hours(1);

enum class MarkerLifetime : uint8_t {
  kDefault,
  kReceiptRetention,  // The marker is also kept until the receipt of its write has expired.
};

class WriteMarker {
 public:
  // `fields` must be equal in all tries of the write.
  WriteMarker(const PoolClient& client, std::string bucket, const std::vector<std::string>& fields,
              MarkerLifetime lifetime = MarkerLifetime::kDefault);

  // Appends the mutation that binds the marker.
  Status AppendTo(std::vector<Mutation>& mutations) const;

  // Binds the marker in a transaction of its own.
  Task<Status> Bind() const;

  Task<Result<bool>> IsBound() const;

  // Returns true if a write has bound the marker within kMarkerLifetime.
  Task<Result<bool>> IsRecent() const;

  // Returns false if a write has bound the marker at or after `time_ms`. Otherwise appends
  // mutations without an effect, which are refused if a write binds it before they commit.
  Task<Result<bool>> RequireNoBindingSince(uint64_t time_ms,
                                           std::vector<Mutation>& mutations) const;

  // Returns the outcome of the last write that bound the marker, if the marker exists.
  Task<Result<std::optional<Outcome>>> FindOutcome() const;

 private:
  const PoolClient& client_;
  std::string bucket_;
  std::string name_;
};

// Commits `mutations`, the last of which is the Put or the Clone of an object. A conditional write
// without a unique invocation id is not reported as refused if it may be the retry of one that
// committed; the result is then a transient error.
Task<Result<Outcome>> CommitObjectWrite(PoolClient client, std::vector<Mutation> mutations);

// The answer to a failed condition if an identical write may be an earlier try.
Status MakeIdenticalWriteError();

// Removes the markers that exist now, after `lifetime` has passed on the monotonic clock, unless
// they are bound again meanwhile. So one wall clock that is ahead removes no marker early.
Task<Status> ExpireMarkers(const PoolClient& client, Duration lifetime);

}  // namespace deed
