#include "feed/follower_replica.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/listing.h"
#include "deed/limits.h"
#include "feed/event_builder.h"
#include "format/envelope.h"
#include "routing/reads/part_decoder.h"

namespace deed {
namespace {

// The allocation of a part, and its share of the map.
constexpr size_t kEntryOverheadBytes = 96;
constexpr size_t kMaxLogEndCount = 64;

size_t GetPartBytes(const PartPointer& part) {
  return part == nullptr ? 0 : kEntryOverheadBytes + part->bytes().size();
}

}  // namespace

// Visits the parts of one position in name order.
class FollowerReplica::Cursor {
 public:
  Cursor(Source source, Key start) : entries_(&source.replica->entries_), index_(source.index) {
    SeekTo(start);
  }

  void SeekTo(Key key) {
    entry_ = entries_->lower_bound(key);
    SkipOtherPositions();
  }
  void Advance() {
    ++entry_;
    SkipOtherPositions();
  }

  bool is_done() const { return entry_ == entries_->end(); }
  std::string_view name() const { return entry_->first.first; }
  const SerializedPart& part() const { return *entry_->second.summary; }

 private:
  void SkipOtherPositions() {
    while (!is_done() &&
           (entry_->first.second > index_ || entry_->second.removed_index <= index_)) {
      ++entry_;
    }
  }

  const EntryMap* entries_;
  uint64_t index_;
  EntryMap::const_iterator entry_;
};

Result<size_t> FollowerReplica::ApplyEvent(const pb::FeedEvent& event, TimePoint now) {
  if (IsEventIncomplete(event, /*includes_attributes=*/true) || event.has_move_target()) {
    return MakeError(StatusCode::kExpired, "the event does not list its parts");
  }
  pb::FeedParts parts;
  DEED_RETURN_IF_ERROR(ParseMessage(event.parts(), parts));
  const uint64_t index = event.position().index();
  for (const pb::Part& part : parts.removed()) {
    const auto entry = FindBoundEntry(part.name());
    if (entry == entries_.end()) {
      return MakeError(StatusCode::kCorrupt, "part {} is not bound", QuoteText(part.name()));
    }
    entry->second.removed_index = index;
    SetManifest(nullptr, entry->second);
    removed_keys_.push_back(entry->first);
  }
  for (const pb::Part& part : parts.added()) {
    AddPart(part, index);
  }
  steps_.push_back({event.position(), now, static_cast<size_t>(parts.removed_size())});
  size_bytes_ += sizeof(Step);
  if (log_ends_.front().log_id() != event.position().log_id()) {
    log_ends_.emplace_front();
    log_ends_.resize(std::min(log_ends_.size(), kMaxLogEndCount));
  }
  log_ends_.front() = event.position();
  return static_cast<size_t>(parts.removed_size() + parts.added_size());
}

void FollowerReplica::AddPart(const pb::Part& part, uint64_t index) {
  PartPointer summary = SerializePart(part);
  size_bytes_ += GetPartBytes(summary);
  const Key key(summary->name(), index);
  entries_.try_emplace(entries_.end(), key, Entry{std::move(summary)});
}

void FollowerReplica::Trim(TimePoint min_time) {
  for (; steps_.size() > 1 && steps_[1].time < min_time; steps_.pop_front()) {
    for (; steps_[1].removed_count > 0; --steps_[1].removed_count) {
      const auto node = entries_.extract(removed_keys_.front());
      size_bytes_ -= GetPartBytes(node.mapped().summary);
      removed_keys_.pop_front();
    }
    size_bytes_ -= sizeof(Step);
  }
}

bool FollowerReplica::HasPosition(const pb::ShardPosition& position) const {
  const auto step = std::ranges::lower_bound(
      steps_, position.index(), {}, [](const Step& other) { return other.position.index(); });
  return step != steps_.end() && step->position.index() == position.index() &&
         step->position.log_id() == position.log_id();
}

// After a repair has discarded records, another log reaches their indexes with other changes.
bool FollowerReplica::HasReached(const pb::ShardPosition& position) const {
  return position.index() == 0 || std::ranges::any_of(log_ends_, [&](const pb::ShardPosition& end) {
           return end.log_id() == position.log_id() && end.index() >= position.index();
         });
}

PartPage FollowerReplica::ListPage(std::span<const Source> sources, const pb::Request::List& list) {
  const Key start = std::max(Key(list.prefix(), 0), Key(list.start_after(), kMaxIndex));
  const auto is_past_end = [&](const Cursor& cursor) {
    return cursor.is_done() || !cursor.name().starts_with(list.prefix());
  };
  std::vector<Cursor> heap;
  size_t entry_count = 0;
  for (const Source& source : sources) {
    heap.emplace_back(source, start);
    entry_count += source.replica->entries_.size();
  }
  std::erase_if(heap, is_past_end);
  std::ranges::make_heap(heap, std::ranges::greater(), &Cursor::name);
  PartPage page;
  page.parts.reserve(std::min<size_t>(list.limit(), entry_count));
  std::string last_prefix = list.start_after();
  for (size_t attribute_bytes = 0; !heap.empty();) {
    std::ranges::pop_heap(heap, std::ranges::greater(), &Cursor::name);
    Cursor& cursor = heap.back();
    const std::optional<std::string_view> prefix = FindCommonPrefix(cursor.name(), list);
    const bool is_new = !prefix || *prefix > last_prefix;
    if (is_new && (page.parts.size() + page.common_prefixes.size() == list.limit() ||
                   attribute_bytes >= kMaxPageAttributeBytes)) {
      page.is_truncated = true;
      break;
    }
    if (prefix) {
      if (is_new) {
        last_prefix = page.common_prefixes.emplace_back(*prefix);
      }
      cursor.SeekTo({std::string(*prefix) + '\xff', 0});  // UTF-8 has no such byte.
    } else if (list.includes_attributes()) {
      page.parts.push_back(GetPartInfo(cursor.part().Decode(), /*includes_attributes=*/true));
      attribute_bytes += cursor.part().GetFields().attributes.size();
      cursor.Advance();
    } else {
      page.parts.push_back(GetSerializedPartInfo(cursor.part()));
      cursor.Advance();
    }
    if (is_past_end(cursor)) {
      heap.pop_back();
    } else {
      std::ranges::push_heap(heap, std::ranges::greater(), &Cursor::name);
    }
  }
  return page;
}

PartPointer FollowerReplica::FindManifest(std::string_view name) {
  const auto entry = FindBoundEntry(name);
  return entry == entries_.end() ? nullptr : entry->second.manifest;
}

void FollowerReplica::StoreManifest(PartPointer part) {
  const auto entry = FindBoundEntry(part->name());
  if (entry != entries_.end() &&
      entry->second.summary->version().index() == part->version().index()) {
    SetManifest(std::move(part), entry->second);
  }
}

FollowerReplica::EntryMap::iterator FollowerReplica::FindBoundEntry(std::string_view name) {
  const auto next = entries_.lower_bound(Key(name, kMaxIndex));
  if (next == entries_.begin()) {
    return entries_.end();
  }
  const auto entry = std::prev(next);
  const bool is_bound = entry->first.first == name && entry->second.removed_index == kMaxIndex;
  return is_bound ? entry : entries_.end();
}

void FollowerReplica::SetManifest(PartPointer manifest, Entry& entry) {
  size_bytes_ = size_bytes_ - GetPartBytes(entry.manifest) + GetPartBytes(manifest);
  entry.manifest = std::move(manifest);
}

}  // namespace deed
