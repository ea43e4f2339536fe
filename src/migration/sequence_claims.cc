#include "migration/sequence_claims.h"

#include <optional>
#include <utility>

#include "base/bytes.h"
#include "catalog/drop_history.h"
#include "copy/outcome_status.h"
#include "service/restore_record.h"
#include "service/restored_sequences.h"

namespace deed {

void SequenceClaims::SetRun(const std::string& table_id, const std::string& run_id) {
  table_digest_ = ComputeNameDigest(table_id);
  run_digest_ = ComputeNameDigest(run_id);
}

Task<Result<std::vector<SequenceRange>>> SequenceClaims::ListOtherRanges(const ShardDrops& drops) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<SequenceRange> ranges, co_await ListRestartRanges(drops));
  const std::string prefix = record_.GetClaimPrefix();
  const uint64_t drop_index = FindLastFullDropIndex(drops);
  own_names_.clear();
  const auto add_claim = [&](PartInfo marker) {
    if (const auto claim = ParseImportClaim(marker.name.substr(prefix.size()))) {
      if (claim->run_digest == run_digest_) {
        own_names_.push_back(std::move(marker.name));
      } else if (claim->table_digest != table_digest_ && claim->index >= drop_index) {
        ranges.push_back(claim->range);
      }
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(record_.marker_namespace(), {.prefix = prefix}, add_claim));
  co_return ranges;
}

// A restart registers, lists the claims, and stores its range with its first parts. So one that
// registers after this listing sees the claim, and the notice makes the others list them again.
Task<Result<std::vector<SequenceRange>>> SequenceClaims::ListRestartRanges(
    const ShardDrops& drops) {
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops record_drops,
                           co_await node_.ReadDrops(kRestoreNamespace));
  const std::string pool_id = DecodeHex((co_await node_.DescribePool()).id).value_or("");
  const std::string guard_name = GetRestoreGuardName(
      pool_id, GetRestoreRecordGeneration(record_drops), record_.namespace_name());
  for (bool may_need_notice = !own_names_.empty();; may_need_notice = false) {
    std::vector<pb::RestoreRun> restarts;
    bool has_unstarted_restart = false;
    const auto add_run = [&](const PartInfo& part) -> Status {
      DEED_ASSIGN_OR_RETURN(const pb::RestoreRun run, ParseRestoreRun(part));
      if (run.restarts() && run.sequence() == 0) {
        has_unstarted_restart = true;
      } else if (run.restarts() && MayBindSequences(run, drops)) {
        restarts.push_back(run);
      }
      return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await node_.VisitParts(
        kRestoreNamespace, {.prefix = guard_name, .include_attributes = true}, add_run));
    if (!has_unstarted_restart || !may_need_notice) {
      std::vector<SequenceRange> ranges;
      source_name_ranges_.clear();
      for (const pb::RestoreRun& run : restarts) {
        // Two ranges that are shorter than kSequenceOffsetUnit overlap only with equal offsets.
        if (run.source_namespace() != exported_namespace_ ||
            GetMaxSourceSequence(run) >= kSequenceOffsetUnit) {
          ranges.push_back(GetSequenceRange(run));
          continue;
        }
        DEED_CO_ASSIGN_OR_RETURN(const bool is_same_table, co_await HasSourceHadOneTable());
        if (!is_same_table) {
          source_name_ranges_.push_back(GetSequenceRange(run));
        }
      }
      co_return ranges;
    }
    DEED_CO_RETURN_IF_ERROR(RequireCommit(co_await node_.Commit(CreateImportNotice(guard_name))));
  }
}

Task<Result<bool>> SequenceClaims::HasSourceHadOneTable() const {
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops, co_await node_.ReadDrops(exported_namespace_));
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await node_.ReadStoredProperties(exported_namespace_));
  co_return HasHadOneTable(properties, drops);
}

Task<Status> SequenceClaims::StoreClaim(SequenceRange range, uint64_t index) {
  const std::string name =
      record_.GetClaimPrefix() + FormatImportClaim({table_digest_, run_digest_, index, range});
  std::vector<Mutation> mutations = CreateRemovals();
  mutations.emplace_back(Put{.namespace_name = record_.marker_namespace(),
                             .name = name,
                             .overwrite = true,
                             .is_empty = true});
  DEED_CO_RETURN_IF_ERROR(RequireCommit(co_await node_.Commit(std::move(mutations))));
  own_names_ = {name};
  co_return Status();
}

Task<Status> SequenceClaims::ReleaseClaims() {
  if (!own_names_.empty()) {
    DEED_CO_RETURN_IF_ERROR(RequireCommit(co_await node_.Commit(CreateRemovals())));
    own_names_.clear();
  }
  co_return Status();
}

std::vector<Mutation> SequenceClaims::CreateRemovals() const {
  std::vector<Mutation> removals;
  removals.reserve(own_names_.size() + 1);
  for (const std::string& name : own_names_) {
    removals.emplace_back(
        Remove{.namespace_name = record_.marker_namespace(), .name = name, .ignore_missing = true});
  }
  return removals;
}

}  // namespace deed
