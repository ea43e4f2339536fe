#include "replica/catalog_reader.h"

#include <absl/cleanup/cleanup.h>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "runtime/combinators.h"
#include "runtime/offload.h"

namespace deed {
namespace {

using MissingBlock = BlockSet::MissingBlock;

constexpr uint64_t kMaxExtentBytes = uint64_t{1} << 20;
// These bound the bytes and the requests of all catalog reads of a node.
constexpr uint64_t kMaxCatalogReadBytes = uint64_t{64} << 20;
constexpr uint64_t kMinCatalogReadCostBytes = uint64_t{128} << 10;
// Decoding this many stored bytes takes about 0.1 ms.
constexpr uint64_t kMaxInlineExtentBytes = uint64_t{64} << 10;
// A read is shared, so it has a timeout of its own.
constexpr Duration kCatalogReadTimeout = 30s;
constexpr size_t kNamesPerScanBatch = 500;

uint64_t GetExtentBytes(std::span<const MissingBlock> extent) {
  return extent.back().range.offset + extent.back().range.size - extent.front().range.offset;
}

bool IsAdjacentBlock(const MissingBlock& block, const MissingBlock& next) {
  const pb::Span& copy = block.run->copies(0);
  const pb::Span& next_copy = next.run->copies(0);
  return copy.object_id() == next_copy.object_id() && copy.offset() == next_copy.offset() &&
         block.range.offset + block.range.size == next.range.offset;
}

std::string CopyBlockBytes(std::span<const MissingBlock> extent, const Cord& body,
                           const RunRange& range) {
  return std::string(body.Subcord(range.offset - extent.front().range.offset, range.size));
}

Result<std::vector<CatalogBlock>> DecodeExtent(std::span<const MissingBlock> extent,
                                               const Cord& body) {
  std::vector<CatalogBlock> blocks;
  for (const auto& [run, range, names] : extent) {
    const std::string bytes = CopyBlockBytes(extent, body, range);
    CatalogBlock& block = blocks.emplace_back();
    if (range == GetIndexRange(*run)) {
      DEED_ASSIGN_OR_RETURN(block.index, SortedRunIndex::Decode(range, bytes));
    } else {
      DEED_ASSIGN_OR_RETURN(block.entries, SortedBlock::Decode(bytes));
    }
  }
  return blocks;
}

}  // namespace

CatalogReader::CatalogReader(PoolAccess& pool, size_t cache_bytes)
    : pool_(pool), cache_(cache_bytes), read_bytes_(kMaxCatalogReadBytes), reads_(pool.runtime) {}

Task<Status> CatalogReader::ReadMissingBlocks(BlockSet& blocks, TimePoint deadline) {
  if (!blocks.malformed_key().empty()) {
    co_return MakeError(StatusCode::kCorrupt, "{}: a catalog run has a malformed entry",
                        blocks.malformed_key());
  }
  const std::vector<Extent> extents = PinCachedBlocks(blocks);
  std::vector<Future<ExtentResult>> reads;
  reads.reserve(extents.size());
  for (const Extent& extent : extents) {
    reads.push_back(StartRead(extent, blocks.is_for_scan()));
  }
  for (size_t index = 0; index < extents.size(); ++index) {
    const pb::CatalogRun& run = *extents[index].front().run;
    if (!co_await reads[index].Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while reading a catalog run from {}",
                          GetCopyKey(run, 0));
    }
    const ExtentResult& result = reads[index].Get();
    if (result.code() == StatusCode::kMissingObject && !blocks.RecordAbsentRun(run)) {
      co_return MakeError(StatusCode::kCorrupt, "a catalog run is lost: {}; run `deed repair`",
                          result.status().message());
    }
    DEED_CO_RETURN_IF_ERROR(result.status());
    for (size_t block_index = 0; block_index < result->size(); ++block_index) {
      blocks.PinBlock(extents[index][block_index], (*result)[block_index]);
    }
  }
  co_return Status();
}

// Returns the other missing blocks.
std::vector<CatalogReader::Extent> CatalogReader::PinCachedBlocks(BlockSet& blocks) {
  std::vector<Extent> extents;
  for (auto& [id, missing] : blocks.TakeMissingBlocks()) {
    if (CatalogBlock cached = cache_.FindBlock(id); !cached.empty()) {
      blocks.PinBlock(missing, std::move(cached));
      continue;
    }
    if (extents.empty() || !IsAdjacentBlock(extents.back().back(), missing) ||
        GetExtentBytes(extents.back()) >= kMaxExtentBytes) {
      extents.emplace_back();
    }
    extents.back().push_back(std::move(missing));
  }
  return extents;
}

Future<CatalogReader::ExtentResult> CatalogReader::StartRead(const Extent& extent,
                                                             bool is_for_scan) {
  const ExtentKey key(GetCatalogBlockId(*extent.front().run, extent.front().range), extent.size());
  const auto [entry, is_new] = pending_reads_.try_emplace(key);
  Future<ExtentResult> read = entry->second;
  if (is_new) {
    reads_.Spawn(SetFuture(ReadAndCache(extent, key, is_for_scan), read));
  }
  return read;
}

