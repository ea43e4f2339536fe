#include "catalog/archive_plan.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// On average, each archiving makes less than one merge due.
constexpr size_t kMaxMergeCount = 4;
constexpr size_t kEditBytes = size_t{2} << 20;

// Returns the oldest `width` consecutive `runs` that span at most `max_span_ms`, or none.
std::vector<ReceiptRunPointer> SelectMergeInputs(std::span<const ReceiptRunPointer> runs,
                                                 size_t width, uint64_t max_span_ms) {
  for (; runs.size() >= width; runs = runs.subspan(1)) {
    const std::span<const ReceiptRunPointer> inputs = runs.first(width);
    const auto is_within_span = [&](const ReceiptRunPointer& run) {
      return inputs.back()->max_time_ms() - run->min_time_ms() <= max_span_ms;
    };
    if (std::ranges::all_of(inputs, is_within_span)) {
      return {inputs.begin(), inputs.end()};
    }
  }
  return {};
}

// Appends the receipts that `current` has and `archived` lacks. A block that was built in between
// may repeat archived receipts, which is harmless.
void AddKeptReceipts(const ReceiptSnapshot& archived, const ReceiptSnapshot& current,
                     std::vector<pb::ReceiptEdit>& edits) {
  DEED_CHECK(std::ranges::is_sorted(archived.recent));
  size_t edit_bytes = 0;
  const auto get_edit = [&](size_t added_bytes) -> pb::ReceiptEdit& {
    if (edit_bytes >= kEditBytes) {
      edits.emplace_back();
      edit_bytes = 0;
    }
    edit_bytes += added_bytes;
    return edits.back();
  };
  const std::set<ReceiptBlockPointer> blocks(archived.blocks.begin(), archived.blocks.end());
  for (const ReceiptBlockPointer& block : current.blocks) {
    if (!blocks.contains(block)) {
      *get_edit(block->ByteSizeLong()).add_kept_blocks() = *block;
    }
  }
  for (const std::string& receipt : current.recent) {
    if (!std::ranges::binary_search(archived.recent, receipt)) {
      DEED_CHECK(get_edit(receipt.size()).add_kept_receipts()->ParseFromString(receipt));
    }
  }
}

}  // namespace

RunCompaction PlanRunCompaction(const ReceiptRunList& runs, uint64_t future_time_ms,
                                uint64_t max_span_ms, const ReceiptRunOptions& options) {
  DEED_CHECK(options.merge_width >= 2);
  RunCompaction compaction;
  std::map<std::tuple<uint32_t, uint64_t, uint64_t>, std::vector<ReceiptRunPointer>> key_runs;
  for (const ReceiptRunPointer& run : runs.entries()) {
    const pb::ReceiptRun::KeyRange& range = run->keys();
    if (run->has_keys()) {
      key_runs[{range.level(), range.min_digest(), range.max_digest()}].push_back(run);
    } else if (run->min_time_ms() > future_time_ms && run->span().size() < options.run_bytes / 4) {
      compaction.future_runs.push_back(run);
    }
  }
  if (compaction.future_runs.size() < 4 * options.merge_width) {
    compaction.future_runs.clear();
  }
  for (auto& [range, group] : key_runs) {
    // The newest keep their filters, with which a late first try needs no read.
    if (std::get<0>(range) == 0) {
      group.resize(group.size() - std::min(group.size(), options.merge_width));
    }
    auto inputs = SelectMergeInputs(group, options.merge_width, max_span_ms);
    if (!inputs.empty() && compaction.key_merges.size() < kMaxMergeCount) {
      compaction.key_merges.push_back(std::move(inputs));
    }
  }
  return compaction;
}

std::vector<pb::ReceiptEdit> BuildArchiveEdits(const ReceiptSnapshot& archived,
                                               const ReceiptSnapshot& current,
                                               const RunCompaction& compaction,
                                               const std::vector<BuiltReceiptRun>& added_runs) {
  DEED_CHECK(!added_runs.empty());
  std::vector<pb::ReceiptEdit> edits(1);
  edits[0].set_clears_receipts(true);
  const auto remove_runs = [&](const std::vector<ReceiptRunPointer>& runs) {
    for (const ReceiptRunPointer& run : runs) {
      DEED_CHECK(std::ranges::count(current.runs, run) == 1);  // S23
      *edits[0].add_removed_runs() = *run;
    }
  };
  remove_runs(compaction.future_runs);
  std::ranges::for_each(compaction.key_merges, remove_runs);
  for (const BuiltReceiptRun& built : added_runs) {
    DEED_CHECK(!built.run.span().object_id().empty());
    *edits[0].add_added_runs() = built.run;
  }
  AddKeptReceipts(archived, current, edits);
  return edits;
}

}  // namespace deed
