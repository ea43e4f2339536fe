#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "peer/peer_client.h"

namespace deed {

// Asks the servers for the position up to which they have heard that a log is in effect (S134). A
// command, or a server that has just started, has not followed the log, and would take the loss of
// its last segments for its end.
class WitnessQuery {
 public:
  WitnessQuery(PoolAccess& pool, const NodeIdentity& identity, uint32_t member_shard_count,
               PeerClient& peers)
      : pool_(pool), identity_(identity), member_shard_count_(member_shard_count), peers_(peers) {}

  // Returns true for a server that has heard from the writer of `log`. Gossip has then kept its
  // position current. One that has started later may have only the old position of its first peer.
  bool IsWitness(LogId log) const;

  // Waits until the PoolGuard has the positions of the registered servers that answer. A server
  // stops after a random sample of them if neither it nor any of those has heard of `log`.
  Task<Status> CollectPositions(LogId log, TimePoint deadline);

  // The same for a read, which all servers may send at once. A server asks only the sample.
  Task<Status> SamplePositions(LogId log, TimePoint deadline);

  // Starts to ask the nodes at `addresses` like CollectPositions. The result waits for their
  // answers, and then calls CollectPositions unless IsWitness. It must not outlive this object.
  std::function<Task<Status>(TimePoint)> StartQuery(LogId log, std::vector<std::string> addresses);

 private:
  enum class Purpose : uint8_t { kSeal, kRead };

  Task<Status> FinishQuery(LogId log, Future<Status> answers, TimePoint deadline);
  Task<Status> AskServers(LogId log, Purpose purpose, std::vector<std::string> addresses,
                          TimePoint retry_deadline);
  Task<Status> AskRegisteredServers(LogId log, Purpose purpose);
  Task<> AskServer(LogId log, std::string address, TimePoint retry_deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const NodeIdentity& identity_;
  const uint32_t member_shard_count_;
  PeerClient& peers_;
  SingleFlight<LogId> queries_{runtime_};
  SingleFlight<LogId> read_queries_{runtime_};
  SingleFlight<LogId> started_queries_{runtime_};
};

}  // namespace deed
