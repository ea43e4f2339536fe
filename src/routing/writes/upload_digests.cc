#include "routing/writes/upload_digests.h"

#include <string_view>

#include "base/bytes.h"
#include "base/errors.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr int kUploadIdShift = 32;

// Zero stands for an unknown value.
uint64_t ComputeHalfDigest(std::string_view bytes) {
  return ParseBigEndian(ViewBytes(ComputeSha256(bytes)).substr(0, 4)) | 1;
}

}  // namespace

void SetUploadIdDigests(std::span<const std::string> upload_ids, pb::Operation& operation) {
  if (upload_ids.empty()) {
    return;
  }
  size_t id_count = 0;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.has_upload() && mutation.has_content()) {
      operation.add_upload_digests(0);
    } else if (mutation.has_upload()) {
      DEED_CHECK(id_count < upload_ids.size());
      operation.add_upload_digests(ComputeHalfDigest(upload_ids[id_count++]) << kUploadIdShift);
    }
  }
}

void AddUploadContentDigests(pb::Operation& operation) {
  auto& digests = *operation.mutable_upload_digests();
  auto digest = digests.begin();
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.has_upload() && digest != digests.end()) {
      *digest++ |= mutation.has_content() ? ComputeHalfDigest(mutation.content().manifest_id()) : 0;
    }
  }
}

UploadComparison CompareUploads(const pb::Operation& operation, const pb::Receipt& receipt) {
  UploadComparison result = UploadComparison::kEqual;
  if (operation.content_digest() != 0 || receipt.refusal() != pb::Receipt::NONE ||
      receipt.content_digest() == 0 || operation.upload_digests().empty()) {
    return result;
  }
  if (operation.upload_digests_size() != receipt.upload_digests_size()) {
    return UploadComparison::kUnknown;  // The committed uploads had no ids, or it did not store
                                        // them.
  }
  for (int index = 0; index < receipt.upload_digests_size(); ++index) {
    const uint64_t own = operation.upload_digests(index);
    const uint64_t stored = receipt.upload_digests(index);
    if (static_cast<uint32_t>(own) == 0) {
      result =
          own >> kUploadIdShift == stored >> kUploadIdShift ? result : UploadComparison::kUnknown;
    } else if (static_cast<uint32_t>(own) != static_cast<uint32_t>(stored)) {
      return UploadComparison::kDifferent;
    }
  }
  return result;
}

}  // namespace deed
