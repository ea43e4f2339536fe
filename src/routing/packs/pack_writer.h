#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "data/uploader.h"
#include "peer/fair_queue.h"
#include "routing/packs/payload_policy.h"
#include "runtime/task_scope.h"

namespace deed {

// Stores the payloads that bypass their leaders. All payloads of one queue share a pack while it
// waits for the interval between two packs, whatever their namespaces. So the number of writes
// depends neither on the load nor on the number of shards.
class PackWriter {
 public:
  // Equal only for the tries of one operation that have the same payload.
  struct PayloadKey {
    static PayloadKey Create(const pb::Operation& operation, const Cord& payload);
    auto operator<=>(const PayloadKey&) const = default;

    std::string operation_id;
    uint64_t content_digest = 0;
    // Equal files may be encoded differently.
    uint64_t size_bytes = 0;
    uint32_t crc32c = 0;
  };

  struct Location {
    std::shared_ptr<HeldObject> pack;
    uint64_t offset = 0;
    uint64_t pack_size = 0;
  };

  // The bound on the bytes of the packs that are open or being written.
  static constexpr size_t kMaxUnprovenBytes = size_t{32} << 20;

  PackWriter(PoolAccess& pool, ReferenceSource& references);

  // Returns false if a new payload should go to its leader instead, where credits pace it: the
  // packs are at their bound, the store throttles requests, or a pack has lately failed.
  bool CanAcceptPayload(size_t size_bytes) const;

  // Returns true if an earlier try has added the payload to a pack that has not failed.
  bool HasPayload(const PayloadKey& key) const { return entries_.contains(key); }
  // The same for any payload of the operation. It needs no checksum.
  bool HasOperation(const std::string& operation_id) const;

  // Adds `payload` to the open pack of `queue`, unless HasPayload(key). Fails if its pack is not
  // durable by `deadline` or within 2 s. The bytes should then go to the leader, which may reach
  // the store although this node does not. On a busy link, a background payload first waits until
  // the open pack has room.
  Task<Result<Location>> StorePayload(PackQueue queue, PayloadKey key, Cord payload,
                                      TimePoint deadline);

  // Call it once no retry can use the payload's pack. Otherwise the pack stays held for 10 s.
  void ReleasePayload(const PayloadKey& key) { entries_.erase(key); }

  // Writes a pack of the least size, for a payload that the leader does not accept.
  Task<Result<Location>> StorePayloadAlone(Cord payload, TimePoint deadline);

 private:
  struct Pack {
    Cord payload;  // Empty once its write has started.
    size_t size_bytes = 0;
    std::vector<PayloadKey> keys;
    Future<std::shared_ptr<HeldObject>> result;  // Null after a failure.
  };
  using PackPointer = std::shared_ptr<Pack>;

  struct Entry {
    PackPointer pack;
    uint64_t offset = 0;
  };

  struct Queue {
    PackPointer open_pack;
    TimePoint next_close_time = TimePoint::min();
    size_t sent_bytes = 0;  // Of the packs in flight.
  };

  bool IsSuspended() const;
  bool IsBackgroundPackFull() const;
  void StartNextWaiter();
  Entry AppendPayload(PackQueue queue, const PayloadKey& key, Cord payload);
  Task<> RunPack(PackQueue queue, PackPointer pack);
  Task<std::shared_ptr<HeldObject>> UploadPack(Cord payload, Permit permit, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const FlowTuning& tuning_;
  Uploader uploader_;
  std::array<Queue, 2> queues_;  // By PackQueue.
  std::map<PayloadKey, Entry> entries_;
  size_t unproven_bytes_ = 0;
  TimePoint suspension_end_time_ = TimePoint::min();
  FairQueue waiters_;  // For room in a background pack.
  Condition pack_ended_;
  TaskScope tasks_;
};

}  // namespace deed
