#include "sim/transfer_oracle.h"

#include <algorithm>

#include "catalog/version.h"

namespace deed::sim {
namespace {

std::string_view GetRowKey(std::string_view name) { return name.substr(0, name.find('/')); }

}  // namespace

std::set<std::string> TransferOracle::GetTablesSince(const Start& start,
                                                     const std::string& namespace_name) const {
  std::set<std::string> tables;
  for (size_t index = start.layout_index; index < layouts_.size(); ++index) {
    const auto entry = layouts_[index].find(namespace_name);
    tables.insert(entry == layouts_[index].end() ? "" : entry->second);
  }
  return tables;
}

void TransferOracle::NarrowRow(const std::string& name, const std::set<std::string>& tables,
                               uint64_t sequence) {
  Row& row = rows_[name];
  if (row.sequence == 0) {
    row.tables = tables;
    row.sequence = sequence;
  }
  std::erase_if(row.tables,
                [&](const std::string& table) { return table.empty() || !tables.contains(table); });
  reporter_.Check(!row.tables.empty(), "S152: {} is in a table to which it was not written", name);
  reporter_.Check(row.sequence == sequence, "S153: the sequence of {} has changed", name);
}

void TransferOracle::CheckInsert(const Start& start, const Put& put, const Outcome& outcome) {
  const std::set<std::string> tables = GetTablesSince(start, put.namespace_name);
  if (outcome.kind == OutcomeKind::kRefused) {
    reporter_.Check(outcome.reason == Reason::kUploadLost || tables.contains(""),
                    "S152: the insert of {} was refused: {}", put.name, outcome.message);
    rows_[put.name].absent_ns = 0;
  }
  if (outcome.kind != OutcomeKind::kCommitted) {
    return;
  }
  NarrowRow(put.name, tables, outcome.parts.at(0).sequence);
  Row& row = rows_[put.name];
  row.bound_ns = reporter_.TakeTimestamp();
  for (const auto& [name, earlier] : rows_) {
    reporter_.Check(earlier.bound_ns > start.time_ns || GetRowKey(name) != GetRowKey(put.name) ||
                        row.tables.size() > 1 || earlier.tables != row.tables ||
                        earlier.sequence < row.sequence,
                    "S153: {} has a lower sequence than the earlier {}", put.name, name);
  }
}

void TransferOracle::ConfirmRemoval(const std::string& name) {
  reporter_.Check(std::exchange(rows_[name].absent_ns, reporter_.TakeTimestamp()) == INT64_MAX,
                  "promise 2: {} was removed twice", name);
}

void TransferOracle::CheckTable(const Start& start, const std::string& namespace_name,
                                const std::string& table) {
  reporter_.Check(GetTablesSince(start, namespace_name).contains(table),
                  "S152: after transfer {}, {} has table \"{}\"", start.layout_index,
                  namespace_name, table);
}

void TransferOracle::CheckIsListed(const Start& start, const std::string& namespace_name,
                                   bool is_listed) {
  reporter_.Check(
      std::ranges::any_of(GetTablesSince(start, namespace_name),
                          [&](const std::string& table) { return table.empty() != is_listed; }),
      "S144: a listing {} {}", is_listed ? "has the deleted" : "omits", namespace_name);
}

void TransferOracle::CheckVersion(const std::string& namespace_name, const std::string& table,
                                  const PartInfo& part) {
  const std::pair identity(table, part.name);
  const auto entry = versions_.try_emplace(
      {namespace_name, ParseVersionIndex(part.version).value_or(0)}, identity);
  reporter_.Check(entry.first->second == identity, "S153: {} reuses the index of version {}",
                  namespace_name, part.version);
}

void TransferOracle::CheckListing(const Start& start, const std::string& namespace_name,
                                  const std::vector<PartInfo>& parts) {
  const auto identity = std::ranges::find(parts, kIdentityPartName, &PartInfo::name);
  const std::string table =
      identity == parts.end() ? "" : identity->attributes.value().at(kTableAttribute);
  CheckTable(start, namespace_name, table);
  std::set<std::string_view> names;
  for (const PartInfo& part : parts) {
    CheckVersion(namespace_name, table, part);
    names.insert(part.name);
    if (part.name != kIdentityPartName && !part.name.starts_with(kScratchPrefix)) {
      NarrowRow(part.name, {table}, part.sequence);
      Row& row = rows_[part.name];
      row.was_listed = true;
      row.bound_ns = std::min(row.bound_ns, reporter_.TakeTimestamp());
      reporter_.Check(row.absent_ns > start.time_ns,
                      "promise 5: {} is listed after its refusal or removal", part.name);
    }
  }
  for (const auto& [name, row] : rows_) {
    reporter_.Check(names.contains(name) || row.may_be_removed || row.bound_ns > start.time_ns ||
                        row.tables != std::set{table},
                    "promise 1: {} lacks {} of table {}", namespace_name, name, table);
  }
}

void TransferOracle::CheckAllRowsWereListed() {
  for (const auto& [name, row] : rows_) {
    reporter_.Check(row.was_listed || row.may_be_removed || row.bound_ns == INT64_MAX,
                    "promise 1: no table has {}", name);
  }
}

}  // namespace deed::sim
