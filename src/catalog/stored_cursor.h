// Searches of catalog runs, without I/O. See BlockSet for when a result counts.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>

#include "catalog/block_set.h"
#include "catalog/catalog_run_list.h"
#include "sorted/merging_cursor.h"
#include "sorted/tier_cursor.h"

namespace deed {

// Returns the part of the newest entry for `name`, or null.
PartPointer FindStoredPart(std::span<const CatalogTier> tiers, std::string_view name,
                           BlockSet& blocks);

// Calls `visit` with each name of `run` whose part may carry `operation_id`, until it returns
// false.
void VisitNamesOfOperation(const CatalogRunPointer& run, std::string_view operation_id,
                           BlockSet& blocks, absl::FunctionRef<bool(std::string_view)> visit);

// Gives a search the blocks of some runs of one tier.
class CatalogTierSource final : public TierSource {
 public:
  // After a miss, the following blocks of a section are requested too.
  struct ReadAhead {
    size_t section = 0;
    double fraction = 0;  // Of BlockSet::GetReadAheadBytes.
    std::string_view end_name = {};
  };

  CatalogTierSource(std::span<const CatalogRunPointer> runs, BlockSet& blocks, ReadAhead read_ahead)
      : runs_(runs), blocks_(blocks), read_ahead_(read_ahead) {}

  size_t GetRunCount() const override { return runs_.size(); }
  std::string_view GetFirstKey(size_t index) const override { return runs_[index]->first_name(); }
  std::string_view GetLastKey(size_t index) const override { return runs_[index]->last_name(); }
  SortedRunIndexPointer FindIndex(size_t run_index) override;
  SortedBlockPointer FindBlock(size_t run_index, const RunRange& range) override;

 private:
  void PrefetchAfter(size_t run_index, const RunRange& range);
  bool IsBeforeEnd(std::string_view name) const {
    return read_ahead_.end_name.empty() || name < read_ahead_.end_name;
  }

  const std::span<const CatalogRunPointer> runs_;
  BlockSet& blocks_;
  const ReadAhead read_ahead_;
  SortedRunIndexPointer index_;  // The latest result of FindIndex.
};

// Visits the names of adjacent tiers in order, each with the merge of its entries.
class StoredCursor {
 public:
  // `tiers` are newest first. The cursor ends before `end_name`, unless that is empty.
  StoredCursor(std::vector<CatalogTier> tiers, size_t section, std::string end_name,
               BlockSet& blocks);
  StoredCursor(const StoredCursor&) = delete;
  StoredCursor& operator=(const StoredCursor&) = delete;

  // Both take effect in the next call of Load.
  void SeekTo(std::string_view name);
  void Skip() { state_ = CursorState::kMissingBlock; }

  // Completes the latest move. It may be repeated after kMissingBlock.
  CursorState Load();

  // These require kAtEntry.
  std::string_view GetName() const { return merged_.GetKey(); }
  // Returns the part of the newest entry, and the shadow of the oldest. It may have neither.
  CatalogEntry DecodeEntry();
  // Returns false if only runs that are narrowed to other names have the name.
  bool IsNameInHashRange() const;

 private:
  std::vector<EntryCursor*> CreateInputs(size_t section);

  const std::vector<CatalogTier> tiers_;
  const std::string end_name_;
  BlockSet& blocks_;
  std::deque<CatalogTierSource> sources_;
  std::deque<TierCursor> cursors_;
  MergingCursor merged_;
  std::optional<std::string> seek_name_ = "";
  CursorState state_ = CursorState::kMissingBlock;
  pb::Part buffer_;
};

}  // namespace deed
