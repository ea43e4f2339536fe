#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/log_throttle.h"
#include "runtime/cpu_load.h"
#include "runtime/memory_budget.h"
#include "runtime/task_scope.h"

namespace deed {

class Stream;

// The client connections of all HTTP servers on one thread. It keeps slow and idle clients from
// holding the memory or the descriptors that others need. A client is slow while the server waits
// for it and Stream::GetLag is at least kMaxLag.
class ClientRegistry {
 public:
  static constexpr Duration kMaxLag = 1s;

  // Is registered while it exists. The registry and the stream must outlive it.
  struct Connection : boost::intrusive::list_base_hook<> {
    Connection(ClientRegistry& owner, Stream& client_stream);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection();

    bool IsIdle() const { return request_start_time == kNoDeadline; }

    ClientRegistry& registry;
    Stream& stream;
    const std::shared_ptr<MemoryAccount> account;
    TimePoint request_start_time = kNoDeadline;  // kNoDeadline unless a handler is running.
  };

  ClientRegistry(Runtime& runtime, std::shared_ptr<MemoryBudget> budget,
                 std::shared_ptr<const CpuLoad> cpu_load = std::make_shared<CpuLoad>());

  const CpuLoad& cpu_load() const { return *cpu_load_; }

  // Returns the sum over the accounts of all connections.
  uint64_t GetReservedBytes() const;

  // Waits until fewer than `max_connection_count` connections exist, and closes slow ones to that
  // end.
  Task<> WaitForFreeSlot(size_t max_connection_count);

 private:
  // Returns the idle ones first, then those with the newest requests.
  std::vector<Connection*> FindSlowConnections();
  Task<> ReclaimMemoryInShortages();

  Runtime& runtime_;
  const std::shared_ptr<MemoryBudget> budget_;
  const std::shared_ptr<const CpuLoad> cpu_load_;
  boost::intrusive::list<Connection> connections_;
  LogThrottle connection_warnings_;
  LogThrottle memory_warnings_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
