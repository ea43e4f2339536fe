#pragma once

#include <algorithm>
#include <tuple>

#include "data/reference_source.h"
#include "gc/blob_finder.h"
#include "leader/own_log.h"

namespace deed {

// Gives uploads access to the node's epoch and holds.
class LogReferences final : public ReferenceSource {
 public:
  LogReferences(PoolAccess& pool, OwnLog& own_log, EpochTracker& epochs, HoldTable& holds)
      : own_log_(own_log), epochs_(epochs), holds_(holds), blobs_(pool) {}

  Task<Result<Epoch>> Pin(TimePoint deadline) override {
    DEED_CO_RETURN_IF_ERROR((co_await own_log_.WaitForSession(deadline)).status());
    co_return epochs_.epoch();
  }

  Task<> RefreshEpoch(TimePoint deadline) override {
    std::ignore = co_await blobs_.Refresh(deadline);
    epochs_.Observe(blobs_.announced_round());
  }

  std::unique_ptr<Hold> TryHold(const ObjectId& object, Epoch pin) override {
    return holds_.TryHold(object, pin);
  }

  Task<std::optional<ObjectId>> FindIndexedBlob(Sha256Digest hash, Epoch pin,
                                                TimePoint deadline) override {
    std::optional<ObjectId> blob =
        co_await blobs_.FindBlob(hash, std::max<Epoch>(pin, 1) - 1, deadline);  // Index 0 is empty.
    epochs_.Observe(blobs_.announced_round());
    co_return blob;
  }

  DamagedBlobs& GetDamagedBlobs() override { return epochs_.damaged_blobs(); }

 private:
  OwnLog& own_log_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  BlobFinder blobs_;
};

}  // namespace deed
