// Obtains a held reference to each pack and blob of a node's uploads (S17-S19).
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "attempt/pool_access.h"
#include "base/bytes.h"
#include "data/reference_source.h"
#include "data/semaphore.h"
#include "data/transfer_queue.h"
#include "runtime/condition.h"

namespace deed {

class DiskCache;

// A pack or a blob that has no key yet, because its generation is decided when it is uploaded.
struct EncodedObject {
  std::optional<Sha256Digest> blob_hash;  // Unset for a pack.
  Cord payload;
  // If set, it saves the node's thread a pass over `payload`.
  std::optional<uint32_t> payload_crc32c;
  // Fails with kUnavailable instead of writing a blob that the next index will probably admit.
  bool is_deferrable = false;
  std::shared_ptr<BodyProgress> progress = nullptr;  // If set, it observes the write.
};

// A durable pack or blob.
struct HeldObject {
  ObjectId id;
  std::unique_ptr<Hold> hold;
};

// One per node. It must outlive its Tasks.
class Uploader {
 public:
  Uploader(PoolAccess& pool, ReferenceSource& references);

  // Writes `object`, unless it is a blob that the pool has. Retries transient errors until it is
  // cancelled, and deletes nothing.
  Task<Result<HeldObject>> StoreObject(EncodedObject object);

  // The same for a pack, whose caller may have waited for its `permit` to let it grow.
  Task<Result<HeldObject>> StorePack(EncodedObject object, std::optional<Permit> permit = {});

  // The sessions insert their bytes into `disk_cache`, which must outlive their transfers.
  void SetDiskCache(DiskCache& disk_cache) { disk_cache_ = &disk_cache; }
  DiskCache* disk_cache() const { return disk_cache_; }  // May be null.

  Runtime& runtime() const { return pool_.runtime; }
  // It also has the node's streamed reads, which share their memory with the uploads.
  TransferQueue& transfers() { return transfers_; }

 private:
  // Shared by the calls that store one hash at the same time, so that one of them writes it.
  struct BlobState {
    std::optional<ObjectId> FindWrittenBlob(Epoch pin) const;

    size_t call_count = 0;
    bool is_writing = false;
    std::optional<ObjectId> written_blob;
    Condition write_ended;
  };

  Task<Result<HeldObject>> StoreBlob(Sha256Digest hash, const EncodedObject& object,
                                     BlobState& state);
  Task<Status> WriteBlob(ObjectId id, const EncodedObject& object, BlobState& state);
  Task<Status> WriteObject(ObjectId id, AttemptId attempt_id, const EncodedObject& object,
                           std::optional<Permit> permit = {});
  Task<Result<Epoch>> PinEpoch();
  Task<std::optional<ObjectId>> FindBlob(Sha256Digest hash, uint64_t payload_size, Epoch pin);
  Task<std::optional<ObjectId>> DetectNextGeneration(Sha256Digest hash, uint64_t payload_size,
                                                     Epoch pin, TimePoint deadline);

  PoolAccess& pool_;
  ReferenceSource& references_;
  DiskCache* disk_cache_ = nullptr;
  Semaphore object_slots_;
  TransferQueue transfers_;
  std::map<Sha256Digest, BlobState> blobs_;
};

}  // namespace deed
