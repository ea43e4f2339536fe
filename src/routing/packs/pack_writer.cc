#include "routing/packs/pack_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "base/errors.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// An erasure waits for a held pack, so it must stay short.
constexpr Duration kPackReusePeriod = 10s;
constexpr size_t kMaxSharedPackBytes = size_t{8} << 20;
// The time between two packs of each PackQueue, in median write latencies.
constexpr std::array kPackIntervals = {0.5, 2.5};

Status MakeTimeoutError() { return {StatusCode::kUnavailable, "the pack is not stored yet"}; }

}  // namespace

PackWriter::PayloadKey PackWriter::PayloadKey::Create(const pb::Operation& operation,
                                                      const Cord& payload) {
  return {operation.operation_id(), operation.content_digest(), payload.size(),
          ComputeCrc32c(payload)};
}

PackWriter::PackWriter(PoolAccess& pool, ReferenceSource& references)
    : pool_(pool),
      tuning_(pool.controller->tuning()),
      uploader_(pool, references),
      tasks_(pool.runtime) {}

// The end of an outage also ends the failures of packs, and its backlog must not enter the logs.
bool PackWriter::IsSuspended() const {
  return runtime_.GetTime() < suspension_end_time_ && !pool_.controller->IsRecovering();
}

bool PackWriter::IsBackgroundPackFull() const {
  const PackPointer& pack = queues_[std::to_underlying(PackQueue::kBackground)].open_pack;
  return pack != nullptr && pack->size_bytes >= tuning_.max_background_pack_bytes &&
         pool_.controller->GetLinkState() != LinkState::kSpare;
}

void PackWriter::StartNextWaiter() {
  if (!IsBackgroundPackFull()) {
    waiters_.StartNext(runtime_.GetTime(), [](const FlowKey&) { return false; });
  }
}

// If even small requests take as long as the timeout, a pack would fail, and its bytes would be
// sent twice to a store that has a backlog.
bool PackWriter::CanAcceptPayload(size_t size_bytes) const {
  return unproven_bytes_ + size_bytes <= kMaxUnprovenBytes &&
         pool_.controller->link().GetBaseLatency() < tuning_.pack_timeout &&
         !pool_.controller->writes().IsLimited() && !pool_.controller->AreReadsThrottled() &&
         !IsSuspended();
}

bool PackWriter::HasOperation(const std::string& operation_id) const {
  if (entries_.empty()) {
    return false;
  }
  const auto entry = entries_.lower_bound({.operation_id = operation_id});
  return entry != entries_.end() && entry->first.operation_id == operation_id;
}

Task<Result<PackWriter::Location>> PackWriter::StorePayload(PackQueue queue, PayloadKey key,
                                                            Cord payload, TimePoint deadline) {
  Entry entry;
  {
    const absl::Cleanup on_end = [this] { StartNextWaiter(); };
    if (queue == PackQueue::kBackground && !HasPayload(key) && IsBackgroundPackFull()) {
      runtime_.Count<"admission.backlog_waits">();
      FairQueue::Entry waiter(waiters_, {}, runtime_.GetTime());
      if (!co_await waiter.WaitUntilStarted(deadline) || IsSuspended()) {
        co_return MakeTimeoutError();
      }
    }
    const bool is_retry = HasPayload(key);
    runtime_.Count<"node.packed_payloads_reused">(is_retry ? 1 : 0);
    entry = is_retry ? entries_.at(key) : AppendPayload(queue, key, std::move(payload));
  }
  if (!co_await entry.pack->result.Wait(deadline) || entry.pack->result.Get() == nullptr) {
    co_return MakeTimeoutError();
  }
  co_return Location{entry.pack->result.Get(), entry.offset, entry.pack->size_bytes};
}

Task<Result<PackWriter::Location>> PackWriter::StorePayloadAlone(Cord payload, TimePoint deadline) {
  std::optional<Result<HeldObject>> stored =
      co_await RunWithDeadline(runtime_, uploader_.StorePack({.payload = payload}), deadline);
  DEED_CO_RETURN_IF_ERROR(stored ? stored->status() : MakeTimeoutError());
  co_return Location{std::make_shared<HeldObject>(**std::move(stored)), 0, payload.size()};
}

