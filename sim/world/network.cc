#include "sim/world/network.h"

#include <algorithm>

namespace deed::sim {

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

Task<bool> Network::Transmit(const Exchange& exchange, const std::string& from,
                             const std::string& to, size_t size) {
  co_await Sleep(runtime_,
                 options_.min_latency +
                     GenerateDuration(random_, options_.max_latency - options_.min_latency));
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

Task<> Network::DeliverRequest(Exchange exchange, Cord request) {
  if (!co_await Transmit(exchange, exchange.caller, exchange.callee, request.size())) {
    co_return;
  }
  const auto entry = transports_.find(exchange.callee);
  if (entry == transports_.end()) {
    co_await DeliverReply(std::move(exchange),
                          MakeError(StatusCode::kNotFound, "connection refused"));
    co_return;
  }
  if (options_.reset_probability > 0 && random_.GenerateFraction() < options_.reset_probability) {
    co_await DeliverReply(std::move(exchange),
                          MakeError(StatusCode::kOverloaded, "the request queue is full"));
    co_return;
  }
  SimTransport& transport = *entry->second;
  const uint64_t exchange_id = transport.next_exchange_id_++;
  transport.exchanges_.emplace(exchange_id, std::move(exchange));
  transport.handlers_.Spawn(transport.Serve(exchange_id, std::move(request)));
}

Task<> Network::DeliverReply(Exchange exchange, Result<Cord> reply) {
  if (co_await Transmit(exchange, exchange.callee, exchange.caller,
                        reply.ok() ? reply->size() : 0)) {
    exchange.reply.Set(std::move(reply));
  }
}

SimTransport::SimTransport(Network& network, Runtime& runtime, std::string address)
    : network_(network), address_(std::move(address)), handlers_(runtime) {
  const bool is_address_free = network_.transports_.emplace(address_, this).second;
  DEED_CHECK(is_address_free);
}

SimTransport::~SimTransport() {
  SetHandler(nullptr);
  network_.transports_.erase(address_);
}

void SimTransport::SetHandler(Handler handler) {
  handlers_.CancelAll();
  while (!exchanges_.empty()) {
    SendReply(exchanges_.begin()->first, MakeError(StatusCode::kUnavailable, "connection reset"));
  }
  handler_ = std::move(handler);
}

Task<Result<Cord>> SimTransport::Call(std::string address, Cord request, TimePoint deadline) {
  const Future<Result<Cord>> reply;
  ++network_.request_count_;
  network_.messages_.Spawn(network_.DeliverRequest({address_, address, reply}, std::move(request)));
  if (!co_await reply.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "no reply from {} before the deadline", address);
  }
  co_return std::move(reply.Get());
}

Task<> SimTransport::Serve(uint64_t exchange_id, Cord request) {
  if (handler_) {
    SendReply(exchange_id, co_await handler_(std::move(request)));
  } else {
    SendReply(exchange_id, MakeError(StatusCode::kUnavailable, "the peer has no handler"));
  }
}

void SimTransport::SendReply(uint64_t exchange_id, Result<Cord> reply) {
  network_.messages_.Spawn(
      network_.DeliverReply(std::move(exchanges_.extract(exchange_id).mapped()), std::move(reply)));
}

}  // namespace deed::sim
