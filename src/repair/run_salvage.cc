#include "repair/run_salvage.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <utility>

#include "attempt/reader.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxBlockReadsInFlight = 16;

// Returns nullopt if `verify` accepts no copy of the range.
Task<Result<std::optional<std::string>>> ReadIntactCopy(
    FsckContext& context, const pb::CatalogRun& run, ByteRange range,
    std::function<Status(std::string_view)> verify) {
  for (int index = 0; index < run.copies_size(); ++index) {
    GetRequest request{
        .key = GetCopyKey(run, index), .range = range, .traffic_class = TrafficClass::kBulk};
    request.range->offset = run.copies(index).offset() + range.offset.value_or(0);
    const Result<GetReply> reply = co_await ReadVerified(
        context.pool, std::move(request),
        [&](const GetReply& read) { return verify(std::string(read.body)); },
        context.GetDeadline());
    if (!context.IsDamage(reply.status())) {
      DEED_CO_RETURN_IF_ERROR(reply.status());
      co_return std::optional(std::string(reply->body));
    }
  }
  co_return std::optional<std::string>();
}

Task<Result<std::optional<std::string>>> ReadIntactBlock(FsckContext& context,
                                                         const pb::CatalogRun& run,
                                                         RunRange range) {
  return ReadIntactCopy(context, run, {range.offset, range.size},
                        [range](std::string_view bytes) { return VerifyRunRange(range, bytes); });
}

RepairLoss DescribeRunLoss(const pb::CatalogRun& run, std::string_view entries,
                           std::string_view first_name, std::string_view last_name) {
  return {.object_key = GetCopyKey(run, 0),
          .message = fmt::format("{} catalog run, among {}", entries,
                                 HasRetainedNames(run)
                                     ? "the versions that views retain"
                                     : fmt::format("the names from {} to {}", QuoteText(first_name),
                                                   QuoteText(last_name)))};
}

// Calls `visit` for each entry of `blocks`.
Status VisitRunEntries(const pb::CatalogRun& run, const std::vector<SortedBlockPointer>& blocks,
                       absl::FunctionRef<void(CatalogEntry)> visit) {
  pb::Part buffer;
  for (const SortedBlockPointer& block : blocks) {
    for (size_t index = 0; index < block->entry_count(); ++index) {
      CatalogEntry entry{std::string(block->GetKey(index))};
      if (!DecodeCatalogValue(run, block->GetValue(index), buffer, entry)) {
        return MakeError(StatusCode::kCorrupt, "{}: a catalog run has a malformed entry",
                         GetCopyKey(run, 0));
      }
      visit(std::move(entry));
    }
  }
  return {};
}

// The other sections follow from the one with the manifests. The checksums show whether this
// program encodes them as the writer did.
Result<std::string> RebuildRun(const pb::CatalogRun& run,
                               const std::vector<SortedBlockPointer>& content_blocks) {
  pb::CatalogRun as_written = run;
  as_written.clear_inheritance();
  CatalogRunBuilder builder({.run_bytes = SIZE_MAX});
  DEED_RETURN_IF_ERROR(VisitRunEntries(
      as_written, content_blocks, [&](const CatalogEntry& entry) { builder.AddEntry(entry); }));
  builder.EndRun();
  std::vector<BuiltCatalogRun> built = builder.TakeEndedRuns();
  return built.empty() ? std::string() : std::move(built.front().bytes);
}

