// S13 for a retry that names an upload which its node does not have. Its content is unknown, so
// only the id of the upload can show that it is the one that has committed.
#pragma once

#include <span>
#include <string>

#include "format/peer.pb.h"

namespace deed {

// Starts `operation.upload_digests`. `upload_ids` has one entry for each mutation that has an
// upload and no content yet, or is empty if the uploads have no ids.
void SetUploadIdDigests(std::span<const std::string> upload_ids, pb::Operation& operation);

// Completes them with the contents that are attached to the mutations.
void AddUploadContentDigests(pb::Operation& operation);

enum class UploadComparison : uint8_t { kEqual, kDifferent, kUnknown };

// Compares the uploads of a retry with those that `receipt` has committed. Returns kEqual if the
// content digests have decided that already, or if the retry's uploads have no ids.
UploadComparison CompareUploads(const pb::Operation& operation, const pb::Receipt& receipt);

}  // namespace deed
