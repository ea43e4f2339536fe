#include "catalog/flush_plan.h"

#include <absl/functional/function_ref.h>

#include "catalog/internal_parts.h"

namespace deed {
namespace {

constexpr size_t kMaxKeptNameBytes = size_t{16} << 20;

// Visits the resident parts and shadows that a run may hold, until `visit` returns false.
void VisitFlushableEntries(const PartTable& table, absl::FunctionRef<bool(CatalogEntry&)> visit) {
  PartTable::ResidentCursor cursor(table, /*includes_dropped=*/true);
  cursor.SeekTo(kRetainedPrefix);
  const PartPointer* part = cursor.Next();
  auto shadow = table.shadows().begin();
  CatalogEntry entry;
  while (part != nullptr || shadow != table.shadows().end()) {
    const bool has_shadow =
        shadow != table.shadows().end() && (part == nullptr || shadow->first <= (*part)->name());
    entry.name = has_shadow ? std::string_view(shadow->first) : (*part)->name();
    entry.shadow = has_shadow ? std::optional((shadow++)->second) : std::nullopt;
    const bool has_part = part != nullptr && (*part)->name() == entry.name;
    entry.part = has_part ? *std::exchange(part, cursor.Next()) : nullptr;
    if (!visit(entry)) {
      return;
    }
  }
}

// Builds the edit from the captured and the current entry of each name, in name order.
class FlushEditBuilder {
 public:
  explicit FlushEditBuilder(Change& change) : change_(change) {}

  void AddName(const CatalogEntry* captured, const CatalogEntry& current) {
    if (captured != nullptr && captured->part == current.part) {
      if (current.part != nullptr) {
        change_.flushed.push_back(current.part);
      }
      return;
    }
    pb::CatalogEdit& edit = *change_.header.mutable_catalog_edit();
    if (current.part != nullptr) {
      edit.add_kept_names(current.name);
    }
    // The new run has the captured entry, so only its part needs a shadow now.
    if (captured != nullptr && captured->part != nullptr) {
      *edit.add_shadows() = Shadow::Describe(*captured->part).Encode(current.name);
    } else if (captured == nullptr && current.shadow) {
      *edit.add_shadows() = current.shadow->Encode(current.name);
    }
    name_bytes_ += current.name.size();
  }

  bool IsWithinLimit() const { return name_bytes_ <= kMaxKeptNameBytes; }

 private:
  Change& change_;
  size_t name_bytes_ = 0;
};

}  // namespace

std::vector<CatalogEntry> CaptureFlushEntries(const PartTable& table, size_t max_bytes) {
  std::vector<CatalogEntry> entries;
  size_t size_bytes = 0;
  VisitFlushableEntries(table, [&](CatalogEntry& entry) {
    // S143: the part is about to be replaced, and only an index of the resident parts shows that.
    if (entry.part != nullptr && !IsInternalName(entry.name) &&
        entry.part->GetFields().is_ttl_pending) {
      entry.part = nullptr;
    }
    if (entry.part == nullptr && !entry.shadow) {
      return true;
    }
    size_bytes += sizeof(CatalogEntry) +
                  (entry.part == nullptr ? entry.name.size() : entry.part->bytes().size());
    entries.push_back(std::move(entry));
    return size_bytes < max_bytes;
  });
  return entries;
}

bool PlanFlush(const PartTable& table, std::span<const CatalogEntry> captured,
               std::vector<pb::CatalogRun> runs, Change& change) {
  DEED_CHECK(!captured.empty());
  pb::CatalogEdit& edit = *change.header.mutable_catalog_edit();
  edit.set_first_name(std::string(kRetainedPrefix));
  edit.set_last_name(captured.back().name);
  edit.set_evicts_parts(true);
  for (pb::CatalogRun& run : runs) {
    run.set_tier(table.GetNextTierNumber());
    *edit.add_added_runs() = std::move(run);
  }
  FlushEditBuilder builder(change);
  auto next = captured.begin();
  VisitFlushableEntries(table, [&](const CatalogEntry& current) {
    for (; next != captured.end() && next->name < current.name; ++next) {
      builder.AddName(&*next, {next->name});
    }
    if (next != captured.end()) {
      builder.AddName(next->name == current.name ? &*next++ : nullptr, current);
    }
    return next != captured.end() && builder.IsWithinLimit();
  });
  for (; next != captured.end(); ++next) {
    builder.AddName(&*next, {next->name});
  }
  return builder.IsWithinLimit();
}

}  // namespace deed
