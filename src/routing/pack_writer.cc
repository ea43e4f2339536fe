#include "routing/pack_writer.h"

#include <utility>

#include "attempt/store_controller.h"
#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kPackTimeout = 2s;
constexpr size_t kMaxSharedPackBytes = size_t{8} << 20;
// A shard's packs are the median write latency divided by this apart.
constexpr int kPacksPerWrite = 2;

Status MakeTimeoutError() { return {StatusCode::kUnavailable, "the pack is not stored yet"}; }

}  // namespace

Task<Result<PackWriter::Location>> PackWriter::StorePayload(ShardId shard, Cord payload,
                                                            TimePoint deadline) {
  const size_t max_bytes = std::min(
      kMaxSharedPackBytes, pool_.controller->GetRejectedBodyBytes().value_or(SIZE_MAX) / 2);
  ShardState& state = shards_[shard];
  if (state.open_pack == nullptr || state.open_pack->payload.size() + payload.size() > max_bytes) {
    state.open_pack = std::make_shared<Pack>();
    tasks_.Spawn(WritePack(shard, state.open_pack, state.next_close_time));
  } else {
    pool_.runtime.Count<"node.payloads_sharing_packs">();
  }
  const PackPointer pack = state.open_pack;
  const uint64_t offset = pack->payload.size();
  pack->payload.Append(std::move(payload));
  if (!co_await pack->result.Wait(deadline) || pack->result.Get() == nullptr) {
    co_return MakeTimeoutError();
  }
  co_return Location{pack->result.Get(), offset, pack->payload.size()};
}

Task<Result<PackWriter::Location>> PackWriter::StorePayloadAlone(Cord payload, TimePoint deadline) {
  std::optional<Result<HeldObject>> stored =
      co_await RunWithDeadline(pool_.runtime, uploader_.StorePack({.payload = payload}), deadline);
  DEED_CO_RETURN_IF_ERROR(stored ? stored->status() : MakeTimeoutError());
  co_return Location{std::make_shared<HeldObject>(**std::move(stored)), 0, payload.size()};
}

Task<> PackWriter::WritePack(ShardId shard, PackPointer pack, TimePoint close_time) {
  Runtime& runtime = pool_.runtime;
  const TimePoint deadline = runtime.GetTime() + kPackTimeout;
  co_await SleepUntil(std::min(close_time, deadline));
  Result<Permit> permit = co_await pool_.controller->writes().Acquire(Priority::kData, deadline);
  const TimePoint next_close_time =
      runtime.GetTime() + pool_.control_writes.latency.median() / kPacksPerWrite;
  ShardState& state = shards_[shard];
  state.next_close_time = next_close_time;
  if (state.open_pack == pack) {
    state.open_pack = nullptr;
  }
  std::optional<Result<HeldObject>> stored;
  if (permit.ok()) {
    TaskScope scope(runtime);
    const Future<Result<HeldObject>> upload =
        SpawnFuture(scope, uploader_.StorePack({.payload = pack->payload}, *std::move(permit)));
    // After the timeout, the payloads go to the leader. A full link would only carry them twice.
    TimePoint end_time = deadline;
    while (!co_await upload.Wait(end_time) && pool_.controller->IsBandwidthScarce()) {
      end_time += kPackTimeout;
    }
    if (upload.IsReady()) {
      stored = std::move(upload.Get());
    }
  }
  pack->result.Set(stored && stored->ok() ? std::make_shared<HeldObject>(**std::move(stored))
                                          : nullptr);
  pack = nullptr;  // The hold ends with the last operation that uses the pack.
  co_await SleepUntil(next_close_time);
  if (const auto entry = shards_.find(shard); entry != shards_.end() &&
                                              entry->second.open_pack == nullptr &&
                                              entry->second.next_close_time <= next_close_time) {
    shards_.erase(entry);
  }
}

}  // namespace deed
