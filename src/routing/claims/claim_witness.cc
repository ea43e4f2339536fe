#include "routing/claims/claim_witness.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "catalog/queries.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Pings detect a witness that has failed. A slow one must not end the chain, since the fences
// would slow it further.
constexpr Duration kWitnessRoundTimeout = 10s;
// A round of this duration makes IsSlow true for `kSlowWitnessPeriod`, and until a faster round.
constexpr Duration kSlowRoundDuration = 500ms;
constexpr Duration kSlowWitnessPeriod = 5s;
constexpr size_t kClaimWitnessCount = 3;
// After this time, a round also asks the spare witness, so that one slow peer delays no claim.
constexpr Duration kWitnessHedgeDelay = 3ms;
// A witness that forgets a chain only ends it.
constexpr size_t kMaxWitnessedChainCount = 10'000;

}  // namespace

void ClaimWitness::MaintainChain() {
  if ((GetChainId() == 0 || round_start_time_ < runtime_.GetTime() - kSlowRoundDuration) &&
      background_rounds_.size() == 0) {
    SpawnFuture(background_rounds_, RunRound(kNoDeadline));
  }
}

bool ClaimWitness::IsSlow() const {
  return is_last_round_slow_ || runtime_.GetTime() < slow_end_time_;
}

// A snapshot of a machine restores all its processes, so a peer on another host is preferred.
std::vector<std::string> ClaimWitness::SelectWitnesses() {
  const std::string& own_address = members_.own_record().address();
  const std::string own_host = own_address.substr(0, own_address.rfind(':') + 1);
  const auto get_rank = [&](const pb::MemberRecord* record) {
    return std::tuple(peers_.HasFailed(record->address()) || record->is_draining(),
                      record->address().starts_with(own_host),
                      record->process_id() - members_.own_record().process_id());
  };
  std::vector<const pb::MemberRecord*> records = members_.ListLivePeers();
  std::ranges::sort(records, {}, get_rank);
  records.resize(
      std::min(records.size(), records.size() < kClaimWitnessCount ? 1 : kClaimWitnessCount));
  std::vector<std::string> addresses(records.size());
  std::ranges::transform(records, addresses.begin(), &pb::MemberRecord::address);
  return addresses;
}

Task<Status> ClaimWitness::SendRound() {
  if (next_round_.round_count() == 0) {
    witness_addresses_ = SelectWitnesses();
    next_round_.set_chain_id(ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1);
  }
  if (witness_addresses_.empty()) {
    co_return Status();
  }
  runtime_.Count<"node.witness_rounds">();
  round_start_time_ = runtime_.GetTime();
  const size_t majority = witness_addresses_.size() / 2 + 1;
  std::set<std::string> counting_addresses;
  size_t failure_count = 0;
  Condition replied;
  const auto call = [&](std::string address) -> Task<> {
    PeerRequest request;
    *request.message.mutable_witness_round() = next_round_;
    const Result<pb::Reply> reply =
        co_await peers_.Call(address, request, runtime_.GetTime() + kWitnessRoundTimeout);
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      counting_addresses.insert(std::move(address));
    } else {
      ++failure_count;
    }
    replied.NotifyAll();
  };
  const bool is_first_round = next_round_.round_count() == 0;
  const auto is_decided = [&] {
    return is_first_round ? counting_addresses.size() + failure_count == witness_addresses_.size()
                          : std::max(counting_addresses.size(), failure_count) >= majority;
  };
  TaskScope calls(runtime_);
  for (size_t index = 0; index < witness_addresses_.size(); ++index) {
    if (index < majority || is_first_round ||
        !co_await replied.WaitUntil(is_decided, runtime_.GetTime() + kWitnessHedgeDelay)) {
      calls.Spawn(call(witness_addresses_[index]));
    }
  }
  // A first round also verifies its peers, which takes store requests.
  if (co_await replied.WaitUntil(is_decided, round_start_time_ + kSlowRoundDuration)) {
    is_last_round_slow_ = false;
  } else if (!is_first_round) {
    runtime_.Count<"node.slow_witness_rounds">();
    is_last_round_slow_ = true;
  }
  co_await replied.WaitUntil(is_decided);
  if (is_last_round_slow_) {
    slow_end_time_ = runtime_.GetTime() + kSlowWitnessPeriod;
  }
  std::ranges::partition(witness_addresses_, [&](const std::string& address) {
    return counting_addresses.contains(address);
  });
  const bool is_counted = counting_addresses.size() >= majority;
  runtime_.Count<"node.failed_witness_rounds">(is_counted ? 0 : 1);
  next_round_.set_round_count(is_counted ? next_round_.round_count() + 1 : 0);
  co_return Status();
}

pb::Reply ClaimWitness::ServeRound(const pb::Request::WitnessRound& round) {
  if (round_counts_.size() >= kMaxWitnessedChainCount) {
    round_counts_.clear();
  }
  uint64_t& round_count = round_counts_[round.chain_id()];
  // A spare witness misses rounds. One that lacks the first has restarted, and cannot tell.
  if (round_count > round.round_count() || (round_count == 0 && round.round_count() > 0)) {
    return MakeErrorReply(MakeError(StatusCode::kUnavailable,
                                    "the witness has counted {} rounds instead of {}", round_count,
                                    round.round_count()));
  }
  round_count = round.round_count() + 1;
  return MakeReply(pb::Reply::OK);
}

}  // namespace deed
