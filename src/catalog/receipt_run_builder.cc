#include "catalog/receipt_run_builder.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/receipt_run.h"
#include "format/wire.h"
#include "runtime/hash.h"
#include "sorted/bloom_filter.h"

namespace deed {
namespace {

using KeyRange = pb::ReceiptRun::KeyRange;

constexpr size_t kMaxGapCount = 15;
constexpr size_t kFilterBitsPerId = 24;  // One of 100,000 absent ids passes.
// A digest starts with the two bits of the UUID variant.
constexpr uint64_t kMinDigest = uint64_t{2} << 62;
constexpr uint64_t kMaxDigest = (uint64_t{3} << 62) - 1;

class RunEncoder {
 public:
  RunEncoder() = default;
  explicit RunEncoder(const KeyRange& range) { *built_.run.mutable_keys() = range; }

  void AddBlock(const pb::ReceiptBlock& block) {
    DEED_CHECK(std::cmp_equal(CountIdsBelow(index_.last_ids(), GetId(block, 0)),
                              index_.block_ends_size()));
    for (size_t index = 0; index < GetIdCount(block); ++index) {
      AddEntry(GetId(block, index));
    }
    const size_t offset = size();
    block.AppendToString(&built_.bytes);
    index_.mutable_last_ids()->append(ViewBytes(GetLastId(block).bytes));
    index_.add_block_ends(size());
    index_.add_block_crc32cs(ComputeCrc32c(std::string_view(built_.bytes).substr(offset)));
  }

  BuiltReceiptRun Finish() && {
    DEED_CHECK(size() > 0);
    if (!hashes_.empty()) {
      index_.set_filter(BuildBloomFilter(hashes_, kFilterBitsPerId));
    }
    const std::string index_bytes = index_.SerializeAsString();
    built_.bytes += index_bytes;
    built_.run.mutable_span()->set_size(size());
    built_.run.set_index_size(index_bytes.size());
    built_.run.set_index_crc32c(ComputeCrc32c(index_bytes));
    built_.run.set_min_time_ms(min_time_ms_);
    return std::move(built_);
  }

  size_t size() const { return built_.bytes.size(); }

 private:
  void AddEntry(const OperationId& entry) {
    pb::ReceiptRun& run = built_.run;
    const uint64_t time_ms = (run.has_keys() ? ExchangeHalves(entry) : entry).GetTimestampMs();
    min_time_ms_ = std::min(min_time_ms_, time_ms);
    run.set_max_time_ms(std::max(run.max_time_ms(), time_ms));
    // Merged key runs are too many to be cached, and a block is smaller than the filter.
    if (run.keys().level() == 0) {
      hashes_.push_back(HashRunEntry(run, entry));
    }
  }

  BuiltReceiptRun built_;
  pb::ReceiptRunIndex index_;
  std::vector<uint64_t> hashes_;
  uint64_t min_time_ms_ = UINT64_MAX;
};

// `entries` are sorted and distinct.
BuiltReceiptRun EncodeKeyRun(std::span<const OperationId> entries, const KeyRange& range,
                             const ReceiptRunOptions& options) {
  RunEncoder encoder(range);
  for (size_t start = 0; start < entries.size(); start += options.ids_per_block) {
    pb::ReceiptBlock block;
    for (const OperationId& entry :
         entries.subspan(start) | std::views::take(options.ids_per_block)) {
      block.mutable_operation_ids()->append(ViewBytes(entry.bytes));
    }
    encoder.AddBlock(block);
  }
  return std::move(encoder).Finish();
}

// The receipts of overlapping blocks in id order, each once. A block is decompressed when its first
// receipt is taken.
class SortedReceipts {
 public:
  SortedReceipts(const ReceiptSnapshot& receipts,
                 const std::vector<ReceiptBlockPointer>& archived_blocks) {
    sources_.push_back({.receipts = receipts.recent, .untaken_count = receipts.recent.size()});
    for (uint32_t index = 0; index < receipts.recent.size(); ++index) {
      const std::string_view id =
          WireReader(receipts.recent[index]).ReadBytes(pb::Receipt::kOperationIdFieldNumber);
      entries_.push_back({{CopyBytes<kOperationIdBytes>(id)}, 0, index});
    }
    AddBlocks(receipts.blocks, /*is_archived=*/false);
    AddBlocks(archived_blocks, /*is_archived=*/true);
    std::ranges::sort(entries_, std::less(), &Entry::id);
    entries_.erase(std::ranges::unique(entries_, {}, &Entry::id).begin(), entries_.end());
  }

  Result<std::string> TakeReceipt(size_t index) {
    Source& source = sources_[entries_[index].source_index];
    DEED_CHECK(source.untaken_count > 0);
    if (source.receipts.empty()) {
      DEED_ASSIGN_OR_RETURN(source.receipts, ExtractReceipts(*source.block));
    }
    std::string receipt = std::move(source.receipts[entries_[index].index_in_source]);
    if (--source.untaken_count == 0) {
      source.receipts = std::vector<std::string>();
    }
    return receipt;
  }

  const OperationId& GetId(size_t index) const { return entries_[index].id; }
  bool IsArchived(size_t index) const { return sources_[entries_[index].source_index].is_archived; }
  size_t size() const { return entries_.size(); }

 private:
  struct Source {
    ReceiptBlockPointer block = nullptr;
    bool is_archived = false;
    std::vector<std::string> receipts = {};
    size_t untaken_count = 0;
  };

