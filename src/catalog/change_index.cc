#include "catalog/change_index.h"

#include <algorithm>

namespace deed {
namespace {

using Block = pb::ChangeIndex::Block;

constexpr int kMaxEntriesPerBlock = 256;
constexpr int kMaxBlockCount = Lineage::kMaxLogCount;  // Each log starts a block.

uint64_t GetLastIndex(const Block& block) { return *block.indexes().rbegin(); }

bool IsEmptyEntry(const Block& block, int entry) {
  return entry < block.sequences_size() &&
         std::ranges::binary_search(block.empty_sequences(), block.sequences(entry));
}

uint64_t GetMinFeedIndex(const pb::ChangeIndex& message) {
  return message.has_min_feed_index() ? message.min_feed_index() : message.min_index();
}

}  // namespace

void ChangeIndex::AddChange(uint64_t index, uint64_t time_ms, uint64_t log_id, uint64_t sequence,
                            bool is_empty) {
  auto& blocks = *message_.mutable_blocks();
  Block* block = blocks.empty() ? nullptr : &*blocks.rbegin();
  const uint64_t last_index = block == nullptr ? message_.min_index() : GetLastIndex(*block);
  const bool is_same_log = block != nullptr && block->log_id() == log_id;
  // Only a record that continues in a later segment repeats its position.
  const bool is_later_segment = is_same_log && sequence > *block->sequences().rbegin();
  if (index < last_index || (index == last_index && !is_later_segment)) {
    return;
  }
  if (is_same_log && !is_later_segment) {
    *block->mutable_indexes()->rbegin() = index;
    if (!is_empty && IsEmptyEntry(*block, block->indexes_size() - 1)) {
      block->mutable_empty_sequences()->RemoveLast();
    }
  } else {
    if (!is_same_log || block->indexes_size() == kMaxEntriesPerBlock) {
      block = blocks.Add();
      block->set_log_id(log_id);
    }
    block->add_sequences(sequence);
    block->add_indexes(index);
    if (is_empty) {
      block->add_empty_sequences(sequence);
    }
  }
  block->set_time_ms(std::max(block->time_ms(), time_ms));
  if (blocks.size() > kMaxBlockCount) {
    DropFirstBlock();
  }
}

void ChangeIndex::Merge(const pb::ChangeIndex& later) {
  if (later.min_index() > message_.min_index()) {
    message_.set_min_feed_index(std::max(GetMinFeedIndex(message_), GetMinFeedIndex(later)));
    message_.set_min_index(later.min_index());
  }
  for (const Block& block : later.blocks()) {
    for (int entry = 0; entry < std::min(block.indexes_size(), block.sequences_size()); ++entry) {
      AddChange(block.indexes(entry), block.time_ms(), block.log_id(), block.sequences(entry),
                IsEmptyEntry(block, entry));
    }
  }
}

void ChangeIndex::DropBefore(uint64_t min_time_ms) {
  while (!message_.blocks().empty() && message_.blocks(0).time_ms() < min_time_ms) {
    DropFirstBlock();
  }
}

void ChangeIndex::DropFirstBlock() {
  const Block& block = message_.blocks(0);
  uint64_t min_feed_index = GetMinFeedIndex(message_);
  for (int entry = 0; entry < block.indexes_size(); ++entry) {
    if (!IsEmptyEntry(block, entry)) {
      min_feed_index = std::max(min_feed_index, block.indexes(entry));
    }
  }
  message_.set_min_feed_index(min_feed_index);
  message_.set_min_index(std::max(message_.min_index(), GetLastIndex(block)));
  message_.mutable_blocks()->DeleteSubrange(0, 1);
}

uint64_t ChangeIndex::SkipEmptyChanges(uint64_t index) const {
  if (index < GetMinFeedIndex(message_)) {
    return index;
  }
  index = std::max(index, message_.min_index());
  for (auto block = std::ranges::upper_bound(message_.blocks(), index, {}, GetLastIndex);
       block != message_.blocks().end(); ++block) {
    for (int entry = 0; entry < block->indexes_size(); ++entry) {
      if (block->indexes(entry) > index && !IsEmptyEntry(*block, entry)) {
        return index;
      }
      index = std::max(index, block->indexes(entry));
    }
  }
  return index;
}

pb::HistoryReply ChangeIndex::AnswerHistory(const pb::HistoryRequest& request,
                                            const Lineage& lineage, uint64_t last_index) const {
  pb::HistoryReply reply;
  *reply.mutable_position() = lineage.GetPosition(last_index);
  const uint64_t index = request.after().index();
  const uint64_t min_index = std::max(lineage.min_index(), message_.min_index());
  if (request.skips_expired_changes()) {
    pb::HistoryRequest retained = request;
    retained.mutable_after()->set_index(std::max(index, min_index));
    ListSlots(retained, reply);
  } else if (request.finds_empty_changes()) {
    if (const uint64_t end_index = std::min(SkipEmptyChanges(index), last_index);
        end_index > index && index >= lineage.min_index() &&
        lineage.GetPosition(index).log_id() == request.after().log_id()) {
      *reply.mutable_found_position() = lineage.GetPosition(end_index);
    }
  } else if (index < min_index) {
    reply.set_expiry_reason("is no longer retained");
  } else if (request.ignores_log_id()) {
    if (index <= last_index) {
      *reply.mutable_found_position() = lineage.GetPosition(index);
    }
  } else if (index > last_index ||
             lineage.GetPosition(index).log_id() != request.after().log_id()) {
    reply.set_expiry_reason("is from a copy of the pool, or from before a restore");
  } else {
    ListSlots(request, reply);
  }
  return reply;
}

void ChangeIndex::ListSlots(const pb::HistoryRequest& request, pb::HistoryReply& reply) const {
  const uint64_t after = request.after().index();
  reply.set_end_index(reply.position().index());
  for (auto block = std::ranges::upper_bound(message_.blocks(), after, {}, GetLastIndex);
       block != message_.blocks().end(); ++block) {
    const auto& indexes = block->indexes();
    for (auto entry = std::ranges::upper_bound(indexes, after); entry != indexes.end(); ++entry) {
      pb::Slot& slot = *reply.add_slots();
      slot.set_log_id(block->log_id());
      slot.set_sequence(block->sequences(static_cast<int>(entry - indexes.begin())));
      // The record at `end_index` may end in the first segment that exceeds it.
      if (*entry > reply.end_index()) {
        return;
      }
      if (reply.slots_size() == std::max<int64_t>(request.max_segment_count(), 1)) {
        reply.set_end_index(*entry);
      }
    }
  }
}

size_t ChangeIndex::EstimateEncodedBytes() const {
  size_t size = 0;
  for (const Block& block : message_.blocks()) {
    size += 24 + 6 * block.indexes().size() + 3 * block.empty_sequences().size();
  }
  return size;
}

}  // namespace deed
