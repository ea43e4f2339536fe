// The true state of every namespace: a fold of the changes as they take effect in the store. It
// shares no code with src/catalog's state machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "deed/transaction.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "history/event.h"
#include "sim/feed_oracle.h"
#include "sim/intent_oracle.h"
#include "sim/pool_view_oracle.h"
#include "sim/reporter.h"
#include "sim/run_oracle.h"
#include "sim/transaction_oracle.h"
#include "sim/view_oracle.h"

namespace deed::sim {

class CatalogOracle {
 public:
  explicit CatalogOracle(Reporter& reporter) : reporter_(reporter) {}

  // The namespaces with these prefixes have operations that this oracle has no model of.
  void OmitNamespaces(std::vector<std::string> prefixes) {
    omitted_prefixes_ = std::move(prefixes);
  }
  bool IsOmitted(const std::string& name) const {
    return std::ranges::any_of(omitted_prefixes_,
                               [&](const std::string& prefix) { return name.starts_with(prefix); });
  }

  // Requires that the namespace of `change` is not omitted.
  void ApplyChange(const pb::Change& change, const pb::Slot& slot);

  // Returns true if a receipt run or the manifest of a bound name has a span in `object`.
  bool IsReferenced(const ObjectId& object) const;

  // Returns the timestamp of the last removal of a version that had a span in `object`.
  std::optional<int64_t> FindLastRemovalNs(const ObjectId& object) const;

  // Returns true if a record has removed a listing of `run` after `time_ns`, and nothing references
  // the pack of one of its copies. Only then may the store lack a run that was listed at that time.
  bool IsReleasedAfter(const pb::CatalogRun& run, int64_t time_ns) const;

  TransactionOracle& transactions() { return transactions_; }

  const NamespaceModel& GetNamespace(const std::string& name) { return namespaces_[name]; }
  const NamespaceModel& GetShard(const std::string& name) { return shards_[name]; }
  // Returns the root and the children that have a record.
  std::vector<std::string> ListShards(const std::string& namespace_name) const;
  IntentOracle& intents() { return intents_; }
  PoolViewOracle& pool_views() { return pool_views_; }
  const FeedOracle& feed() const { return feed_; }

  // Returns the operation's receipt, or null if none has taken effect.
  const pb::Receipt* FindReceipt(const std::string& home_namespace, const OperationId& id);

  // Promises 1 and 3: a final outcome repeats a receipt that has taken effect.
  void CheckOutcome(const Outcome& outcome);

  // S36: checks a namespace whose binding has just become unloaded.
  void CheckUnloadedNamespace(const std::string& name, bool is_in_directory);

 private:
  void ApplyListedChange(const pb::Change& change, const pb::Slot& slot);
  void ApplyToShard(const pb::Change& change, const pb::Slot& slot);
  void ApplyToNamespace(const pb::Change& change, const pb::Slot& slot);
  void AddState(uint64_t last_index, NamespaceModel& model);
  const pb::Receipt* FindReportedReceipt(const Outcome& outcome);
  void RemovePart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddPart(const pb::Part& part, const pb::Change& change, NamespaceModel& model);
  void AddReceipt(const pb::Change& change, const pb::Slot& slot, NamespaceModel& model);
  void EditReceiptRuns(const pb::Change& change, NamespaceModel& model);
  void AddReferences(const pb::Change& change, const pb::Part& part, int64_t count);
  void AddRunReferences(const pb::CatalogRun& run, int64_t count);
  void CheckViews(const pb::Change& change);

  Reporter& reporter_;
  std::vector<std::string> omitted_prefixes_;
  TransactionOracle transactions_{reporter_};
  ModelMap namespaces_;
  ModelMap shards_;
  IntentOracle intents_{reporter_, shards_};
  RunOracle runs_{reporter_, shards_};
  FeedOracle feed_;
  ViewOracle views_{reporter_};
  PoolViewOracle pool_views_{reporter_};
  // By encoded ObjectId.
  std::map<std::string, int64_t> reference_counts_;
  std::map<std::string, int64_t> last_removals_ns_;
  std::map<std::string, int64_t> last_run_removals_ns_;
};

// Returns the indexes of the states that were current at some time of `interval`, newest first.
std::vector<size_t> FindStates(const NamespaceModel& model, history::Interval interval);

// Promise 5: returns true if a state that was current at some time of `interval` matches.
bool HasMatchingState(const NamespaceModel& model, history::Interval interval,
                      const std::function<bool(const VersionMap&)>& is_match);

}  // namespace deed::sim
