#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "peer/peer_client.h"
#include "placement/member_table.h"
#include "runtime/coalescer.h"

namespace deed {

// Shows without a store request that this process has not been restored from a memory snapshot
// (S139). A majority of three peers, the witnesses, counts each round of a chain. A restored
// process has forgotten its later rounds, so it states a lower count than one of any majority has.
class ClaimWitness {
 public:
  ClaimWitness(Runtime& runtime, PeerClient& peers, const MemberTable& members)
      : runtime_(runtime), peers_(peers), members_(members) {}

  // Waits for a round that starts after this call. Concurrent callers share one. A round that fails
  // changes the id of the chain. Fails only at `deadline`.
  Task<Status> RunRound(TimePoint deadline) { return rounds_.Run(deadline); }

  // Starts a round in the background if there is no chain, or no recent round for IsSlow.
  void MaintainChain();

  // Returns true if the last or a recent round was slow. Rounds and leaders are then likely to
  // fail, and each failure costs a request to every shard for each id of a lease (S110).
  bool IsSlow() const;

  // Returns 0 without a chain.
  uint64_t GetChainId() const {
    return next_round_.round_count() == 0 ? 0 : next_round_.chain_id();
  }

  // The side of the witness.
  pb::Reply ServeRound(const pb::Request::WitnessRound& round);

  const std::vector<std::string>& witness_addresses() const { return witness_addresses_; }
  const pb::Request::WitnessRound& next_round() const { return next_round_; }

 private:
  std::vector<std::string> SelectWitnesses();
  Task<Status> SendRound();

  Runtime& runtime_;
  PeerClient& peers_;
  const MemberTable& members_;
  std::vector<std::string> witness_addresses_;  // Those that counted the last round come first.
  pb::Request::WitnessRound next_round_;
  TimePoint round_start_time_ = TimePoint::min();  // Of the latest round.
  bool is_last_round_slow_ = false;
  TimePoint slow_end_time_ = TimePoint::min();
  std::map<uint64_t, uint64_t> round_counts_;  // Of the chains of other nodes, by id.
  Coalescer rounds_{runtime_, [this] { return SendRound(); }};
  TaskScope background_rounds_{runtime_};
};

}  // namespace deed
