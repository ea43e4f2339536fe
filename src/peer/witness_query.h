#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "peer/peer_client.h"

namespace deed {

// Asks the servers for the position up to which they have heard that a log is in effect (S134). A
// node that lacks that position would take the loss of the log's last segments for its end.
//
// The answers only detect damage, so no single server may block a seal. A round of calls ends when
// each server has answered or refused, or when no further answer arrives for a timeout. An error
// reply is no answer. See journal/takeover.md.
class WitnessQuery {
 public:
  using AddressSet = std::set<std::string>;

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

  // For a takeover: starts to ask the nodes at `addresses` like CollectPositions, and unless
  // IsWitness also the registered servers. Call the result after the fence. It waits for the
  // answers. Unless `has_writer_exited`, the writer may have acknowledged segments since, so it
  // then asks again, except those that have not answered. It must not outlive this
  // object.
  std::function<Task<Status>(TimePoint)> StartQuery(LogId log, AddressSet addresses,
                                                    bool has_writer_exited);

 private:
  enum class Purpose : uint8_t { kSeal, kRead };

  struct Answers {
    TimePoint last_time;
    AddressSet addresses = {};
  };

  // Removes the servers that do not answer from `addresses`.
  Task<Status> RunFirstRound(LogId log, std::shared_ptr<AddressSet> addresses);
  // `addresses` is null if the first round suffices.
  Task<Status> FinishQuery(LogId log, Future<Status> first_round,
                           std::shared_ptr<AddressSet> addresses, TimePoint deadline);
  Task<Status> AddRegisteredServers(LogId log, AddressSet& addresses);
  Task<Status> AskRegisteredServers(LogId log, Purpose purpose);
  // Returns `addresses` without the servers that were asked and have not answered.
  Task<AddressSet> AskServers(LogId log, Purpose purpose, std::vector<std::string> addresses);
  Task<> AskServer(LogId log, std::string address, Answers& answers);
  Duration GetAnswerTimeout() const;

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const NodeIdentity& identity_;
  const uint32_t member_shard_count_;
  PeerClient& peers_;
  SingleFlight<LogId> queries_{runtime_};
  SingleFlight<LogId> read_queries_{runtime_};
  TaskScope first_rounds_{runtime_};
};

}  // namespace deed
