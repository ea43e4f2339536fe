// The specification of transactions. When a record takes effect, it executes the caller's mutations
// on the previous state, and compares the result with the record. It shares no code with
// src/catalog's planner.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "deed/transaction.h"
#include "format/records.pb.h"
#include "sim/namespace_model.h"
#include "sim/reporter.h"

namespace deed::sim {

// An operation whose id the client does not know requires a unique, absent name with this prefix.
// So the message of its refusal identifies it.
inline constexpr std::string_view kNameOfOperationWithoutId = "without-id-";

// Only restores write to the namespaces with this prefix. CheckedViews checks their results.
inline constexpr std::string_view kRestoredNamespacePrefix = "restored-";

// Returns one id for all ids that are derived from one key, and any other id unchanged (S13).
OperationId GetCanonicalId(const OperationId& id);

class TransactionOracle {
 public:
  struct ModelPart {
    std::string version;  // Empty if the transaction under execution bound the part.
    // Unset if the specification does not determine it.
    std::optional<Attributes> attributes;
    std::optional<std::string> manifest_id;
  };
  using PartMap = std::map<std::string, ModelPart>;
  using NamespaceMap = std::map<std::string, PartMap>;

  struct CommittedDrop {
    OperationId operation_id;
    std::string namespace_name;
    std::string prefix;
    int64_t creation_ns = 0;   // Of the operation.
    VersionMap versions = {};  // With the prefix, before the operation. Not empty.
  };

  // A transaction that has changed the parts of one namespace.
  struct Commit {
    OperationId operation_id;
    int64_t creation_ns = 0;  // Of the operation.
    int64_t logged_ns = 0;
  };

  explicit TransactionOracle(Reporter& reporter) : reporter_(reporter) {}

  void AddOperation(const OperationId& id, std::vector<Mutation> mutations);

  // Requires the changes of each record in order. The last one has the receipt.
  void ApplyChange(const pb::Change& change);

  // Promise 1: a read returns the attributes that were committed with the version.
  void CheckAttributes(const Part& part);

  // Returns the timestamp at which a client created the operation that removed `version`.
  std::optional<int64_t> FindEarliestRemovalNs(const std::string& namespace_name,
                                               const std::string& version) const;

  const std::vector<CommittedDrop>& drops() const { return drops_; }
  std::vector<Commit> ListCommits(const std::string& namespace_name) const {
    return commits_.contains(namespace_name) ? commits_.at(namespace_name) : std::vector<Commit>();
  }

 private:
  using VersionKey = std::pair<std::string, std::string>;  // A namespace and a version.

  void CheckRecord(const pb::Receipt& receipt);
  void RecordDrop(const OperationId& id, const std::vector<Mutation>& mutations);

  Reporter& reporter_;
  std::map<OperationId, std::vector<Mutation>> operations_;
  std::map<OperationId, int64_t> creation_times_ns_;
  std::set<std::string> refusals_without_id_;  // Their messages.
  NamespaceMap namespaces_;
  std::map<std::string, int64_t> first_writes_ns_;  // By namespace.
  // The namespaces that the changes of an unfinished record have edited.
  NamespaceMap edited_namespaces_;
  std::vector<VersionKey> removed_versions_;  // By that record.
  std::map<VersionKey, Attributes> committed_attributes_;
  std::map<VersionKey, int64_t> earliest_removals_ns_;
  std::vector<CommittedDrop> drops_;
  std::map<std::string, std::vector<Commit>> commits_;  // By namespace.
};

}  // namespace deed::sim
