#include "catalog/stored_cursor.h"

#include <algorithm>
#include <cmath>

#include "sorted/bloom_filter.h"

namespace deed {
namespace {

// Gives the lookup of one name the blocks of one run.
class NameSource final : public TierSource {
 public:
  NameSource(const CatalogRunPointer& run, std::string_view name, BlockSet& blocks)
      : run_(run), name_(name), blocks_(blocks) {}

  size_t GetRunCount() const override { return 1; }
  std::string_view GetFirstKey(size_t /*index*/) const override { return run_->first_name(); }
  std::string_view GetLastKey(size_t /*index*/) const override { return run_->last_name(); }
  SortedRunIndexPointer FindIndex(size_t /*run_index*/) override {
    return blocks_.UseBlock(run_, GetIndexRange(*run_)).index;
  }
  SortedBlockPointer FindBlock(size_t /*run_index*/, const RunRange& range) override {
    return blocks_.UseBlockOfName(run_, range, name_);
  }

 private:
  const CatalogRunPointer& run_;
  const std::string_view name_;
  BlockSet& blocks_;
};

}  // namespace

PartPointer FindStoredPart(std::span<const CatalogTier> tiers, std::string_view name,
                           BlockSet& blocks) {
  const uint64_t hash = HashFilterKey(name);
  // The search continues after a miss, so that all tiers are read at once.
  for (const CatalogTier& tier : tiers) {
    const auto run = std::ranges::lower_bound(
        tier.runs, name, {},
        [](const CatalogRunPointer& other) { return std::string_view(other->last_name()); });
    if (run == tier.runs.end() || !IsInHashRange(**run, name)) {
      continue;
    }
    NameSource source(*run, name, blocks);
    if (const TierLookup found = FindInTier(source, kContentSection, name, hash);
        found.state == CursorState::kAtEntry) {
      pb::Part buffer;
      CatalogEntry entry{std::string(name)};
      if (!DecodeCatalogValue(**run, found.value, buffer, entry)) {
        blocks.RecordMalformedRun(**run);
      }
      return entry.part;
    }
  }
  return nullptr;
}

void VisitNamesOfOperation(const CatalogRunPointer& run, std::string_view operation_id,
                           BlockSet& blocks, absl::FunctionRef<bool(std::string_view)> visit) {
  if (operation_id < run->min_operation_id() || operation_id > run->max_operation_id()) {
    return;
  }
  CatalogTierSource filter_source({&run, 1}, blocks, {});
  const TierLookup filter = FindInTier(filter_source, kOperationSection, run->first_name(), {});
  if (filter.state == CursorState::kMissingBlock ||
      !MayContainHash(filter.value, HashFilterKey(operation_id))) {
    return;
  }
  CatalogTierSource source({&run, 1}, blocks, {kListingSection, /*fraction=*/1});
  TierCursor cursor(source, kListingSection);
  for (CursorState state = cursor.Seek(""); state == CursorState::kAtEntry;
       state = cursor.Advance()) {
    if (cursor.GetValue().contains(operation_id) && !visit(cursor.GetKey())) {
      return;
    }
  }
}

SortedRunIndexPointer CatalogTierSource::FindIndex(size_t run_index) {
  return index_ = blocks_.UseBlock(runs_[run_index], GetIndexRange(*runs_[run_index])).index;
}

SortedBlockPointer CatalogTierSource::FindBlock(size_t run_index, const RunRange& range) {
  SortedBlockPointer block = blocks_.UseBlock(runs_[run_index], range).entries;
  if (block == nullptr) {
    PrefetchAfter(run_index, range);
  }
  return block;
}

void CatalogTierSource::PrefetchAfter(size_t run_index, const RunRange& range) {
  const auto max_bytes = static_cast<uint64_t>(read_ahead_.fraction *
                                               static_cast<double>(blocks_.GetReadAheadBytes()));
  uint64_t size_bytes = range.size;
  for (size_t next = run_index;
       next < runs_.size() && size_bytes < max_bytes && IsBeforeEnd(GetFirstKey(next)); ++next) {
    const CatalogRunPointer& run = runs_[next];
    const SortedRunIndexPointer index =
        next == run_index ? index_ : blocks_.PrefetchBlock(run, GetIndexRange(*run)).index;
    if (index == nullptr) {
      size_bytes += run->copies(0).size();
      continue;
    }
    for (const BlockDescriptor& block : index->GetBlocks(read_ahead_.section)) {
      if (size_bytes >= max_bytes || !IsBeforeEnd(block.first_key)) {
        return;
      }
      if (next > run_index || block.range.offset > range.offset) {
        blocks_.PrefetchBlock(run, block.range);
        size_bytes += block.range.size;
      }
    }
  }
}

StoredCursor::StoredCursor(std::vector<CatalogTier> tiers, size_t section, std::string end_name,
                           BlockSet& blocks)
    : tiers_(std::move(tiers)),
      end_name_(std::move(end_name)),
      blocks_(blocks),
      merged_(CreateInputs(section)) {}

// With random names, a page passes each tier at a rate that is proportional to its size. A scan of
// all names waits for each tier's reads separately. The square root minimizes the number of these
// waits for a given memory.
std::vector<EntryCursor*> StoredCursor::CreateInputs(size_t section) {
  double total_bytes = 1;
  for (const CatalogTier& tier : tiers_) {
    total_bytes += static_cast<double>(tier.size_bytes);
  }
  std::vector<EntryCursor*> inputs;
  for (const CatalogTier& tier : tiers_) {
    const double share = static_cast<double>(tier.size_bytes) / total_bytes;
    const CatalogTierSource::ReadAhead read_ahead{
        section, blocks_.is_for_scan() ? std::sqrt(share) : share, end_name_};
    CatalogTierSource& source = sources_.emplace_back(tier.runs, blocks_, read_ahead);
    inputs.push_back(&cursors_.emplace_back(source, section, end_name_));
  }
  return inputs;
}

void StoredCursor::SeekTo(std::string_view name) {
  seek_name_ = name;
  state_ = CursorState::kMissingBlock;
}

CursorState StoredCursor::Load() {
  if (state_ == CursorState::kMissingBlock) {
    state_ = seek_name_ ? merged_.Seek(*seek_name_) : merged_.Advance();
    seek_name_.reset();
  }
  return state_;
}

bool StoredCursor::IsNameInHashRange() const {
  return std::ranges::any_of(merged_.input_indexes(), [this](size_t index) {
    return IsInHashRange(*tiers_[index].runs[cursors_[index].run_index()], GetName());
  });
}

CatalogEntry StoredCursor::DecodeEntry() {
  CatalogEntry entry{std::string(GetName())};
  std::optional<PartPointer> newest_part;
  for (const size_t index : merged_.input_indexes()) {
    const pb::CatalogRun& run = *tiers_[index].runs[cursors_[index].run_index()];
    if (!IsInHashRange(run, entry.name)) {
      continue;
    }
    if (!DecodeCatalogValue(run, merged_.GetValue(index), buffer_, entry)) {
      blocks_.RecordMalformedRun(run);
    }
    if (!newest_part) {
      newest_part = entry.part;
    }
  }
  entry.part = newest_part.value_or(nullptr);
  return entry;
}

}  // namespace deed
