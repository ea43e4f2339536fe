#include "attempt/attempt.h"

#include "base/errors.h"
#include "format/control.pb.h"

namespace deed {

Result<std::optional<AttemptOutcome>> ClassifyReadBack(const Attempt& attempt,
                                                       const GetReply& object) {
  using Verdict = std::optional<AttemptOutcome>;
  // S3: only a conditional overwrite of the previous revision can be decided by revision numbers.
  DEED_CHECK(attempt.revision <= 1 || attempt.request.if_match.has_value());
  DEED_CHECK(attempt.request.body.size() >= kTrailerBytes);
  DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(object.body));
  // S1: the trailer holds the id and the checksum of the metadata. A process whose memory was
  // restored may have used the same id for another body.
  const Cord& body = attempt.request.body;
  const bool has_own_body =
      object.object_size == body.size() &&
      object.body.EndsWith(body.Subcord(body.size() - kTrailerBytes, kTrailerBytes));
  if (trailer.attempt_id == attempt.id && has_own_body) {
    return Verdict(Committed{.token = object.token, .store_time_ms = object.store_time_ms});
  }
  if (attempt.revision == 0) {
    return Verdict(Conflict{});
  }

  DEED_ASSIGN_OR_RETURN(const std::string metadata, DecodeMetadata(object.body, trailer));
  pb::Register stored;
  DEED_RETURN_IF_ERROR(ParseMessage(metadata, stored));
  if (stored.revision() < attempt.revision) {
    return Verdict();
  }
  if (stored.revision() == attempt.revision) {
    return Verdict(Conflict{});
  }
  const uint64_t history_index = stored.revision() - attempt.revision - 1;
  if (history_index >= static_cast<uint64_t>(stored.earlier_attempt_ids_size())) {
    return Verdict(Unresolved{MakeError(StatusCode::kUnavailable,
                                        "revision {} of {} is older than the object's history",
                                        attempt.revision, attempt.request.key)});
  }
  if (stored.earlier_attempt_ids(static_cast<int>(history_index)) == ViewBytes(attempt.id.bytes)) {
    return Verdict(Committed{});
  }
  return Verdict(Conflict{});
}

}  // namespace deed