  struct Entry {
    OperationId id;
    uint32_t source_index = 0;
    uint32_t index_in_source = 0;
  };

  void AddBlocks(const std::vector<ReceiptBlockPointer>& blocks, bool is_archived) {
    for (const ReceiptBlockPointer& block : blocks) {
      const auto source_index = static_cast<uint32_t>(sources_.size());
      sources_.push_back(
          {.block = block, .is_archived = is_archived, .untaken_count = GetIdCount(*block)});
      for (uint32_t index = 0; index < GetIdCount(*block); ++index) {
        entries_.push_back({deed::GetId(*block, index), source_index, index});
      }
    }
  }

  std::vector<Source> sources_;
  std::vector<Entry> entries_;
};

// Returns the indexes before which a run must end, including the size of `receipts`.
std::set<size_t> FindRunEnds(const SortedReceipts& receipts, const RunBoundaries& boundaries) {
  std::set<size_t> ends = {receipts.size()};
  std::vector<std::pair<uint64_t, size_t>> gaps;
  for (size_t index = 1; index < receipts.size(); ++index) {
    const uint64_t previous_ms = receipts.GetId(index - 1).GetTimestampMs();
    const uint64_t time_ms = receipts.GetId(index).GetTimestampMs();
    if (previous_ms <= boundaries.future_time_ms && time_ms > boundaries.future_time_ms) {
      ends.insert(index);
    } else if (time_ms - previous_ms > boundaries.min_gap_ms) {
      gaps.emplace_back(time_ms - previous_ms, index);
    }
  }
  std::ranges::sort(gaps, std::greater());
  for (const auto& [gap_ms, index] : gaps | std::views::take(kMaxGapCount)) {
    ends.insert(index);
  }
  return ends;
}

// Appends one run that starts at `index`, and its key run. Returns the index at which it ends.
Result<size_t> AppendRun(SortedReceipts& receipts, size_t index, size_t max_end,
                         const ReceiptRunOptions& options, std::vector<BuiltReceiptRun>& runs) {
  RunEncoder encoder;
  std::vector<OperationId> key_entries;
  while (index < max_end && encoder.size() < options.run_bytes) {
    ReceiptBlockBuilder block;
    for (; index < max_end && !block.IsFull(options.ids_per_block); ++index) {
      const OperationId& id = receipts.GetId(index);
      DEED_ASSIGN_OR_RETURN(const std::string receipt, receipts.TakeReceipt(index));
      block.Add(id, receipt);
      if (GetStoredKeyDigest(id) && !receipts.IsArchived(index)) {
        key_entries.push_back(ExchangeHalves(id));
      }
    }
    encoder.AddBlock(std::move(block).Finish());
  }
  runs.push_back(std::move(encoder).Finish());
  if (!key_entries.empty()) {
    std::ranges::sort(key_entries, std::less());
    KeyRange range;
    range.set_min_digest(kMinDigest);
    range.set_max_digest(kMaxDigest);
    runs.push_back(EncodeKeyRun(key_entries, range, options));
  }
  return index;
}

}  // namespace

Result<std::vector<BuiltReceiptRun>> BuildReceiptRuns(
    const ReceiptSnapshot& receipts, const std::vector<ReceiptBlockPointer>& archived_blocks,
    const RunBoundaries& boundaries, const ReceiptRunOptions& options) {
  DEED_CHECK(options.run_bytes > 0 && options.ids_per_block > 0);
  SortedReceipts sorted(receipts, archived_blocks);
  std::vector<BuiltReceiptRun> runs;
  size_t index = 0;
  for (const size_t end : FindRunEnds(sorted, boundaries)) {
    while (index < end) {
      DEED_ASSIGN_OR_RETURN(index, AppendRun(sorted, index, end, options, runs));
    }
  }
  DEED_CHECK(index == sorted.size());
  return runs;
}

std::vector<BuiltReceiptRun> MergeKeyRuns(const KeyRange& range,
                                          const std::vector<ReceiptBlockPointer>& blocks,
                                          const ReceiptRunOptions& options) {
  std::vector<OperationId> entries;
  for (const ReceiptBlockPointer& block : blocks) {
    for (size_t index = 0; index < GetIdCount(*block); ++index) {
      entries.push_back(GetId(*block, index));
    }
  }
  std::ranges::sort(entries, std::less());
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  // A range has a power of two of digests, and starts at a multiple of that.
  const bool is_split = entries.size() * kOperationIdBytes > options.run_bytes;
  const uint64_t suffix_mask =
      (range.max_digest() - range.min_digest()) / (is_split ? options.merge_width : 1);
  const auto get_digest = [](const OperationId& entry) {
    return ParseBigEndian(ViewBytes(entry.bytes).substr(0, sizeof(uint64_t)));
  };
  std::vector<BuiltReceiptRun> runs;
  for (auto first = entries.begin(); first != entries.end();) {
    KeyRange output;
    output.set_level(range.level() + 1);
    output.set_min_digest(get_digest(*first) & ~suffix_mask);
    output.set_max_digest(get_digest(*first) | suffix_mask);
    const auto end =
        std::ranges::upper_bound(first, entries.end(), output.max_digest(), {}, get_digest);
    runs.push_back(EncodeKeyRun({std::exchange(first, end), end}, output, options));
  }
  return runs;
}

}  // namespace deed
