#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "log/checkpoint.h"
#include "log/failure_detector.h"
#include "peer/peer_client.h"
#include "peer/witness_query.h"
#include "placement/member_table.h"
#include "placement/placement_tuning.h"
#include "placement/store_check.h"
#include "pool/condition_verifier.h"
#include "replica/log_tail_cache.h"

namespace deed {

// Ends terms of a log whose writer does not serve this node: by releases if the log advances, and
// otherwise by a seal (S7, S10). All of a node's takeovers from one log share it, so the head is
// written and the tail is read once, whatever the number of shards.
class LogRecovery {
 public:
  struct Dependencies {
    PoolAccess& pool;
    const NodeIdentity& identity;
    const PlacementTuning& tuning;
    PeerClient& peers;
    LogTailCache& tails;
    StoreCheck& store_check;
    ConditionVerifier& conditions;
    const MemberTable& members;
    WitnessQuery& witnesses;
  };

  LogRecovery(const Dependencies& dependencies, LogId log, std::string writer_address);

  // The recovery continues while any term is added.
  void AddTerm(const TermKey& term) { terms_.insert(term); }
  void RemoveTerm(const TermKey& term) { terms_.erase(term); }
  // The writer has asked for the seal.
  void SkipDetection() { is_abandoned_ = true; }

  // Returns once the log is sealed, the writer serves again, no term is left, or on an error.
  Task<> Run();
  // Removes this node's release requests from the head of an open log.
  Task<> WithdrawRequests();

  // Waits until the tail has another end than `end_position`, or Run has returned.
  Task<> WaitForChange(uint64_t end_position);
  // Waits until Run has returned without a seal.
  Task<> WaitForInterruption();

  // Set once Run has returned.
  const std::optional<Status>& result() const { return result_; }
  const std::shared_ptr<LogTail>& tail() const { return tail_; }

 private:
  bool IsWriterStalled() const { return dependencies_.peers.IsStalled(writer_address_); }
  Task<Status> WaitForServingWriter();
  LogTail::SealCheck AskLivePeers();
  Task<Status> DetectAndSeal();
  Task<Result<bool>> ObserveStalledWriter(TimePoint deadline);
  Task<Result<bool>> ObserveSilentWriter(TimePoint deadline);
  // Returns true if a requested term has neither a release nor its request in `view`.
  bool HasLostRequest(const LogView& view) const;
  Task<Status> RequestReleases(TimePoint deadline);

  const Dependencies dependencies_;
  PoolAccess& pool_ = dependencies_.pool;
  Runtime& runtime_ = pool_.runtime;
  const LogId log_;
  const std::string writer_address_;
  const std::shared_ptr<LogTail> tail_;
  std::set<TermKey> terms_;
  std::set<TermKey> requested_terms_;
  std::optional<FailureDetector> detector_;
  bool is_abandoned_ = false;
  std::optional<Status> result_;
  Condition changed_;
};

// The running recoveries of a node.
class LogRecoveries {
 public:
  explicit LogRecoveries(const LogRecovery::Dependencies& dependencies)
      : dependencies_(dependencies) {}

  // Returns the running recovery of `log`, or a new one. The caller must add a term at once.
  std::shared_ptr<LogRecovery> Join(LogId log, const std::string& writer_address);

 private:
  Task<> Run(LogId log, std::shared_ptr<LogRecovery> recovery);

  const LogRecovery::Dependencies dependencies_;
  std::map<LogId, std::shared_ptr<LogRecovery>> recoveries_;
  TaskScope tasks_{dependencies_.pool.runtime};
};

}  // namespace deed
