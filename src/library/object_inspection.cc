#include "library/object_inspection.h"

#include <utility>

#include "attempt/reader.h"
#include "base/names.h"
#include "format/collector.pb.h"
#include "format/control.pb.h"
#include "format/fsck.pb.h"
#include "format/keys.h"
#include "format/repair.pb.h"
#include "format/zonal.pb.h"
#include "format/zonal_keys.h"
#include "gc/run_format.h"
#include "library/message_json.h"
#include "log/checkpoint.h"

namespace deed {
namespace {

using Json = nlohmann::ordered_json;

// The JSON of a payload takes tens of times its size in memory.
constexpr uint64_t kMaxDecodedPayloadBytes = uint64_t{16} << 20;

std::string_view GetKindName(ObjectKind kind) {
  switch (kind) {
    case ObjectKind::kPool:
      return "pool";
    case ObjectKind::kPeerSecret:
      return "peer_secret";
    case ObjectKind::kRegister:
      return "register";
    case ObjectKind::kSegment:
      return "segment";
    case ObjectKind::kSeal:
      return "seal";
    case ObjectKind::kCheckpoint:
      return "checkpoint";
    case ObjectKind::kPack:
      return "pack";
    case ObjectKind::kBlob:
      return "blob";
    case ObjectKind::kProbe:
      return "probe";
    case ObjectKind::kIndexRoot:
      return "index_root";
    case ObjectKind::kRun:
      return "run";
    case ObjectKind::kFsckCheckpoint:
      return "fsck_checkpoint";
    case ObjectKind::kLossList:
      return "loss_list";
    case ObjectKind::kGenerationMarker:
      return "generation_marker";
    case ObjectKind::kUnwrittenMarker:
      return "unwritten_marker";
    case ObjectKind::kRegistration:
      return "registration";
    case ObjectKind::kZonalSet:
      return "zonal_set";
    case ObjectKind::kZonalCleanup:
      return "zonal_cleanup";
  }
  return "unknown";
}

template <typename Message>
Result<Json> DecodeAsJson(std::string_view bytes) {
  Message message;
  DEED_RETURN_IF_ERROR(ParseMessage(bytes, message));
  return EncodeMessageAsJson(message);
}

// The key implies the type of the value.
Result<Json> DecodeRegister(const std::string& key, std::string_view metadata) {
  pb::Register contents;
  DEED_RETURN_IF_ERROR(ParseMessage(metadata, contents));
  Json json = EncodeMessageAsJson(contents);
  if (key == kCollectorStateKey) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::CollectorState>(contents.value()));
  } else if (key == kZonalConfigKey) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::ZonalConfig>(contents.value()));
  } else if (key.starts_with("members/")) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::MemberShard>(contents.value()));
  } else if (key.starts_with("logs/")) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::Head>(contents.value()));
  } else if (key.starts_with(kUnloadedDirectoryPrefix)) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::UnloadedDirectory>(contents.value()));
  } else if (key.starts_with(kBindingMarkerPrefix)) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::BindingMarker>(contents.value()));
  } else if (ParseBindingKey(key)) {
    DEED_ASSIGN_OR_RETURN(json["value"], DecodeAsJson<pb::Binding>(contents.value()));
  }
  return json;
}

// Returns null for a kind without metadata, and for the peer secret.
Result<Json> DecodeMetadataAsJson(const std::string& key, const ObjectMetadata& object) {
  switch (object.trailer.kind) {
    case ObjectKind::kPool:
      return DecodeAsJson<pb::Pool>(object.metadata);
    case ObjectKind::kRegistration:
      return DecodeAsJson<pb::Registration>(object.metadata);
    case ObjectKind::kZonalSet:
      return DecodeAsJson<pb::ZonalSet>(object.metadata);
    case ObjectKind::kZonalCleanup:
      return DecodeAsJson<pb::ZonalCleanup>(object.metadata);
    case ObjectKind::kRegister:
      return DecodeRegister(key, object.metadata);
    case ObjectKind::kSegment:
      return DecodeAsJson<pb::Segment>(object.metadata);
    case ObjectKind::kCheckpoint:
      return DecodeAsJson<pb::Checkpoint>(object.metadata);
    case ObjectKind::kIndexRoot:
      return DecodeAsJson<pb::IndexRoot>(object.metadata);
    case ObjectKind::kFsckCheckpoint:
      return DecodeAsJson<pb::FsckCheckpoint>(object.metadata);
    case ObjectKind::kLossList:
      return DecodeAsJson<pb::LossList>(object.metadata);
    case ObjectKind::kRun:
      return DecodeAsJson<pb::RunMetadata>(object.metadata);
    default:
      return Json();
  }
}

