// The change feed of a namespace.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "deed/operation_id.h"
#include "deed/options.h"
#include "deed/part.h"

namespace deed {

struct ChangeRequest {
  std::string namespace_name;
  // The revision of a PartPage or a ChangePage, from any node. Default: the current revision.
  std::string after = {};
  // Bounds the wait for the first change. Reads of the store may take 2 s longer.
  std::chrono::milliseconds timeout = kDefaultTimeout;
  bool include_attributes = false;  // Sets PartInfo::attributes of the added parts.
  // Reads the log of the retained transactions instead of the feed (docs/audit.md). `after` is
  // then the revision of the previous page of the log, and by default precedes the oldest entry.
  // The call waits for no change, so an empty page ends the log.
  bool reads_log = false;
};

struct RemovedPart {
  std::string name;
  std::string version;
};

// The effect of one transaction on one namespace. A replaced name is in both lists, so apply
// `removed` first. Each list is sorted by name.
struct ChangeEntry {
  OperationId operation_id;
  std::vector<PartInfo> added = {};
  std::vector<RemovedPart> removed = {};
  // See Transaction::principal. It is "ttl" if the removed parts have expired.
  std::string principal = {};
  uint64_t commit_time_ms = 0;
  // Only the log sets these two, in place of the parts of a large transaction or of a large drop.
  bool are_parts_omitted = false;
  std::optional<std::string> dropped_prefix = {};
};

struct ChangePage {
  // The parts of this revision are those of `after` with `changes` applied in order.
  std::string revision;
  std::vector<ChangeEntry> changes;  // Empty only after the timeout.
  // False in a split namespace, where only the changes of one name are in order, and for the log.
  bool is_in_commit_order = false;
};

}  // namespace deed
