#include "log/checkpoint.h"

#include <algorithm>
#include <optional>

#include "format/compression.h"

namespace deed {
namespace {

using Section = pb::Checkpoint::Section;
using TermState = pb::Checkpoint::TermState;
using SectionList = google::protobuf::RepeatedPtrField<Section>;

uint64_t SumDecodedSizes(const SectionList& sections) {
  uint64_t size = 0;
  for (const Section& section : sections) {
    size += GetDecodedSize(section);
  }
  return size;
}

}  // namespace

const TermState* FindTerm(const pb::Checkpoint& checkpoint, const TermKey& key) {
  const auto get_key = [](const TermState& term) {
    return TermKey(term.namespace_name(), term.term());
  };
  const auto term = std::lower_bound(
      checkpoint.terms().begin(), checkpoint.terms().end(), key,
      [&](const TermState& entry, const TermKey& bound) { return get_key(entry) < bound; });
  return term != checkpoint.terms().end() && get_key(*term) == key ? &*term : nullptr;
}

double GetReadCostRatio(const TermState& term, uint64_t snapshot_bytes, const LogOptions& options) {
  const uint64_t cost_bytes = SumDecodedSizes(term.snapshot()) + SumDecodedSizes(term.deltas()) +
                              options.section_cost_bytes * term.deltas_size();
  return static_cast<double>(cost_bytes) /
         static_cast<double>(std::max<uint64_t>(snapshot_bytes, 1));
}

bool IsFullCheckpointDue(const pb::Checkpoint& checkpoint) {
  uint64_t used_bytes = 0;
  for (const TermState& term : checkpoint.terms()) {
    for (const SectionList* sections : GetSectionLists(term)) {
      for (const Section& section : *sections) {
        used_bytes += section.size();
      }
    }
  }
  uint64_t retained_bytes = 0;
  for (const pb::Checkpoint::Retained& retained : checkpoint.retained()) {
    retained_bytes += retained.payload_size();
  }
  return retained_bytes > 3 * used_bytes;
}

Task<Result<pb::Checkpoint>> ReadCheckpoint(PoolAccess& pool, LogId log, uint64_t number,
                                            TimePoint deadline, size_t expected_bytes) {
  const std::string key = ObjectId::ForCheckpoint(log, number).ToKey();
  DEED_CO_ASSIGN_OR_RETURN(pb::Checkpoint checkpoint,
                           co_await ReadMessage<pb::Checkpoint>(pool, key, ObjectKind::kCheckpoint,
                                                                deadline, expected_bytes));
  if (checkpoint.log_id() != log.value || checkpoint.number() != number) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt object: it holds another checkpoint",
                        key);
  }
  if (std::ranges::any_of(checkpoint.terms(), [](const TermState& term) {
        return term.snapshot().empty() != term.is_continuation();
      })) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt checkpoint: a term has no snapshot",
                        key);
  }
  co_return checkpoint;
}

Task<Result<Cord>> ReadSection(PoolAccess& pool, LogId log, Section section,
                               TrafficClass traffic_class, TimePoint deadline) {
  if (section.size() == 0) {
    co_return Cord();
  }
  const auto verify = [&](const GetReply& reply) {
    return reply.body.size() == section.size() && ComputeCrc32c(reply.body) == section.crc32c()
               ? Status()
               : MakeError(StatusCode::kCorrupt,
                           "corrupt object: the section at offset {} fails its checksum",
                           section.offset());
  };
  const GetRequest request{.key = ObjectId::ForCheckpoint(log, section.checkpoint_number()).ToKey(),
                           .range = ByteRange{section.offset(), section.size()},
                           .traffic_class = traffic_class};
  Result<GetReply> reply = co_await ReadVerified(pool, request, verify, deadline);
  if (reply.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kMissingObject, "{} does not exist", request.key);
  }
  DEED_CO_RETURN_IF_ERROR(reply.status());
  co_return std::move(reply->body);
}

Result<std::string> DecodeSection(const Section& section, std::string bytes) {
  if (section.uncompressed_size() == 0) {
    return bytes;
  }
  std::optional<std::string> decoded = Decompress(bytes);
  if (!decoded || decoded->size() != section.uncompressed_size()) {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt checkpoint {}: the section at offset {} does not decompress",
                     section.checkpoint_number(), section.offset());
  }
  return *std::move(decoded);
}

Task<Result<ReferenceDeltaList>> ReadReferenceSection(PoolAccess& pool,
                                                      const pb::Checkpoint& checkpoint, int index,
                                                      TimePoint deadline) {
  pool.runtime.Count<"log.reference_sections_read">();
  const Section& section = checkpoint.reference_sections(index);
  const Result<Cord> stored =
      co_await ReadSection(pool, {checkpoint.log_id()}, section, TrafficClass::kBulk, deadline);
  if (stored.code() == StatusCode::kMissingObject) {
    co_return Status(StatusCode::kCorrupt, stored.status().message());
  }
  DEED_CO_RETURN_IF_ERROR(stored.status());
  DEED_CO_ASSIGN_OR_RETURN(const std::string bytes, DecodeSection(section, std::string(*stored)));
  pb::Checkpoint piece;
  DEED_CO_RETURN_IF_ERROR(ParseMessage(bytes, piece));
  co_return std::move(*piece.mutable_reference_deltas());
}

}  // namespace deed
