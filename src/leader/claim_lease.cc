#include "leader/claim_lease.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "format/shards.pb.h"

namespace deed {
namespace {

// The ids of an inherited lease need a second write, so the lease of a busy shard ends about when a
// takeover does. A quiet shard has few such ids, and its lease must last until its next claim.
constexpr uint64_t kMinClaimLeaseMs = 1000;
constexpr uint64_t kMaxClaimLeaseMs = 10'000;
constexpr uint64_t kClaimIntervalsPerLease = 4;
constexpr uint64_t kMinLeaseExtensionMs = 250;
// A request that fails leaves its reservation.
constexpr size_t kMaxReservedIdCount = 65'536;

uint64_t ReadEndTimeMs(const NamespaceState& state) {
  pb::ClaimLease lease;
  if (const PartPointer part = state.FindPart(kClaimLeasePartName)) {
    ParseControlPart(*part, lease);
  }
  return lease.end_time_ms();
}

}  // namespace

ClaimLease::ClaimLease(const NamespaceState& state) : adopted_end_ms_(ReadEndTimeMs(state)) {}

void ClaimLease::SetChain(uint64_t chain_id) {
  if (std::exchange(chain_id_, chain_id) != chain_id) {
    inherited_end_ms_ = std::max(inherited_end_ms_, appended_end_ms_);
  }
}

void ClaimLease::Reserve(const OperationId& id, uint64_t mutation_digest) {
  // No copy of this process grants the id early any more. Claims keep arriving until the release,
  // whose successor would need a fence for every id up to the newest reservation.
  if (is_closed_) {
    return;
  }
  if (reserved_digests_.size() >= kMaxReservedIdCount) {
    inherited_end_ms_ = appended_end_ms_;
    reserved_digests_.clear();
  }
  reserved_digests_.try_emplace(id, mutation_digest);
}

void ClaimLease::CheckReservation(const OperationId& id, uint64_t mutation_digest) {
  const auto entry = reserved_digests_.find(id);
  if (entry != reserved_digests_.end() && entry->second != mutation_digest) {
    inherited_end_ms_ = std::max(inherited_end_ms_, id.GetTimestampMs() + 1);
  }
  DEED_CHECK(inherited_end_ms_ <= appended_end_ms_);
}

bool ClaimLease::Close() {
  is_closed_ = true;
  return appended_end_ms_ > inherited_end_ms_;
}

std::optional<uint64_t> ClaimLease::RecordClaim(uint64_t now_ms, uint64_t effective_position) {
  const uint64_t previous_ms = std::exchange(last_claim_time_ms_, now_ms).value_or(now_ms);
  const uint64_t interval_ms = now_ms - std::min(now_ms, previous_ms);
  const uint64_t end_time_ms =
      now_ms + std::min(kMinClaimLeaseMs + kClaimIntervalsPerLease * interval_ms, kMaxClaimLeaseMs);
  if (chain_id_ == 0 || is_closed_ || effective_position < position_ ||
      end_time_ms < appended_end_ms_ + kMinLeaseExtensionMs) {
    return std::nullopt;
  }
  return end_time_ms;
}

Change ClaimLease::CreateChange(const NamespaceState& state, Change change, uint64_t end_time_ms) {
  change.header.set_is_relocation(true);
  if (PartPointer previous = state.FindPart(kClaimLeasePartName)) {
    change.removed.push_back(std::move(previous));
  }
  pb::ClaimLease lease;
  lease.set_end_time_ms(end_time_ms);
  change.added.push_back(CreateControlPart(kClaimLeasePartName, lease));
  return change;
}

void ClaimLease::RecordRenewal(uint64_t end_time_ms, uint64_t position) {
  previous_end_ms_ = std::exchange(appended_end_ms_, end_time_ms);
  position_ = position;
  DEED_CHECK(appended_end_ms_ > previous_end_ms_);
}

std::optional<Change> ClaimLease::CreateRelease(const NamespaceState& state, Change change) const {
  if (!is_closure_confirmed_ || appended_end_ms_ == inherited_end_ms_) {
    return std::nullopt;
  }
  // A reserved id may have been granted before a restore.
  const uint64_t reserved_end_ms =
      reserved_digests_.empty() ? 0 : reserved_digests_.rbegin()->first.GetTimestampMs() + 1;
  return CreateChange(state, std::move(change), std::max(inherited_end_ms_, reserved_end_ms));
}

}  // namespace deed
