#include "sim/world/network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace deed::sim {
namespace {

// With fair queueing, a message of one packet does not wait for the transfers of other connections.
constexpr size_t kPacketBytes = 1500;
constexpr size_t kSocketBufferBytes = size_t{4} << 20;
// What a process reads from one connection in one iteration of its event loop.
constexpr size_t kReadBytes = size_t{64} << 10;
constexpr Duration kMinRetransmissionTimeout = 200ms;

}  // namespace

void Network::SetLink(const std::string& from, const std::string& to, LinkState state) {
  links_[{from, to}] = state;
}

void Network::SetAllLinks(const std::string& address, LinkState state) {
  address_links_[address] = state;
}

void Network::RestoreLinks() {
  links_.clear();
  address_links_.clear();
}

LinkState Network::GetLink(const std::string& from, const std::string& to) const {
  const auto find_state = [](const auto& states, const auto& key) {
    const auto entry = states.find(key);
    return entry == states.end() ? LinkState::kConnected : entry->second;
  };
  return std::max({links_.empty() ? LinkState::kConnected : find_state(links_, std::pair(from, to)),
                   find_state(address_links_, from), find_state(address_links_, to)});
}

TimePoint Network::ScheduleArrival(const std::string& from, const std::string& to, size_t size,
                                   TimePoint send_time) {
  Duration latency =
      options_.min_latency + GenerateDuration(random_, options_.max_latency - options_.min_latency);
  const auto sender_entry = transports_.find(from);
  const auto receiver_entry = transports_.find(to);
  if (sender_entry == transports_.end() || receiver_entry == transports_.end()) {
    return send_time + latency;
  }
  SimTransport& sender = *sender_entry->second;
  SimTransport& receiver = *receiver_entry->second;
  if (sender.options_.zone != receiver.options_.zone) {
    cross_zone_bytes_ += size;
    latency += options_.cross_zone_latency;
  }
  if (shared_links_) {
    return send_time + latency;
  }
  // A reservation from a slow sender's future `send_time` would block the receiver until then.
  return latency +
         std::max(sender.ReserveBandwidth(sender.sending_until_, send_time, size),
                  receiver.ReserveBandwidth(receiver.receiving_until_, runtime_.GetTime(), size));
}

Task<> Network::RetransmitUntilRestored(std::string from, std::string to) {
  for (Duration timeout = kMinRetransmissionTimeout;
       GetLink(from, to) == LinkState::kRetransmitting; timeout *= 2) {
    co_await Sleep(runtime_, timeout);
  }
  stalled_links_.extract({from, to}).mapped().NotifyAll();
}

Task<bool> Network::Transmit(const Exchange& exchange, const std::string& from,
                             const std::string& to, size_t size, TimePoint send_time) {
  co_await SleepUntil(ScheduleArrival(from, to, size, send_time));
  if (shared_links_) {
    std::function<bool()> is_cancelled;
    if (from == exchange.caller) {
      is_cancelled = [&] { return exchange.reply.IsReady(); };
    }
    if (!co_await shared_links_->Transfer(from, to, size, std::move(is_cancelled))) {
      co_return false;
    }
  }
  if (GetLink(from, to) == LinkState::kRetransmitting &&
      stalled_links_.try_emplace({from, to}).second) {
    messages_.Spawn(RetransmitUntilRestored(from, to));
  }
  if (!stalled_links_.empty() && stalled_links_.contains({from, to})) {
    co_await stalled_links_[{from, to}].Wait();
  }
  const LinkState link = GetLink(from, to);
  if (link == LinkState::kRefusing) {
    exchange.reply.Set(
        MakeError(StatusCode::kNotFound, "the link from {} to {} refuses", from, to));
  }
  if (link != LinkState::kConnected || random_.GenerateFraction() < options_.drop_probability) {
    co_return false;
  }
  const bool is_reset = random_.GenerateFraction() < options_.reset_probability;
  if (is_reset) {
    exchange.reply.Set(MakeError(StatusCode::kUnavailable, "connection reset"));
    if (random_.GenerateBelow(2) == 0) {
      co_return false;
    }
  }
  if (is_reset || (size >= options_.min_delayed_bytes &&
                   random_.GenerateFraction() < options_.delay_probability)) {
    // The shift makes short delays as likely as long ones.
    const Duration max_delay = options_.max_delay / (1 << random_.GenerateBelow(5));
    co_await Sleep(runtime_, GenerateDuration(random_, max_delay));
  }
  co_return true;
}

Task<> Network::DeliverClose(std::string address, std::set<std::string> reset_addresses) {
  co_await Sleep(runtime_, options_.min_latency);
  const std::map<std::string, SimTransport*> transports(transports_.begin(), transports_.end());
  for (const auto& [other, transport] : transports) {
    if (!reset_addresses.contains(other) && GetLink(address, other) == LinkState::kConnected) {
      transport->readers_.Spawn(transport->ReceiveClose(address));
    }
  }
}

