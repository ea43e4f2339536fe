#include "emulator/model/store_model.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "emulator/model/fault_effects.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The least latency of a create in a store that lets racing creates win, so that they can overlap.
constexpr Duration kMinRaceLatency = 200ms;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

// Does not suspend if `time` has passed, so that a store without latency needs no timer.
Task<> WaitForTime(Runtime& runtime, TimePoint time) {
  if (time > runtime.GetTime()) {
    co_await SleepUntil(time);
  }
}

StoreReply MakeErrorReply(const Status& error) {
  switch (error.code()) {
    case StatusCode::kNotFound:
      return {.outcome = StoreOutcome::kNoSuchKey};
    case StatusCode::kPreconditionFailed:
      return {.outcome = StoreOutcome::kPreconditionFailed};
    default:
      spdlog::error("object storage failed: {}", error.message());
      return {.outcome = StoreOutcome::kInternalError};
  }
}

StoreReply ApplyGet(const StoreRequest& request) {
  Result<StoredObject> object = request.table->Get(request.keys.front());
  if (!object.ok()) {
    return MakeErrorReply(object.status());
  }
  StoreReply reply{.object = *std::move(object)};
  if (request.range) {
    const uint64_t size = reply.object.size;
    const uint64_t length = std::min(request.range->length, size);
    reply.body_offset = std::min(request.range->offset.value_or(size - length), size);
    reply.object.body = reply.object.body.Subcord(reply.body_offset, length);
  }
  return reply;
}

// Returns the part of `request` that takes effect.
StoreRequest GetEffectiveRequest(StoreRequest request, const FaultDecision& decision,
                                 const StoreDefects& defects) {
  std::erase_if(request.keys, [&](const std::string& key) {
    return std::ranges::count(decision.undeleted_keys, key) > 0;
  });
  if (defects.ignores_conditions ||
      (defects.lets_racing_creates_win && request.condition.requires_absence &&
       !request.table->Contains(request.keys.front()))) {
    request.condition = {};
  }
  return request;
}

}  // namespace

StoreModel::StoreModel(const StoreModelOptions& options)
    : options_(options),
      fault_injector_(options.seed),
      statistics_(options.shard_count, options.statistics_group_depth) {}

Task<StoreReply> StoreModel::Execute(Runtime& runtime, const StoreRequest& request) {
  const FaultDecision decision = AdmitRequest(request);
  const LatencyModel& model = options_.latency;
  SeededRandom random(options_.seed, request_count_++);
  Duration latency =
      ScaleDuration((IsWrite(request.method) ? model.write : model.read).Sample(random),
                    decision.latency_multiplier);
  if (options_.defects.lets_racing_creates_win && request.condition.requires_absence) {
    latency = std::max(latency, kMinRaceLatency);
  }
  const TimePoint upload_end_time =
      request.arrival_time + model.GetTransferTime(request.GetUploadedBytes());
  const TimePoint apply_time =
      upload_end_time + ScaleDuration(latency, 0.1 + 0.8 * random.GenerateFraction());
  TimePoint reply_time = upload_end_time + latency;

  StoreReply reply;
  if (const std::optional<StoreOutcome> rejection = GetRejection(decision, request)) {
    reply.outcome = *rejection;
  } else {
    StoreRequest effective_request = GetEffectiveRequest(request, decision, options_.defects);
    co_await WaitForTime(runtime, apply_time);
    if (decision.fault == Fault::kDuplicateApply) {
      co_await Apply(runtime, effective_request);
      co_await WaitForTime(runtime, apply_time + (reply_time - apply_time) / 2);
    }
    reply = co_await Apply(runtime, std::move(effective_request));
    InjectReplyFault(decision, request, reply);
  }
  if (request.method == StoreMethod::kGet) {
    const uint64_t byte_count = reply.object.body.size();
    reply_time += model.GetTransferTime(byte_count);
    statistics_.UpdateCounters(request.keys.front(), [&](StoreCounters& counters) {
      counters.downloaded_bytes += byte_count;
    });
  }
  co_await WaitForTime(runtime, reply_time);
  if (decision.fault == Fault::kLateApply) {
    reply.late_apply_time = runtime.GetTime() + decision.late_apply_delay;
  }
  co_return reply;
}

