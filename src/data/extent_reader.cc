#include "data/extent_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "attempt/reader.h"
#include "base/errors.h"
#include "data/cached_blocks.h"
#include "data/damaged_blobs.h"
#include "data/disk_cache.h"
#include "deed/limits.h"
#include "log/segment_copy.h"
#include "runtime/offload.h"

namespace deed {
namespace {

// One connection to S3 transfers this in about two round trips.
constexpr uint64_t kMaxBlocksPerRequest = 64;
// A client waits for the slowest request, and a shorter one is hedged sooner.
constexpr uint64_t kMaxBlocksPerClientRequest = 16;
constexpr size_t kMaxRequestsPerCall = 96;

constexpr uint64_t kMaxSmallCallBytes = uint64_t{1} << 20;
constexpr uint64_t kSmallOutputLimitBytes = uint64_t{64} << 20;
constexpr uint64_t kLargeReplyLimitBytes = uint64_t{128} << 20;
constexpr uint64_t kSmallReplyLimitBytes = uint64_t{32} << 20;
// Its ExtentRead, in two lists, and its ReadSlice, with the spare capacity of their vectors.
constexpr uint64_t kPlanBytesPerExtent = 512;
constexpr uint64_t kPlanLimitBytes = 2 * kMaxExtraExtentsPerSlice * kPlanBytesPerExtent;

// Verifies the replies to one request, and delivers their blocks.
struct ReplyDecoder {
  // `reply` starts with the first block of `slices`.
  Status Decode(const std::vector<ReadSlice>& slices, const Cord& reply) const {
    for (const ReadSlice& slice : slices) {
      const Cord blocks = reply.Subcord(slice.GetBegin() - slices.front().GetBegin(),
                                        slice.GetEnd() - slice.GetBegin());
      DEED_RETURN_IF_ERROR(DecodeBlocks(slice.range, blocks, slice.output));
      if (cache != nullptr) {
        InsertVerifiedBlocks(*cache, slice.range, blocks, request_time);
      }
    }
    return {};
  }

  std::shared_ptr<BlockCache> cache;
  TimePoint request_time;
};

// Returns false as soon as `visit(const BlockKey&)` does.
template <typename Visitor>
bool VisitBlockKeys(const RangeRequest& request, Visitor visit) {
  return std::ranges::all_of(request.slices, [&](const ReadSlice& slice) {
    return VisitBlocks(slice.range, [&](const BlockKey& key, uint64_t /*offset*/,
                                        uint64_t /*length*/) { return visit(key); });
  });
}

uint64_t SumOutputBytes(const std::vector<ExtentRead>& reads) {
  return std::transform_reduce(reads.begin(), reads.end(), uint64_t{0}, std::plus(),
                               [](const ExtentRead& read) { return read.output.size(); });
}

uint64_t ScaleLimit(uint64_t limit_bytes, double scale) {
  return static_cast<uint64_t>(scale * static_cast<double>(limit_bytes));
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

ExtentReader::ExtentReader(PoolAccess& pool, uint64_t max_small_reply_bytes, double memory_scale)
    : pool_(pool),
      max_small_reply_bytes_(max_small_reply_bytes),
      small_output_bytes_(ScaleLimit(kSmallOutputLimitBytes, memory_scale)),
      large_output_bytes_(ScaleLimit(kMaxReadBytes, memory_scale)),
      small_reply_bytes_(ScaleLimit(kSmallReplyLimitBytes, memory_scale)),
      large_reply_bytes_(ScaleLimit(kLargeReplyLimitBytes, memory_scale)),
      plan_bytes_(ScaleLimit(kPlanLimitBytes, memory_scale)) {}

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
    (*outputs)[index] = AllocateUninitialized(sizes[index]);
  }
  co_return ReadBuffers{std::move(outputs), std::move(*permit)};
}

Task<Result<Semaphore::Permit>> ExtentReader::AdmitExtents(uint64_t extent_count,
                                                           TimePoint deadline) {
  const uint64_t size = extent_count * kPlanBytesPerExtent;
  auto permit = co_await plan_bytes_.Acquire(size, deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(size);
  }
  co_return *std::move(permit);
}

Task<Result<MissingObjects>> ExtentReader::ReadRanges(std::vector<ExtentRead> reads,
                                                      const ReadBuffers& buffers,
                                                      TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(pool_.guard->status());
  const bool is_large = reads.size() > kMaxLoopRangeCount ||
                        (cache_ != nullptr && SumOutputBytes(reads) > max_small_reply_bytes_);
  auto plan_requests = [reads = std::move(reads), cache = cache_, now = runtime().GetTime(),
                        owner = buffers.outputs]() mutable {
    return PlanRequests(cache == nullptr ? std::move(reads)
                                         : CopyCachedBlocks(*cache, std::exchange(reads, {}), now),
                        kMaxBlocksPerClientRequest);
  };
  std::vector<RangeRequest> requests =
      co_await RunOnWorkerIf(is_large, runtime(), std::move(plan_requests));
  MissingObjects missing_objects;
  const auto serve_request = [&](size_t index) -> Task<Status> {
    RangeRequest& request = requests[index];
    if (missing_objects.contains(request.object)) {
      co_return Status();
    }
    const Status status = co_await ServeRequest(request, buffers, deadline);
    if (status.code() != StatusCode::kMissingObject) {
      co_return status;
    }
    missing_objects.emplace(request.object, status);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime(), requests.size(), kMaxRequestsPerCall, serve_request));
  co_return missing_objects;
}

