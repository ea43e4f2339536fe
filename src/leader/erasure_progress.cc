#include "leader/erasure_progress.h"

#include <algorithm>
#include <ranges>

#include "catalog/erasure_state.h"
#include "catalog/internal_parts.h"
#include "catalog/view_parts.h"
#include "leader/shard_leader.h"

namespace deed {
namespace {

bool HasOnlyLiveParts(const ShardLeader& shard) {
  const PartTable& table = shard.state().part_table();
  return !shard.HasTries() && !table.has_drops() && !HasRetainedContent(table);
}

// The parts of a split, a join or a transfer keep their spans as they are, so their epochs are
// unknown.
bool MovesParts(const Change& change) {
  const auto is_move_intent = [](const PartPointer& part) {
    pb::Intent intent;
    if (part->name().starts_with(kIntentPrefix)) {
      ParseControlPart(*part, intent);
    }
    return intent.has_map() || intent.has_transfer();
  };
  return change.header.is_move() || change.header.is_transfer() ||
         (change.header.is_relocation() && std::ranges::any_of(change.added, is_move_intent));
}

uint64_t GetAddedErasedEpoch(const ErasureState& state, const Change& change) {
  uint64_t epoch = kUnboundedEpoch;
  for (const PartPointer& part : change.added) {
    if (!change.header.is_relocation() || part->name().starts_with(kStagedPrefix)) {
      epoch = std::min(epoch, GetIncomingErasedEpoch(*part));
    } else if (!IsControlName(part->name())) {
      epoch = std::min(epoch, GetCurrentErasedEpoch(state, *part));
    }
  }
  // A flush may have captured a part long before its record, and that part may be removed.
  const pb::CatalogEdit& edit = change.header.catalog_edit();
  for (int index = 0; edit.evicts_parts() && index < edit.added_runs_size(); ++index) {
    epoch = std::min(epoch, GetObjectErasedEpoch(edit.added_runs(index).copies(0).object_id()));
  }
  return epoch;
}

}  // namespace

uint64_t GetErasedEpoch(const ShardLeader& shard) {
  const NamespaceState& state = shard.state();
  if (const std::optional<ErasureState>& erasure = state.part_table().erasure()) {
    return erasure->erased_epoch;
  }
  // The shard is new, or from before format version 4.
  return state.last_index() == 0 && state.part_table().map().empty() ? kUnboundedEpoch : 0;
}

void ErasureProgress::Start(TimePoint now, Duration period) {
  period_ = period;
  rewrite_time_ = now + period;
}

void ErasureProgress::RecordAdoption(const ShardLeader& shard, uint64_t min_epoch) {
  const uint64_t epoch = GetErasedEpoch(shard);
  CountTerm(epoch, min_epoch);
  if (!HasOnlyLiveParts(shard)) {  // The next checkpoint will have removed manifests.
    repacked_epoch_ = std::min(repacked_epoch_, epoch);
    rewritten_epoch_ = std::min(rewritten_epoch_, epoch);
  }
}

void ErasureProgress::PrepareChange(ShardLeader& shard, uint64_t min_epoch, RetentionClock& clock,
                                    Change& change) {
  if (change.header.has_erasure()) {  // The result of a scan.
    UncountTerm(GetErasedEpoch(shard));
    CountTerm(change.header.erasure().erased_epoch(), min_epoch);
    return;
  }
  const ErasureState previous = shard.state().part_table().erasure().value_or(ErasureState());
  ErasureState state = previous;
  if (GetErasedEpoch(shard) == kUnboundedEpoch) {
    state = {min_epoch, min_epoch, shard.state().last_index(), clock.CreateTimestampMs()};
  }
  const uint64_t epoch = std::min(min_epoch, GetAddedErasedEpoch(state, change));
  state.erased_epoch = std::min(state.erased_epoch, epoch);
  std::optional<uint64_t>& verified_epoch = shard.verification_epoch();
  if (MovesParts(change)) {
    state = {};
    verified_epoch.reset();
  } else if (verified_epoch) {
    verified_epoch = std::min(*verified_epoch, epoch);
  }
  // The collector finds the epochs of a sealed log's new terms in their first changes.
  if (state != previous || shard.change_count() == 0) {
    *change.header.mutable_erasure() = state.Encode();
    UncountTerm(GetErasedEpoch(shard));
    CountTerm(state.erased_epoch, min_epoch);
  }
}

void ErasureProgress::UncountTerm(uint64_t epoch) {
  const auto entry = term_counts_.find(epoch);
  DEED_CHECK(entry != term_counts_.end());
  if (--entry->second == 0) {
    term_counts_.erase(entry);
  }
}

void ErasureProgress::CountTerm(uint64_t epoch, uint64_t min_epoch) {
  ++term_counts_[epoch];
  uint64_t& least = low_epochs_.try_emplace(min_epoch, epoch).first->second;
  least = std::min(least, epoch);
}

void ErasureProgress::BeginCheckpoint(TimePoint now) {
  // Only a checkpoint that starts after a repack contains its records.
  term_epoch_ = term_counts_.empty() ? kUnboundedEpoch : term_counts_.begin()->first;
  if (now >= rewrite_time_ || repacked_epoch_ > rewritten_epoch_) {
    is_rewriting_ = true;
    rewrite_time_ = now + period_;
    rewritten_epoch_ = repacked_epoch_;
  }
}

pb::ErasureReport ErasureProgress::EndCheckpoint(const pb::Checkpoint& /*checkpoint*/,
                                                 uint64_t min_epoch,
                                                 const std::set<TermKey>& unpruned_terms) {
  is_rewriting_ = false;
  // A cut may already have had the head with an entry's `min_epoch`. The next cut must see it.
  std::erase_if(low_epochs_, [&](const auto& entry) { return entry.first + 2 <= min_epoch; });
  uint64_t epoch = has_unerased_holds_ ? 0 : std::min(term_epoch_, rewritten_epoch_);
  for (const uint64_t low_epoch : std::views::values(low_epochs_)) {
    epoch = std::min(epoch, low_epoch);
  }
  std::erase_if(adoption_epochs_,
                [&](const auto& entry) { return !unpruned_terms.contains(entry.first); });
  for (const TermKey& term : unpruned_terms) {
    epoch =
        std::min(epoch, adoption_epochs_.try_emplace(term, checkpoint_min_epoch_).first->second);
  }
  checkpoint_min_epoch_ = min_epoch;
  pb::ErasureReport report;
  report.set_unerased_bytes(unerased_bytes_);
  report.set_erased_epoch(epoch);
  return report;
}

}  // namespace deed
