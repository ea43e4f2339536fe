#include "data/extent_reader.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
#include "base/errors.h"
#include "data/damaged_blobs.h"
#include "deed/limits.h"
#include "log/segment_copy.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// One connection to S3 transfers this in about two round trips.
constexpr uint64_t kMaxBlocksPerRequest = 64;
// A client waits for the slowest request, and a shorter one is hedged sooner.
constexpr uint64_t kMaxBlocksPerClientRequest = 16;
// Reading a gap of this size takes about a tenth of a round trip.
constexpr uint64_t kMaxGapBytes = uint64_t{256} << 10;
constexpr size_t kMaxRequestsPerCall = 96;

constexpr uint64_t kMaxSmallCallBytes = uint64_t{1} << 20;
constexpr uint64_t kSmallOutputLimitBytes = uint64_t{64} << 20;
constexpr uint64_t kLargeReplyLimitBytes = uint64_t{128} << 20;
constexpr uint64_t kSmallReplyLimitBytes = uint64_t{32} << 20;

// The part of an ExtentRead that one request serves.
struct Slice {
  uint64_t GetBegin() const { return extent_offset + range.GetStoredBegin(); }
  uint64_t GetEnd() const { return extent_offset + range.GetStoredEnd(); }

  uint64_t extent_offset = 0;  // In the object.
  BlockRange range;
  std::span<char> output;
};

struct ObjectSlice {
  const ObjectId* object = nullptr;
  Slice slice;
};

std::vector<ObjectSlice> SplitReads(const std::vector<ExtentRead>& reads,
                                    uint64_t max_block_count) {
  std::vector<ObjectSlice> slices;
  for (const ExtentRead& read : reads) {
    DEED_CHECK(read.offset + read.output.size() <= read.extent.size);
    uint64_t offset = read.offset;
    for (std::span<char> output = read.output; !output.empty();) {
      const uint64_t length =
          std::min<uint64_t>(output.size(), max_block_count * kBlockBytes - offset % kBlockBytes);
      const BlockRange range{read.extent.hash, read.extent.size, offset, length};
      slices.push_back(
          {&read.extent.object, {read.extent.object_offset, range, output.first(length)}});
      offset += length;
      output = output.subspan(length);
    }
  }
  return slices;
}

// `reply` starts with the first block of `slices`.
Status DecodeReply(const std::vector<Slice>& slices, const Cord& reply) {
  for (const Slice& slice : slices) {
    const Cord blocks = reply.Subcord(slice.GetBegin() - slices.front().GetBegin(),
                                      slice.GetEnd() - slice.GetBegin());
    DEED_RETURN_IF_ERROR(DecodeBlocks(slice.range, blocks, slice.output));
  }
  return {};
}

Status MakeMemoryTimeout(uint64_t size) {
  return MakeError(StatusCode::kOverloaded, "timeout while waiting for {} bytes of read memory",
                   size);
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

// Consecutive bytes of one object.
struct ExtentReader::RangeRequest {
  const ObjectId* object = nullptr;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<Slice> slices;
};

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

ExtentReader::ExtentReader(PoolAccess& pool, uint64_t max_small_reply_bytes)
    : pool_(pool),
      max_small_reply_bytes_(max_small_reply_bytes),
      small_output_bytes_(kSmallOutputLimitBytes),
      large_output_bytes_(kMaxReadBytes),
      small_reply_bytes_(kSmallReplyLimitBytes),
      large_reply_bytes_(kLargeReplyLimitBytes) {}

Task<Result<ReadBuffers>> ExtentReader::AllocateBuffers(std::vector<uint64_t> sizes,
                                                        TimePoint deadline) {
  const uint64_t total_size = std::reduce(sizes.begin(), sizes.end());
  const bool is_small = total_size <= kMaxSmallCallBytes;
  auto permit =
      co_await (is_small ? small_output_bytes_ : large_output_bytes_).Acquire(total_size, deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(total_size);
  }
  auto outputs = std::make_shared<std::vector<std::string>>(sizes.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    // Nothing touches the pages before their reply arrives.
    (*outputs)[index].resize_and_overwrite(
        sizes[index], [size = sizes[index]](char* /*bytes*/, size_t /*capacity*/) { return size; });
  }
  co_return ReadBuffers{std::move(outputs), std::move(*permit)};
}

Task<Status> ExtentReader::ReadRanges(std::vector<ExtentRead> reads, const ReadBuffers& buffers,
                                      TimePoint deadline) {
  std::vector<RangeRequest> requests = PlanRequests(reads, kMaxBlocksPerClientRequest);
  // Only clients' reads come here, so a benchmark can take their cost out of that of writes.
  runtime().Count<"data.client_read_requests">(requests.size());
  co_return co_await SendRequests(std::move(requests), buffers, deadline);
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
    reads.push_back({.extent = extents[index], .output = (*buffers.outputs)[index]});
  }
  DEED_CO_RETURN_IF_ERROR(
      co_await SendRequests(PlanRequests(reads, kMaxBlocksPerRequest), buffers, deadline));
  co_return co_await RunOnWorker(
      runtime(), [extents = std::move(extents), contents = std::move(*buffers.outputs)]() mutable {
        return VerifyHashes(extents, std::move(contents));
      });
}

