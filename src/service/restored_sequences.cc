#include "service/restored_sequences.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/sequence_reservation.h"
#include "deed/limits.h"
#include "node/node_components.h"
#include "routing/writes/operation_validation.h"
#include "service/import_claims.h"

namespace deed {
namespace {

// Returns true if `claim` is for an export of the source namespace of `run`. Two ranges that are
// shorter than kSequenceOffsetUnit overlap only if their offsets are equal.
bool IsClaimOfSourceName(const NodeCore& core, const pb::RestoreRun& run,
                         const ImportClaim& claim) {
  return claim.table_digest ==
             ComputeNameDigest(core.GetStatus().pool_id + "/" + run.source_namespace()) &&
         std::max(claim.range.max_sequence - claim.range.offset, GetMaxSourceSequence(run)) <
             kSequenceOffsetUnit;
}

Task<Result<bool>> HasNameHadOneTable(NodeCore& core, std::string name, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops, co_await core.ReadDrops(name, deadline));
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Properties properties,
      co_await core.components().sharded_reader.ReadProperties(name, deadline));
  co_return HasHadOneTable(properties, drops);
}

}  // namespace

uint64_t GetMaxSourceSequence(const pb::RestoreRun& run) {
  uint64_t max_index = 0;  // No sequence exceeds the version index of its part.
  for (const pb::RevisionToken::Shard& shard : run.revision().shards()) {
    max_index = std::max(max_index, shard.position().index());
  }
  return std::min(max_index, kMaxCopiedSequence);
}

Task<Status> CheckMaxSourceSequence(NodeCore& core, const RestoreRequest& request,
                                    uint64_t max_sequence, TimePoint deadline) {
  if (max_sequence <= kMaxHttpSequence) {  // Any writer of the target may state such a sequence.
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops source,
                           co_await core.ReadDrops(request.namespace_name, deadline));
  const uint64_t source_index = std::ranges::max(source.fence.indexes());
  // A revision that includes an unresolved transaction is ahead of the stored positions (S42).
  if (max_sequence > source_index + kSequenceOffsetUnit) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "revision has the position {}, but namespace {} has reached only {}",
                        max_sequence, QuoteText(request.namespace_name), source_index);
  }
  co_return Status();
}

SequenceRange GetSequenceRange(const pb::RestoreRun& run) {
  return {run.sequence_offset(), run.sequence_offset() + GetMaxSourceSequence(run)};
}

bool MayBindSequences(const pb::RestoreRun& run, const ShardDrops& drops) {
  return !run.is_finished() && !HasDropOfAllNames(drops, run.start_fence());
}

uint64_t FindIndexBeforeRefill(const ShardDrops& drops) {
  uint64_t copy_index = 0;
  for (const pb::RestoreHistory& history : drops.restores) {
    copy_index = std::max(copy_index, history.index());
  }
  return std::max<uint64_t>(std::min(FindLastFullDropIndex(drops), copy_index), 1) - 1;
}

bool HasHadOneTable(const pb::Properties& properties, const ShardDrops& drops) {
  return properties.base_index() == 0 && properties.former_names().empty() &&
         FindIndexBeforeRefill(drops) == 0;
}

