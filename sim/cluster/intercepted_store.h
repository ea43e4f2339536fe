#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "data/semaphore.h"
#include "emulator/model/store_request.h"
#include "sim/world/scheduler.h"
#include "store/object_store.h"

namespace deed::sim {

// A point at which a process waits for the store: before a request leaves, or as its reply arrives.
struct StoreEvent {
  StoreMethod method;
  const std::string& key;
  bool is_reply;
  bool is_bulk_read;
  size_t body_bytes = 0;  // Of the request or the reply.
  size_t key_count = 1;
  StatusCode code = StatusCode::kOk;  // Of a reply.
  bool is_zonal = false;
};

// The most requests of each TrafficClass in flight. Further ones wait in arrival order.
struct ConnectionLimits {
  uint64_t control_count = UINT64_MAX;
  uint64_t bulk_count = UINT64_MAX;
  uint64_t log_count = UINT64_MAX;
};

// Gives each store request a connection and charges its CPU time. Lets a test observe the request,
// pause or crash the process at it, or delay it.
class InterceptedStore final : public ObjectStore {
 public:
  // Returns the time for which the request or the reply is held back.
  using Interceptor = std::function<Duration(const StoreEvent&)>;

  InterceptedStore(SimRuntime& runtime, ObjectStore& store, ConnectionLimits limits = {})
      : runtime_(runtime),
        store_(store),
        limits_(limits),
        control_connections_(limits.control_count),
        bulk_connections_(limits.bulk_count),
        log_connections_(limits.log_count) {}

  void SetInterceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  // Makes each later PUT fail with `error`, unless that is OK, and store nothing.
  void SetWriteError(Status error) { write_error_ = std::move(error); }

  // Adds `error` to the time that the store's replies state.
  void SetClockError(Duration error) { clock_error_ = error; }

  // Of the requests that have a connection.
  size_t in_flight_count() const { return in_flight_count_; }

  // Returns the store of a zonal bucket, which has its own connections and this one's interceptor.
  std::unique_ptr<InterceptedStore> CreateSibling(ObjectStore& store);

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override;
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override;
  uint64_t GetMaxReplyBytes() const override { return store_.GetMaxReplyBytes(); }
  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override;
  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override;
  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    return store_.IsVersioningEnabled(deadline);
  }
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) override {
    return store_.ListDestructiveRules(deadline);
  }

 private:
  struct RequestInfo {
    StoreMethod method;
    std::string key;
    TrafficClass traffic_class = TrafficClass::kBulk;
    size_t body_bytes = 0;
    size_t key_count = 1;
  };

  template <typename T>
  Task<Result<T>> Intercept(RequestInfo info, Task<Result<T>> request, TimePoint deadline);

  SimRuntime& runtime_;
  ObjectStore& store_;
  const ConnectionLimits limits_;
  Semaphore control_connections_;
  Semaphore bulk_connections_;
  Semaphore log_connections_;
  size_t in_flight_count_ = 0;
  Interceptor interceptor_;
  Status write_error_;
  Duration clock_error_{};
};

}  // namespace deed::sim
