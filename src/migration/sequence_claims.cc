#include "migration/sequence_claims.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "catalog/drop_history.h"
#include "copy/outcome_status.h"

namespace deed {
namespace {

// The digests of the table and of the run, the index of the namespace, and the range.
using ClaimFields = std::array<uint64_t, 5>;

// Returns nullopt for a retired claim.
std::optional<ClaimFields> ParseClaim(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, '-');
  ClaimFields fields{};
  for (size_t index = 0; index < fields.size(); ++index) {
    if (words.size() != fields.size() || !absl::SimpleAtoi(words[index], &fields.at(index))) {
      return std::nullopt;
    }
  }
  return fields;
}

}  // namespace

void SequenceClaims::SetRun(const std::string& table_id, const std::string& run_id) {
  table_digest_ = ComputeNameDigest(table_id);
  run_digest_ = ComputeNameDigest(run_id);
}

Task<Result<std::vector<SequenceClaims::Range>>> SequenceClaims::ListOtherRanges(
    uint64_t drop_index) {
  const std::string prefix = record_.GetClaimPrefix();
  std::vector<Range> ranges;
  own_names_.clear();
  const auto add_claim = [&](PartInfo marker) {
    if (const std::optional<ClaimFields> fields = ParseClaim(marker.name.substr(prefix.size()))) {
      const auto [table_digest, run_digest, index, offset, max_sequence] = *fields;
      if (run_digest == run_digest_) {
        own_names_.push_back(std::move(marker.name));
      } else if (table_digest != table_digest_ && index >= drop_index) {
        ranges.push_back({offset, max_sequence});
      }
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(record_.marker_namespace(), {.prefix = prefix}, add_claim));
  co_return ranges;
}

Task<Status> SequenceClaims::StoreClaim(Range range, uint64_t index) {
  const std::string name = fmt::format("{}{}-{}-{}-{}-{}", record_.GetClaimPrefix(), table_digest_,
                                       run_digest_, index, range.offset, range.max_sequence);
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
  co_return own_names_.empty() ? Status() : RequireCommit(co_await node_.Commit(CreateRemovals()));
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