Task<Result<ImportRanges>> ListImportRanges(Runtime& runtime, NodeCore& core,
                                            const RestoreRequest& request,
                                            const pb::RestoreRun& run, const ShardDrops& drops) {
  const bool is_own_state = request.namespace_name == request.to_namespace;
  const std::string prefix = GetImportClaimPrefix(request.to_namespace);
  const uint64_t drop_index = FindLastFullDropIndex(drops);
  PartIterator markers(runtime, core, GetImportMarkerNamespace(request.to_namespace),
                       {.prefix = prefix, .limit = kMaxListLimit}, request.timeout);
  ImportRanges ranges;
  while (markers.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await markers.TakePage());
    for (const PartInfo& marker : page) {
      const std::optional<ImportClaim> claim = ParseImportClaim(marker.name.substr(prefix.size()));
      if (claim && claim->index >= drop_index) {
        // The import has compared its sequences with the parts of a later state, or has bound them.
        if (is_own_state && claim->index < GetMaxSourceSequence(run)) {
          continue;
        }
        if (!IsClaimOfSourceName(core, run, *claim)) {
          ranges.of_other_tables.push_back(claim->range);
          continue;
        }
        DEED_CO_ASSIGN_OR_RETURN(
            const bool is_same_table,
            co_await HasNameHadOneTable(core, request.namespace_name,
                                        runtime.GetTime() + ClampTimeout(request.timeout)));
        if (!is_same_table) {
          ranges.of_source_name.push_back(claim->range);
        }
      }
    }
  }
  co_return ranges;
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
  const auto is_restarted = [&](const PartInfo& part) {
    return std::ranges::any_of(others.restarted_prefixes, [&](uint64_t prefix_digest) {
      return HasPrefixWithDigest(part.name, prefix_digest);
    });
  };
  const SequenceRange earlier_range =
      earlier_restart == nullptr ? SequenceRange() : GetSequenceRange(*earlier_restart);
  uint64_t max_restarted_sequence = 0;  // Of the parts of earlier restarts, and of their merges.
  while (target.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await target.TakePage());
    for (const PartInfo& part : page) {
      used.emplace_back(part.sequence, hash_name(part.name));
      if (HasAssignedSequence(part)) {
        assigned_sequences.push_back(part.sequence);
      } else if (part.sequence > std::max(max_restarted_sequence, earlier_range.offset) &&
                 part.sequence <= earlier_range.max_sequence && is_restarted(part)) {
        max_restarted_sequence = part.sequence;
      }
    }
  }
  std::ranges::sort(used);
  std::ranges::sort(assigned_sequences);
  const auto entry = std::ranges::upper_bound(used, std::pair(earlier_range.offset, SIZE_MAX));
  const bool has_earlier_sequence =
      entry != used.end() && entry->first <= earlier_range.max_sequence;
  const uint64_t offset = has_earlier_sequence ? earlier_range.offset : 0;
  const auto is_selected = [&](const PartInfo& part) {
    return part.name.starts_with(request.prefix) && part.name > request.start_after;
  };
  const auto must_precede_restarted_part = [&](const PartInfo& part) {
    const uint64_t sequence = part.sequence + offset;
    return sequence < max_restarted_sequence && is_selected(part) && !is_restarted(part) &&
           !std::ranges::binary_search(used, std::pair(sequence, hash_name(part.name)));
  };
  const auto is_repeated = [&](const PartInfo& part) {
    const uint64_t sequence = part.sequence + offset;
    if (!is_selected(part) && !std::ranges::binary_search(assigned_sequences, sequence)) {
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
  for (const SequenceRange& range : others.claimed_ranges) {
    needs_offset = needs_offset || range.Overlaps({offset, offset + max_sequence});
    max_used_sequence = std::max(max_used_sequence, range.max_sequence);
  }
  bool has_undecided_claim = false;
  for (const SequenceRange& range : others.source_name_ranges) {
    has_undecided_claim = has_undecided_claim || range.Overlaps({offset, offset + max_sequence});
    max_used_sequence = std::max(max_used_sequence, range.max_sequence);
  }
  const auto is_common_part = [&](const PartInfo& part) {
    return std::ranges::binary_search(used,
                                      std::pair(part.sequence + offset, hash_name(part.name)));
  };
  bool is_offset_fixed = false;
  while ((!needs_offset || max_restarted_sequence > 0) && !used.empty() &&
         source.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await source.TakePage());
    needs_offset = needs_offset || std::ranges::any_of(page, is_repeated);
    is_offset_fixed = is_offset_fixed || std::ranges::any_of(page, must_precede_restarted_part);
    has_undecided_claim = has_undecided_claim && std::ranges::none_of(page, is_common_part);
  }
  needs_offset = needs_offset || has_undecided_claim;
  if (needs_offset && is_offset_fixed) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the parts of another prefix of this state have the sequence offset {} in "
                        "namespace {}, with which these parts may repeat a sequence, and another "
                        "offset would change their order; restore into an empty namespace, or "
                        "remove those parts and restore all prefixes in one call",
                        offset, QuoteText(request.to_namespace));
  }
  co_return needs_offset ? GetOffsetAbove(max_used_sequence) : offset;
}

}  // namespace deed
