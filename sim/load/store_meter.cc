#include "sim/load/store_meter.h"

#include <fmt/core.h>

#include <algorithm>

#include "format/control.pb.h"
#include "format/keys.h"
#include "sim/cluster/zonal_buckets.h"
#include "sim/stored_message.h"

namespace deed::sim::load {
namespace {

// Indexes kKeyClassNames.
enum class KeyClass { kSegment, kHead, kCheckpoint, kBinding, kMember, kPack, kCollector, kOther };

KeyClass ClassifyKey(std::string_view key) {
  if (key.starts_with("logs/")) {
    if (key.ends_with("/head")) {
      return KeyClass::kHead;
    }
    return key.contains("/checkpoints/") ? KeyClass::kCheckpoint : KeyClass::kSegment;
  }
  for (const auto& [prefix, key_class] :
       {std::pair("namespaces/", KeyClass::kBinding), std::pair("members/", KeyClass::kMember),
        std::pair("packs/", KeyClass::kPack), std::pair("gc/", KeyClass::kCollector)}) {
    if (key.starts_with(prefix)) {
      return key_class;
    }
  }
  return KeyClass::kOther;
}

// Returns the log that `change` fences or seals.
std::optional<LogId> FindSealedLog(const AppliedChange& change) {
  if (change.is_delete || !change.key.starts_with("logs/")) {
    return std::nullopt;
  }
  if (const std::optional<LogId> log = ParseHeadKey(change.key)) {
    const auto head = ParseOrAbort<pb::Head>(DecodeOrAbort<pb::Register>(change.body).value());
    return head.state() == pb::Head::FENCED ? log : std::nullopt;
  }
  if (DecodeTrailer(change.body)->kind != ObjectKind::kSeal) {
    return std::nullopt;
  }
  return ObjectId::ParseKey(change.key).value().GetLog();
}

}  // namespace

void StoreMeter::RecordChange(const AppliedChange& change) {
  if (const std::optional<LogId> log = FindSealedLog(change);
      log && sealed_logs_.insert(*log).second) {
    ++sealed_log_count_;
  }
}

void StoreMeter::RecordEvent(size_t node, const StoreEvent& event, TimePoint now) {
  if (event.is_zonal) {
    RecordZonalEvent(event, now);
    return;
  }
  const KeyClass key_class = ClassifyKey(event.key);
  const bool is_put = event.method == StoreMethod::kPut;
  if (event.is_reply) {
    throttled_count_ += event.code == StatusCode::kOverloaded ? 1 : 0;
    if (is_put && event.code == StatusCode::kOk && key_class == KeyClass::kCollector) {
      last_collector_node_ = node;
    }
    return;
  }
  ++request_counts_[std::to_underlying(event.method)][std::to_underlying(key_class)];
  (IsWrite(event.method) ? write_count_ : read_count_) += static_cast<double>(event.key_count);
  uploaded_bytes_ += static_cast<double>(event.body_bytes);
  if (key_class == KeyClass::kCheckpoint) {
    checkpoint_bytes_ += static_cast<double>(event.body_bytes);
  } else if (is_put && key_class == KeyClass::kSegment) {
    segment_write_times_[absl::string_view(event.key).substr(0, event.key.rfind('/'))] = now;
  }
  UpdatePeaks(node, event, key_class == KeyClass::kBinding && event.method == StoreMethod::kGet,
              now);
}

void StoreMeter::RecordZonalEvent(const StoreEvent& event, TimePoint now) {
  (event.is_reply ? zonal_.received_bytes : zonal_.sent_bytes) +=
      static_cast<double>(event.body_bytes);
  if (event.is_reply || event.method == StoreMethod::kDelete) {
    return;
  }
  ++(event.method == StoreMethod::kGet ? zonal_.get_count : zonal_.put_count);
  if (const std::string key = RemoveSetDirectory(event.key);
      event.method == StoreMethod::kPut && IsZonalSlotKey(key)) {
    segment_write_times_[key.substr(0, key.rfind('/'))] = now;
  }
}

void StoreMeter::UpdatePeaks(size_t node, const StoreEvent& event, bool is_binding_read,
                             TimePoint now) {
  if (now >= second_end_time_) {
    second_end_time_ = now + 1s;
    key_request_counts_.clear();
    binding_read_counts_.clear();
  }
  if (const int count = ++key_request_counts_[event.key];
      count > peaks_.hottest_key_request_count) {
    peaks_.hottest_key = event.key;
    peaks_.hottest_key_request_count = count;
  }
  if (is_binding_read) {
    peaks_.binding_read_count =
        std::max(peaks_.binding_read_count, ++binding_read_counts_[{node, event.key}]);
  }
}

void StoreMeter::AddTotals(Metrics& totals) const {
  for (size_t method = 0; method < kStoreMethodNames.size(); ++method) {
    for (size_t key_class = 0; key_class < kKeyClassNames.size(); ++key_class) {
      const double count = request_counts_[method][key_class];
      totals[fmt::format("{}.{}", kStoreMethodNames[method], kKeyClassNames[key_class])] = count;
      totals[std::string(kStoreMethodNames[method])] += count;
      totals["requests"] += count;
    }
  }
  totals["sealed_logs"] = sealed_log_count_;
  totals["writes"] = write_count_;
  totals["reads"] = read_count_;
  totals["throttled"] = throttled_count_;
  totals["uploaded_bytes"] = uploaded_bytes_ + zonal_.sent_bytes;
  totals["zonal_puts"] = zonal_.put_count;
  totals["zonal_gets"] = zonal_.get_count;
  totals["zonal_sent_bytes"] = zonal_.sent_bytes;
  totals["zonal_received_bytes"] = zonal_.received_bytes;
  totals["checkpoint_bytes"] = checkpoint_bytes_;
}

size_t StoreMeter::CountLogsWrittenSince(TimePoint time) const {
  return std::ranges::count_if(segment_write_times_,
                               [&](const auto& entry) { return entry.second >= time; });
}

}  // namespace deed::sim::load
