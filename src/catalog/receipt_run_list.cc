#include "catalog/receipt_run_list.h"

#include <algorithm>
#include <string_view>
#include <tuple>

#include "base/bytes.h"
#include "base/errors.h"
#include "format/ids.h"
#include "format/size_limits.h"

namespace deed {
namespace {

auto GetSortKey(const pb::ReceiptRun& run) {
  return std::tuple(run.max_time_ms(), std::string_view(run.span().object_id()),
                    run.span().offset());
}

Status ValidateRun(const pb::ReceiptRun& run) {
  const pb::Span& span = run.span();
  if (!ObjectId::IsValid(span.object_id()) || span.offset() > kMaxMessageBytes ||
      span.size() > kMaxMessageBytes || run.index_size() == 0 || run.index_size() >= span.size() ||
      run.min_time_ms() > run.max_time_ms() || run.keys().min_digest() > run.keys().max_digest()) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: a malformed receipt run in object {}",
                     EncodeHex(span.object_id().substr(0, 64)));
  }
  return {};
}

}  // namespace

Status ReceiptRunList::ApplyEdit(const pb::ReceiptEdit& edit) {
  if (edit.removed_runs().empty() && edit.added_runs().empty()) {
    return {};
  }
  const auto find_equal = [this](const pb::ReceiptRun& run) {
    return std::ranges::equal_range(runs_, GetSortKey(run), {},
                                    [](const auto& entry) { return GetSortKey(*entry); });
  };
  for (const pb::ReceiptRun& run : edit.removed_runs()) {
    const auto equal = find_equal(run);
    runs_.erase(equal.begin(), equal.end());
  }
  for (const pb::ReceiptRun& run : edit.added_runs()) {
    DEED_RETURN_IF_ERROR(ValidateRun(run));
    if (const auto equal = find_equal(run); equal.empty()) {
      runs_.insert(equal.end(), std::make_shared<pb::ReceiptRun>(run));
    }
  }
  suffix_min_times_ms_.resize(runs_.size());
  uint64_t min_time_ms = UINT64_MAX;
  for (size_t index = runs_.size(); index-- > 0;) {
    min_time_ms = std::min(min_time_ms, runs_[index]->min_time_ms());
    suffix_min_times_ms_[index] = min_time_ms;
  }
  return {};
}

std::vector<ReceiptRunPointer> ReceiptRunList::FindOverlapping(uint64_t min_time_ms,
                                                               uint64_t max_time_ms) const {
  DEED_CHECK(suffix_min_times_ms_.size() == runs_.size());
  std::vector<ReceiptRunPointer> runs;
  for (size_t index = FindBefore(min_time_ms).size();
       index < runs_.size() && suffix_min_times_ms_[index] <= max_time_ms; ++index) {
    if (runs_[index]->min_time_ms() <= max_time_ms) {
      runs.push_back(runs_[index]);
    }
  }
  return runs;
}

std::span<const ReceiptRunPointer> ReceiptRunList::FindBefore(uint64_t time_ms) const {
  const auto is_before = [&](const ReceiptRunPointer& run) { return run->max_time_ms() < time_ms; };
  // A new id is after all runs, and each step of a binary search would miss the CPU's cache.
  if (runs_.empty() || is_before(runs_.back())) {
    return runs_;
  }
  return {runs_.begin(), std::ranges::partition_point(runs_, is_before)};
}

}  // namespace deed
