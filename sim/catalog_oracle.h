// The true state of every namespace: a fold of the changes as they take effect in the store. It
// shares no code with src/catalog's state machine.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deed/transaction.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "history/event.h"
#include "sim/reporter.h"
#include "sim/transaction_oracle.h"

namespace deed::sim {

// Part names and their versions.
using VersionMap = std::map<std::string, std::string>;

struct NamespaceModel {
  struct State {
    int64_t start_ns = 0;
    VersionMap versions;
  };

  std::map<std::string, pb::Part> parts;
  std::map<std::string, pb::Part> dropped_parts;  // Not yet purged.
  // For each serialized part that was ever bound: when it was removed or relocated, if it was.
  std::map<std::string, int64_t> part_end_times_ns;
  std::vector<State> states = {State()};  // The last is current.
  std::set<uint64_t> version_indexes;
  uint64_t horizon_ms = 0;
  // By version: the wall clock of the leader that appended its removal.
  std::map<std::string, uint64_t> removal_times_ms;
  std::map<OperationId, pb::Receipt> receipts;              // By canonical id; never dropped.
  std::map<std::string, int64_t> receipt_run_end_times_ns;  // Like `part_end_times_ns`.
};

class CatalogOracle {
 public:
  explicit CatalogOracle(Reporter& reporter) : reporter_(reporter) {}

  void ApplyChange(const pb::Change& change, const pb::Slot& slot);

  // Returns true if a receipt run or the manifest of a bound name has a span in `object`.
  bool IsReferenced(const ObjectId& object) const;

  // Returns the timestamp of the last removal of a version that had a span in `object`.
  std::optional<int64_t> FindLastRemovalNs(const ObjectId& object) const;

  TransactionOracle& transactions() { return transactions_; }

  const NamespaceModel& GetNamespace(const std::string& name) { return namespaces_[name]; }

  // Returns the operation's receipt, or null if none has taken effect.
  const pb::Receipt* FindReceipt(const std::string& home_namespace, const OperationId& id);

  // Promises 1 and 3: a final outcome repeats a receipt that has taken effect.
  void CheckOutcome(const Outcome& outcome);

  // S36: checks a namespace whose binding has just become unloaded.
  void CheckUnloadedNamespace(const std::string& name, bool is_in_directory);

  // Returns the indexes of the states that were current at some time of `interval`, newest first.
  std::vector<size_t> FindStates(const std::string& namespace_name, history::Interval interval);

  // Promise 5: returns true if a state that was current at some time of `interval` matches.
  bool HasMatchingState(const std::string& namespace_name, history::Interval interval,
                        const std::function<bool(const VersionMap&)>& is_match);

 private:
  void ApplyListedChange(const pb::Change& change, const pb::Slot& slot);
  void RemovePart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddPart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddReceipt(const pb::Change& change, const pb::Slot& slot, NamespaceModel& model);
  void EditReceiptRuns(const pb::Change& change, NamespaceModel& model);
  void AddReferences(const pb::Part& part, int64_t count);

  Reporter& reporter_;
  TransactionOracle transactions_{reporter_};
  std::map<std::string, NamespaceModel> namespaces_;
  // By encoded ObjectId.
  std::map<std::string, int64_t> reference_counts_;
  std::map<std::string, int64_t> last_removals_ns_;
};

}  // namespace deed::sim
