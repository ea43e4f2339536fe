#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "leader/log_session.h"

namespace deed {

// The part of a log that must be proven before a reply is sent (S5). The wait is apart from the
// execution, so that a caller can free the request and serialize the reply while both are in the
// CPU's cache.
struct RequiredProof {
  // `reply` is the outcome of an operation in `home`, and was obtained since the last suspension.
  static RequiredProof ForOutcome(const SessionPointer& session, const ShardLeader& home,
                                  const pb::Reply& reply, TimePoint deadline) {
    const pb::Receipt& receipt = reply.receipt();
    const bool is_in_open_batch = receipt.has_slot() && receipt.slot().attempt_id().empty();
    return {session, session->GetOutcomePosition(home, reply), deadline,
            is_in_open_batch ? session->open_attempt_id() : nullptr};
  }

  bool IsNeeded() const { return session != nullptr; }

  // After an error, the reply must be discarded.
  Task<Status> Wait() const {
    return resolution ? WaitWithResolution(*resolution) : WaitForPosition();
  }

  // After a successful Wait, sets the attempt id that the reply lacks if its batch was still open.
  void AddAttemptId(pb::Reply& reply) const {
    if (attempt_id != nullptr) {
      reply.mutable_receipt()->mutable_slot()->set_attempt_id(*attempt_id);
    }
  }

  SessionPointer session;
  uint64_t position = 0;
  TimePoint deadline;
  std::shared_ptr<const std::string> attempt_id;
  // For a transaction across shards: is set once all of them have applied it (S47).
  std::optional<Future<Status>> resolution = std::nullopt;

 private:
  Task<Status> WaitForPosition() const {
    return session->writer().WaitUntilEffective(position, deadline,
                                                LogWriter::RejectionPolicy::kReturnError);
  }

  Task<Status> WaitWithResolution(Future<Status> result) const {
    DEED_CO_RETURN_IF_ERROR(co_await WaitForPosition());
    if (!co_await result.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout while the shards of the transaction apply it");
    }
    // The transaction is decided, so no error of a shard is its outcome.
    co_return result.Get().ok()
        ? Status()
        : MakeError(StatusCode::kUnavailable, "a shard has not applied the transaction yet: {}",
                    result.Get().message());
  }
};

}  // namespace deed
