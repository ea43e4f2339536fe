// The record of what clients sent and got. It deliberately shares no type with the product's
// mutations and outcomes, except the operation id.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "deed/operation_id.h"

namespace deed::history {

// The times at which a call was invoked and completed, on one monotonic clock for all clients.
// Two calls that touch at one instant are concurrent.
struct Interval {
  int64_t start_ns = 0;
  int64_t end_ns = 0;

  friend bool operator==(const Interval&, const Interval&) = default;
};

// Any digest that the client computes from all paths and bytes of a part.
enum class ContentDigest : uint64_t {};

enum class MutationType : uint8_t { kPut, kRemove, kRename, kClone, kDrop, kSnapshot, kRequire };

// A history has the properties of a namespace as one part, in a namespace with this suffix. A kPut
// of that part sets them, and a kRequire requires them.
inline constexpr std::string_view kPropertyNamespaceSuffix = "#properties";

struct Mutation {
  MutationType type = MutationType::kPut;
  std::string namespace_name;
  std::string name;          // Empty for kSnapshot. For kDrop, the prefix of the names.
  std::string to_namespace;  // For kRename, kClone and kSnapshot. Default: `namespace_name`.
  std::string to_name;       // For kRename and kClone.
  std::optional<std::string> if_version;
  bool is_overwrite = false;  // A kPut or a kClone whose target may be bound.
  bool is_derived = false;    // A kClone that adds, replaces or drops files.
  // The content that a kPut or a derived kClone binds, if the client knows it.
  std::optional<ContentDigest> content;
  bool ignores_missing = false;  // A kRemove whose name may be absent.
  // A derived kClone that drops a path, unless the client knows that the source has it.
  bool may_drop_missing_path = false;

  friend bool operator==(const Mutation&, const Mutation&) = default;
};

enum class TryKind : uint8_t { kSubmit, kWait, kAbort };
enum class Outcome : uint8_t { kUnresolved, kCommitted, kRefused };

// One call about one operation id. Record every kSubmit and kAbort that may have reached a node;
// without a reply, its outcome is kUnresolved. A client that can be cancelled may record the try as
// kUnresolved before the call, and again with its result.
struct OperationTry {
  Interval interval;
  OperationId operation_id;
  TryKind kind = TryKind::kSubmit;
  std::string server_id;            // The node that received the call.
  std::vector<Mutation> mutations;  // For kSubmit; equal in all tries of the operation.
  Outcome outcome = Outcome::kUnresolved;
  std::string reason;                 // For kRefused, such as "already_exists".
  std::vector<std::string> versions;  // For kCommitted: one for each kPut, kRename and kClone.

  friend bool operator==(const OperationTry&, const OperationTry&) = default;
};

struct ObservedPart {
  std::string name;
  std::string version;
  std::string owner;
  OperationId operation_id;
  std::string manifest_id;

  friend bool operator==(const ObservedPart&, const ObservedPart&) = default;
};

// A resolve of the current version that returned a part or proved absence. Omit failed calls.
struct Resolve {
  Interval interval;
  std::string namespace_name;
  std::string name;
  std::optional<ObservedPart> part;

  friend bool operator==(const Resolve&, const Resolve&) = default;
};

// One page of a listing. Omit failed calls.
struct Listing {
  Interval interval;
  std::string namespace_name;
  std::string prefix;
  std::string start_after;
  std::vector<ObservedPart> parts;
  bool is_truncated = false;
  std::string revision = {};

  friend bool operator==(const Listing&, const Listing&) = default;
};

struct RemovedPart {
  std::string name;
  std::string version;

  friend bool operator==(const RemovedPart&, const RemovedPart&) = default;
};

struct ChangeEntry {
  OperationId operation_id;
  std::vector<ObservedPart> added = {};
  std::vector<RemovedPart> removed = {};

  friend bool operator==(const ChangeEntry&, const ChangeEntry&) = default;
};

// One page of the change feed. Omit failed calls.
struct Changes {
  Interval interval;
  std::string namespace_name;
  std::string after;
  std::string revision = {};
  std::vector<ChangeEntry> entries = {};

  friend bool operator==(const Changes&, const Changes&) = default;
};

// A read of all files of a version that another event returned. Omit transient failures.
struct Read {
  Interval interval;
  std::string namespace_name;
  std::string name;
  std::string version;
  std::optional<ContentDigest> content;  // Unset if the data was reported expired or missing.

  friend bool operator==(const Read&, const Read&) = default;
};

using Event = std::variant<OperationTry, Resolve, Listing, Read, Changes>;

}  // namespace deed::history
