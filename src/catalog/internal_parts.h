// Parts that hold a shard's properties, map, intents, staged parts, decisions, published cut, claim
// lease, former runs, views and retained parts. Their names start with NUL, so no caller can name
// them. Logs, checkpoints, the collector and the repacker treat them like any other part. Only
// changes with `is_relocation` add or remove them, so they have no history.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "deed/status.h"
#include "format/serialized_part.h"
#include "format/shards.pb.h"

namespace deed {

inline constexpr std::string_view kPropertiesPartName{"\0a", 2};
inline constexpr std::string_view kMapPartName{"\0m", 2};
inline constexpr std::string_view kCutPartName{"\0c", 2};
inline constexpr std::string_view kClaimLeasePartName{"\0l", 2};
inline constexpr std::string_view kIntentPrefix{"\0i", 2};
inline constexpr std::string_view kDecisionPrefix{"\0d", 2};
inline constexpr std::string_view kFormerRunsPrefix{"\0f", 2};
inline constexpr std::string_view kStagedPrefix{"\0s", 2};
inline constexpr std::string_view kViewPrefix{"\0p", 2};
inline constexpr std::string_view kViewAttributesPrefix{"\0q", 2};
inline constexpr std::string_view kRetainedPrefix{"\0t", 2};  // Sorts after the others.

inline bool IsInternalName(std::string_view name) { return name.starts_with('\0'); }
inline bool IsRetainedName(std::string_view name) { return name.starts_with(kRetainedPrefix); }

// Names are UTF-8, which has no such byte.
inline constexpr char kMaxNameByte = '\xff';

// Returns true for a visible or a retained part. The others are always resident.
inline bool IsFlushableName(std::string_view name) { return name >= kRetainedPrefix; }

// Returns the least name with `prefix` that a caller's part can have.
inline std::string_view GetFirstVisibleName(std::string_view prefix) {
  return prefix.empty() ? "\1" : prefix;
}

// Returns true for an internal part that holds a message instead of files.
inline bool IsControlName(std::string_view name) {
  return IsInternalName(name) && !name.starts_with(kStagedPrefix) && !IsRetainedName(name);
}

// A staged part has this name with kStagedPrefix, followed by its final name.
std::string GetTryPartName(std::string_view prefix, uint64_t try_id);
uint64_t ParseTryId(std::string_view part_name);

// The spans of the part are the references of `runs`, which `message` lists. Nothing may move them.
PartPointer CreateControlPart(std::string_view name, const google::protobuf::MessageLite& message,
                              const pb::RunSet& runs = pb::RunSet::default_instance());

// Fails with kCorrupt unless `part` holds a valid message of the type that its name implies.
Status ValidateControlPart(const SerializedPart& part);

// Requires a valid part with this type of message.
void ParseControlPart(const SerializedPart& part, google::protobuf::MessageLite& message);

}  // namespace deed
