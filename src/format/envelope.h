// The layout of every stored object: payload, metadata, trailer.
//
// The payload comes first, so that the offset of a file is known before its segment is closed.
// The metadata is a protobuf message. The trailer is the same in every format version; its integers
// are big-endian:
//
//   metadata size (4) | metadata CRC32C (4) | attempt id (16) | kind (2) | format version (2) |
//   CRC32C of the preceding 28 bytes (4) | "DEED" (4)
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "deed/status.h"
#include "format/features.h"
#include "format/ids.h"

namespace deed {

inline constexpr size_t kTrailerBytes = 36;

// Stored values: never renumber them.
enum class ObjectKind : uint16_t {
  kPool = 1,
  kPeerSecret = 2,
  kRegister = 3,  // Any overwritten object.
  kSegment = 4,
  kSeal = 5,
  kCheckpoint = 6,
  kPack = 7,
  kBlob = 8,
  kProbe = 9,
  kIndexRoot = 10,
  kRun = 11,  // A part of an index, a candidate list or a condemn marker.
  kRegistration = 14,
  kZonalSet = 50,
  kZonalCleanup = 51,
  kFsckCheckpoint = 70,
  kLossList = 71,
  kGenerationMarker = 72,
  kUnwrittenMarker = 73,
};

struct Trailer {
  uint32_t metadata_size = 0;
  uint32_t metadata_crc32c = 0;
  AttemptId attempt_id;
  ObjectKind kind{};
  uint16_t format_version = 0;
};

// The parts of an object other than its trailer.
struct ObjectBody {
  ObjectKind kind{};
  std::variant<std::string, Cord> metadata = {};
  Cord payload = {};
  uint16_t format_version = kFormatVersion;
};

Cord EncodeObject(ObjectBody body, const AttemptId& attempt_id);

// `suffix` is any number of final bytes of an object. Fails with kCorrupt or kUnsupportedFormat.
Result<Trailer> DecodeTrailer(const Cord& suffix);

// Returns the verified metadata. `suffix` must contain all of it.
Result<std::string> DecodeMetadata(const Cord& suffix, const Trailer& trailer);

// Fails with kCorrupt if `bytes` is not a serialization of `message`'s type.
Status ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message);

}  // namespace deed
