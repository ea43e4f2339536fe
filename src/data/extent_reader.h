// Verified reads of extents at known locations.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "data/blocks.h"
#include "data/semaphore.h"
#include "format/records.pb.h"

namespace deed {

class DamagedBlobs;

struct LocatedExtent {
  ObjectId object;
  uint64_t object_offset = 0;  // Of the first block.
  Sha256Digest hash{};
  uint64_t size = 0;  // Of the content.
};

// Fails with kCorrupt unless `extent` lies within one of `spans` that names an object.
Result<LocatedExtent> LocateExtent(const pb::Extent& extent,
                                   const google::protobuf::RepeatedPtrField<pb::Span>& spans);

// Asks for the content of `extent` from `offset`, as much as fills `output`.
struct ExtentRead {
  LocatedExtent extent;
  uint64_t offset = 0;
  std::span<char> output;
};

// The outputs of one read call. They count against the reader's memory bound until this is
// destroyed. A worker thread may still write to them after a read that failed or was cancelled, so
// it shares their ownership, and they must not be used again.
struct ReadBuffers {
  std::shared_ptr<std::vector<std::string>> outputs;
  Semaphore::Permit permit;
};

// Bounds the memory of all the reads that share it. It must outlive its Tasks and ReadBuffers.
class ExtentReader {
 public:
  // A reply above `max_small_reply_bytes` is verified and copied on a worker thread, so that it
  // does not delay commits.
  explicit ExtentReader(PoolAccess& pool, uint64_t max_small_reply_bytes = uint64_t{256} << 10);

  // Waits for memory, and returns one uninitialized string of each size. Fails with kOverloaded at
  // `deadline`.
  Task<Result<ReadBuffers>> AllocateBuffers(std::vector<uint64_t> sizes, TimePoint deadline);

  // Fills the outputs, which lie in `buffers`, with checksummed bytes. Nearby reads of one object
  // share a request, and a long read takes several in parallel. Fails with kMissingObject if an
  // object is missing, and with kCorrupt if a block fails repeatedly; the outputs are then
  // unspecified.
  Task<Status> ReadRanges(std::vector<ExtentRead> reads, const ReadBuffers& buffers,
                          TimePoint deadline);

  // Returns the content of each extent, and also verifies its SHA-256. The caller bounds the total
  // size. ExtentBuilder restores the stored form. Errors are those of ReadRanges.
  Task<Result<std::vector<std::string>>> ReadExtents(std::vector<LocatedExtent> extents,
                                                     TimePoint deadline);

  // `damaged_blobs` receives the errors of ReportDamage, and must outlive the reads.
  void SetDamagedBlobs(DamagedBlobs& damaged_blobs) { damaged_blobs_ = &damaged_blobs; }

  // Reports the final status of a read, which tells a lost object from a collected one (S31).
  Status ReportDamage(Status status);

  Runtime& runtime() const { return pool_.runtime; }

 private:
  struct RangeRequest;

  static std::vector<RangeRequest> PlanRequests(const std::vector<ExtentRead>& reads,
                                                uint64_t max_block_count);
  Task<Status> SendRequests(std::vector<RangeRequest> requests, const ReadBuffers& buffers,
                            TimePoint deadline);
  Task<Status> SendRequest(const RangeRequest& request, const ReadBuffers& buffers,
                           TimePoint deadline);

  PoolAccess& pool_;
  const uint64_t max_small_reply_bytes_;
  DamagedBlobs* damaged_blobs_ = nullptr;
  // Small calls and requests have their own bounds, so that they never queue behind large ones.
  Semaphore small_output_bytes_;
  Semaphore large_output_bytes_;
  Semaphore small_reply_bytes_;
  Semaphore large_reply_bytes_;
};

}  // namespace deed