Result<Json> DecodeRunEntries(std::string_view payload) {
  Json entries = Json::array();
  RunCursor cursor(payload);
  while (cursor.Advance()) {
    const auto& [object_id, value] = cursor.entry();
    entries.push_back({{"object_id", FormatObjectId(object_id)},
                       {"count", value.count},
                       {"referenced_bytes", value.referenced_bytes},
                       {"object_size", value.object_size}});
  }
  if (cursor.is_malformed()) {
    return MakeError(StatusCode::kCorrupt, "corrupt object: entry {} is malformed", entries.size());
  }
  return Json{{"entries", std::move(entries)}};
}

// Decodes the sections that the checkpoint itself holds.
Result<Json> DecodeSections(std::string_view metadata, std::string_view payload) {
  pb::Checkpoint checkpoint;
  DEED_RETURN_IF_ERROR(ParseMessage(metadata, checkpoint));
  Json sections = Json::array();
  for (const pb::Checkpoint::TermState& term : checkpoint.terms()) {
    for (const bool is_snapshot : {true, false}) {
      for (const pb::Checkpoint::Section& section : is_snapshot ? term.snapshot() : term.deltas()) {
        if (section.checkpoint_number() != checkpoint.number()) {
          continue;
        }
        const std::string_view stored =
            payload.substr(std::min(section.offset(), payload.size()), section.size());
        if (ComputeCrc32c(stored) != section.crc32c()) {
          return MakeError(StatusCode::kCorrupt,
                           "corrupt object: the section at offset {} fails its checksum",
                           section.offset());
        }
        DEED_ASSIGN_OR_RETURN(const std::string bytes, DecodeSection(section, std::string(stored)));
        DEED_ASSIGN_OR_RETURN(Json contents, is_snapshot || term.has_net_deltas()
                                                 ? DecodeAsJson<pb::SnapshotPiece>(bytes)
                                                 : DecodeAsJson<pb::SegmentList>(bytes));
        sections.push_back({{"namespace_name", term.namespace_name()},
                            {"term", term.term()},
                            {is_snapshot ? "snapshot" : "delta", std::move(contents)}});
      }
    }
  }
  return Json{{"sections", std::move(sections)}};
}

// A payload that cannot be decoded yields an "error" field, so that the metadata is still shown.
Task<Result<Json>> ReadPayloadAsJson(PoolAccess& pool, const std::string& key,
                                     const ObjectMetadata& object, TimePoint deadline) {
  if (object.payload_size > kMaxDecodedPayloadBytes) {
    co_return Json{{"error", fmt::format("payloads of more than {} bytes are not decoded",
                                         kMaxDecodedPayloadBytes)}};
  }
  Json json;
  const auto decode = [&](const GetReply& reply) -> Status {
    const std::string payload(reply.body.Subcord(0, object.payload_size));
    DEED_ASSIGN_OR_RETURN(json, object.trailer.kind == ObjectKind::kRun
                                    ? DecodeRunEntries(payload)
                                    : DecodeSections(object.metadata, payload));
    return {};
  };
  const Status status = (co_await ReadVerified(pool, {.key = key}, decode, deadline)).status();
  if (status.code() == StatusCode::kCorrupt) {
    co_return Json{{"error", status.message()}};
  }
  DEED_CO_RETURN_IF_ERROR(status);
  co_return json;
}

}  // namespace

Task<Result<std::string>> DescribeObject(std::string key, PoolAccess& pool, TimePoint deadline) {
  const Result<ObjectMetadata> object = co_await ReadMetadata(pool, key, deadline);
  if (object.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kNotFound,
                        "the pool has no object {}; keys are relative to the pool's prefix",
                        QuoteText(key));
  }
  DEED_CO_RETURN_IF_ERROR(object.status());
  const Trailer& trailer = object->trailer;
  Json json = {{"key", key},
               {"kind", GetKindName(trailer.kind)},
               {"attempt_id", EncodeHex(ViewBytes(trailer.attempt_id.bytes))},
               {"format_version", trailer.format_version},
               {"payload_size", object->payload_size},
               {"metadata_size", trailer.metadata_size}};
  if (const std::optional<std::string> name = ParseBindingKey(key)) {
    json["namespace"] = *name;
  }
  DEED_CO_ASSIGN_OR_RETURN(Json metadata, DecodeMetadataAsJson(key, *object));
  // The checksum of the peer secret would reveal 32 bits of it.
  if (!metadata.is_null()) {
    json["metadata_crc32c"] = trailer.metadata_crc32c;
    json["metadata"] = std::move(metadata);
  }
  if (trailer.kind == ObjectKind::kRun || trailer.kind == ObjectKind::kCheckpoint) {
    DEED_CO_ASSIGN_OR_RETURN(json["payload"],
                             co_await ReadPayloadAsJson(pool, key, *object, deadline));
  }
  co_return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace deed
