#include "sim/cluster/intercepted_store.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "runtime/condition.h"

namespace deed::sim {

template <typename T>
Task<Result<T>> InterceptedStore::Intercept(StoreMethod method, std::string key,
                                            Task<Result<T>> request, TimePoint deadline,
                                            bool is_bulk_read) {
  std::optional<Result<T>> reply;
  for (const bool is_reply : {false, true}) {
    if (is_reply) {
      reply = co_await request;
    }
    const Duration delay =
        interceptor_ ? interceptor_({method, key, is_reply, is_bulk_read}) : Duration::zero();
    if (delay > Duration::zero()) {
      const TimePoint release_time = runtime_.GetTime() + delay;
      co_await SleepUntil(std::min(release_time, deadline));
      if (release_time > deadline) {
        co_return MakeError(StatusCode::kUnavailable, "no reply for {} before the deadline", key);
      }
    }
  }
  co_return *std::move(reply);
}

Task<Result<VersionToken>> InterceptedStore::Put(PutRequest request, TimePoint deadline) {
  std::string key = request.key;
  return Intercept(StoreMethod::kPut, std::move(key), store_.Put(std::move(request), deadline),
                   deadline);
}

Task<Result<GetReply>> InterceptedStore::Get(GetRequest request, TimePoint deadline) {
  std::string key = request.key;
  const bool is_bulk_read = request.traffic_class == TrafficClass::kBulk;
  return Intercept(StoreMethod::kGet, std::move(key), store_.Get(std::move(request), deadline),
                   deadline, is_bulk_read);
}

Task<Result<ListReply>> InterceptedStore::List(ListRequest request, TimePoint deadline) {
  std::string prefix = request.prefix;
  return Intercept(StoreMethod::kList, std::move(prefix), store_.List(std::move(request), deadline),
                   deadline);
}

Task<Result<std::vector<DeleteFailure>>> InterceptedStore::Delete(std::vector<std::string> keys,
                                                                  TimePoint deadline) {
  std::string first_key = keys.front();
  return Intercept(StoreMethod::kDelete, std::move(first_key),
                   store_.Delete(std::move(keys), deadline), deadline);
}

}  // namespace deed::sim
