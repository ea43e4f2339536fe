#include "migration/offset_decisions.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "catalog/drop_history.h"
#include "copy/outcome_status.h"
#include "format/shards.pb.h"
#include "migration/import_record.h"
#include "service/import_claims.h"

namespace deed {
namespace {

constexpr const char* kDecisionInfix = "decision-";

}  // namespace

Task<Status> OffsetDecisions::ReadTarget() {
  pool_id_ = (co_await node_.DescribePool()).id;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await node_.ReadStoredProperties(namespace_name_));
  // S153: the successive tables of a namespace have different base indexes.
  const auto compute_digest = [this](uint64_t base_index) {
    return ComputeNameDigest(fmt::format("{} {}", pool_id_, base_index));
  };
  table_digest_ = compute_digest(properties.base_index());
  for (const pb::Properties::FormerName& name : properties.former_names()) {
    former_names_.push_back({name.namespace_name(), compute_digest(name.base_index())});
  }
  std::ranges::reverse(former_names_);
  co_return Status();
}

std::string OffsetDecisions::GetLocalSourceNamespace() const {
  const std::string prefix = pool_id_ + "/";
  return summary_.table_id.starts_with(prefix) ? summary_.table_id.substr(prefix.size()) : "";
}

Task<Result<bool>> OffsetDecisions::HasOtherSource(SequenceRange range) const {
  const std::string own_prefix = GetMarkerPrefix(namespace_name_);
  bool has_other_source = false;
  const auto check_marker = [&](const PartInfo& marker) {
    if (marker.name.contains(kDecisionInfix) && !marker.name.starts_with(own_prefix)) {
      // The prefixes of all sources have the same size.
      const std::vector<uint64_t> fields =
          ParseMarkerFields(marker.name.substr(std::min(own_prefix.size(), marker.name.size())));
      has_other_source = has_other_source ||
                         (fields.size() == 6 && range.Overlaps({fields[3], fields[3] + fields[4]}));
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(GetImportMarkerNamespace(namespace_name_),
                                {.prefix = GetImportMarkerPrefix(namespace_name_)}, check_marker));
  co_return has_other_source;
}

// A part that returns to its own table keeps its sequence, whatever another export has needed.
std::string OffsetDecisions::GetMarkerPrefix(const std::string& namespace_name) const {
  const std::string& source_id = IsExportOf(namespace_name) ? summary_.id : summary_.table_id;
  return ImportRecord(node_, namespace_name).GetOffsetMarkerPrefix(source_id) + kDecisionInfix;
}

Task<Result<std::vector<OffsetDecisions::StoredDecision>>> OffsetDecisions::ListDecisions(
    std::string namespace_name) const {
  const std::string prefix = GetMarkerPrefix(namespace_name);
  std::vector<StoredDecision> decisions;
  const auto add_marker = [&](const PartInfo& marker) {
    const std::vector<uint64_t> fields = ParseMarkerFields(marker.name.substr(prefix.size()));
    if (fields.size() == 1) {
      decisions.push_back({fields[0]});
    } else if (fields.size() == 6) {
      decisions.push_back(
          {fields[0], fields[1], fields[2], OffsetDecision{fields[3], fields[4], fields[5]}});
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await node_.VisitParts(GetImportMarkerNamespace(namespace_name),
                                                    {.prefix = prefix}, add_marker));
  std::ranges::sort(decisions, std::ranges::greater(), &StoredDecision::number);
  co_return decisions;
}

Task<Result<OffsetDecisions::Latest>> OffsetDecisions::ReadLatest(uint64_t drop_index,
                                                                  bool has_parts) const {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<StoredDecision> decisions,
                           co_await ListDecisions(namespace_name_));
  Latest latest{.decision = {}, .number = decisions.empty() ? 0 : decisions.front().number};
  const auto stored = std::ranges::find_if(
      decisions, [](const StoredDecision& entry) { return entry.decision.has_value(); });
  if (stored != decisions.end()) {
    const bool is_of_table = stored->table_digest == table_digest_;
    latest.is_current = is_of_table && stored->index >= drop_index;
    // An undo may have reverted the drop, and the table has another digest in a recovered backup.
    latest.decision = latest.is_current || has_parts ? stored->decision : std::nullopt;
    if (is_of_table) {
      co_return latest;
    }
  }
  if (!has_parts) {
    co_return latest;
  }
  // The markers stay with the name, so those of a transferred table are under its former ones.
  for (const FormerName& name : former_names_) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<StoredDecision> former_decisions,
                             co_await ListDecisions(name.namespace_name));
    for (const StoredDecision& entry : former_decisions) {
      if (entry.decision && entry.table_digest == name.table_digest) {
        latest.decision = entry.decision;
        co_return latest;
      }
    }
  }
  co_return latest;
}

Task<Result<bool>> OffsetDecisions::StoreDecision(Latest previous, OffsetDecision decision,
                                                  uint64_t index) const {
  if (previous.is_current && previous.decision == decision) {
    co_return true;
  }
  const auto create_put = [this](std::string name) {
    return Put{.namespace_name = GetImportMarkerNamespace(namespace_name_),
               .name = std::move(name),
               .is_empty = true};
  };
  const std::string number_name =
      GetMarkerPrefix(namespace_name_) + std::to_string(previous.number + 1);
  std::vector<Mutation> mutations{
      create_put(number_name),
      create_put(fmt::format("{}-{}-{}-{}-{}-{}", number_name, table_digest_, index,
                             decision.offset, decision.max_sequence,
                             decision.max_sequence_of_earlier_offset))};
  const Result<Outcome> outcome = co_await node_.Commit(std::move(mutations));
  if (outcome.ok() && outcome->kind == OutcomeKind::kRefused &&
      outcome->reason == Reason::kAlreadyExists) {
    co_return false;
  }
  DEED_CO_RETURN_IF_ERROR(RequireCommit(outcome));
  co_return true;
}

}  // namespace deed
