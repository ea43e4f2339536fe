// The sequence offset that all imports from one table add in one target (S151).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "copy/node_client.h"
#include "migration/source_parts.h"
#include "service/sequence_offsets.h"

namespace deed {

// It is stored in the names of import markers, since a backup copies only those. A run binds parts
// only with the offset of a decision that covers its export.
struct OffsetDecision {
  uint64_t offset = 0;
  // These two are sequences of the source. The parts up to the first may have been bound, and those
  // up to the second may have been bound with a lower offset.
  uint64_t max_sequence = 0;
  uint64_t max_sequence_of_earlier_offset = 0;

  bool operator==(const OffsetDecision&) const = default;
};

class OffsetDecisions {
 public:
  struct Latest {
    std::optional<OffsetDecision> decision;
    uint64_t number = 0;  // It rises with each decision.
    // The decision was made for the target's table under its current name, since its last drop.
    bool is_current = false;
  };

  // The arguments must outlive the decisions.
  OffsetDecisions(const NodeClient& node, const std::string& namespace_name,
                  const ExportSummary& summary)
      : node_(node), namespace_name_(namespace_name), summary_(summary) {}

  // Reads the identity and the former names of the target. Required before the other methods.
  Task<Status> ReadTarget();
  // Returns true if the export is from the target's own namespace.
  bool is_own_export() const { return IsExportOf(namespace_name_); }
  // Returns the exported namespace, or no bytes if it is not known to be in the target's pool.
  std::string GetLocalSourceNamespace() const;
  // Returns true if a decision for another source may cover a sequence of `range`.
  Task<Result<bool>> HasOtherSource(SequenceRange range) const;

  // `drop_index` is that of the target's last drop of all names. `has_parts` must be from a listing
  // that precedes this call. An empty target has only a current decision.
  Task<Result<Latest>> ReadLatest(uint64_t drop_index, bool has_parts) const;
  // Returns false if another run has stored a successor of `previous`. `index` is the version index
  // of the target.
  Task<Result<bool>> StoreDecision(Latest previous, OffsetDecision decision, uint64_t index) const;

 private:
  struct StoredDecision {
    uint64_t number = 0;
    uint64_t table_digest = 0;
    uint64_t index = 0;
    std::optional<OffsetDecision> decision = {};  // Unset for the marker that reserves `number`.
  };

  struct FormerName {
    std::string namespace_name;
    uint64_t table_digest = 0;
  };

  bool IsExportOf(const std::string& namespace_name) const {
    return summary_.table_id == pool_id_ + "/" + namespace_name;
  }
  std::string GetMarkerPrefix(const std::string& namespace_name) const;
  // Returns them newest first.
  Task<Result<std::vector<StoredDecision>>> ListDecisions(std::string namespace_name) const;

  const NodeClient& node_;
  const std::string& namespace_name_;
  const ExportSummary& summary_;
  std::string pool_id_;
  uint64_t table_digest_ = 0;
  std::vector<FormerName> former_names_;  // Newest first.
};

}  // namespace deed
