#include "peer/witness_query.h"

#include <set>
#include <utility>

#include "base/errors.h"
#include "log/members.h"

namespace deed {
namespace {

constexpr Duration kMemberReadTimeout = 30s;
// Bounds the wait for a witness that answers pings but not the query. The others fail sooner.
constexpr Duration kWitnessReplyTimeout = 3s;
// A live witness gets the time that any call gets, even if it has just missed a ping. The search
// for a successor sends one shortly before the query.
constexpr Duration kMinLiveWitnessWait = 300ms;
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

std::function<Task<Status>(TimePoint)> WitnessQuery::StartQuery(
    LogId log, std::vector<std::string> addresses) {
  return std::bind_front(&WitnessQuery::FinishQuery, this, log, started_queries_.Join(log, [&] {
    return AskServers(log, Purpose::kSeal, std::move(addresses),
                      runtime_.GetTime() + kMinLiveWitnessWait);
  }));
}

Task<Status> WitnessQuery::FinishQuery(LogId log, Future<Status> answers, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await WaitForWitnesses(log, std::move(answers), deadline));
  co_return IsWitness(log) ? Status() : co_await CollectPositions(log, deadline);
}

Task<Status> WitnessQuery::AskRegisteredServers(LogId log, Purpose purpose) {
  runtime_.Count<"peer.witness_queries">();
  const Result<std::vector<pb::Member>> members =
      co_await ReadMembers(pool_, member_shard_count_, runtime_.GetTime() + kMemberReadTimeout);
  if (!members.ok()) {  // A damaged member shard must not block the takeovers of intact logs.
    co_return IsTransient(members.code()) ? members.status() : Status();
  }
  std::set<std::string> addresses;
  for (const pb::Member& member : *members) {
    if (member.has_retention_ms() && member.log_id() != log.value) {
      addresses.insert(member.peer_address());
    }
  }
  addresses.erase(identity_.peer_address);
  co_return co_await AskServers(log, purpose, {addresses.begin(), addresses.end()},
                                /*retry_deadline=*/TimePoint::min());
}

Task<Status> WitnessQuery::AskServers(LogId log, Purpose purpose,
                                      std::vector<std::string> addresses,
                                      TimePoint retry_deadline) {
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
  TaskScope calls(runtime_);
  for (std::string& address : addresses) {
    calls.Spawn(AskServer(log, std::move(address), retry_deadline));
  }
  co_await calls.Join();
  if (!unsampled_addresses.empty() && needs_all_servers()) {
    co_return co_await AskServers(log, purpose, std::move(unsampled_addresses), retry_deadline);
  }
  co_return Status();
}

// A reply has the position only if its sender has found this process in its own pool (S25).
Task<> WitnessQuery::AskServer(LogId log, std::string address, TimePoint retry_deadline) {
  PeerRequest request;
  request.message.set_probe_log_id(log.value);
  while (true) {
    const Result<pb::Reply> reply =
        co_await peers_.Call(address, request, runtime_.GetTime() + kWitnessReplyTimeout);
    if (reply.ok()) {
      pool_.guard->RecordAcknowledgedPosition(log, reply->witnessed_position());
    }
    if (reply.ok() || peers_.IsRefusing(address) || runtime_.GetTime() >= retry_deadline) {
      co_return;
    }
    co_await Sleep(runtime_, kWitnessRetryInterval);
  }
}

}  // namespace deed
