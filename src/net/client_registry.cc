#include "net/client_registry.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "net/stream.h"

namespace deed {
namespace {

// In a shortage, slow clients keep at most this share of the budget. It is below the limit of every
// MemoryClass.
constexpr uint64_t kSlowShareDivisor = 8;
// A scan visits every connection, so it is rare, and may close this share of the idle ones.
constexpr Duration kScanInterval = 50ms;
constexpr size_t kIdleShareDivisor = 16;

void AbortConnection(ClientRegistry::Connection& connection, std::string_view resource) {
  connection.stream.Abort(
      MakeError(connection.IsIdle() ? StatusCode::kUnavailable : StatusCode::kOverloaded,
                "the transfer was slower than {} bytes per second while the node lacked {}",
                Stream::kMinBytesPerSecond, resource));
}

}  // namespace

ClientRegistry::Connection::Connection(ClientRegistry& owner, Stream& client_stream)
    : registry(owner),
      stream(client_stream),
      account(std::make_shared<MemoryAccount>(owner.budget_)) {
  registry.connections_.push_back(*this);
}

ClientRegistry::Connection::~Connection() {
  registry.connections_.erase(registry.connections_.iterator_to(*this));
}

ClientRegistry::ClientRegistry(Runtime& runtime, std::shared_ptr<MemoryBudget> budget,
                               std::shared_ptr<const CpuLoad> cpu_load)
    : runtime_(runtime), budget_(std::move(budget)), cpu_load_(std::move(cpu_load)) {
  tasks_.Spawn(ReclaimMemoryInShortages());
}

uint64_t ClientRegistry::GetReservedBytes() const {
  uint64_t total_bytes = 0;
  for (const Connection& connection : connections_) {
    total_bytes += connection.account->reserved_bytes;
  }
  return total_bytes;
}

Task<> ClientRegistry::WaitForFreeSlot(size_t max_connection_count) {
  while (connections_.size() >= max_connection_count) {
    if (connection_warnings_.ShouldLog(runtime_.GetTime())) {
      GetLogger().warn("clients use all {} connections; closing idle and slow ones",
                       max_connection_count);
    }
    size_t closed_count = 0;
    for (Connection* connection : FindSlowConnections()) {
      if (closed_count > (connection->IsIdle() ? max_connection_count / kIdleShareDivisor : 0)) {
        break;
      }
      AbortConnection(*connection, "connections");
      ++closed_count;
    }
    runtime_.Count<"net.clients_closed_at_connection_limit">(closed_count);
    co_await Sleep(runtime_, closed_count > 0 ? 1ms : kScanInterval);
  }
}

std::vector<ClientRegistry::Connection*> ClientRegistry::FindSlowConnections() {
  const TimePoint now = runtime_.GetTime();
  std::vector<Connection*> slow_connections;
  for (Connection& connection : connections_) {
    if (connection.stream.GetLag(now) >= kMaxLag) {
      slow_connections.push_back(&connection);
    }
  }
  std::ranges::sort(slow_connections, std::greater(), [now](const Connection* connection) {
    return std::pair(connection->request_start_time, connection->stream.GetLag(now));
  });
  return slow_connections;
}

// The oldest requests stay, so that some finish even if every client is slow.
Task<> ClientRegistry::ReclaimMemoryInShortages() {
  while (true) {
    co_await budget_->WaitForShortage();
    const TimePoint now = runtime_.GetTime();
    for (Connection& connection : connections_) {
      if (connection.stream.GetLag(now) >= kScanInterval) {
        connection.stream.DiscardStalledWrite();
      }
    }
    const std::vector<Connection*> slow_connections = FindSlowConnections();
    uint64_t kept_bytes = 0;
    for (size_t index = slow_connections.size(); index-- > 0;) {
      const uint64_t bytes = slow_connections[index]->account->reserved_bytes;
      if (kept_bytes + bytes <= budget_->limit_bytes() / kSlowShareDivisor) {
        kept_bytes += bytes;
      } else {
        AbortConnection(*slow_connections[index], "memory");
        runtime_.Count<"net.clients_closed_for_memory">();
      }
    }
    if (memory_warnings_.ShouldLog(runtime_.GetTime())) {
      GetLogger().warn("requests lack memory: {} bytes are in use, and buffer_limit_bytes is {}",
                       budget_->GetReservedBytes(), budget_->limit_bytes());
    }
    co_await Sleep(runtime_, kScanInterval);
  }
}

}  // namespace deed
