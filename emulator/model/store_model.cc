#include "emulator/model/store_model.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "emulator/model/fault_effects.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The least latency of a write in a store that mishandles its races, so that they can overlap.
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

std::vector<std::string> SelectKeys(const StoreRequest& request, bool is_permitted) {
  std::vector<std::string> keys;
  for (size_t index = 0; index < request.keys.size(); ++index) {
    if (request.permits[index] == is_permitted) {
      keys.push_back(request.keys[index]);
    }
  }
  return keys;
}

// Returns the part of `request` that takes effect.
StoreRequest GetEffectiveRequest(StoreRequest request, const FaultDecision& decision,
                                 const StoreDefects& defects) {
  request.keys = SelectKeys(request, /*is_permitted=*/true);
  std::erase_if(request.keys, [&](const std::string& key) {
    return std::ranges::count(decision.undeleted_keys, key) > 0;
  });
  const bool accepts_missing_key =
      (defects.lets_racing_creates_win && request.condition.requires_absence) ||
      (defects.lets_overwrites_create && request.condition.required_etag);
  if (defects.ignores_conditions ||
      (accepts_missing_key && !request.table->Contains(request.keys.front()))) {
    request.condition = {};
  }
  return request;
}

bool HasRequiredEtag(const StoreRequest& request) {
  const Result<StoredObject> object = request.table->Get(request.keys.front());
  return object.ok() && object->etag == request.condition.required_etag;
}

bool IsServerError(StoreOutcome outcome) {
  return outcome == StoreOutcome::kInternalError || outcome == StoreOutcome::kServiceUnavailable ||
         outcome == StoreOutcome::kSlowDown;
}

}  // namespace

StoreModel::StoreModel(const StoreModelOptions& options)
    : options_(options),
      fault_injector_(options.seed),
      statistics_(options.shard_count, options.statistics_group_depth),
      limiter_(options.limits) {}

Task<StoreReply> StoreModel::Execute(Runtime& runtime, StoreRequest& request) {
  const FaultDecision decision = AdmitRequest(request);
  const Timing timing = DrawTiming(request, decision);
  const TimePoint upload_end_time = co_await TransferBytes(
      runtime, request, decision, request.GetUploadedBytes(), request.arrival_time);
  const TimePoint apply_time = upload_end_time + timing.apply_delay;
  TimePoint reply_time = upload_end_time + timing.latency;

  StoreReply reply;
  if (const std::optional<StoreOutcome> rejection = GetRejection(decision, request)) {
    reply.outcome = *rejection;
  } else if (request.GetUploadedBytes() > options_.defects.max_body_bytes) {
    reply.outcome = StoreOutcome::kBodyTooLarge;
  } else {
    StoreRequest effective_request = GetEffectiveRequest(request, decision, options_.defects);
    const bool fails_if_replaced = options_.defects.fails_racing_overwrites &&
                                   request.condition.required_etag && HasRequiredEtag(request);
    co_await WaitForTime(runtime, apply_time);
    if (decision.fault == Fault::kDuplicateApply) {
      co_await Apply(runtime, effective_request);
      co_await WaitForTime(runtime, apply_time + (reply_time - apply_time) / 2);
    }
    reply = co_await Apply(runtime, std::move(effective_request));
    if (fails_if_replaced && reply.outcome == StoreOutcome::kPreconditionFailed) {
      reply.outcome = StoreOutcome::kInternalError;
    }
    reply.throttled_keys = SelectKeys(request, /*is_permitted=*/false);
    InjectReplyFault(decision, request, reply);
  }
  if (IsServerError(reply.outcome)) {
    statistics_.UpdateCounters(request.keys.front(), [&](StoreCounters& counters) {
      ++counters.server_error_counts[std::to_underlying(request.method)];
    });
  }
  if (request.method == StoreMethod::kGet) {
    const uint64_t byte_count = reply.object.body.size();
    reply_time = co_await TransferBytes(runtime, request, decision, byte_count, reply_time);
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

FaultDecision StoreModel::AdmitRequest(StoreRequest& request) {
  DEED_CHECK(!request.keys.empty());
  const bool is_write = IsWrite(request.method);
  if (request.permits.empty()) {
    request.permits = IsLimited(request)
                          ? limiter_.AcquirePermits(is_write, request.keys, request.arrival_time)
                          : KeyPermits(request.keys.size(), true);
  }
  DEED_CHECK(request.permits.size() == request.keys.size());
  const std::string_view key = request.keys.front();
  RateLimiter& prefix_limiter = is_write ? prefix_write_limiter_ : prefix_read_limiter_;
  FaultDecision decision;
  if (std::ranges::count(request.permits, true) == 0) {
    decision.fault = Fault::kRequestLimit;
  } else if (options_.enforces_prefix_rates && !IsDirectoryBucket(request.bucket) &&
             !prefix_limiter.TryAcquire(key.substr(0, key.rfind('/') + 1), request.arrival_time)) {
    decision.fault = Fault::kPrefixRateLimit;
  } else {
    decision = fault_injector_.Decide(request);
  }
  statistics_.UpdateCounters(key, [&](StoreCounters& counters) {
    ++counters.request_counts[std::to_underlying(request.method)];
    counters.delete_key_count += request.method == StoreMethod::kDelete ? request.keys.size() : 0;
    counters.uploaded_bytes += request.GetUploadedBytes();
    if (decision.fault) {
      counters.fault_counts[std::to_underlying(*decision.fault)] +=
          std::max<size_t>(decision.undeleted_keys.size(), 1);
    }
  });
  return decision;
}

StoreModel::Timing StoreModel::DrawTiming(const StoreRequest& request,
                                          const FaultDecision& decision) {
  const LatencyModel& model = options_.latency;
  const bool is_express = IsDirectoryBucket(request.bucket) && model.write.p50 > Duration::zero();
  const LatencyModel& distributions = is_express ? kExpressLatency : model;
  const bool is_write = IsWrite(request.method);
  SeededRandom random(options_.seed, request_count_++);
  const double z_score =
      model.DrawZScore(random, options_.seed, request.client, request.arrival_time);
  Duration latency =
      ScaleDuration((is_write ? distributions.write : distributions.read).GetLatency(z_score),
                    decision.latency_multiplier);
  if ((options_.defects.lets_racing_creates_win && request.condition.requires_absence) ||
      (options_.defects.fails_racing_overwrites && request.condition.required_etag)) {
    latency = std::max(latency, kMinRaceLatency);
  }
  const double apply_fraction =
      is_write && options_.has_late_visibility ? 0.99 : 0.1 + (0.8 * random.GenerateFraction());
  return {ScaleDuration(latency, apply_fraction), latency};
}

Task<TimePoint> StoreModel::TransferBytes(Runtime& runtime, const StoreRequest& request,
                                          const FaultDecision& decision, uint64_t byte_count,
                                          TimePoint start_time) {
  const uint64_t rate = decision.client_bytes_per_second > 0 ? decision.client_bytes_per_second
                                                             : options_.client_bytes_per_second;
  const TimePoint end_time = start_time + options_.latency.GetTransferTime(byte_count);
  if (byte_count == 0 || (rate == 0 && request.progress == nullptr)) {
    co_return end_time;
  }
  co_await WaitForTime(runtime, start_time);
  if (rate > 0) {
    ClientLinks& links = IsWrite(request.method) ? upload_links_ : download_links_;
    co_await links.Transfer(runtime, request.client, byte_count, rate, request.progress.get());
  } else {
    request.progress->Record(end_time, byte_count, /*is_mid_body=*/false);
  }
  co_return std::max(end_time, runtime.GetTime());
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
