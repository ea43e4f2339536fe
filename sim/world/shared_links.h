#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <tuple>

#include "data/semaphore.h"
#include "emulator/model/model_store.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed::sim {

// The links of machines, each of which carries both the store requests and the peer messages of its
// nodes. As in TCP, the messages between two nodes are one stream that gets the share of one store
// request, so a ping waits behind the earlier messages and behind the other transfers on both
// links.
class SharedLinks {
 public:
  // `bytes_per_second` must equal the `client_bytes_per_second` of `store`.
  SharedLinks(Runtime& runtime, ModelServer& store, uint64_t bytes_per_second)
      : runtime_(runtime), store_(store), bytes_per_second_(bytes_per_second) {}

  void AddNode(const std::string& address, const std::string& machine);

  // Each later message occupies the links as long as this many further bytes would.
  void set_message_overhead_bytes(uint64_t size_bytes) { message_overhead_bytes_ = size_bytes; }
  // Returns the time at which `message_count` messages to the store have left the link of
  // `address`.
  TimePoint ReserveStoreMessages(const std::string& address, TimePoint now, int message_count);
  // Divides the bandwidth of `machine` by `factor`, in both directions.
  void SetSlowdown(const std::string& machine, double factor);

  // Returns true when a message of `size_bytes` has crossed the links of both addresses. Requests
  // and replies use different streams. Returns false for a request that `is_cancelled` before it
  // has entered the socket buffer. `is_cancelled` is null for a reply.
  Task<bool> Transfer(std::string from, std::string to, uint64_t size_bytes,
                      std::function<bool()> is_cancelled);

 private:
  struct Stream {
    Semaphore socket_writer{1};
    uint64_t written_bytes = 0;
    uint64_t delivered_bytes = 0;
    Condition advanced;
  };

  Task<> DeliverBytes(std::string from, std::string to, Stream& stream);

  Runtime& runtime_;
  ModelServer& store_;
  const uint64_t bytes_per_second_;
  uint64_t message_overhead_bytes_ = 0;
  std::map<std::tuple<std::string, std::string, bool>, Stream> streams_;
  TaskScope deliveries_{runtime_};
};

}  // namespace deed::sim
