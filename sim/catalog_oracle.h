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

namespace deed::sim {

// Part names and their versions.
using VersionMap = std::map<std::string, std::string>;

struct NamespaceModel {
  struct State {
    int64_t start_ns = 0;
    VersionMap versions;
  };

  std::map<std::string, pb::Part> parts;
  std::vector<State> states = {State()};  // The last is current.
  std::set<uint64_t> version_indexes;
  std::map<std::string, int64_t> replacement_times_ns;  // By version.
  std::map<std::string, pb::Receipt> receipts;          // By operation id; never dropped.
};

class CatalogOracle {
 public:
  explicit CatalogOracle(Reporter& reporter) : reporter_(reporter) {}

  void ApplyChange(const pb::Change& change, const pb::Slot& slot);

  // Returns true if the manifest of a bound name has a span in `object`.
  bool IsReferenced(const ObjectId& object) const;

  const NamespaceModel& GetNamespace(const std::string& name) { return namespaces_[name]; }

  // Returns the operation's receipt, or null if none has taken effect.
  const pb::Receipt* FindReceipt(const std::string& home_namespace, const OperationId& id);

  // Promises 1 and 3: a final outcome repeats a receipt that has taken effect.
  void CheckOutcome(const Outcome& outcome);

  // Promise 5: returns true if a state that was current at some time of `interval` matches.
  bool HasMatchingState(const std::string& namespace_name, history::Interval interval,
                        const std::function<bool(const VersionMap&)>& is_match);

 private:
  void RemovePart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddPart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddReceipt(const pb::Change& change, const pb::Slot& slot, NamespaceModel& model);
  void AddReferences(const pb::Part& part, int64_t count);

  Reporter& reporter_;
  std::map<std::string, NamespaceModel> namespaces_;
  std::map<std::string, int64_t> reference_counts_;  // By encoded ObjectId.
};

}  // namespace deed::sim
