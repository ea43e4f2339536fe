#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/store_request.h"
#include "store/object_store.h"

namespace deed::sim {

// A point at which a process waits for the store: before a request leaves, or as its reply arrives.
struct StoreEvent {
  StoreMethod method;
  const std::string& key;
  bool is_reply;
  bool is_bulk_read;
};

// Lets a test pause or crash a process, or delay one of its Tasks, at a chosen store request.
class InterceptedStore final : public ObjectStore {
 public:
  // Returns the time for which the request or the reply is held back.
  using Interceptor = std::function<Duration(const StoreEvent&)>;

  InterceptedStore(Runtime& runtime, ObjectStore& store) : runtime_(runtime), store_(store) {}

  void SetInterceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override;
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override;
  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override;
  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override;
  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    return store_.IsVersioningEnabled(deadline);
  }

 private:
  template <typename T>
  Task<Result<T>> Intercept(StoreMethod method, std::string key, Task<Result<T>> request,
                            TimePoint deadline, bool is_bulk_read = false);

  Runtime& runtime_;
  ObjectStore& store_;
  Interceptor interceptor_;
};

}  // namespace deed::sim
