#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "catalog/namespace_state.h"
#include "deed/operation_id.h"

namespace deed {

// The ids whose claims a leader grants before they are in effect (S109). A takeover may lose those
// claims, so the shard stores a bound on their timestamps first. It tells the later leaders which
// ids need a fence (S110). Clocks only decide how many ids the lease covers.
class ClaimLease {
 public:
  explicit ClaimLease(const NamespaceState& state);

  // Returns true if an earlier leader, or this process before a restore of its memory, may have
  // granted a claim with this timestamp, and lost it.
  bool MayHaveLostClaim(uint64_t id_time_ms) const { return id_time_ms < inherited_end_ms_; }

  // S139. Returns true if only a round with the witness shows that no such claim is lost.
  bool NeedsWitness(uint64_t id_time_ms) const {
    return !MayHaveLostClaim(id_time_ms) && id_time_ms < appended_end_ms_;
  }
  // The lease of another chain of rounds counts as inherited.
  void SetChain(uint64_t chain_id);
  // A reservation lasts from before the round until the id has a receipt, so that each snapshot
  // that has counted the round also has the use of the id.
  void Reserve(const OperationId& id, uint64_t mutation_digest);
  // Follows the round. Another use that is still reserved may have got the id before a restore, so
  // the id then needs a fence.
  void CheckReservation(const OperationId& id, uint64_t mutation_digest);
  void EraseReservation(const OperationId& id) { reserved_digests_.erase(id); }
  // Ends the early grants. Returns true if the term has a lease of its own.
  bool Close();
  // Records that a round has followed Close.
  void ConfirmClosure() { is_closure_confirmed_ = true; }

  // Returns true if a lease that is in effect covers the timestamp. `effective_position` is the
  // log's.
  bool Covers(uint64_t id_time_ms, uint64_t effective_position) const {
    // The witness may not have counted a failed round. Only a segment then stops a restored
    // process.
    const bool is_unwitnessed = id_time_ms >= adopted_end_ms_ && MayHaveLostClaim(id_time_ms);
    return !is_closed_ && !is_unwitnessed &&
           id_time_ms < (effective_position >= position_ ? appended_end_ms_ : previous_end_ms_);
  }

  // Returns the end of a longer lease, if a renewal is due.
  std::optional<uint64_t> RecordClaim(uint64_t now_ms, uint64_t effective_position);
  // Completes the empty `change`. The caller must append it and call RecordRenewal at once.
  static Change CreateChange(const NamespaceState& state, Change change, uint64_t end_time_ms);
  void RecordRenewal(uint64_t end_time_ms, uint64_t position);

  // Completes the empty `change` for a leader that appends it and grants nothing afterwards. It
  // takes effect only after all claims of the term, so their ids need no fence. Returns nullopt if
  // the term has no lease of its own, or has not confirmed its closure.
  std::optional<Change> CreateRelease(const NamespaceState& state, Change change) const;

 private:
  const uint64_t adopted_end_ms_;
  uint64_t inherited_end_ms_ = adopted_end_ms_;
  uint64_t appended_end_ms_ = inherited_end_ms_;
  uint64_t position_ = 0;                         // At which `appended_end_ms_` is in effect.
  uint64_t previous_end_ms_ = inherited_end_ms_;  // Is in effect.
  std::optional<uint64_t> last_claim_time_ms_;
  uint64_t chain_id_ = 0;
  std::map<OperationId, uint64_t> reserved_digests_;
  bool is_closed_ = false;
  bool is_closure_confirmed_ = false;
};

}  // namespace deed