Task<> StoreModel::ApplyLate(Runtime& runtime, StoreRequest request, TimePoint time) {
  co_await SleepUntil(time);
  co_await Apply(runtime, GetEffectiveRequest(std::move(request), {}, options_.defects));
}

FaultDecision StoreModel::AdmitRequest(const StoreRequest& request) {
  DEED_CHECK(!request.keys.empty());
  const std::string_view key = request.keys.front();
  RateLimiter& limiter = IsWrite(request.method) ? prefix_write_limiter_ : prefix_read_limiter_;
  const bool is_admitted =
      !options_.enforces_prefix_rates ||
      limiter.TryAcquire(key.substr(0, key.rfind('/') + 1), request.arrival_time);
  FaultDecision decision = is_admitted ? fault_injector_.Decide(request)
                                       : FaultDecision{.fault = Fault::kPrefixRateLimit};
  statistics_.UpdateCounters(key, [&](StoreCounters& counters) {
    ++counters.request_counts[std::to_underlying(request.method)];
    counters.uploaded_bytes += request.GetUploadedBytes();
    if (decision.fault) {
      counters.fault_counts[std::to_underlying(*decision.fault)] +=
          std::max<size_t>(decision.undeleted_keys.size(), 1);
    }
  });
  return decision;
}

Task<StoreReply> StoreModel::Apply(Runtime& runtime, StoreRequest request) {
  request.object.modified_time_ms = runtime.GetWallTimeMs();
  if (!request.table->IsBlocking()) {
    co_return ApplyNow(request);
  }
  co_return co_await RunOnWorker(
      runtime, [this, request = std::move(request)] { return ApplyNow(request); });
}

StoreReply StoreModel::ApplyNow(const StoreRequest& request) {
  switch (request.method) {
    case StoreMethod::kPut:
      return request.put_kind == PutKind::kStaging ? StoreReply() : ApplyPut(request);
    case StoreMethod::kDelete:
      return ApplyDelete(request);
    case StoreMethod::kList:
      return {.page = request.table->List(request.list_query)};
    default:
      return ApplyGet(request);
  }
}

StoreReply StoreModel::ApplyPut(const StoreRequest& request) {
  const std::string& key = request.keys.front();
  const auto replaced_size = request.table->Put(key, request.object, request.condition);
  if (!replaced_size.ok()) {
    return MakeErrorReply(replaced_size.status());
  }
  statistics_.UpdateCounters(key, [&](StoreCounters& counters) {
    counters.object_count += replaced_size->has_value() ? 0 : 1;
    counters.stored_bytes += static_cast<int64_t>(request.object.size - replaced_size->value_or(0));
  });
  if (observer_) {
    observer_({request.client, key, false, request.object.body});
  }
  return {};
}

StoreReply StoreModel::ApplyDelete(const StoreRequest& request) {
  StoreReply reply;
  for (const std::string& key : request.keys) {
    const Result<StoredObject> object = request.table->Delete(key);
    if (!object.ok()) {
      if (MakeErrorReply(object.status()).outcome != StoreOutcome::kNoSuchKey) {
        reply.undeleted_keys.push_back(key);
      }
      continue;
    }
    statistics_.UpdateCounters(key, [&](StoreCounters& counters) {
      ++counters.deleted_object_count;
      --counters.object_count;
      counters.stored_bytes -= static_cast<int64_t>(object->size);
    });
    if (observer_) {
      observer_({request.client, key, true, object->body});
    }
  }
  return reply;
}

}  // namespace deed
