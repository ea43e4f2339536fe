#include "log/witness_client.h"

#include <string>
#include <utility>

#include "format/peer.pb.h"

namespace deed {
namespace {

// The conclusions that arrive while this many calls are in flight share the next one.
constexpr size_t kMaxWitnessCallsInFlight = 4;
constexpr Duration kWitnessCallTimeout = 1s;
constexpr Duration kWitnessSearchInterval = 500ms;

}  // namespace

WitnessClient::WitnessClient(PoolAccess& pool, LogWriter& writer, OwnHead& head,
                             WitnessTransport& transport)
    : pool_(pool), writer_(writer), head_(head), transport_(transport) {
  sender_.Spawn(RunCalls());
}

// The witness changes only with the checkpoint number, so another run of this process finds such a
// head foreign. That run also learns from the witness that the floor is rising.
void WitnessClient::ReportProposal(bool is_new_checkpoint) {
  if (is_new_checkpoint) {
    proposed_witness_ = witness_;
  }
  has_unreported_proposal_ = confirmations_.uses_witness();
  writer_.round_needed().NotifyAll();
}

void WitnessClient::NameWitness(pb::Head& head) const {
  head.clear_witness();
  if (proposed_witness_) {
    *head.mutable_witness() = *proposed_witness_;
  }
}

void WitnessClient::UseNamedWitness() {
  confirmations_.SetUsesWitness(witness_ && witness_->token() == head_.value().witness().token());
  writer_.round_needed().NotifyAll();
}

// Only a log with traffic looks for a witness.
Task<> WitnessClient::RunCalls() {
  TimePoint search_time = TimePoint::min();
  while (!writer_.is_ended()) {
    const TimePoint now = pool_.runtime.GetTime();
    if (!witness_ && now >= search_time) {
      search_time = now + kWitnessSearchInterval;
      co_await CreateToken();
    } else if (!witness_ || !confirmations_.uses_witness() ||
               !(has_unreported_proposal_ || confirmations_.NeedsWitnessCall())) {
      co_await writer_.round_needed().Wait();
    } else if (calls_.size() >= kMaxWitnessCallsInFlight) {
      co_await calls_.Join(kMaxWitnessCallsInFlight - 1);
    } else {
      has_unreported_proposal_ = false;
      calls_.Spawn(CheckToken(*witness_, confirmations_.StartWitnessCall(now)));
    }
  }
}

// The token precedes the write that names it in the open head, and so every sealer's revocation.
Task<> WitnessClient::CreateToken() {
  const std::string address = transport_.SelectWitness();
  if (address.empty()) {
    co_return;
  }
  pb::WitnessCall call;
  call.set_kind(pb::WitnessCall::CREATE);
  const Result<pb::WitnessState> state = co_await SendCall(address, std::move(call));
  if (state.ok() && state->token() != 0) {
    witness_.emplace().set_address(address);
    witness_->set_token(state->token());
  }
}

Task<> WitnessClient::CheckToken(pb::CommitWitness witness,
                                 ConfirmationTracker::CallNumber number) {
  pool_.runtime.Count<"log.witness_calls">();
  pb::WitnessCall call;
  call.set_checkpoint_number(head_.proposed().checkpoint_number());
  call.set_min_epoch(head_.proposed().min_epoch());
  const Result<pb::WitnessState> state = co_await SendCall(witness.address(), std::move(call));
  if (!witness_ || witness_->token() != witness.token()) {
    co_return;  // The head may name another witness, and a sealer would revoke only that.
  }
  if (state.ok() && state->token() == witness.token() &&
      head_.IsOwn(state->checkpoint_number(), state->min_epoch()) && pool_.guard->status().ok()) {
    confirmations_.RecordWitnessReply(number);
  } else {
    pool_.runtime.Count<"log.failed_witnesses">();
    witness_.reset();
    confirmations_.SetUsesWitness(false);
  }
  writer_.Advance();
}

Task<Result<pb::WitnessState>> WitnessClient::SendCall(std::string address, pb::WitnessCall call) {
  call.set_log_id(writer_.log().value);
  return transport_.CallWitness(std::move(address), std::move(call),
                                pool_.runtime.GetTime() + kWitnessCallTimeout);
}

}  // namespace deed
