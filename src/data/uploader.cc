#include "data/uploader.h"

#include <absl/cleanup/cleanup.h>

#include <utility>
#include <variant>

#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "base/errors.h"
#include "data/damaged_blobs.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

// Half of the S3 client's bulk connections, so that reads do not queue behind writes.
constexpr uint64_t kMaxConcurrentUploads = 192;
constexpr Duration kPinTimeout = 30s;
// Deduplication only saves a write, so an upload stops waiting for it. It also stops repeating it,
// because a lookup that is slower than the collector's rounds always ends with a stale pin.
constexpr Duration kLookupTimeout = 10s;
constexpr int kMaxLookupCount = 3;

// Returns `id` if its trailer shows a blob with `payload_size` bytes.
Task<std::optional<ObjectId>> ReadBlobTrailer(PoolAccess& pool, ObjectId id, uint64_t payload_size,
                                              TimePoint deadline) {
  GetRequest request{.key = id.ToKey(),
                     .range = ByteRange{.length = kTrailerBytes},
                     .traffic_class = TrafficClass::kBulk};
  const Result<GetReply> reply = co_await ReadVerified(
      pool, std::move(request),
      [](const GetReply& suffix) { return DecodeTrailer(suffix.body).status(); }, deadline);
  if (!reply.ok() || reply->object_size != payload_size + kTrailerBytes) {
    co_return std::nullopt;
  }
  co_return id;
}

}  // namespace

Uploader::Uploader(PoolAccess& pool, ReferenceSource& references)
    : pool_(pool), references_(references), object_slots_(kMaxConcurrentUploads) {}

Task<Result<HeldObject>> Uploader::StoreObject(EncodedObject object) {
  const auto slot = co_await object_slots_.Acquire(1);
  if (!object.blob_hash) {
    co_return co_await StorePack(std::move(object));
  }
  const auto entry = blobs_.try_emplace(*object.blob_hash).first;
  ++entry->second.call_count;
  const absl::Cleanup release_state = [this, entry] {
    if (--entry->second.call_count == 0) {
      blobs_.erase(entry);
    }
  };
  if (DamagedBlobs& damaged_blobs = references_.GetDamagedBlobs(); !damaged_blobs.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await damaged_blobs.RestoreListed(entry->first, object.payload));
  }
  co_return co_await StoreBlob(entry->first, object, entry->second);
}

Task<Result<HeldObject>> Uploader::StorePack(EncodedObject object, std::optional<Permit> permit) {
  Backoff backoff(runtime(), 1ms);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const Epoch pin, co_await PinEpoch());
    const AttemptId attempt_id = pool_.CreateAttemptId(object.payload);
    const ObjectId id = ObjectId::ForPack(pin, attempt_id);
    if (std::unique_ptr<Hold> hold = references_.TryHold(id, pin)) {
      DEED_CO_RETURN_IF_ERROR(co_await WriteObject(id, attempt_id, object, std::move(permit)));
      runtime().Count<"data.packs_written">();
      co_return HeldObject{id, std::move(hold)};
    }
    runtime().Count<"data.stale_pins">();
    co_await backoff.Wait();
  }
}

// Evidence is obtained after the pin and held under the same pin. If TryHold finds the pin stale,
// the blob may be condemned, so the evidence is discarded (S16, S17). A new blob is held before it
// is written, so its write may take any number of epochs (S19).
Task<Result<HeldObject>> Uploader::StoreBlob(Sha256Digest hash, const EncodedObject& object,
                                             BlobState& state) {
  Backoff backoff(runtime(), 1ms);
  int lookup_count = 0;
  while (true) {
    co_await state.write_ended.WaitUntil([&state] { return !state.is_writing; });
    DEED_CO_ASSIGN_OR_RETURN(const Epoch pin, co_await PinEpoch());
    std::optional<ObjectId> existing = state.FindWrittenBlob(pin);
    if (!existing && lookup_count++ < kMaxLookupCount) {
      existing = co_await FindBlob(hash, object.payload.size(), pin);
      // The round of the pin has ended, so the lookup may have lacked its index or a newer blob.
      DEED_CO_ASSIGN_OR_RETURN(const Epoch epoch, co_await PinEpoch());
      if (!existing && epoch > pin && lookup_count < kMaxLookupCount) {
        runtime().Count<"data.repeated_lookups">();
        continue;
      }
    }
    // Such a blob is too old for S17(b), and its first reference may be after the cut of the index.
    if (!existing && object.is_deferrable && pin >= 2 &&
        co_await ReadBlobTrailer(pool_, ObjectId::ForBlob(hash, pin - 2), object.payload.size(),
                                 runtime().GetTime() + kLookupTimeout)) {
      co_return MakeError(StatusCode::kUnavailable, "the blob exists, but is not indexed yet");
    }
    if (!existing && (state.is_writing || state.FindWrittenBlob(pin))) {
      runtime().Count<"data.shared_blob_writes">();
      continue;
    }
    const ObjectId id = existing.value_or(ObjectId::ForBlob(hash, pin));
    if (std::unique_ptr<Hold> hold = references_.TryHold(id, pin)) {
      if (existing) {
        if (references_.GetDamagedBlobs().IsSuspect(id, pin)) {
          DEED_CO_RETURN_IF_ERROR(
              co_await references_.GetDamagedBlobs().Restore(id, object.payload));
        }
        runtime().Count<"data.blobs_deduplicated">();
        runtime().Count<"data.deduplicated_bytes">(object.payload.size());
        if (IsPackedBlob(id.encoded())) {
          runtime().Count<"data.packed_blobs_deduplicated">();
        }
      } else {
        DEED_CO_RETURN_IF_ERROR(co_await WriteBlob(id, object, state));
      }
      co_return HeldObject{id, std::move(hold)};
    }
    runtime().Count<"data.stale_pins">();
    co_await backoff.Wait();
  }
}