Task<Result<std::vector<std::string>>> ExtentReader::ReadExtents(std::vector<LocatedExtent> extents,
                                                                 TimePoint deadline,
                                                                 TransferQueue::Entry* entry) {
  std::vector<uint64_t> sizes(extents.size());
  std::ranges::transform(extents, sizes.begin(), &LocatedExtent::size);
  DEED_CO_ASSIGN_OR_RETURN(ReadBuffers buffers,
                           co_await AllocateBuffers(std::move(sizes), deadline));
  buffers.entry = entry;
  std::vector<ExtentRead> reads;
  reads.reserve(extents.size());
  for (size_t index = 0; index < extents.size(); ++index) {
    reads.push_back({.extent = extents[index], .output = (*buffers.outputs)[index]});
  }
  const std::vector<RangeRequest> requests = PlanRequests(reads, kMaxBlocksPerRequest);
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime(), requests.size(), kMaxRequestsPerCall, [&](size_t index) {
        return SendRequest(requests[index], buffers, /*fills_caches=*/false, deadline);
      }));
  co_return co_await RunOnWorker(
      runtime(), [extents = std::move(extents), contents = std::move(*buffers.outputs)]() mutable {
        return VerifyHashes(extents, std::move(contents));
      });
}

Task<Status> ExtentReader::ServeRequest(RangeRequest& request, const ReadBuffers& buffers,
                                        TimePoint deadline) {
  if (disk_cache_ != nullptr) {
    co_await disk_cache_->CopySlices(request, buffers.outputs, deadline);
  }
  if (!request.slices.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await CoalesceRequest(request, buffers, deadline));
  }
  if (buffers.entry != nullptr) {
    buffers.entry->RecordCompletion();
  }
  co_return Status();
}

// A request waits at most once, so the failure of another costs it one delay and never its result.
Task<Status> ExtentReader::CoalesceRequest(RangeRequest& request, const ReadBuffers& buffers,
                                           TimePoint deadline) {
  const Future<bool> is_ended;
  std::vector<BlockKey> own_keys;
  const absl::Cleanup end_request = [&] {
    for (const BlockKey& key : own_keys) {
      pending_blocks_.erase(key);
    }
    is_ended.Set(true);
  };
  if (cache_ != nullptr) {
    CopyCachedSlices(*cache_, request, runtime().GetTime());
    DEED_CO_ASSIGN_OR_RETURN(const bool has_waited,
                             co_await WaitForPendingBlocks(request, deadline));
    if (has_waited) {
      CopyCachedSlices(*cache_, request, runtime().GetTime());
    }
    if (request.slices.empty()) {
      runtime().Count<"cache.coalesced_requests">();
      co_return Status();
    }
    VisitBlockKeys(request, [&](const BlockKey& key) {
      if (pending_blocks_.try_emplace(key, is_ended).second) {
        own_keys.push_back(key);
      }
      return true;
    });
  }
  // Only clients' reads come here, so a benchmark can take their cost out of that of writes.
  runtime().Count<"data.client_read_requests">();
  co_return co_await SendRequest(request, buffers, /*fills_caches=*/true, deadline);
}

