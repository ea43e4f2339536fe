#include "leader/view_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/view_parts.h"

namespace deed {
namespace {

// A holder cannot renew while its namespace has no leader, so a lease outlasts such an outage.
constexpr uint64_t kMaxOutageMs = 30 * 60'000;
// The store states its time in whole seconds.
constexpr uint64_t kClockPrecisionMs = 2000;

}  // namespace

// S66: a takeover restarts a lease, unless both wall clocks show that it has long expired.
void ViewTable::Load(const PartTable& parts, TimePoint now, uint64_t min_time_ms) {
  VisitViews(parts, [&](const PartPointer& part, const pb::View& view) {
    const uint64_t end_time_ms =
        view.time_ms() + view.lease_ms() + (view.has_drop() ? kClockPrecisionMs : kMaxOutageMs);
    const uint64_t remaining_ms =
        std::min(view.lease_ms(), end_time_ms - std::min(end_time_ms, min_time_ms));
    Add({view, part, now + std::chrono::milliseconds(remaining_ms)});
  });
  for (auto entry = parts.map().lower_bound(kViewAttributesPrefix);
       entry != parts.map().end() && entry->second->name().starts_with(kViewAttributesPrefix);
       ++entry) {
    AddAttributes(entry->second);
  }
}

void ViewTable::Apply(const Change& change, TimePoint now) {
  pb::View view;
  for (const PartPointer& part : change.removed) {
    if (part->name().starts_with(kViewPrefix)) {
      ParseControlPart(*part, view);
      Remove(view);
      const bool is_renewed = !change.added.empty() && change.added[0]->name() == part->name();
      has_ended_view_ = has_ended_view_ || !is_renewed;
    } else if (part->name().starts_with(kViewAttributesPrefix)) {
      shared_attributes_.erase(std::string(part->name()));
    }
  }
  for (const PartPointer& part : change.added) {
    if (part->name().starts_with(kViewPrefix)) {
      ParseControlPart(*part, view);
      Add({view, part, now + std::chrono::milliseconds(view.lease_ms())});
    } else if (part->name().starts_with(kViewAttributesPrefix)) {
      AddAttributes(part);
    }
  }
}

void ViewTable::AddAttributes(const PartPointer& part) {
  SharedAttributes& attributes = shared_attributes_[std::string(part->name())];
  attributes.part = part;
  if (attributes.view_count == 0) {
    min_expiry_time_ = TimePoint();
  }
}

void ViewTable::ReleaseAttributes(const pb::View& view) {
  if (!view.shares_attributes()) {
    return;
  }
  const auto entry = shared_attributes_.find(GetAttributesPartName(GetViewProperties(view)));
  if (entry == shared_attributes_.end() || --entry->second.view_count > 0) {
    return;
  }
  if (entry->second.part == nullptr) {
    shared_attributes_.erase(entry);
  } else {
    min_expiry_time_ = TimePoint();
  }
}

void ViewTable::Add(Entry entry) {
  if (entry.view.has_inheritance()) {
    entry.expiry_time = kNoDeadline;
  }
  min_expiry_time_ = std::min(min_expiry_time_, entry.expiry_time);
  if (!entry.view.has_drop() && leases_.contains(entry.view.id())) {
    return;
  }
  if (entry.view.shares_attributes()) {
    ++shared_attributes_[GetAttributesPartName(GetViewProperties(entry.view))].view_count;
  }
  if (entry.view.has_drop()) {
    Remove(entry.view);
    const uint64_t position = entry.view.drop().position();
    drops_.emplace(position, std::move(entry));
  } else {
    leased_indexes_.insert(entry.view.position().index());
    ++lease_counts_[entry.view.reader_principal()];
    leases_.emplace(std::string(entry.view.id()), std::move(entry));
  }
}

void ViewTable::Remove(const pb::View& view) {
  if (view.has_drop()) {
    if (const auto node = drops_.extract(view.drop().position())) {
      ReleaseAttributes(node.mapped().view);
    }
  } else if (const auto node = leases_.extract(view.id())) {
    const pb::View& removed = node.mapped().view;
    leased_indexes_.erase(leased_indexes_.find(removed.position().index()));
    if (--lease_counts_.at(removed.reader_principal()) == 0) {
      lease_counts_.erase(removed.reader_principal());
    }
    ReleaseAttributes(removed);
  }
}

size_t ViewTable::CountLeases(const std::string& reader_principal) const {
  const auto entry = lease_counts_.find(reader_principal);
  return entry == lease_counts_.end() ? 0 : entry->second;
}

bool ViewTable::Contains(const SerializedPart& part, std::string_view name,
                         uint64_t removal_position) const {
  if (const auto drop = drops_.find(removal_position);
      drop != drops_.end() && CoversPrefix(drop->second.view, name)) {
    return true;
  }
  if (leased_indexes_.empty()) {
    return false;
  }
  const auto index = leased_indexes_.lower_bound(part.GetFields().GetBoundIndex());
  return index != leased_indexes_.end() && *index < removal_position;
}

const ViewTable::Entry* ViewTable::FindLease(const std::string& id) const {
  const auto entry = leases_.find(id);
  return entry == leases_.end() ? nullptr : &entry->second;
}

std::vector<PartPointer> ViewTable::FindEndedViews(TimePoint now, uint64_t min_index,
                                                   uint64_t min_epoch) {
  std::vector<PartPointer> parts;
  if (now < min_expiry_time_ && min_index == 0) {
    return parts;
  }
  min_expiry_time_ = kNoDeadline;
  std::map<std::string, size_t> ended_counts;  // By the name of the shared attributes.
  const auto check = [&](const Entry& entry) {
    // S117: the sources of an inherited view may never read the erasure request, and keep theirs.
    const bool is_erased = entry.view.position().index() < min_index &&
                           entry.view.epoch() < min_epoch && !entry.view.has_inheritance();
    if (entry.expiry_time <= now || is_erased) {
      parts.push_back(entry.part);
      if (entry.view.shares_attributes()) {
        ++ended_counts[GetAttributesPartName(GetViewProperties(entry.view))];
      }
    } else {
      min_expiry_time_ = std::min(min_expiry_time_, entry.expiry_time);
    }
  };
  std::ranges::for_each(std::views::values(leases_), check);
  std::ranges::for_each(std::views::values(drops_), check);
  for (const auto& [name, attributes] : shared_attributes_) {
    if (attributes.part != nullptr && attributes.view_count == ended_counts[name]) {
      parts.push_back(attributes.part);
    }
  }
  return parts;
}

}  // namespace deed
