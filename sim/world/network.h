// The peer network of a simulation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "net/peer_request_dispatcher.h"
#include "runtime/condition.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"
#include "sim/world/scheduler.h"
#include "sim/world/shared_links.h"

namespace deed::sim {

// The probabilities apply to each message: a request or a reply.
struct NetworkOptions {
  Duration min_latency = 100us;
  Duration max_latency = 500us;
  Duration cross_zone_latency{};  // Added to each message between two zones.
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
  kRetransmitting,  // As in TCP, messages wait for a retransmission, with exponential backoff.
  kDropping,        // Messages are lost silently.
  kRefusing,        // Messages are lost, and the call fails at once.
};

struct InterfaceOptions {
  std::string zone;
  double bytes_per_second = 0;  // In each direction; 0 is unlimited.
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

  // Makes all later messages cross the links of `store`. See SharedLinks.
  void ShareLinks(ModelServer& store, uint64_t bytes_per_second) {
    shared_links_.emplace(runtime_, store, bytes_per_second);
  }
  // Returns null before ShareLinks.
  SharedLinks* shared_links() { return shared_links_ ? &*shared_links_ : nullptr; }

  uint64_t request_count() const { return request_count_; }
  uint64_t cross_zone_bytes() const { return cross_zone_bytes_; }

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
                      size_t size, TimePoint send_time);
  // Reserves the bandwidth of both interfaces.
  TimePoint ScheduleArrival(const std::string& from, const std::string& to, size_t size,
                            TimePoint send_time);
  Task<> RetransmitUntilRestored(std::string from, std::string to);
  // Tells the other transports that the process at `address` has closed its connections.
  Task<> DeliverClose(std::string address, std::set<std::string> reset_addresses);
  Task<> DeliverRequest(Exchange exchange, Cord request, TimePoint send_time);
  Task<> DeliverReply(Exchange exchange, Result<Cord> reply, TimePoint send_time);

  NetworkOptions options_;
  SeededRandom random_;
  SimRuntime runtime_;
  std::map<std::pair<std::string, std::string>, LinkState> links_;
  std::map<std::string, LinkState> address_links_;
  std::map<std::pair<std::string, std::string>, Condition> stalled_links_;
  absl::flat_hash_map<std::string, SimTransport*> transports_;
  uint64_t request_count_ = 0;
  uint64_t cross_zone_bytes_ = 0;
  std::optional<SharedLinks> shared_links_;
  TaskScope messages_{runtime_};
};

// Destroying it fails the calls that it serves, closes its connections, and frees its address for
// another transport. A connection with unread requests is reset instead.
class SimTransport final : public PeerTransport {
 public:
  SimTransport(Network& network, SimRuntime& runtime, std::string address,
               InterfaceOptions options = {});
  SimTransport(const SimTransport&) = delete;
  SimTransport& operator=(const SimTransport&) = delete;
  ~SimTransport() override;

  const std::string& GetAddress() const override { return address_; }
  void SetHandler(Handler handler) override;
  Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) override;

  void SetBandwidth(double bytes_per_second) { options_.bytes_per_second = bytes_per_second; }

 private:
  friend class Network;

  // The requests of one caller that have arrived, and that the process has not read.
  struct Connection {
    struct Request {
      Network::Exchange exchange;
      Cord bytes;
      bool is_cancellable;  // It is beyond the socket buffers, so it is in the caller's send queue.
    };

    std::list<Request> requests;
    size_t size_bytes = 0;
  };
  using ConnectionMap = std::map<std::string, Connection>;

  // Returns the end of a transfer that starts at or after `start_time`, and updates `busy_until`.
  TimePoint ReserveBandwidth(TimePoint& busy_until, TimePoint start_time, size_t size) const;
  Task<> ReceiveClose(std::string address);
  void ReceiveRequest(Network::Exchange exchange, Cord request);
  Task<> ReadRequests(ConnectionMap::iterator entry);
  void SendReply(Network::Exchange exchange, Result<Cord> reply);

  Network& network_;
  SimRuntime& runtime_;
  std::string address_;
  InterfaceOptions options_;
  TimePoint sending_until_;
  TimePoint receiving_until_;
  ConnectionMap connections_;  // By the caller's address.
  PeerRequestDispatcher dispatcher_{runtime_};
  TaskScope readers_{runtime_};
};

}  // namespace deed::sim
