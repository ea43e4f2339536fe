#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "log/commit_witness.h"
#include "log/own_head.h"

namespace deed {

// The writer's side of its commit witness (S200): obtains a token, and sends the calls that the
// ConfirmationTracker needs.
//
// A witness is a candidate until a new checkpoint names it in the head, and is then used until one
// of its calls fails. It is never used again, so the head names its replacement only after the
// writer has stopped relying on it. Without a witness, the log uses later reads of the head.
class WitnessClient {
 public:
  WitnessClient(PoolAccess& pool, LogWriter& writer, OwnHead& head, WitnessTransport& transport);

  // The three steps of naming a checkpoint. The first follows OwnHead::Propose, the second edits
  // the head, and the third follows its write.
  void ReportProposal(bool is_new_checkpoint);
  void NameWitness(pb::Head& head) const;
  void UseNamedWitness();

 private:
  Task<> RunCalls();
  Task<> CreateToken();
  Task<> CheckToken(pb::CommitWitness witness, ConfirmationTracker::CallNumber number);
  Task<Result<pb::WitnessState>> SendCall(std::string address, pb::WitnessCall call);

  PoolAccess& pool_;
  LogWriter& writer_;
  OwnHead& head_;
  WitnessTransport& transport_;
  ConfirmationTracker& confirmations_ = writer_.slots().confirmations();

  std::optional<pb::CommitWitness> witness_;           // The candidate, or the one in use.
  std::optional<pb::CommitWitness> proposed_witness_;  // That of the last proposed checkpoint.
  bool has_unreported_proposal_ = false;
  TaskScope calls_{pool_.runtime};
  TaskScope sender_{pool_.runtime};
};

}  // namespace deed
