#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/peer.pb.h"

namespace deed {

// Returns what FindLiveParts needs of `operation`.
pb::Operation SummarizeTargets(const pb::Operation& operation);

// Returns a receipt with the live parts that `operation` has bound under `id`, if there are any.
std::optional<pb::Receipt> FindLiveParts(const NamespaceState& state,
                                         const pb::Operation& operation, std::string_view id,
                                         BlockSet& blocks);

// The search for the outcome of one operation (S14, S32). It performs no I/O: the caller alternates
// between FindOutcome and reading the runs that it asks for. The state may change in between, since
// each call considers all runs of the state that it is given.
class OutcomeSearch {
 public:
  // `operation` must outlive the search. Without mutations, it asks about its id alone.
  explicit OutcomeSearch(const pb::Operation& operation);

  // Returns OK with a receipt, BELOW_HORIZON or NO_RECEIPT, or FAILED for damage. Below the
  // horizon, a live part proves the commit if one of the mutations can have bound it. Returns
  // nullopt if the answer depends on `pending_runs`, or if `blocks` is incomplete.
  std::optional<pb::Reply> FindOutcome(const NamespaceState& state);

  // Records the block that FindBlockRange names for `id` in a pending run, or null for none.
  Status RecordBlock(const pb::ReceiptRun& run, const pb::ReceiptBlock* block);

  // Records that the object of a pending run does not exist. The next state must be current at some
  // time after this call: if it still has the run, that is damage.
  void RecordMissingRun(const pb::ReceiptRun& run);

  const OperationId& id() const { return id_; }
  const std::vector<ReceiptRunPointer>& pending_runs() const { return pending_runs_; }
  BlockSet& blocks() { return blocks_; }
  bool has_missing_run() const { return has_missing_run_; }

 private:
  enum class RunResult { kSearched, kMissing };
  using RunLocation = std::pair<std::string, uint64_t>;

  Status SelectPendingRuns(const ReceiptRunList& runs);
  pb::Reply AnswerWithoutReceipt(const NamespaceState& state);

  const pb::Operation& operation_;
  // The id of the operation, until a key run shows that of the try that has the receipt.
  OperationId id_;
  bool is_id_from_key_run_ = false;
  std::optional<uint64_t> min_try_time_ms_;
  std::vector<ReceiptRunPointer> pending_runs_;
  std::map<RunLocation, RunResult> run_results_;
  bool has_missing_run_ = false;
  std::optional<pb::Receipt> archived_receipt_;
  BlockSet blocks_;
};

}  // namespace deed