Task<Result<SalvagedRun>> CombineBlocks(FsckContext& context, const pb::CatalogRun& run) {
  SalvagedRun salvaged;
  const RunRange index_range = GetIndexRange(run);
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<std::string> index_bytes,
                           co_await ReadIntactBlock(context, run, index_range));
  if (!index_bytes) {
    salvaged.losses.push_back(DescribeRunLoss(
        run, fmt::format("{} parts and {} removals in a", run.part_count(), run.shadow_count()),
        run.first_name(), run.last_name()));
    co_return salvaged;
  }
  DEED_CO_ASSIGN_OR_RETURN(const SortedRunIndexPointer index,
                           SortedRunIndex::Decode(index_range, *index_bytes));
  std::string bytes(index_range.offset, '\0');
  bytes += *index_bytes;
  for (size_t section = 0; section < index->section_count(); ++section) {
    const std::span<const BlockDescriptor> blocks = index->GetBlocks(section);
    const auto read_block = [&](size_t block_index) -> Task<Status> {
      const RunRange& range = blocks[block_index].range;
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<std::string> block,
                               co_await ReadIntactBlock(context, run, range));
      if (block && range.offset <= index_range.offset) {
        bytes.replace(range.offset, block->size(), *block);
      }
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context.pool.runtime, blocks.size(),
                                                   kMaxBlockReadsInFlight, read_block));
  }
  for (const BlockDescriptor& block : index->GetBlocks(kContentSection)) {
    if (const Result<std::string_view> block_bytes = ExtractRunRange(block.range, bytes);
        block_bytes.ok()) {
      DEED_CO_ASSIGN_OR_RETURN(salvaged.content_blocks.emplace_back(),
                               SortedBlock::Decode(*block_bytes));
    } else {
      salvaged.losses.push_back(DescribeRunLoss(run, "the parts and removals in a block of a",
                                                block.first_key, block.last_key));
    }
  }
  if (!salvaged.losses.empty()) {
    co_return salvaged;
  }
  if (!DecodeSortedRun(index_range, bytes).ok()) {
    DEED_CO_ASSIGN_OR_RETURN(bytes, RebuildRun(run, salvaged.content_blocks));
  }
  if (bytes.size() == run.copies(0).size() && DecodeSortedRun(index_range, bytes).ok()) {
    salvaged.bytes = std::move(bytes);
  } else {
    salvaged.losses.push_back(DescribeRunLoss(run, "no part, but the listing blocks of a",
                                              run.first_name(), run.last_name()));
  }
  co_return salvaged;
}

}  // namespace

Task<Result<SalvagedRun>> SalvageRun(FsckContext& context, const pb::CatalogRun& run) {
  SalvagedRun salvaged;
  const auto decode = [&](std::string_view bytes) -> Status {
    DEED_ASSIGN_OR_RETURN(DecodedSortedRun decoded, DecodeSortedRun(GetIndexRange(run), bytes));
    if (decoded.sections.size() > kContentSection) {
      salvaged.content_blocks = std::move(decoded.sections[kContentSection]);
    }
    return {};
  };
  DEED_CO_ASSIGN_OR_RETURN(
      salvaged.bytes, co_await ReadIntactCopy(context, run, {0, run.copies(0).size()}, decode));
  if (!salvaged.bytes) {
    co_return co_await CombineBlocks(context, run);
  }
  co_return salvaged;
}

Task<Result<SalvagedTable>> SalvageStoredParts(FsckContext& context, const PartTable& table) {
  SalvagedTable salvaged;
  std::map<std::string, PartPointer> parts;  // Null for a shadow.
  const auto add_shadow = [&](const std::string& name, const Shadow& shadow) {
    if (shadow.bound_index > 0) {
      uint64_t& index = salvaged.removed_indexes[name];
      index = std::max(index, shadow.bound_index);
    }
  };
  for (const auto& [name, shadow] : table.shadows()) {
    add_shadow(name, shadow);
  }
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {  // The newest tier is the first.
    DEED_CO_ASSIGN_OR_RETURN(SalvagedRun remains, co_await SalvageRun(context, *run));
    std::ranges::move(remains.losses, std::back_inserter(salvaged.losses));
    DEED_CO_RETURN_IF_ERROR(VisitRunEntries(*run, remains.content_blocks, [&](CatalogEntry entry) {
      if (IsInHashRange(*run, entry.name)) {
        add_shadow(entry.name, entry.shadow.value_or(Shadow()));
        parts.try_emplace(std::move(entry.name), std::move(entry.part));
      }
    }));
  }
  for (auto& [name, part] : parts) {
    if (part != nullptr && !table.shadows().contains(name) && !table.map().contains(name) &&
        !table.dropped_map().contains(name)) {
      salvaged.stored_parts.push_back(std::move(part));
    }
  }
  co_return salvaged;
}

}  // namespace deed
