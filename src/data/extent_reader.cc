#include "data/extent_reader.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
#include "base/errors.h"
#include "deed/limits.h"
#include "format/envelope.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// One connection to S3 transfers this in about two round trips.
constexpr uint64_t kMaxBlocksPerRequest = 64;
// Reading a gap of this size takes about a tenth of a round trip.
constexpr uint64_t kMaxGapBytes = uint64_t{256} << 10;
constexpr size_t kMaxRequestsPerCall = 32;

constexpr uint64_t kMaxSmallCallBytes = uint64_t{1} << 20;
constexpr uint64_t kSmallOutputLimitBytes = uint64_t{64} << 20;
constexpr uint64_t kReplyLimitBytes = uint64_t{128} << 20;

// The part of an ExtentRead that one request serves.
struct Slice {
  uint64_t GetBegin() const { return extent->object_offset + range.GetStoredBegin(); }
  uint64_t GetEnd() const { return extent->object_offset + range.GetStoredEnd(); }

  const LocatedExtent* extent = nullptr;
  BlockRange range;
  std::span<char> output;
};

// Consecutive bytes of one object.
struct RangeRequest {
  const ObjectId& GetObject() const { return slices.front().extent->object; }

  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<Slice> slices;
};

std::vector<Slice> SplitReads(const std::vector<ExtentRead>& reads) {
  std::vector<Slice> slices;
  for (const ExtentRead& read : reads) {
    DEED_CHECK(read.offset + read.output.size() <= read.extent.size);
    uint64_t offset = read.offset;
    for (std::span<char> output = read.output; !output.empty();) {
      const uint64_t length = std::min<uint64_t>(
          output.size(), kMaxBlocksPerRequest * kBlockBytes - offset % kBlockBytes);
      slices.push_back({.extent = &read.extent,
                        .range = {read.extent.hash, read.extent.size, offset, length},
                        .output = output.first(length)});
      offset += length;
      output = output.subspan(length);
    }
  }
  return slices;
}

std::vector<RangeRequest> CoalesceSlices(std::vector<Slice> slices) {
  std::ranges::sort(slices, [](const Slice& a, const Slice& b) {
    return std::forward_as_tuple(a.extent->object, a.GetBegin()) <
           std::forward_as_tuple(b.extent->object, b.GetBegin());
  });
  std::vector<RangeRequest> requests;
  for (const Slice& slice : slices) {
    if (requests.empty() || requests.back().GetObject() != slice.extent->object ||
        slice.GetBegin() > requests.back().end + kMaxGapBytes ||
        slice.GetEnd() > requests.back().begin + kMaxBlocksPerRequest * kStoredBlockBytes) {
      requests.push_back({.begin = slice.GetBegin()});
    }
    requests.back().end = std::max(requests.back().end, slice.GetEnd());
    requests.back().slices.push_back(slice);
  }
  return requests;
}

Status DecodeReply(const RangeRequest& request, const GetReply& reply) {
  // A sealer with an old view can create a seal, which is only a trailer, in a collected slot (S8).
  if (reply.object_size == kTrailerBytes &&
      request.GetObject().kind() == ObjectId::Kind::kSegment) {
    return MakeError(StatusCode::kNotFound, "the segment does not exist; its slot holds a seal");
  }
  for (const Slice& slice : request.slices) {
    const Cord blocks =
        reply.body.Subcord(slice.GetBegin() - request.begin, slice.GetEnd() - slice.GetBegin());
    DEED_RETURN_IF_ERROR(DecodeBlocks(slice.range, blocks, slice.output));
  }
  return {};
}

Status MakeMemoryTimeout(uint64_t size) {
  return MakeError(StatusCode::kOverloaded, "timeout while waiting for {} bytes of read memory",
                   size);
}

Task<Status> SendRequest(PoolAccess& pool, Semaphore& reply_bytes, const RangeRequest& request,
                         TimePoint deadline) {
  const uint64_t size = request.end - request.begin;
  // The minimum bounds the number of requests.
  const auto permit = co_await reply_bytes.Acquire(std::max(size, kBlockBytes), deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(size);
  }
  GetRequest get{.key = request.GetObject().ToKey(),
                 .range = ByteRange{.offset = request.begin, .length = size},
                 .traffic_class = TrafficClass::kBulk};
  const Result<GetReply> reply = co_await ReadVerified(
      pool, std::move(get),
      [&request](const GetReply& candidate) { return DecodeReply(request, candidate); }, deadline);
  pool.runtime.Count<"data.downloaded_bytes">(reply.ok() ? size : 0);
  co_return reply.status();
}

