// Checks the answers of namespaces whose contents are renamed and exchanged, from the calls alone.
// A *table* is a set of parts with its properties, and is in one namespace at a time.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "deed/part.h"
#include "deed/transaction.h"
#include "sim/reporter.h"

namespace deed::sim {

// Each table has a part with this name. Its attribute kTableAttribute is the id of its table.
inline constexpr const char* kIdentityPartName = "id/part";
inline constexpr const char* kTableAttribute = "table";
// The oracle ignores the names with this prefix.
inline constexpr const char* kScratchPrefix = "scratch/";

class TransferOracle {
 public:
  using Layout = std::map<std::string, std::string>;  // The table of each undeleted namespace.

  struct Start {
    int64_t time_ns = 0;
    size_t layout_index = 0;  // The last one that was confirmed.
  };

  explicit TransferOracle(Reporter& reporter) : reporter_(reporter) {}

  Start StartCall() { return {reporter_.TakeTimestamp(), confirmed_index_}; }

  // At most one transfer runs at a time.
  void StartTransfer(Layout layout) { layouts_.push_back(std::move(layout)); }
  void ConfirmTransfer() { confirmed_index_ = layouts_.size() - 1; }
  const Layout& layout() const { return layouts_.back(); }

  // No other write has used the name of the part.
  void CheckInsert(const Start& start, const Put& put, const Outcome& outcome);
  void StartRemoval(const std::string& name) { rows_[name].may_be_removed = true; }
  void ConfirmRemoval(const std::string& name);

  // `parts` is a whole listing with attributes.
  void CheckListing(const Start& start, const std::string& namespace_name,
                    const std::vector<PartInfo>& parts);
  // `table` is empty if the call has found the namespace deleted.
  void CheckTable(const Start& start, const std::string& namespace_name, const std::string& table);
  void CheckIsListed(const Start& start, const std::string& namespace_name, bool is_listed);
  // Follows a listing of each namespace after all other calls.
  void CheckAllRowsWereListed();

 private:
  struct Row {
    std::set<std::string> tables;  // Those that may have it. Empty until its outcome or a listing.
    uint64_t sequence = 0;
    int64_t bound_ns = INT64_MAX;
    int64_t absent_ns = INT64_MAX;  // From then on.
    bool may_be_removed = false;
    bool was_listed = false;
  };

  // Returns the tables that the namespace has had since `start`, with "" for its deletion.
  std::set<std::string> GetTablesSince(const Start& start, const std::string& namespace_name) const;
  void NarrowRow(const std::string& name, const std::set<std::string>& tables, uint64_t sequence);
  void CheckVersion(const std::string& namespace_name, const std::string& table,
                    const PartInfo& part);

  Reporter& reporter_;
  std::vector<Layout> layouts_;
  size_t confirmed_index_ = 0;
  std::map<std::string, Row> rows_;  // By name.
  // The table and the name of each namespace's version indexes.
  std::map<std::pair<std::string, uint64_t>, std::pair<std::string, std::string>> versions_;
};

}  // namespace deed::sim
