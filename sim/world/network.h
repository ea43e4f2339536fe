// The peer network of a simulation.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "runtime/condition.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"
#include "sim/world/scheduler.h"

namespace deed::sim {

// The probabilities apply to each message: a request or a reply.
struct NetworkOptions {
  Duration min_latency = 100us;
  Duration max_latency = 500us;
  double drop_probability = 0;
  // The caller gets an error at once. A request may still be served, at any time up to `max_delay`.
  // A request is rejected by a full queue with the same probability.
  double reset_probability = 0;
  double delay_probability = 0;
  Duration max_delay = 10s;
  // Smaller messages are not delayed. If pings are, a caller rarely waits for a delayed reply.
  size_t min_delayed_bytes = 0;
};

enum class LinkState {
  kConnected,
  kDropping,  // Messages are lost silently.
  kRefusing,  // Messages are lost, and the call fails at once.
};

class SimTransport;

// Messages in flight survive their sender. A request is served by the transport that has its
// address when it arrives, and is refused if there is none.
class Network {
 public:
  explicit Network(Scheduler& scheduler, NetworkOptions options = {})
      : options_(options), random_(scheduler.CreateRandom()), runtime_(scheduler) {}

  void SetOptions(const NetworkOptions& options) { options_ = options; }

  // Affects the requests and the replies that travel from address `from` to address `to`.
  void SetLink(const std::string& from, const std::string& to, LinkState state);

  // Affects all messages from and to `address`.
  void SetAllLinks(const std::string& address, LinkState state);

  void RestoreLinks();

  uint64_t request_count() const { return request_count_; }

 private:
  friend class SimTransport;

  struct Exchange {
    std::string caller;
    std::string callee;
    Future<Result<Cord>> reply;
  };

  LinkState GetLink(const std::string& from, const std::string& to) const;
  // Waits for the travel time of one message. Returns false if the message is lost.
  Task<bool> Transmit(const Exchange& exchange, const std::string& from, const std::string& to,
                      size_t size);
  Task<> DeliverRequest(Exchange exchange, Cord request);
  Task<> DeliverReply(Exchange exchange, Result<Cord> reply);

  NetworkOptions options_;
  SeededRandom random_;
  SimRuntime runtime_;
  std::map<std::pair<std::string, std::string>, LinkState> links_;
  std::map<std::string, LinkState> address_links_;
  std::map<std::string, SimTransport*> transports_;
  uint64_t request_count_ = 0;
  TaskScope messages_{runtime_};
};

// Destroying it resets the calls that it serves, and frees its address for another transport.
class SimTransport final : public PeerTransport {
 public:
  SimTransport(Network& network, Runtime& runtime, std::string address);
  SimTransport(const SimTransport&) = delete;
  SimTransport& operator=(const SimTransport&) = delete;
  ~SimTransport() override;

  const std::string& GetAddress() const override { return address_; }
  void SetHandler(Handler handler) override;
  Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) override;

 private:
  friend class Network;

  Task<> Serve(uint64_t exchange_id, Cord request);
  void SendReply(uint64_t exchange_id, Result<Cord> reply);

  Network& network_;
  std::string address_;
  Handler handler_;
  std::map<uint64_t, Network::Exchange> exchanges_;  // The calls that are being served.
  uint64_t next_exchange_id_ = 0;
  TaskScope handlers_;
};

}  // namespace deed::sim
