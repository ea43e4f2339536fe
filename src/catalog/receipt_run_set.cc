#include "catalog/receipt_run_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <iterator>
#include <utility>

#include "base/bytes.h"

namespace deed {
namespace {

constexpr size_t kRunsPerGroup = 64;
constexpr size_t kMinFilteredRunCount = 8;
// For a run of 512 ids, these give 2 bytes for each id and 0.14% of false positives.
constexpr size_t kFilterWordCount = 8192;
constexpr size_t kProbeCount = 5;

std::array<size_t, kProbeCount> GetWordIndexes(const OperationId& id) {
  const size_t hash = std::hash<std::string_view>()(ViewBytes(id.bytes));
  std::array<size_t, kProbeCount> indexes{};
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    indexes[probe] = (hash >> (12 * probe)) % kFilterWordCount;
  }
  return indexes;
}

size_t GetEncodedBytes(const pb::ReceiptRun& run) {
  return run.operation_ids().size() + run.compressed_receipts().size();
}

}  // namespace

void ReceiptRunSet::Group::AddToFilter(size_t run_index) {
  const RunPointer& run = runs[run_index];
  for (size_t index = 0; run != nullptr && index < GetIdCount(*run); ++index) {
    for (const size_t word_index : GetWordIndexes(GetId(*run, index))) {
      filter_words[word_index] |= uint64_t{1} << run_index;
    }
  }
}

void ReceiptRunSet::Add(RunPointer run) {
  if (groups_.empty() || groups_.back().runs.size() == kRunsPerGroup) {
    groups_.emplace_back();
  }
  Group& group = groups_.back();
  group.greatest_id = greatest_id_ = std::max(greatest_id_, GetLastId(*run));
  encoded_bytes_ += GetEncodedBytes(*run);
  group.runs.push_back(std::move(run));
  if (group.runs.size() >= kMinFilteredRunCount) {
    const size_t first_index = group.filter_words.empty() ? 0 : group.runs.size() - 1;
    group.filter_words.resize(kFilterWordCount);
    for (size_t index = first_index; index < group.runs.size(); ++index) {
      group.AddToFilter(index);
    }
  }
}

Result<std::optional<pb::Receipt>> ReceiptRunSet::Find(const OperationId& id) const {
  const std::array<size_t, kProbeCount> word_indexes = GetWordIndexes(id);
  for (auto group = groups_.rbegin(); group != groups_.rend() && !(group->greatest_id < id);
       ++group) {
    uint64_t candidates = ~uint64_t{0} >> (kRunsPerGroup - group->runs.size());
    for (const size_t word_index : word_indexes) {
      candidates &= group->filter_words.empty() ? candidates : group->filter_words[word_index];
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      const RunPointer& run = group->runs[std::countr_zero(candidates)];
      if (run == nullptr || GetLastId(*run) < id) {
        continue;
      }
      Result<std::optional<pb::Receipt>> receipt = FindReceipt(*run, id);
      if (!receipt.ok() || receipt->has_value()) {
        return receipt;
      }
    }
  }
  return std::optional<pb::Receipt>();
}

std::vector<ReceiptRunSet::RunPointer> ReceiptRunSet::DropBefore(const OperationId& bound) {
  std::vector<RunPointer> dropped_runs;
  for (Group& group : groups_) {
    for (RunPointer& run : group.runs) {
      if (run != nullptr && GetLastId(*run) < bound) {
        encoded_bytes_ -= GetEncodedBytes(*run);
        dropped_runs.push_back(std::exchange(run, nullptr));
      }
    }
  }
  std::erase_if(groups_, [](const Group& group) {
    return std::ranges::all_of(group.runs, std::logical_not());
  });
  return dropped_runs;
}

std::vector<ReceiptRunSet::RunPointer> ReceiptRunSet::GetRuns() const {
  std::vector<RunPointer> runs;
  for (const Group& group : groups_) {
    std::ranges::remove_copy(group.runs, std::back_inserter(runs), RunPointer());
  }
  return runs;
}

}  // namespace deed