Task<Status> Uploader::WriteBlob(ObjectId id, const EncodedObject& object, BlobState& state) {
  state.is_writing = true;
  const absl::Cleanup end_write = [&state] {
    state.is_writing = false;
    state.write_ended.NotifyAll();
  };
  Status status = co_await WriteObject(id, pool_.CreateAttemptId(), object);
  if (status.code() == StatusCode::kCorrupt) {  // The key holds an object with a damaged trailer.
    status = co_await references_.GetDamagedBlobs().Restore(id, object.payload);
  }
  DEED_CO_RETURN_IF_ERROR(status);
  runtime().Count<"data.blobs_written">();
  state.written_blob = std::move(id);
  co_return Status();
}

Task<Status> Uploader::WriteObject(ObjectId id, AttemptId attempt_id, const EncodedObject& object,
                                   std::optional<Permit> permit) {
  const bool is_blob = id.kind() == ObjectId::Kind::kBlob;
  ObjectBody body{.kind = is_blob ? ObjectKind::kBlob : ObjectKind::kPack,
                  .payload = object.payload};
  Attempt attempt = Attempt::Create(id.ToKey(), std::move(body), attempt_id, TrafficClass::kBulk);
  attempt.request.upload_progress = object.progress;
  if (object.payload_crc32c) {
    const Cord trailer = attempt.request.body.Subcord(object.payload.size(), kTrailerBytes);
    attempt.request.body_crc32c = ComputeCrc32c(trailer, *object.payload_crc32c);
  }
  const AttemptOutcome outcome = co_await ResolveAttempt(
      pool_, std::move(attempt), {kNoDeadline, std::nullopt, std::move(permit)});
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return AddContext(unresolved->cause, "upload failed");
  }
  if (std::holds_alternative<Conflict>(outcome)) {
    // Every author of a blob's key writes the same payload, but a pack's key has one author.
    if (!is_blob) {
      co_return MakeError(StatusCode::kCorrupt, "{} holds a foreign object", id.ToKey());
    }
    runtime().Count<"data.blob_conflicts">();
    runtime().Count<"data.conflicting_bytes">(object.payload.size());
  }
  runtime().Count<"data.uploaded_bytes">(object.payload.size());
  co_return Status();
}

Task<Result<Epoch>> Uploader::PinEpoch() {
  Backoff backoff(runtime());
  while (true) {
    Result<Epoch> pin = co_await references_.Pin(runtime().GetTime() + kPinTimeout);
    if (!IsTransient(pin.code())) {
      co_return pin;
    }
    co_await backoff.Wait();
  }
}

// A node that has seen the next round may have written the blob. Only the next pin admits it
// (S17b), so this returns nullopt.
Task<std::optional<ObjectId>> Uploader::DetectNextGeneration(Sha256Digest hash,
                                                             uint64_t payload_size, Epoch pin,
                                                             TimePoint deadline) {
  if (co_await ReadBlobTrailer(pool_, ObjectId::ForBlob(hash, pin + 1), payload_size, deadline)) {
    co_await references_.RefreshEpoch(deadline);
  }
  co_return std::nullopt;
}

// Returns the first blob that S17 (b) or (c) admits under `pin`.
Task<std::optional<ObjectId>> Uploader::FindBlob(Sha256Digest hash, uint64_t payload_size,
                                                 Epoch pin) {
  const TimePoint deadline = runtime().GetTime() + kLookupTimeout;
  const Future<std::optional<ObjectId>> result;
  size_t pending_count = 0;
  const auto run_lookup = [&](Task<std::optional<ObjectId>> lookup) -> Task<> {
    std::optional<ObjectId> blob = co_await lookup;
    if (blob || --pending_count == 0) {
      result.Set(std::move(blob));
    }
  };
  TaskScope lookups(runtime());
  lookups.Spawn(run_lookup(references_.FindIndexedBlob(hash, pin, deadline)));
  for (Epoch generation = pin == 0 ? 0 : pin - 1; generation <= pin; ++generation) {
    lookups.Spawn(run_lookup(
        ReadBlobTrailer(pool_, ObjectId::ForBlob(hash, generation), payload_size, deadline)));
  }
  lookups.Spawn(run_lookup(DetectNextGeneration(hash, payload_size, pin, deadline)));
  pending_count = lookups.size();
  co_return co_await result.Take();
}

std::optional<ObjectId> Uploader::BlobState::FindWrittenBlob(Epoch pin) const {
  const bool is_admitted = written_blob && (written_blob->GetGeneration() == pin ||
                                            written_blob->GetGeneration() + 1 == pin);
  return is_admitted ? written_blob : std::nullopt;
}

}  // namespace deed