Task<Result<bool>> ExtentReader::WaitForPendingBlocks(const RangeRequest& request,
                                                      TimePoint deadline) {
  std::vector<Future<bool>> endings;
  const bool is_covered = VisitBlockKeys(request, [&](const BlockKey& key) {
    const auto pending = pending_blocks_.find(key);
    if (pending != pending_blocks_.end()) {
      endings.push_back(pending->second);
    }
    return pending != pending_blocks_.end();
  });
  for (size_t index = 0; is_covered && index < endings.size(); ++index) {
    if (!co_await endings[index].Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout while waiting for a concurrent read of {}",
                          request.object.ToKey());
    }
  }
  co_return is_covered;
}

Task<Status> ExtentReader::SendRequest(const RangeRequest& request, const ReadBuffers& buffers,
                                       bool fills_caches, TimePoint deadline) {
  const uint64_t size = request.end - request.begin;
  const bool is_small = size <= max_small_reply_bytes_;
  // The minimum bounds the number of requests.
  const auto permit = co_await (is_small ? small_reply_bytes_ : large_reply_bytes_)
                          .Acquire(std::max(size, kBlockBytes), deadline);
  if (!permit) {
    co_return MakeMemoryTimeout(size);
  }
  const GetRequest get{
      .key = request.object.ToKey(),
      .range = ByteRange{.offset = request.begin, .length = size},
      .traffic_class = TrafficClass::kBulk,
      .download_progress = buffers.entry != nullptr ? buffers.entry->AddRequest() : nullptr};
  const bool is_segment = request.object.kind() == ObjectId::Kind::kSegment;
  const ReplyDecoder decoder{fills_caches ? cache_ : nullptr, runtime().GetTime()};
  DiskCache* const disk_cache = fills_caches ? disk_cache_ : nullptr;
  const auto record_download = [&, generation = disk_cache != nullptr
                                                    ? disk_cache->generation()
                                                    : std::nullopt](const Cord& bytes) {
    runtime().Count<"data.downloaded_bytes">(size);
    if (disk_cache != nullptr) {
      disk_cache->InsertReply(request, bytes, generation);
    }
  };
  if (!is_small) {
    Result<GetReply> reply =
        co_await ReadVerified(pool_, get, [](const GetReply&) { return Status(); }, deadline);
    if (reply.ok()) {
      const Cord retained_body = disk_cache != nullptr ? reply->body : Cord();
      auto decode = [decoder, slices = request.slices, body = std::move(reply->body),
                     owner = buffers.outputs] { return decoder.Decode(slices, body); };
      if ((co_await RunOnWorker(runtime(), std::move(decode))).ok()) {
        if (disk_cache != nullptr) {
          co_await disk_cache->WaitForQueue(deadline);
        }
        record_download(retained_body);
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
    return decoder.Decode(request.slices, candidate.body);
  };
  const Result<GetReply> reply = co_await ReadVerified(pool_, get, decode, deadline);
  Status status = reply.status();
  Cord body = reply.ok() ? reply->body : Cord();
  if (is_segment && status.code() == StatusCode::kMissingObject) {
    const Result<Cord> copy = co_await ReadCopy(pool_, request.object, deadline);
    // A reference would keep the whole segment in the queue of the disk cache.
    body = copy.ok() ? Cord(std::string(copy->Subcord(request.begin, size))) : Cord();
    status = copy.ok() ? decoder.Decode(request.slices, body) : copy.status();
  }
  if (status.ok()) {
    record_download(body);
  }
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
