#include "sim/cluster/intercepted_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>
#include <type_traits>

#include "base/errors.h"
#include "runtime/condition.h"

namespace deed::sim {
namespace {

Task<Result<VersionToken>> RejectWrite(Runtime& runtime, Status error) {
  co_await Sleep(runtime, 10ms);
  co_return error;
}

}  // namespace

template <typename T>
Task<Result<T>> InterceptedStore::Intercept(RequestInfo info, Task<Result<T>> request,
                                            TimePoint deadline) {
  const bool is_bulk = info.traffic_class == TrafficClass::kBulk;
  Semaphore& other_connections =
      info.traffic_class == TrafficClass::kLog ? log_connections_ : control_connections_;
  const auto connection =
      co_await (is_bulk ? bulk_connections_ : other_connections).Acquire(1, deadline);
  if (!connection) {
    co_return MakeError(StatusCode::kUnavailable, "no connection for {} before the deadline",
                        info.key)
        .WithDetail(StoreError{.kind = StoreErrorKind::kTimeout});
  }
  ++in_flight_count_;
  const absl::Cleanup on_end = [this] { --in_flight_count_; };
  StoreEvent event{info.method,     info.key,
                   false,           is_bulk && info.method == StoreMethod::kGet,
                   info.body_bytes, info.key_count};
  std::optional<Result<T>> reply;
  for (const bool is_reply : {false, true}) {
    if (is_reply) {
      reply = co_await request;
      event.is_reply = true;
      event.code = reply->code();
      event.body_bytes = 0;
      if constexpr (std::is_same_v<T, GetReply>) {
        event.body_bytes = reply->ok() ? (*reply)->body.size() : 0;
        if (reply->ok() && (*reply)->store_time_ms) {
          *(*reply)->store_time_ms += clock_error_ / 1ms;
          (*reply)->modified_time_ms += (*reply)->modified_time_ms > 0 ? clock_error_ / 1ms : 0;
        }
      }
    }
    runtime_.ChargeCpu(&CpuCosts::store_request, event.body_bytes);
    const Duration delay = interceptor_ ? interceptor_(event) : Duration::zero();
    if (delay > Duration::zero()) {
      const TimePoint release_time = runtime_.GetTime() + delay;
      co_await SleepUntil(std::min(release_time, deadline));
      if (release_time > deadline) {
        co_return MakeError(StatusCode::kUnavailable, "no reply for {} before the deadline",
                            info.key)
            .WithDetail(StoreError{.kind = StoreErrorKind::kTimeout});
      }
    }
  }
  co_return *std::move(reply);
}

std::unique_ptr<InterceptedStore> InterceptedStore::CreateSibling(ObjectStore& store) {
  auto sibling = std::make_unique<InterceptedStore>(runtime_, store, limits_);
  sibling->SetInterceptor([this](StoreEvent event) {
    event.is_zonal = true;
    return interceptor_ ? interceptor_(event) : Duration::zero();
  });
  return sibling;
}

Task<Result<VersionToken>> InterceptedStore::Put(PutRequest request, TimePoint deadline) {
  RequestInfo info{.method = StoreMethod::kPut,
                   .key = request.key,
                   .traffic_class = request.traffic_class,
                   .body_bytes = request.body.size()};
  return Intercept(std::move(info),
                   write_error_.ok() ? store_.Put(std::move(request), deadline)
                                     : RejectWrite(runtime_, write_error_),
                   deadline);
}

Task<Result<GetReply>> InterceptedStore::Get(GetRequest request, TimePoint deadline) {
  RequestInfo info{
      .method = StoreMethod::kGet, .key = request.key, .traffic_class = request.traffic_class};
  return Intercept(std::move(info), store_.Get(std::move(request), deadline), deadline);
}

Task<Result<ListReply>> InterceptedStore::List(ListRequest request, TimePoint deadline) {
  RequestInfo info{.method = StoreMethod::kList, .key = request.prefix};
  return Intercept(std::move(info), store_.List(std::move(request), deadline), deadline);
}

Task<Result<std::vector<DeleteFailure>>> InterceptedStore::Delete(std::vector<std::string> keys,
                                                                  TimePoint deadline) {
  RequestInfo info{.method = StoreMethod::kDelete, .key = keys.front(), .key_count = keys.size()};
  return Intercept(std::move(info), store_.Delete(std::move(keys), deadline), deadline);
}

}  // namespace deed::sim
