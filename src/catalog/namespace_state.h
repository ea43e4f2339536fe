#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "catalog/change_index.h"
#include "catalog/expiry_index.h"
#include "catalog/lineage.h"
#include "catalog/operation_index.h"
#include "catalog/part_table.h"
#include "catalog/partner_table.h"
#include "catalog/receipt_table.h"
#include "catalog/removal_index.h"
#include "catalog/timeline.h"
#include "deed/status.h"
#include "format/change.h"
#include "format/records.pb.h"

namespace deed {

// A copy of a NamespaceState that shares its immutable parts, for encoding on any thread, or a net
// change to one. The fields are those of pb::SnapshotPiece.
struct NamespaceSnapshot {
  uint64_t last_index = 0;
  std::optional<pb::Horizon> horizon;
  std::vector<std::string> removed_names;
  std::vector<PartPointer> parts;
  ReceiptSnapshot receipts;
  RemovalIndex replaced_versions;
  pb::Lineage lineage;
  pb::ChangeIndex change_index;
  pb::Timeline timeline;
  std::optional<pb::DropList> drop_list;
  uint64_t isolated_index = 0;
  std::vector<pb::PartnerLink> partner_links = {};
  std::optional<ErasureState> erasure = {};
  std::vector<Shadow> removed_parts = {};  // Empty, or one for each of `removed_names`.
  std::vector<CatalogRunPointer> catalog_runs = {};
  std::vector<pb::Shadow> shadows = {};
};

// A piece whose parts are in their in-memory form, so that pieces can be decoded in parallel.
struct DecodedPiece {
  explicit DecodedPiece(pb::SnapshotPiece piece = {});

  std::vector<PartPointer> parts;
  pb::SnapshotPiece other_fields;
};

// The fold of a namespace's changes.
class NamespaceState {
 public:
  using PartMap = PartTable::Map;

  // `slot` is the segment that holds `change`. Fails with kCorrupt if `change` does not follow from
  // this state. After an error here or in LoadPiece, the state must be discarded.
  // If `unbound_names` is not null, it receives the removed names that are not bound.
  Status Apply(const pb::Change& change, const pb::Slot& slot,
               std::vector<std::string>* unbound_names = nullptr);
  Status Apply(const Change& change, const pb::Slot& slot);

  // Applies a piece of an encoded snapshot or net change. Pieces are loaded in order.
  Status LoadPiece(DecodedPiece decoded);

  NamespaceSnapshot TakeSnapshot() const;

  void CompressReceipts() { receipts_.CompressRecent(); }
  // See ReceiptTable::CompleteSlot.
  void CompleteSlot(const pb::Slot& slot) { receipts_.CompleteSlot(slot); }

  // Returns a lower bound of the expiry times of the parts, or UINT64_MAX if none has a TTL.
  uint64_t GetMinExpiryTimeMs() const;

  // Returns about the size of the encoded snapshot.
  size_t EstimateEncodedBytes() const;

  // Returns null for an absent name.
  PartPointer FindPart(std::string_view name, BlockSet& blocks) const {
    return parts_.Find(name, blocks);
  }
  // The same for a name that no run can have, such as that of a control part.
  PartPointer FindPart(std::string_view name) const;

  // Returns up to `max_count` of the bound and dropped parts that carry `operation_id`, in name
  // order (S14).
  std::vector<PartPointer> FindPartsOfOperation(std::string_view operation_id, size_t max_count,
                                                BlockSet& blocks) const;

  // Returns the segment that records the removal of the version with `index`, if that happened at
  // or after `min_time_ms`.
  std::optional<pb::Slot> FindRemoval(uint64_t index, uint64_t min_time_ms) const {
    return replaced_versions_.Find(index, min_time_ms);
  }

  // Forgets the removals before `min_time_ms`, and the positions that precede them. This is not
  // logged, since it only ends retention.
  void DropRemovalsBefore(uint64_t min_time_ms) {
    change_index_.DropBefore(min_time_ms);
    lineage_.Trim(std::min(replaced_versions_.DropBefore(min_time_ms), last_index_));
    timeline_.DropBefore(min_time_ms);
    lineage_.TrimOldLogs(timeline_.FindIndexBefore(min_time_ms).value_or(0));
  }

  // The references are valid until the next change. The first two have only resident parts.
  const PartMap& parts() const { return parts_.map(); }
  const PartMap& dropped_parts() const { return parts_.dropped_map(); }
  const PartTable& part_table() const { return parts_; }
  const RemovalIndex& replaced_versions() const { return replaced_versions_; }
  const Lineage& lineage() const { return lineage_; }
  const ChangeIndex& change_index() const { return change_index_; }
  const Timeline& timeline() const { return timeline_; }
  const PartnerTable& partners() const { return partners_; }

  const ExpiryIndex& expiry_index() const { return expiry_index_; }  // Of the resident parts.
  const ReceiptTable& receipts() const { return receipts_; }
  const pb::Horizon& horizon() const { return horizon_; }
  uint64_t last_index() const { return last_index_; }
  // No transaction across namespaces has changed the shard up to this version index.
  uint64_t isolated_index() const { return isolated_index_; }

 private:
  Status BindPart(PartPointer part);
  PartPointer UnbindPart(std::string_view name);
  void SetHorizon(const pb::Horizon& horizon);
  Status RemovePart(std::string_view name, const pb::Version& version, const Shadow& shadow,
                    std::vector<std::string>* unbound_names);
  void ExtendHistory(Removals& removals, bool binds_parts, const pb::Change& header,
                     const pb::Slot& slot);
  Status ApplyHeader(const pb::Change& header, const pb::Slot& slot);

  PartTable parts_;
  OperationIndex operation_index_;
  ExpiryIndex expiry_index_;
  ReceiptTable receipts_;
  RemovalIndex replaced_versions_;
  Lineage lineage_;
  ChangeIndex change_index_;
  Timeline timeline_;
  PartnerTable partners_;
  pb::Horizon horizon_;
  uint64_t last_index_ = 0;
  uint64_t isolated_index_ = 0;
};

}  // namespace deed
