#include "data/damaged_blobs.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "base/logging.h"
#include "format/keys.h"
#include "runtime/backoff.h"

namespace deed {
namespace {

// Every node polls `gc/state`. This many entries take about 4 KiB.
constexpr int kMaxListedBlobCount = 256;
constexpr Duration kStateTimeout = 5s;

uint64_t GetHashPrefix(const ObjectId& blob) {
  DEED_CHECK(blob.kind() == ObjectId::Kind::kBlob);
  return ParseBigEndian(std::string_view(blob.encoded()).substr(1, sizeof(uint64_t)));
}

auto FindEntry(const ObjectId& blob, const pb::BlobDamage& list) {
  return std::find_if(list.blobs().begin(), list.blobs().end(),
                      [prefix = GetHashPrefix(blob), &blob](const pb::BlobDamage::Blob& entry) {
                        return entry.hash_prefix() == prefix &&
                               entry.generation() == blob.GetGeneration();
                      });
}

}  // namespace

bool AddDamagedBlob(const ObjectId& blob, pb::BlobDamage& list) {
  if (FindEntry(blob, list) != list.blobs().end()) {
    return false;
  }
  if (list.blobs_size() >= kMaxListedBlobCount) {
    const bool is_changed = list.min_trusting_pin() != std::numeric_limits<Epoch>::max();
    list.set_min_trusting_pin(std::numeric_limits<Epoch>::max());
    return is_changed;
  }
  pb::BlobDamage::Blob& entry = *list.add_blobs();
  entry.set_hash_prefix(GetHashPrefix(blob));
  entry.set_generation(blob.GetGeneration());
  return true;
}

bool RemoveDamagedBlob(const ObjectId& blob, pb::BlobDamage& list) {
  const auto entry = FindEntry(blob, list);
  if (entry == list.blobs().end()) {
    return false;
  }
  list.mutable_blobs()->erase(entry);
  return true;
}

void DamagedBlobs::Observe(const pb::CollectorState& state) {
  list_ = state.blob_damage();
  for (const ObjectId& blob : unstored_blobs_) {
    AddDamagedBlob(blob, list_);
  }
}

void DamagedBlobs::Report(const Status& error) {
  if (error.code() != StatusCode::kCorrupt) {
    return;
  }
  const std::optional<ObjectId> blob = ObjectId::ParseKey(FindObjectKey(error.message()));
  if (blob && blob->kind() == ObjectId::Kind::kBlob && AddDamagedBlob(*blob, list_)) {
    unstored_blobs_.insert(*blob);
    if (writer_.size() == 0) {
      writer_.Spawn(StoreReports());
    }
  }
}

Task<> DamagedBlobs::StoreReports() {
  Backoff backoff(pool_.runtime, 1s, 30s);
  while (!unstored_blobs_.empty()) {
    std::set<ObjectId> blobs;
    const auto add_blobs = [&](pb::CollectorState& state) {
      blobs = unstored_blobs_;
      return std::ranges::count_if(blobs, [&](const ObjectId& blob) {
               return AddDamagedBlob(blob, *state.mutable_blob_damage());
             }) > 0;
    };
    const auto state = co_await UpdateRegister<pb::CollectorState>(
        pool_, kCollectorStateKey, add_blobs, pool_.runtime.GetTime() + kStateTimeout);
    if (state.ok()) {
      // A poll that was sent before the write must not remove the blobs from `list_`.
      co_await Sleep(pool_.runtime, kStateTimeout);
      std::erase_if(unstored_blobs_, [&](const ObjectId& blob) { return blobs.contains(blob); });
    } else {
      co_await backoff.Wait();
    }
  }
}

Task<Status> DamagedBlobs::RestoreListed(Sha256Digest hash, Cord payload) {
  const pb::BlobDamage list = list_;
  const uint64_t prefix = GetHashPrefix(ObjectId::ForBlob(hash, 0));
  for (const pb::BlobDamage::Blob& entry : list.blobs()) {
    if (entry.hash_prefix() != prefix) {
      continue;
    }
    // If the collector has deleted the blob, this is a late PUT (S18).
    const ObjectId blob = ObjectId::ForBlob(hash, entry.generation());
    DEED_CO_RETURN_IF_ERROR(co_await Restore(blob, payload));
    unstored_blobs_.erase(blob);
    RemoveDamagedBlob(blob, list_);
    const auto remove_blob = [&](pb::CollectorState& state) {
      return RemoveDamagedBlob(blob, *state.mutable_blob_damage());
    };
    // An entry that remains costs the next upload of these bytes one read.
    std::ignore = co_await UpdateRegister<pb::CollectorState>(
        pool_, kCollectorStateKey, remove_blob, pool_.runtime.GetTime() + kStateTimeout);
  }
  co_return Status();
}

Task<Status> DamagedBlobs::Restore(ObjectId blob, Cord payload) {
  const GetRequest request{.key = blob.ToKey(), .traffic_class = TrafficClass::kBulk};
  const Result<GetReply> stored =
      co_await ReadVerified(pool_, request, [](const GetReply&) { return Status(); }, kNoDeadline);
  if (!stored.ok() && stored.code() != StatusCode::kMissingObject) {
    co_return stored.status();
  }
  if (stored.ok() && stored->body.size() == payload.size() + kTrailerBytes &&
      stored->body.StartsWith(payload) && DecodeTrailer(stored->body).ok()) {
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReplaceObject(
      pool_, request.key, stored.ok() ? std::optional(stored->token) : std::nullopt,
      {.kind = ObjectKind::kBlob, .payload = std::move(payload)}, kNoDeadline));
  pool_.runtime.Count<"data.blobs_restored">();
  GetLogger().warn("restored the damaged blob {} from an upload", request.key);
  co_return Status();
}

bool DamagedBlobs::IsSuspect(const ObjectId& blob, Epoch pin) const {
  return pin < list_.min_trusting_pin() || FindEntry(blob, list_) != list_.blobs().end();
}

}  // namespace deed
