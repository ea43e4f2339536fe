#include "catalog/change_index.h"

#include <algorithm>

namespace deed {
namespace {

using Block = pb::ChangeIndex::Block;

constexpr int kMaxEntriesPerBlock = 256;
constexpr int kMaxBlockCount = Lineage::kMaxLogCount;  // Each log starts a block.

uint64_t GetLastIndex(const Block& block) { return *block.indexes().rbegin(); }

}  // namespace

void ChangeIndex::AddChange(uint64_t index, uint64_t time_ms, uint64_t log_id, uint64_t sequence) {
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
  } else {
    if (!is_same_log || block->indexes_size() == kMaxEntriesPerBlock) {
      block = blocks.Add();
      block->set_log_id(log_id);
    }
    block->add_sequences(sequence);
    block->add_indexes(index);
  }
  block->set_time_ms(std::max(block->time_ms(), time_ms));
  if (blocks.size() > kMaxBlockCount) {
    DropFirstBlock();
  }
}

void ChangeIndex::Merge(const pb::ChangeIndex& later) {
  message_.set_min_index(std::max(message_.min_index(), later.min_index()));
  for (const Block& block : later.blocks()) {
    for (int entry = 0; entry < std::min(block.indexes_size(), block.sequences_size()); ++entry) {
      AddChange(block.indexes(entry), block.time_ms(), block.log_id(), block.sequences(entry));
    }
  }
}

void ChangeIndex::DropBefore(uint64_t min_time_ms) {
  while (!message_.blocks().empty() && message_.blocks(0).time_ms() < min_time_ms) {
    DropFirstBlock();
  }
}

void ChangeIndex::DropFirstBlock() {
  message_.set_min_index(std::max(message_.min_index(), GetLastIndex(message_.blocks(0))));
  message_.mutable_blocks()->DeleteSubrange(0, 1);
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
    size += 24 + 6 * block.indexes().size();
  }
  return size;
}

}  // namespace deed