std::vector<ExtentReader::RangeRequest> ExtentReader::PlanRequests(
    const std::vector<ExtentRead>& reads, uint64_t max_block_count) {
  std::vector<ObjectSlice> slices = SplitReads(reads, max_block_count);
  std::ranges::sort(slices, [](const ObjectSlice& a, const ObjectSlice& b) {
    return std::forward_as_tuple(*a.object, a.slice.GetBegin()) <
           std::forward_as_tuple(*b.object, b.slice.GetBegin());
  });
  std::vector<RangeRequest> requests;
  for (const auto& [object, slice] : slices) {
    if (requests.empty() || *requests.back().object != *object ||
        slice.GetBegin() > requests.back().end + kMaxGapBytes ||
        slice.GetEnd() > requests.back().begin + max_block_count * kStoredBlockBytes) {
      requests.push_back({.object = object, .begin = slice.GetBegin()});
    }
    requests.back().end = std::max(requests.back().end, slice.GetEnd());
    requests.back().slices.push_back(slice);
  }
  return requests;
}

Task<Status> ExtentReader::SendRequests(std::vector<RangeRequest> requests,
                                        const ReadBuffers& buffers, TimePoint deadline) {
  co_return co_await RunInParallel(
      runtime(), requests.size(), kMaxRequestsPerCall,
      [&](size_t index) { return SendRequest(requests[index], buffers, deadline); });
}

Task<Status> ExtentReader::SendRequest(const RangeRequest& request, const ReadBuffers& buffers,
                                       TimePoint deadline) {
  const uint64_t size = request.end - request.begin;
  const bool is_small = size <= max_small_reply_bytes_;
  // The minimum bounds the number of requests.
  const auto permit = co_await (is_small ? small_reply_bytes_ : large_reply_bytes_)
                          .Acquire(std::max(size, kBlockBytes), deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(size);
  }
  const GetRequest get{.key = request.object->ToKey(),
                       .range = ByteRange{.offset = request.begin, .length = size},
                       .traffic_class = TrafficClass::kBulk};
  const bool is_segment = request.object->kind() == ObjectId::Kind::kSegment;
  if (!is_small) {
    Result<GetReply> reply =
        co_await ReadVerified(pool_, get, [](const GetReply&) { return Status(); }, deadline);
    if (reply.ok()) {
      auto decode = [slices = request.slices, body = std::move(reply->body),
                     owner = buffers.outputs] { return DecodeReply(slices, body); };
      if ((co_await RunOnWorker(runtime(), std::move(decode))).ok()) {
        runtime().Count<"data.downloaded_bytes">(size);
        co_return Status();
      }
      // The read below tells a damaged reply from a damaged object.
      runtime().Count<"data.corrupt_large_replies">();
    } else if (!is_segment || reply.code() != StatusCode::kMissingObject) {
      co_return reply.status();
    }
  }
  const auto decode = [&](const GetReply& candidate) {
    if (is_segment && candidate.object_size <= kMaxSealBytes) {
      return MakeError(StatusCode::kMissingObject,
                       "the segment does not exist; its slot holds a seal");
    }
    return DecodeReply(request.slices, candidate.body);
  };
  Status status = (co_await ReadVerified(pool_, get, decode, deadline)).status();
  if (is_segment && status.code() == StatusCode::kMissingObject) {
    const Result<Cord> copy = co_await ReadCopy(pool_, *request.object, deadline);
    status =
        copy.ok() ? DecodeReply(request.slices, copy->Subcord(request.begin, size)) : copy.status();
  }
  runtime().Count<"data.downloaded_bytes">(status.ok() ? size : 0);
  co_return status.code() == StatusCode::kMissingObject
      ? MakeError(StatusCode::kMissingObject, "{} does not exist", get.key)
      : status;
}

Status ExtentReader::ReportDamage(Status status) {
  if (damaged_blobs_ != nullptr) {
    damaged_blobs_->Report(status);
  }
  return status;
}

}  // namespace deed
