#include "catalog/draft.h"

#include <utility>

namespace deed {
namespace {

constexpr size_t kMaxPartBytesPerChange = size_t{2} << 20;

}  // namespace

std::vector<PartPointer> Draft::GetParts(std::string_view prefix) const {
  std::vector<PartPointer> parts;
  for (auto part = state_.parts().lower_bound(prefix);
       part != state_.parts().end() && part->second->name().starts_with(prefix); ++part) {
    if (const auto entry = entries_.find(part->second->name());
        entry == entries_.end() || !entry->second.is_edited) {
      parts.push_back(part->second);
    }
  }
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.is_edited && entry->second.current != nullptr) {
      parts.push_back(entry->second.current);
    }
  }
  return parts;
}

pb::Version Draft::Bind(PartFields fields) {
  fields.term = term_;
  fields.index = ++last_index_;
  Entry& entry = GetEntry(fields.name);
  entry.current = SerializePart(fields);
  entry.is_edited = true;
  return entry.current->version();
}

void Draft::Remove(std::string_view name) {
  Entry& entry = GetEntry(name);
  entry.current = nullptr;
  entry.is_edited = true;
}

Change Draft::CreateChange(uint64_t time_ms) const {
  Change change;
  change.header.set_namespace_name(name_.data(), name_.size());
  change.header.set_term(term_);
  change.header.set_time_ms(time_ms);
  return change;
}

void Draft::MoveChangesTo(std::vector<Change>& changes, uint64_t time_ms, int max_part_count) {
  int part_count = max_part_count;
  size_t part_bytes = 0;
  for (auto& [name, entry] : entries_) {
    if (!entry.is_edited) {
      continue;
    }
    if (part_count >= max_part_count || part_bytes >= kMaxPartBytesPerChange) {
      changes.emplace_back(CreateChange(time_ms)).header.set_last_index(last_index_);
      part_count = 0;
      part_bytes = 0;
    }
    ++part_count;
    // S23: the removed references come from the leader's own state.
    if (entry.original != nullptr) {
      part_bytes += entry.original->bytes().size();
      changes.back().removed.push_back(std::move(entry.original));
    }
    if (entry.current != nullptr) {
      part_bytes += entry.current->bytes().size();
      changes.back().added.push_back(std::move(entry.current));
    }
  }
}

Draft::Entry& Draft::GetEntry(std::string_view name) {
  auto entry = entries_.lower_bound(name);
  if (entry == entries_.end() || entry->first != name) {
    const PartPointer part = state_.FindPart(name);
    entry = entries_.emplace_hint(entry, name, Entry{part, part});
  }
  return entry->second;
}

}  // namespace deed