PackWriter::Entry PackWriter::AppendPayload(PackQueue queue, const PayloadKey& key, Cord payload) {
  DEED_CHECK(payload.size() == key.size_bytes);
  const size_t max_bytes = std::min(
      kMaxSharedPackBytes, pool_.controller->GetRejectedBodyBytes().value_or(SIZE_MAX) / 2);
  PackPointer& open_pack = queues_[std::to_underlying(queue)].open_pack;
  if (open_pack == nullptr || open_pack->size_bytes + payload.size() > max_bytes) {
    open_pack = std::make_shared<Pack>();
  }
  Entry entry{open_pack, open_pack->size_bytes};
  entries_.emplace(key, entry);
  unproven_bytes_ += payload.size();
  open_pack->size_bytes += payload.size();
  open_pack->payload.Append(std::move(payload));
  open_pack->keys.push_back(key);
  if (open_pack->keys.size() == 1) {
    tasks_.Spawn(RunPack(queue, open_pack));
  } else {
    runtime_.Count<"node.payloads_sharing_packs">();
  }
  runtime_.Count<"node.background_payloads">(queue == PackQueue::kBackground ? 1 : 0);
  return entry;
}

Task<> PackWriter::RunPack(PackQueue queue, PackPointer pack) {
  Queue& state = queues_[std::to_underlying(queue)];
  co_await pack_ended_.WaitUntil([&] {
    return queue == PackQueue::kForeground ||
           state.sent_bytes < tuning_.max_concurrent_background_bytes ||
           pool_.controller->GetLinkState() == LinkState::kSpare;
  });
  const TimePoint deadline = runtime_.GetTime() + tuning_.pack_timeout;
  co_await SleepUntil(std::max(state.next_close_time, runtime_.GetTime()));
  Result<Permit> permit = co_await pool_.controller->writes().Acquire(Priority::kData, deadline);
  state.next_close_time =
      runtime_.GetTime() +
      std::min(std::chrono::duration_cast<Duration>(pool_.control_writes.latency.median() *
                                                    kPackIntervals.at(std::to_underlying(queue))),
               tuning_.pack_timeout / 4);
  if (state.open_pack == pack) {
    state.open_pack = nullptr;
  }
  StartNextWaiter();
  state.sent_bytes += pack->size_bytes;
  std::shared_ptr<HeldObject> object;
  if (permit.ok()) {
    object = co_await UploadPack(std::exchange(pack->payload, {}), *std::move(permit), deadline);
  }
  DEED_CHECK(unproven_bytes_ >= pack->size_bytes);
  unproven_bytes_ -= pack->size_bytes;
  state.sent_bytes -= pack->size_bytes;
  pack_ended_.NotifyAll();
  const bool is_stored = object != nullptr;
  pack->result.Set(std::move(object));

  // The hold ends with the last entry or operation that uses the pack.
  const std::vector<PayloadKey> keys = std::move(pack->keys);
  const std::weak_ptr<Pack> weak_pack = std::exchange(pack, nullptr);
  if (is_stored) {
    co_await Sleep(runtime_, kPackReusePeriod);
  } else {
    runtime_.Count<"node.failed_packs">();
    suspension_end_time_ = runtime_.GetTime() + tuning_.pack_suspension;
  }
  for (const PayloadKey& key : keys) {
    if (const auto entry = entries_.find(key);
        entry != entries_.end() && entry->second.pack == weak_pack.lock()) {
      entries_.erase(entry);
    }
  }
}

// Returns null after a failure.
Task<std::shared_ptr<HeldObject>> PackWriter::UploadPack(Cord payload, Permit permit,
                                                         TimePoint deadline) {
  const auto progress = std::make_shared<BodyProgress>();
  TaskScope scope(runtime_);
  const Future<Result<HeldObject>> upload =
      SpawnFuture(scope, uploader_.StorePack({.payload = std::move(payload), .progress = progress},
                                             std::move(permit)));
  // After the timeout, the payloads go to the leader. A slow link would only carry them twice.
  while (!co_await upload.Wait(deadline) &&
         progress->GetProgressTime() + tuning_.pack_timeout > runtime_.GetTime()) {
    deadline = progress->GetProgressTime() + tuning_.pack_timeout;
  }
  co_return upload.IsReady() && upload.Get().ok()
      ? std::make_shared<HeldObject>(*std::move(upload.Get()))
      : nullptr;
}

}  // namespace deed
