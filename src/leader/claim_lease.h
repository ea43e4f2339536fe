#pragma once

#include <cstdint>
#include <optional>

#include "catalog/namespace_state.h"

namespace deed {

// The ids whose claims a leader grants before they are in effect (S109). A takeover may lose those
// claims, so the shard stores a bound on their timestamps first. It tells the later leaders which
// ids need a fence (S110). Clocks only decide how many ids the lease covers.
class ClaimLease {
 public:
  explicit ClaimLease(const NamespaceState& state);

  // Returns true if an earlier leader may have granted a claim with this timestamp, and lost it.
  bool MayHaveLostClaim(uint64_t id_time_ms) const { return id_time_ms < inherited_end_ms_; }

  // Returns true if a lease that is in effect covers the timestamp. `effective_position` is the
  // log's.
  bool Covers(uint64_t id_time_ms, uint64_t effective_position) const {
    return id_time_ms < (effective_position >= position_ ? appended_end_ms_ : previous_end_ms_);
  }

  // Returns the end of a longer lease, if a renewal is due.
  std::optional<uint64_t> RecordClaim(uint64_t now_ms, uint64_t effective_position);
  // Completes the empty `change`. The caller must append it and call RecordRenewal at once.
  static Change CreateChange(const NamespaceState& state, Change change, uint64_t end_time_ms);
  void RecordRenewal(uint64_t end_time_ms, uint64_t position);

  // Completes the empty `change` for a leader that appends it and grants nothing afterwards. It
  // takes effect only after all claims of the term, so their ids need no fence. Returns nullopt if
  // the term has had no renewal.
  std::optional<Change> CreateRelease(const NamespaceState& state, Change change) const;

 private:
  const uint64_t inherited_end_ms_;
  uint64_t appended_end_ms_ = inherited_end_ms_;
  uint64_t position_ = 0;                         // At which `appended_end_ms_` is in effect.
  uint64_t previous_end_ms_ = inherited_end_ms_;  // Is in effect.
  std::optional<uint64_t> last_claim_time_ms_;
};

}  // namespace deed
