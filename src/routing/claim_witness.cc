#include "routing/claim_witness.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "catalog/queries.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kWitnessRoundTimeout = 2s;
// A witness that forgets a chain only ends it.
constexpr size_t kMaxWitnessedChainCount = 10'000;

}  // namespace

void ClaimWitness::StartChain() {
  if (GetChainId() == 0 && first_rounds_.size() == 0) {
    SpawnFuture(first_rounds_, RunRound(kNoDeadline));
  }
}

// A snapshot of a machine restores all its processes, so a peer on another host is preferred.
std::string ClaimWitness::SelectWitness() {
  const std::string& own_address = members_.own_record().address();
  const std::string own_host = own_address.substr(0, own_address.rfind(':') + 1);
  const auto get_rank = [&](const pb::MemberRecord* record) {
    return std::tuple(peers_.HasFailed(record->address()) || record->is_draining(),
                      record->address().starts_with(own_host));
  };
  const std::vector<const pb::MemberRecord*> records = members_.ListLivePeers();
  return records.empty() ? "" : std::ranges::min(records, {}, get_rank)->address();
}

Task<Status> ClaimWitness::SendRound() {
  if (next_round_.round_count() == 0) {
    witness_address_ = SelectWitness();
    next_round_.set_chain_id(ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1);
  }
  if (witness_address_.empty()) {
    co_return Status();
  }
  runtime_.Count<"node.witness_rounds">();
  PeerRequest request;
  *request.message.mutable_witness_round() = next_round_;
  const Result<pb::Reply> reply =
      co_await peers_.Call(witness_address_, request, runtime_.GetTime() + kWitnessRoundTimeout);
  const bool is_counted = reply.ok() && reply->code() == pb::Reply::OK;
  runtime_.Count<"node.failed_witness_rounds">(is_counted ? 0 : 1);
  next_round_.set_round_count(is_counted ? next_round_.round_count() + 1 : 0);
  co_return Status();
}

pb::Reply ClaimWitness::ServeRound(const pb::Request::WitnessRound& round) {
  if (round_counts_.size() >= kMaxWitnessedChainCount) {
    round_counts_.clear();
  }
  uint64_t& round_count = round_counts_[round.chain_id()];
  if (round_count != round.round_count()) {
    return MakeErrorReply(MakeError(StatusCode::kUnavailable,
                                    "the witness has counted {} rounds instead of {}", round_count,
                                    round.round_count()));
  }
  ++round_count;
  return MakeReply(pb::Reply::OK);
}

}  // namespace deed
