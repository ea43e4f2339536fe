#include "peer/witness_query.h"

#include <utility>
#include <vector>

#include "base/errors.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kMemberReadTimeout = 30s;
// A witness gets the time that any call gets, even if it has just missed a ping or reports
// overload.
constexpr Duration kMinWitnessWait = 300ms;
// Two servers that have not met verify each other with this many reads of the store (S25).
constexpr int kVerificationReadCount = 4;
// No table waits for a command, whose first calls also need a write of the store.
constexpr Duration kCommandAnswerTimeout = 3s;
constexpr Duration kWitnessRetryInterval = 25ms;
// Keeps the calls linear in the number of servers, both for their reads and after a restart of all
// of them, when none has a position.
constexpr size_t kMaxWitnessSampleSize = 16;

Task<Status> WaitForWitnesses(LogId log, Future<Status> result, TimePoint deadline) {
  if (!co_await result.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while asking the witnesses of log {}",
                        log.ToString());
  }
  co_return result.Get();
}

}  // namespace

bool WitnessQuery::IsWitness(LogId log) const {
  return identity_.mode == NodeMode::kServer && pool_.guard->GetAcknowledgedPosition(log) > 0 &&
         peers_.HasReplyFromWriter(log);
}

Task<Status> WitnessQuery::CollectPositions(LogId log, TimePoint deadline) {
  return WaitForWitnesses(
      log, queries_.Join(log, [&] { return AskRegisteredServers(log, Purpose::kSeal); }), deadline);
}

Task<Status> WitnessQuery::SamplePositions(LogId log, TimePoint deadline) {
  return WaitForWitnesses(
      log, read_queries_.Join(log, [&] { return AskRegisteredServers(log, Purpose::kRead); }),
      deadline);
}

std::function<Task<Status>(TimePoint)> WitnessQuery::StartQuery(LogId log, AddressSet addresses,
                                                                bool has_writer_exited) {
  const auto shared_addresses = std::make_shared<AddressSet>(std::move(addresses));
  return std::bind_front(&WitnessQuery::FinishQuery, this, log,
                         SpawnFuture(first_rounds_, RunFirstRound(log, shared_addresses)),
                         has_writer_exited ? nullptr : shared_addresses);
}

Task<Status> WitnessQuery::RunFirstRound(LogId log, std::shared_ptr<AddressSet> addresses) {
  if (!IsWitness(log)) {
    DEED_CO_RETURN_IF_ERROR(co_await AddRegisteredServers(log, *addresses));
  }
  *addresses = co_await AskServers(log, Purpose::kSeal, {addresses->begin(), addresses->end()});
  co_return Status();
}

Task<Status> WitnessQuery::FinishQuery(LogId log, Future<Status> first_round,
                                       std::shared_ptr<AddressSet> addresses, TimePoint deadline) {
  if (!(co_await WaitForWitnesses(log, std::move(first_round), deadline)).ok()) {
    co_return co_await CollectPositions(log, deadline);  // The store may have recovered since.
  }
  if (addresses != nullptr) {
    std::erase_if(*addresses,
                  [&](const std::string& address) { return peers_.HasFailed(address); });
    runtime_.Count<"peer.witness_queries_repeated">();
    co_await AskServers(log, Purpose::kSeal, {addresses->begin(), addresses->end()});
  }
  co_return Status();
}

Task<Status> WitnessQuery::AddRegisteredServers(LogId log, AddressSet& addresses) {
  runtime_.Count<"peer.witness_queries">();
  const Result<std::vector<pb::Member>> members =
      co_await ReadMembers(pool_, member_shard_count_, runtime_.GetTime() + kMemberReadTimeout);
  if (!members.ok()) {  // A damaged member shard must not block the takeovers of intact logs.
    co_return IsTransient(members.code()) ? members.status() : Status();
  }
  for (const pb::Member& member : *members) {
    if (member.has_retention_ms() && member.log_id() != log.value) {
      addresses.insert(member.peer_address());
    }
  }
  addresses.erase(identity_.peer_address);
  co_return Status();
}

Task<Status> WitnessQuery::AskRegisteredServers(LogId log, Purpose purpose) {
  AddressSet addresses;
  DEED_CO_RETURN_IF_ERROR(co_await AddRegisteredServers(log, addresses));
  co_await AskServers(log, purpose, {addresses.begin(), addresses.end()});
  co_return Status();
}

Task<WitnessQuery::AddressSet> WitnessQuery::AskServers(LogId log, Purpose purpose,
                                                        std::vector<std::string> addresses) {
  // Only the caller of the writer's last commit may have the final position.
  const auto needs_all_servers = [&] {
    return identity_.mode != NodeMode::kServer ||
           (purpose == Purpose::kSeal && pool_.guard->GetAcknowledgedPosition(log) > 0);
  };
  std::vector<std::string> unsampled_addresses;
  while (addresses.size() > kMaxWitnessSampleSize && !needs_all_servers()) {
    std::swap(addresses[runtime_.GenerateBelow(addresses.size())], addresses.back());
    unsampled_addresses.push_back(std::move(addresses.back()));
    addresses.pop_back();
  }
  Answers answers{.last_time = runtime_.GetTime()};
  TaskScope calls(runtime_);
  for (std::string& address : addresses) {
    calls.Spawn(AskServer(log, std::move(address), answers));
  }
  while (calls.size() > 0 && runtime_.GetTime() < answers.last_time + GetAnswerTimeout()) {
    co_await calls.Join(0, answers.last_time + GetAnswerTimeout());
  }
  runtime_.Count<"peer.late_witnesses_skipped">(calls.size());
  if (!unsampled_addresses.empty() && needs_all_servers()) {
    answers.addresses.merge(co_await AskServers(log, purpose, std::move(unsampled_addresses)));
  } else {
    answers.addresses.insert(unsampled_addresses.begin(), unsampled_addresses.end());
  }
  co_return std::move(answers.addresses);
}

// A reply has the position only if its sender has found this process in its own pool (S25).
Task<> WitnessQuery::AskServer(LogId log, std::string address, Answers& answers) {
  const TimePoint retry_deadline = runtime_.GetTime() + kMinWitnessWait;
  PeerRequest request;
  request.message.set_probe_log_id(log.value);
  while (true) {
    const Result<pb::Reply> reply =
        co_await peers_.Call(address, request, runtime_.GetTime() + kCommandAnswerTimeout);
    if (reply.ok() && reply->code() != pb::Reply::FAILED) {
      pool_.guard->RecordAcknowledgedPosition(log, reply->witnessed_position());
      answers.last_time = runtime_.GetTime();
      answers.addresses.insert(std::move(address));
      co_return;
    }
    if (peers_.IsRefusing(address) || runtime_.GetTime() >= retry_deadline) {
      co_return;
    }
    co_await Sleep(runtime_, kWitnessRetryInterval);
  }
}

Duration WitnessQuery::GetAnswerTimeout() const {
  return identity_.mode == NodeMode::kServer
             ? kMinWitnessWait + kVerificationReadCount * pool_.control_reads.latency.median()
             : kCommandAnswerTimeout;
}

}  // namespace deed
