#include "routing/evidence.h"

#include <algorithm>

#include "attempt/reader.h"
#include "base/names.h"
#include "format/records.pb.h"

namespace deed {

Task<Status> VerifyEvidence(PoolAccess& pool, Outcome outcome, TimePoint deadline) {
  if (!outcome.evidence || !ObjectId::ParseKey(outcome.evidence->segment_key)) {
    co_return MakeError(StatusCode::kExpired, "the outcome names no segment");
  }
  const std::string& key = outcome.evidence->segment_key;
  const Result<ObjectMetadata> object = co_await ReadMetadata(pool, key, deadline);
  // A late seal can be in the slot of a collected segment (S8).
  if (object.code() == StatusCode::kMissingObject ||
      (object.ok() && object->trailer.kind == ObjectKind::kSeal)) {
    co_return MakeError(StatusCode::kExpired,
                        "segment {} is not in this pool; the collector deletes a segment once a "
                        "checkpoint holds its receipts and no part needs its bytes",
                        key);
  }
  DEED_CO_RETURN_IF_ERROR(object.status());
  pb::Segment segment;
  DEED_CO_RETURN_IF_ERROR(ParseMetadata(key, *object, ObjectKind::kSegment, segment));
  const std::string attempt_id = EncodeHex(ViewBytes(object->trailer.attempt_id.bytes));
  if (attempt_id != outcome.evidence->attempt_id) {
    co_return MakeError(StatusCode::kCorrupt, "segment {} has attempt id {}, not {}", key,
                        attempt_id, QuoteText(outcome.evidence->attempt_id));
  }
  const auto holds_receipt = [&](const pb::Change& change) {
    const bool is_committed = change.receipt().refusal() == pb::Receipt::NONE;
    return change.namespace_name() == outcome.home_namespace &&
           change.receipt().operation_id() == ViewBytes(outcome.operation_id.bytes) &&
           is_committed == (outcome.kind == OutcomeKind::kCommitted);
  };
  if (std::ranges::none_of(segment.changes(), holds_receipt)) {
    co_return MakeError(StatusCode::kCorrupt, "segment {} has no such receipt for operation {}",
                        key, outcome.operation_id.ToString());
  }
  co_return Status();
}

}  // namespace deed
