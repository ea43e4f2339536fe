#include "service/restored_sequences.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/sequence_reservation.h"
#include "routing/writes/operation_validation.h"
#include "service/sequence_offsets.h"

namespace deed {

uint64_t GetMaxSourceSequence(const pb::RestoreRun& run) {
  uint64_t max_index = 0;  // No sequence exceeds the version index of its part.
  for (const pb::RevisionToken::Shard& shard : run.revision().shards()) {
    max_index = std::max(max_index, shard.position().index());
  }
  // The revision may be from the caller, and the listing of a prefix does not check all shards.
  return std::min(max_index, kMaxHttpSequence);
}

Task<Status> ReserveSequences(NodeCore& core, const RestoreRequest& request,
                              uint64_t max_sequence) {
  const SequenceReservation reservation =
      CreateSequenceReservation(request.to_namespace, max_sequence);
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await core.Commit({.mutations = reservation.mutations,
                                                 .timeout = request.timeout,
                                                 .principal = request.principal},
                                                /*caller=*/nullptr, &reservation.fence));
  co_return outcome.kind == OutcomeKind::kCommitted
      ? Status()
      : Status(StatusCode::kUnavailable, outcome.message);
}

Task<Status> CheckAbsentSequences(const RestoreRequest& request, PartIterator source,
                                  PartIterator target, std::vector<uint64_t> used_sequences) {
  std::ranges::sort(used_sequences);
  while (!used_sequences.empty() && source.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await source.TakePage());
    for (const PartInfo& part : page) {
      if (!std::ranges::binary_search(used_sequences, part.sequence)) {
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part.name));
      if (existing == nullptr || existing->name != part.name) {
        co_return MakeError(StatusCode::kPreconditionFailed,
                            "part {} has the sequence {}, which another part of namespace {} has; "
                            "restore into an empty namespace, or pass restart (--restart) to add "
                            "an offset to the sequences",
                            QuoteText(part.name), part.sequence, QuoteText(request.to_namespace));
      }
    }
  }
  co_return Status();
}

Task<Result<uint64_t>> FindSequenceOffset(const RestoreRequest& request, PartIterator source,
                                          uint64_t max_sequence, PartIterator target,
                                          OtherSequences others) {
  const pb::RestoreRun* earlier_restart = others.earlier_restart;
  std::vector<uint64_t> assigned_sequences;
  const std::hash<std::string> hash_name;
  std::vector<std::pair<uint64_t, size_t>> used;  // Each sequence, and the hash of its name.
  while (target.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await target.TakePage());
    for (const PartInfo& part : page) {
      used.emplace_back(part.sequence, hash_name(part.name));
      if (HasAssignedSequence(part)) {
        assigned_sequences.push_back(part.sequence);
      }
    }
  }
  std::ranges::sort(used);
  std::ranges::sort(assigned_sequences);
  uint64_t offset = 0;
  if (earlier_restart != nullptr) {
    const uint64_t earlier_offset = earlier_restart->sequence_offset();
    const auto entry = std::ranges::upper_bound(used, std::pair(earlier_offset, SIZE_MAX));
    if (entry != used.end() &&
        entry->first <= earlier_offset + GetMaxSourceSequence(*earlier_restart)) {
      offset = earlier_offset;
    }
  }
  const auto is_repeated = [&](const PartInfo& part) {
    const uint64_t sequence = part.sequence + offset;
    const bool is_selected =
        part.name.starts_with(request.prefix) && part.name > request.start_after;
    if (!is_selected && !std::ranges::binary_search(assigned_sequences, sequence)) {
      return false;
    }
    const auto entries =
        std::ranges::equal_range(used, sequence, {}, &std::pair<uint64_t, size_t>::first);
    return !entries.empty() &&
           !std::ranges::binary_search(entries, std::pair(sequence, hash_name(part.name)));
  };
  uint64_t max_used_sequence =
      std::max({used.empty() ? 0 : used.back().first, others.target_index, max_sequence});
  bool needs_offset = false;
  for (const pb::RestoreRun& run : others.unfinished_restarts) {
    const uint64_t run_end = run.sequence_offset() + GetMaxSourceSequence(run);
    needs_offset =
        needs_offset || (run.sequence_offset() < offset + max_sequence && offset < run_end);
    max_used_sequence = std::max(max_used_sequence, run_end);
  }
  while (!needs_offset && !used.empty() && source.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await source.TakePage());
    needs_offset = std::ranges::any_of(page, is_repeated);
  }
  co_return needs_offset ? GetOffsetAbove(max_used_sequence) : offset;
}

}  // namespace deed
