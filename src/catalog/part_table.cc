#include "catalog/part_table.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"

namespace deed {

Status PartTable::Insert(PartPointer part) {
  // Sums of these sizes must not overflow.
  if (std::ranges::any_of(part->GetSpans(),
                          [](const SpanFields& span) { return span.size > kMaxPartBytes; })) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: a span of part {} exceeds {} bytes",
                     QuoteText(part->name()), kMaxPartBytes);
  }
  const size_t size = part->bytes().size();
  const std::string_view name = part->name();
  if (!GetUnsharedMap().try_emplace(NameKey(name), std::move(part)).second) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it binds part {}, which is bound",
                     QuoteText(name));
  }
  serialized_bytes_ += size;
  return {};
}

PartPointer PartTable::Extract(std::string_view name) {
  Map& parts = GetUnsharedMap();
  const auto entry = parts.find(name);
  if (entry == parts.end()) {
    return nullptr;
  }
  PartPointer part = std::move(entry->second);
  parts.erase(entry);
  DEED_CHECK(serialized_bytes_ >= part->bytes().size());
  serialized_bytes_ -= part->bytes().size();
  DEED_CHECK(!parts.empty() || serialized_bytes_ == 0);
  return part;
}

PartPointer PartTable::Find(std::string_view name) const {
  const auto entry = map().find(name);
  return entry == map().end() ? nullptr : entry->second;
}

PartTable::Map& PartTable::GetUnsharedMap() {
  if (map_.use_count() > 1) {
    map_ = std::make_shared<Map>(*map_);
  }
  return *map_;
}

}  // namespace deed