Task<CatalogReader::ExtentResult> CatalogReader::ReadAndCache(Extent extent, ExtentKey key,
                                                              bool is_for_scan) {
  const absl::Cleanup end_read = [&] { pending_reads_.erase(key); };
  const TimePoint deadline = pool_.runtime.GetTime() + kCatalogReadTimeout;
  const uint64_t size_bytes = GetExtentBytes(extent);
  const auto permit = co_await read_bytes_.Acquire(
      std::clamp(size_bytes, kMinCatalogReadCostBytes, kMaxCatalogReadBytes), deadline);
  if (!permit) {
    co_return MakeError(StatusCode::kOverloaded, "too many catalog blocks are being read");
  }
  DEED_CO_ASSIGN_OR_RETURN(const Cord body, co_await ReadAnyCopy(extent, deadline));
  auto decode = [extent, body] { return DecodeExtent(extent, body); };
  ExtentResult blocks =
      co_await RunOnWorkerIf(size_bytes > kMaxInlineExtentBytes, pool_.runtime, std::move(decode));
  if (!blocks.ok()) {
    co_return AddContext(blocks.status(), GetCopyKey(*extent.front().run, 0));
  }
  for (size_t index = 0; index < extent.size() && !is_for_scan; ++index) {
    cache_.InsertBlock(GetCatalogBlockId(*extent[index].run, extent[index].range),
                       (*blocks)[index]);
  }
  co_return blocks;
}

// If the copies fail differently, the error is kMissingObject, which needs a newer state first.
Task<Result<Cord>> CatalogReader::ReadAnyCopy(const Extent& extent, TimePoint deadline) {
  const pb::CatalogRun& run = *extent.front().run;
  const auto verify = [&](const GetReply& reply) -> Status {
    for (const MissingBlock& block : extent) {
      DEED_RETURN_IF_ERROR(
          VerifyRunRange(block.range, CopyBlockBytes(extent, reply.body, block.range)));
    }
    return {};
  };
  Status error;
  for (int index = 0; index < run.copies_size(); ++index) {
    pool_.runtime.Count<"catalog.reads">();
    pool_.runtime.Count<"catalog.second_copy_reads">(index > 0 ? 1 : 0);
    GetRequest request{.key = GetCopyKey(run, index),
                       .range = ByteRange{run.copies(index).offset() + extent.front().range.offset,
                                          GetExtentBytes(extent)},
                       .traffic_class = TrafficClass::kBulk};
    Result<GetReply> reply = co_await ReadVerified(pool_, std::move(request), verify, deadline);
    if (reply.ok()) {
      co_return std::move(reply->body);
    }
    if (!IsDamage(reply.code())) {
      co_return reply.status();
    }
    if (error.code() != StatusCode::kMissingObject) {
      error =
          reply.code() == StatusCode::kMissingObject
              ? MakeError(StatusCode::kMissingObject, "{} does not exist", GetCopyKey(run, index))
              : reply.status();
    }
  }
  if (extent.size() == 1 || error.code() == StatusCode::kMissingObject) {
    co_return error;
  }
  Cord body;  // The copies may be corrupt in different blocks.
  for (const MissingBlock& block : extent) {
    const Extent single_block = {block};
    DEED_CO_ASSIGN_OR_RETURN(Cord bytes, co_await ReadAnyCopy(single_block, deadline));
    body.Append(std::move(bytes));
  }
  co_return body;
}

Task<Status> CatalogReader::ScanParts(PartTable table, PartScanOptions options, BatchVisitor visit,
                                      TimePoint deadline, std::string start_after) {
  BlockSet blocks = BlockSet::CreateForScan();
  PartCursor cursor(table, std::move(options), blocks);
  cursor.SeekAfter(start_after);
  for (bool is_at_end = false; !is_at_end;) {
    std::vector<PartPointer> batch;
    size_t name_count = 0;
    for (; name_count < kNamesPerScanBatch && cursor.Advance() && blocks.is_complete();
         ++name_count) {
      if (cursor.part() != nullptr) {
        batch.push_back(cursor.part());
      }
    }
    is_at_end = name_count < kNamesPerScanBatch && blocks.is_complete();
    if (!batch.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(batch)));
    }
    if (!blocks.is_complete()) {
      DEED_CO_RETURN_IF_ERROR(co_await ReadMissingBlocks(blocks, deadline));
    }
    if (!is_at_end) {
      co_await Sleep(pool_.runtime, Duration::zero());
    }
  }
  co_return Status();
}

Task<Result<std::vector<PartPointer>>> CatalogReader::ReadParts(PartTable table,
                                                                PartScanOptions options,
                                                                TimePoint deadline) {
  std::vector<PartPointer> parts;
  const auto append = [&](std::vector<PartPointer> batch) -> Task<Status> {
    std::ranges::move(batch, std::back_inserter(parts));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ScanParts(std::move(table), std::move(options), append, deadline));
  co_return parts;
}

}  // namespace deed