Task<> Network::DeliverRequest(Exchange exchange, Cord request, TimePoint send_time) {
  if (!co_await Transmit(exchange, exchange.caller, exchange.callee, request.size(), send_time)) {
    co_return;
  }
  const auto entry = transports_.find(exchange.callee);
  if (entry == transports_.end()) {
    co_await DeliverReply(std::move(exchange),
                          MakeError(StatusCode::kNotFound, "connection refused"),
                          runtime_.GetTime());
  } else if (options_.reset_probability > 0 &&
             random_.GenerateFraction() < options_.reset_probability) {
    co_await DeliverReply(std::move(exchange),
                          MakeError(StatusCode::kOverloaded, "the request queue is full"),
                          runtime_.GetTime());
  } else {
    entry->second->ReceiveRequest(std::move(exchange), std::move(request));
  }
}

Task<> Network::DeliverReply(Exchange exchange, Result<Cord> reply, TimePoint send_time) {
  if (co_await Transmit(exchange, exchange.callee, exchange.caller, reply.ok() ? reply->size() : 0,
                        send_time)) {
    exchange.reply.Set(std::move(reply));
  }
}

SimTransport::SimTransport(Network& network, SimRuntime& runtime, std::string address,
                           InterfaceOptions options)
    : network_(network),
      runtime_(runtime),
      address_(std::move(address)),
      options_(std::move(options)) {
  const bool is_address_free = network_.transports_.emplace(address_, this).second;
  DEED_CHECK(is_address_free);
}

SimTransport::~SimTransport() {
  SetHandler(nullptr);
  std::set<std::string> reset_addresses;
  for (auto& [caller, connection] : connections_) {
    reset_addresses.insert(caller);
    for (Connection::Request& request : connection.requests) {
      SendReply(std::move(request.exchange),
                MakeError(StatusCode::kUnavailable, "connection reset"));
    }
  }
  network_.transports_.erase(address_);
  network_.messages_.Spawn(network_.DeliverClose(address_, std::move(reset_addresses)));
}

void SimTransport::SetHandler(Handler handler) {
  if (handler) {
    handler = [this, serve = std::move(handler)](Cord request) {
      runtime_.ChargeCpu(&CpuCosts::peer_handler, request.size());
      return serve(std::move(request));
    };
  }
  dispatcher_.SetHandler(std::move(handler));
}

Task<Result<Cord>> SimTransport::Call(std::string address, Cord request, TimePoint deadline) {
  const Future<Result<Cord>> reply;
  const absl::Cleanup mark_ended = [&] { reply.Set(Cord()); };
  ++network_.request_count_;
  runtime_.ChargeCpu(&CpuCosts::peer_call, request.size());
  network_.messages_.Spawn(network_.DeliverRequest({address_, address, reply}, std::move(request),
                                                   runtime_.GetSchedulerTime()));
  if (!co_await reply.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "no reply from {} before the deadline", address);
  }
  runtime_.ChargeCpu(&CpuCosts::peer_call, reply.Get().ok() ? reply.Get()->size() : 0);
  co_return std::move(reply.Get());
}

TimePoint SimTransport::ReserveBandwidth(TimePoint& busy_until, TimePoint start_time,
                                         size_t size) const {
  if (options_.bytes_per_second == 0 || size <= kPacketBytes) {
    return start_time;
  }
  busy_until =
      std::max(busy_until, start_time) +
      duration_cast<Duration>(1s * (static_cast<double>(size) / options_.bytes_per_second));
  return busy_until;
}

Task<> SimTransport::ReceiveClose(std::string address) {
  ReportClose(address);
  co_return;
}

void SimTransport::ReceiveRequest(Network::Exchange exchange, Cord request) {
  const auto [entry, is_new] = connections_.try_emplace(exchange.caller);
  Connection& connection = entry->second;
  const bool is_cancellable = connection.size_bytes > kSocketBufferBytes;
  connection.size_bytes += request.size();
  connection.requests.push_back({std::move(exchange), std::move(request), is_cancellable});
  if (is_new) {
    readers_.Spawn(ReadRequests(entry));
  }
}

Task<> SimTransport::ReadRequests(ConnectionMap::iterator entry) {
  Connection& connection = entry->second;
  for (size_t read_bytes = 0; !connection.requests.empty(); connection.requests.pop_front()) {
    if (read_bytes >= kReadBytes) {
      read_bytes = 0;
      co_await Sleep(runtime_, Duration::zero());
    }
    Connection::Request& request = connection.requests.front();
    connection.size_bytes -= request.bytes.size();
    if (request.is_cancellable && request.exchange.reply.IsReady()) {
      continue;
    }
    read_bytes += request.bytes.size();
    runtime_.ChargeCpu(&CpuCosts::peer_receive, request.bytes.size());
    dispatcher_.SubmitRequest(
        std::move(request.bytes),
        [this, exchange = std::move(request.exchange)](Result<Cord> reply) mutable {
          SendReply(std::move(exchange), std::move(reply));
        });
  }
  connections_.erase(entry);
}

void SimTransport::SendReply(Network::Exchange exchange, Result<Cord> reply) {
  network_.messages_.Spawn(
      network_.DeliverReply(std::move(exchange), std::move(reply), runtime_.GetSchedulerTime()));
}

}  // namespace deed::sim
