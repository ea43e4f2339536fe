#include "routing/outcomes/evidence.h"

#include <algorithm>

#include "base/names.h"
#include "format/shard_name.h"
#include "log/segment_copy.h"

namespace deed {

Task<Status> VerifyEvidence(PoolAccess& pool, Outcome outcome, TimePoint deadline) {
  const std::optional<ObjectId> id =
      outcome.evidence ? ObjectId::ParseKey(outcome.evidence->segment_key) : std::nullopt;
  if (!outcome.evidence || !id || id->kind() != ObjectId::Kind::kSegment) {
    co_return MakeError(StatusCode::kExpired, "the outcome names no segment");
  }
  const std::string& key = outcome.evidence->segment_key;
  const Result<SegmentPointer> stored =
      co_await ReadSegment(pool, id->GetLog(), id->GetNumber(), deadline);
  if (stored.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kExpired,
                        "segment {} is not in this pool; the collector deletes a segment once a "
                        "checkpoint holds its receipts and no part needs its bytes",
                        key);
  }
  DEED_CO_RETURN_IF_ERROR(stored.status());
  const pb::Segment& segment = **stored;
  const std::string attempt_id = EncodeHex(segment.slot().attempt_id());
  if (attempt_id != outcome.evidence->attempt_id) {
    co_return MakeError(StatusCode::kCorrupt, "segment {} has attempt id {}, not {}", key,
                        attempt_id, QuoteText(outcome.evidence->attempt_id));
  }
  const auto holds_receipt = [&](const pb::Change& change) {
    const bool is_committed = change.receipt().refusal() == pb::Receipt::NONE;
    // An outcome lacks its home if the token of the lookup cannot read that namespace.
    return (outcome.home_namespace.empty() ||
            GetNamespaceOfShard(change.namespace_name()) == outcome.home_namespace) &&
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
