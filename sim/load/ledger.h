#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "deed/status.h"
#include "deed/transaction.h"

namespace deed::sim::load {

// Checks the answers that clients get against what was acknowledged to them. It relies on the
// workload: only one operation removes or replaces a version, after its commit, and a removed name
// is never bound again.
class Ledger {
 public:
  // Call it before the first try of an operation.
  void RecordStart(const std::vector<Mutation>& mutations);
  // Returns true if an operation that starts now must be refused for one of its Requires.
  bool RequiresReplacedVersion(const std::vector<Mutation>& mutations);
  // `is_race` is true if another operation tries to bind the same name.
  void RecordOutcome(const std::vector<Mutation>& mutations, const Outcome& outcome, bool is_race);

  // For a resolve that started after the commit of `part`. `version` is unset if it was absent.
  void CheckResolve(const BoundName& part, const std::optional<std::string>& version);
  // For a complete listing that started after the last outcome.
  void CheckListing(const std::string& table, const std::vector<PartInfo>& parts);

  void AddViolation(std::string description) { violations_.push_back(std::move(description)); }

  std::vector<std::string> ListTables() const;
  const std::vector<std::string>& violations() const { return violations_; }

 private:
  struct Entry {
    std::string version;
    bool is_uncertain = false;  // An operation without an outcome binds or removes the name.
  };
  using Table = absl::flat_hash_map<std::string, Entry>;

  bool IsRefusalPossible(const std::vector<Mutation>& mutations, Reason reason, bool is_race);

  absl::flat_hash_map<std::string, Table> tables_;
  std::vector<std::string> violations_;
};

}  // namespace deed::sim::load
