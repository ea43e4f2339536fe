// Searching a tier: a sequence of runs with disjoint, rising key ranges.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sorted/entry_cursor.h"
#include "sorted/sorted_run.h"

namespace deed {

// The runs of one tier, as far as they are in memory.
class TierSource {
 public:
  virtual ~TierSource() = default;

  virtual size_t GetRunCount() const = 0;

  // The inclusive bounds of a run's visible keys. Its other entries are skipped.
  virtual std::string_view GetFirstKey(size_t run_index) const = 0;
  virtual std::string_view GetLastKey(size_t run_index) const = 0;

  // These return null for what is not in memory. The source notes that, so that its owner can read
  // all that a search lacked at once, and repeat the search.
  virtual SortedRunIndexPointer FindIndex(size_t run_index) = 0;
  virtual SortedBlockPointer FindBlock(size_t run_index, const RunRange& range) = 0;
};

struct TierLookup {
  CursorState state = CursorState::kAtEnd;  // kAtEnd proves that the tier lacks the key.
  std::string_view value = {};
  SortedBlockPointer block = nullptr;  // Owns `value`.
  size_t run_index = 0;
};

// Needs at most one index and one block. `filter_hash` is the HashFilterKey of what the writer has
// entered into the filter for `key`, if anything.
TierLookup FindInTier(TierSource& source, size_t section_index, std::string_view key,
                      std::optional<uint64_t> filter_hash);

class TierCursor final : public EntryCursor {
 public:
  // `source` must outlive the cursor, and keep its runs. The cursor ends before `end_key` unless
  // that is empty, and needs no block that starts there or later.
  TierCursor(TierSource& source, size_t section_index, std::string end_key = {})
      : source_(source), section_index_(section_index), end_key_(std::move(end_key)) {}

  CursorState Seek(std::string_view key) override;
  CursorState Advance() override;
  std::string_view GetKey() const override { return block_->GetKey(entry_index_); }
  std::string_view GetValue() const override { return block_->GetValue(entry_index_); }

  size_t run_index() const { return run_index_; }
  const SortedBlockPointer& block() const { return block_; }

 private:
  CursorState FindEntry();
  CursorState FindEntryInRun();
  bool IsBeyondRun(std::string_view key) const;

  TierSource& source_;
  const size_t section_index_;
  const std::string end_key_;
  std::string seek_key_;
  size_t run_index_ = 0;
  SortedRunIndexPointer index_;              // Of that run, once it was found.
  std::span<const BlockDescriptor> blocks_;  // Those of `index_` after `block_`.
  SortedBlockPointer block_;                 // Not null exactly at an entry.
  size_t entry_index_ = 0;
};

}  // namespace deed
