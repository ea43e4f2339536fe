#include "catalog/part_cursor.h"

#include <algorithm>

#include "catalog/internal_parts.h"

namespace deed {
namespace {

std::string_view GetFirstScannedName(const PartScanOptions& options) {
  return options.includes_internal ? options.prefix : GetFirstVisibleName(options.prefix);
}

}  // namespace

PartCursor::PartCursor(const PartTable& table, PartScanOptions options, BlockSet& blocks)
    : table_(table), options_(std::move(options)), resident_(table, options_.includes_dropped) {
  const std::string end_name = options_.prefix + kMaxNameByte;
  std::vector<CatalogTier> tiers;
  for (const CatalogTier& tier : table.runs().tiers()) {
    CatalogTier selected;
    for (const CatalogRunPointer& run : tier.runs) {
      if (run->last_name() >= GetFirstScannedName(options_) && run->first_name() < end_name &&
          (options_.includes_dropped || !table.IsRunDropped(*run, options_.prefix))) {
        selected.runs.push_back(run);
        selected.size_bytes += run->copies(0).size();
      }
    }
    if (!selected.runs.empty()) {
      tiers.push_back(std::move(selected));
    }
  }
  if (!tiers.empty()) {
    stored_ = std::make_unique<StoredCursor>(
        std::move(tiers), options_.needs_contents ? kContentSection : kListingSection, end_name,
        blocks);
  }
  SeekTo("");
}

void PartCursor::SeekTo(std::string_view name) {
  name = std::max(name, GetFirstScannedName(options_));
  resident_.SeekTo(name);
  next_resident_ = resident_.Next();
  if (stored_ != nullptr) {
    stored_->SeekTo(name);
  }
}

PartPointer PartCursor::Next() {
  while (Advance()) {
    if (part_ != nullptr) {
      return part_;
    }
  }
  return nullptr;
}

bool PartCursor::Advance() {
  const CursorState state = stored_ == nullptr ? CursorState::kAtEnd : stored_->Load();
  if (state == CursorState::kMissingBlock) {
    return false;
  }
  if (state == CursorState::kAtEntry) {
    const int order =
        next_resident_ == nullptr ? -1 : stored_->GetName().compare((*next_resident_)->name());
    if (order < 0) {
      TakeStoredEntry();
      return true;
    }
    if (order == 0) {
      stored_->Skip();
    }
  }
  if (next_resident_ == nullptr || !(*next_resident_)->name().starts_with(options_.prefix)) {
    return false;
  }
  part_ = *std::exchange(next_resident_, resident_.Next());
  return true;
}

void PartCursor::TakeStoredEntry() {
  stored_name_ = stored_->GetName();
  part_ = table_.shadows().contains(stored_name_) ? nullptr : stored_->DecodeEntry().part;
  if (part_ == nullptr && options_.on_shadow && stored_->IsNameInHashRange()) {
    options_.on_shadow(stored_name_);
  }
  if (part_ != nullptr && !options_.includes_dropped && table_.FindDropPosition(*part_) != 0) {
    part_ = nullptr;
  }
  stored_->Skip();
}

}  // namespace deed
