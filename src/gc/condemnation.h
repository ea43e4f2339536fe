// The rules that decide which objects a round condemns (S18, S24). Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "format/control.pb.h"
#include "gc/index_root.h"

namespace deed {

struct RetiredLog {
  std::set<uint64_t> seal_slots;        // The first is the end of the log.
  uint64_t tail_position = UINT64_MAX;  // See pb::Head.
};
using RetiredLogs = std::map<LogId, RetiredLog>;

RetiredLog DescribeRetiredLog(const pb::Head& head);

struct RoundRules {
  IndexRootPointer parent;
  IndexRootPointer pinned = nullptr;  // The logs from its cut on are kept.
  bool is_complete = false;           // The cut is past the announcement in every log.
  RetiredLogs retired_logs = {};      // Those of the objects that are being judged.
};

// What a round knows about one object.
struct KnownObject {
  std::optional<IndexValue> change = std::nullopt;     // Between the two cuts, or from the sweep.
  std::optional<IndexValue> candidate = std::nullopt;  // Its entry in the parent's candidates.
  // The round merges the object's key, so `indexed` is the sum of all its entries in the parent.
  bool is_in_slice = false;
  std::optional<IndexValue> indexed = std::nullopt;
};

// Where the new index has an object, and with which value.
struct Verdict {
  enum List { kNone, kBase, kPending, kCandidates, kMarker, kInconsistent };

  List list = kNone;
  IndexValue value = {};
};

// Returns true if, from `round` on, only a counted reference can keep `object` in use (S18).
// `parent` is a committed index.
bool IsEligible(const ObjectId& object, Epoch round, const pb::IndexRoot& parent,
                const RetiredLogs& retired_logs);

Verdict JudgeObject(std::string_view object_id, const KnownObject& known, const RoundRules& rules);

}  // namespace deed