Task<Status> SendRequests(PoolAccess& pool, Semaphore& reply_bytes,
                          const std::vector<RangeRequest>& requests, TimePoint deadline) {
  co_return co_await RunInParallel(
      pool.runtime, requests.size(), kMaxRequestsPerCall,
      [&](size_t index) { return SendRequest(pool, reply_bytes, requests[index], deadline); });
}

Result<std::vector<std::string>> VerifyHashes(const std::vector<LocatedExtent>& extents,
                                              std::vector<std::string> contents) {
  for (size_t index = 0; index < extents.size(); ++index) {
    const LocatedExtent& extent = extents[index];
    if (ComputeSha256(contents[index]) != extent.hash) {
      return MakeError(StatusCode::kCorrupt,
                       "{}: corrupt object: the extent at offset {} fails its SHA-256",
                       extent.object.ToKey(), extent.object_offset);
    }
  }
  return contents;
}

}  // namespace

Result<LocatedExtent> LocateExtent(const pb::Extent& extent,
                                   const google::protobuf::RepeatedPtrField<pb::Span>& spans) {
  if (extent.span_index() < static_cast<uint32_t>(spans.size())) {
    const pb::Span& span = spans[static_cast<int>(extent.span_index())];
    std::optional<ObjectId> object = ObjectId::Decode(span.object_id());
    // The bounds keep the sums from wrapping, and the buffers of a reader within its limit.
    const bool is_bounded = extent.size() > 0 && extent.size() <= kMaxReadBytes &&
                            std::max(extent.offset(), span.offset()) <= kMaxPartBytes;
    if (object && is_bounded && extent.offset() + GetStoredSize(extent.size()) <= span.size()) {
      return LocatedExtent{.object = std::move(*object),
                           .object_offset = span.offset() + extent.offset(),
                           .hash = CopyBytes<32>(extent.hash()),
                           .size = extent.size()};
    }
  }
  return MakeError(StatusCode::kCorrupt, "corrupt manifest: extent {} has no valid location",
                   EncodeHex(extent.hash()));
}

ExtentReader::ExtentReader(PoolAccess& pool)
    : pool_(pool),
      small_output_bytes_(kSmallOutputLimitBytes),
      large_output_bytes_(kMaxReadBytes),
      reply_bytes_(kReplyLimitBytes) {}

Task<Result<ReadBuffers>> ExtentReader::AllocateBuffers(std::vector<uint64_t> sizes,
                                                        TimePoint deadline) {
  const uint64_t total_size = std::reduce(sizes.begin(), sizes.end());
  const bool is_small = total_size <= kMaxSmallCallBytes;
  auto permit =
      co_await (is_small ? small_output_bytes_ : large_output_bytes_).Acquire(total_size, deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(total_size);
  }
  auto allocate = [sizes = std::move(sizes)] {
    std::vector<std::string> outputs;
    outputs.reserve(sizes.size());
    for (const uint64_t size : sizes) {
      outputs.emplace_back(size, '\0');
    }
    return outputs;
  };
  if (is_small) {
    co_return ReadBuffers{allocate(), std::move(*permit)};
  }
  // The page faults of a large allocation would delay the commits on this thread.
  std::vector<std::string> outputs = co_await RunOnWorker(runtime(), std::move(allocate));
  co_return ReadBuffers{std::move(outputs), std::move(*permit)};
}

Task<Status> ExtentReader::ReadRanges(std::vector<ExtentRead> reads, TimePoint deadline) {
  const std::vector<RangeRequest> requests = CoalesceSlices(SplitReads(reads));
  // Only clients' reads come here, so a benchmark can take their cost out of that of writes.
  runtime().Count<"data.client_read_requests">(requests.size());
  co_return co_await SendRequests(pool_, reply_bytes_, requests, deadline);
}

Task<Result<std::vector<std::string>>> ExtentReader::ReadExtents(std::vector<LocatedExtent> extents,
                                                                 TimePoint deadline) {
  std::vector<uint64_t> sizes(extents.size());
  std::ranges::transform(extents, sizes.begin(), &LocatedExtent::size);
  DEED_CO_ASSIGN_OR_RETURN(ReadBuffers buffers,
                           co_await AllocateBuffers(std::move(sizes), deadline));
  std::vector<ExtentRead> reads;
  reads.reserve(extents.size());
  for (size_t index = 0; index < extents.size(); ++index) {
    reads.push_back({.extent = extents[index], .output = buffers.outputs[index]});
  }
  DEED_CO_RETURN_IF_ERROR(
      co_await SendRequests(pool_, reply_bytes_, CoalesceSlices(SplitReads(reads)), deadline));
  co_return co_await RunOnWorker(
      runtime(), [extents = std::move(extents), contents = std::move(buffers.outputs)]() mutable {
        return VerifyHashes(extents, std::move(contents));
      });
}

}  // namespace deed
