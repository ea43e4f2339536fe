#include "leader/erasure_progress.h"

#include <algorithm>
#include <ranges>

#include "catalog/internal_parts.h"
#include "catalog/view_parts.h"
#include "gc/erasure_summary.h"
#include "leader/shard_leader.h"

namespace deed {
namespace {

// A cut may already have the head with `min_epoch`. The next cut reads one below the result.
uint64_t GetEpochAfterNextCut(uint64_t min_epoch) { return min_epoch + 2; }

}  // namespace

bool HasOnlyLiveParts(const ShardLeader& shard) {
  return !shard.is_partial() && shard.control().IsPlain() &&
         !shard.state().part_table().has_drops() && !HasRetainedParts(shard.state().part_table());
}

bool HasOnlyNewObjects(const Change& change, size_t index) {
  const SerializedPart& part = *change.added[index];
  if (change.header.try_id() != 0 || change.header.is_move() || IsInternalName(part.name())) {
    return part.GetSpans().empty();
  }
  if (change.header.is_relocation()) {
    // The spans that a repack does not move were in the shard already.
    return index < change.removed.size() && change.removed[index]->name() == part.name();
  }
  return std::ranges::all_of(part.GetSpans(),
                             [](const SpanFields& span) { return span.write_time_ms == 0; });
}

void ErasureProgress::Start(TimePoint now, Duration period) {
  period_ = period;
  rewrite_time_ = now + period;
}

void ErasureProgress::RecordEmptyLog(uint64_t request_number) {
  initial_request_number_ = repacked_request_number_ = rewritten_request_number_ = request_number;
}

void ErasureProgress::RecordRepackPass(uint64_t request_number, uint64_t unerased_bytes) {
  repacked_request_number_ = request_number;
  unerased_bytes_ = unerased_bytes;
}

void ErasureProgress::RecordQueueProgress(const std::function<bool(const std::string&)>& is_queued,
                                          uint64_t last_serial, uint64_t erased_serial) {
  for (auto& [name, serial] : pending_shards_) {
    if (!serial && is_queued(name)) {
      serial = last_serial;
    }
  }
  erased_serial_ = erased_serial;
}

void ErasureProgress::RecordAdoption(const ShardLeader& shard, uint64_t min_epoch) {
  pending_shards_[shard.namespace_name()].reset();
  if (!HasOnlyLiveParts(shard)) {
    initial_request_number_ = repacked_request_number_ = rewritten_request_number_ = 0;
    min_partial_report_epoch_ = GetEpochAfterNextCut(min_epoch);
  }
}

void ErasureProgress::RecordChange(const Change& change, bool is_observed, uint64_t min_epoch) {
  if (is_observed && !pending_shards_.contains(change.header.namespace_name())) {
    return;
  }
  for (size_t index = 0; index < change.added.size(); ++index) {
    if (!HasOnlyNewObjects(change, index)) {
      min_partial_report_epoch_ = GetEpochAfterNextCut(min_epoch);
      return;
    }
  }
}

bool ErasureProgress::AddPendingObject(std::string_view object_id, uint64_t serial,
                                       uint64_t min_epoch) {
  if (pending_objects_.size() >= kMaxPendingErasureCount) {
    return false;
  }
  pending_objects_[std::string(object_id)] = {serial, GetEpochAfterNextCut(min_epoch)};
  return true;
}

void ErasureProgress::WithdrawReport(uint64_t min_epoch) {
  repacked_request_number_ = 0;
  min_report_epoch_ = GetEpochAfterNextCut(min_epoch);
}

void ErasureProgress::BeginCheckpoint(TimePoint now) {
  // Only a checkpoint that starts after a repack contains its records.
  std::erase_if(pending_shards_, [this](const auto& entry) {
    return entry.second && entry.second <= erased_serial_;
  });
  for (PendingObject& object : std::views::values(pending_objects_)) {
    if (object.serial <= erased_serial_) {
      object.serial.reset();
    }
  }
  if (now >= rewrite_time_ || repacked_request_number_ > rewritten_request_number_) {
    is_rewriting_ = true;
    rewrite_time_ = now + period_;
    rewritten_request_number_ = std::max(rewritten_request_number_, repacked_request_number_);
  }
}

pb::ErasureReport ErasureProgress::EndCheckpoint(const pb::Checkpoint& checkpoint,
                                                 uint64_t min_epoch,
                                                 const std::set<TermKey>& unpruned_terms) {
  is_rewriting_ = false;
  std::erase_if(pending_objects_, [min_epoch](const auto& entry) {
    return !entry.second.serial && min_epoch >= entry.second.end_epoch;
  });
  pb::ErasureReport report;
  report.set_unerased_bytes(unerased_bytes_);
  // A released term stays until its successor's head has named a checkpoint with its parts.
  if (std::ranges::any_of(checkpoint.terms(), &pb::Checkpoint::TermState::is_released)) {
    min_partial_report_epoch_ = GetEpochAfterNextCut(min_epoch);
    return report;
  }
  const uint64_t number = std::min(repacked_request_number_, rewritten_request_number_);
  const size_t pending_count =
      pending_shards_.size() + unpruned_terms.size() + pending_objects_.size();
  if (number == 0 || min_epoch < min_report_epoch_ || pending_count > kMaxPendingErasureCount) {
    return report;
  }
  report.set_request_number(pending_count == 0 ? number : 0);
  if (min_epoch < min_partial_report_epoch_) {
    return report;
  }
  report.set_partial_request_number(number);
  for (const std::string& name : std::views::keys(pending_shards_)) {
    report.mutable_pending()->add_shards(HashPendingName(name));
  }
  for (const std::string& name : std::views::keys(unpruned_terms)) {
    report.mutable_pending()->add_shards(HashPendingName(name));
  }
  for (const std::string& object_id : std::views::keys(pending_objects_)) {
    report.mutable_pending()->add_objects(HashPendingName(object_id));
  }
  return report;
}

}  // namespace deed
