#include "attempt/pool_guard.h"

#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/logging.h"
#include "format/control.pb.h"

namespace deed {
namespace {

constexpr size_t kMaxWatermarkCount = 32'768;
constexpr size_t kMaxWitnessedLogCount = 32'768;

// A revision that is further ahead than its history reaches counts as a descendant.
bool IsDescendant(const pb::Register& stored, const AttemptId& attempt_id,
                  const PoolGuard::Watermark& watermark) {
  if (stored.revision() <= watermark.revision) {
    return attempt_id == watermark.attempt_id;
  }
  const uint64_t history_index = stored.revision() - watermark.revision - 1;
  return history_index >= static_cast<uint64_t>(stored.earlier_attempt_ids_size()) ||
         stored.earlier_attempt_ids(static_cast<int>(history_index)) ==
             ViewBytes(watermark.attempt_id.bytes);
}

}  // namespace

void PoolGuard::SetPool(std::string pool_id, uint32_t pool_version) {
  DEED_CHECK(!IsLaterFormat(pool_version, process_version_));
  DEED_CHECK(pool_id_.empty() || pool_id_ == pool_id);
  pool_id_ = std::move(pool_id);
  pool_version_ = pool_version;
}

Status PoolGuard::CheckWritable(std::string_view key) const {
  if (!status_.ok() || is_upgraded() || is_upgrading_ || key.starts_with("probe/")) {
    return status_;
  }
  return MakeError(StatusCode::kMisconfigured,
                   "cannot write {}: the pool has a format version below {}; use the earlier "
                   "release, or stop it and start `deed node` to upgrade the pool",
                   key, process_version_);
}

PoolGuard::Watermark PoolGuard::GetWatermark(const std::string& key) const {
  const auto entry = watermarks_.find(key);
  return entry == watermarks_.end() ? Watermark() : entry->second;
}

Status PoolGuard::ObserveRevision(const std::string& key, const Watermark& watermark,
                                  const pb::Register& stored, const AttemptId& attempt_id) {
  if (!pool_id_.empty() && !stored.pool_id().empty() && stored.pool_id() != pool_id_) {
    return Stop(fmt::format("{} has pool id {} instead of {}", key, EncodeHex(stored.pool_id()),
                            EncodeHex(pool_id_)));
  }
  if (watermark.revision > 0 && !IsDescendant(stored, attempt_id, watermark)) {
    return Stop(fmt::format("{} went backwards: its revision {} does not follow revision {}", key,
                            stored.revision(), watermark.revision));
  }
  if (watermarks_.size() >= kMaxWatermarkCount && watermark.revision == 0) {
    // The entry before `key` is nearly always of the same kind, so busy keys outlast bindings.
    const auto next = watermarks_.lower_bound(key);
    watermarks_.erase(next == watermarks_.begin() ? std::prev(watermarks_.end()) : std::prev(next));
  }
  if (Watermark& newest = watermarks_[key]; stored.revision() > newest.revision) {
    newest = {stored.revision(), attempt_id};
  }
  return status_;
}

void PoolGuard::RecordAcknowledgedPosition(LogId log, uint64_t position) {
  if (position == 0) {
    return;
  }
  const auto [entry, is_new] = acknowledged_positions_.try_emplace(log.value);
  entry->second = std::max(entry->second, position);
  if (is_new) {
    witnessed_logs_.push_back(log);
  }
  if (witnessed_logs_.size() > kMaxWitnessedLogCount) {
    acknowledged_positions_.erase(witnessed_logs_.front().value);
    witnessed_logs_.pop_front();
  }
}

uint64_t PoolGuard::GetAcknowledgedPosition(LogId log) const {
  const auto entry = acknowledged_positions_.find(log.value);
  return entry == acknowledged_positions_.end() ? 0 : entry->second;
}

Status PoolGuard::Stop(std::string_view evidence) {
  return StopWithError(
      MakeError(StatusCode::kCorrupt,
                "this process has stopped, because its pool was deleted, replaced, restored or "
                "damaged: {}; check the pool with `deed fsck`, then restart the process",
                evidence));
}

Status PoolGuard::StopWithError(Status error) {
  if (status_.ok()) {
    status_ = std::move(error);
    is_stopped_ = true;
    GetLogger().error("{}", status_.message());
  }
  return status_;
}

}  // namespace deed
