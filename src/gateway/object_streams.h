// The conversion between the body of an object and the one file of a part.
#pragma once

#include <chrono>
#include <utility>

#include "s3_server/object_headers.h"
#include "s3_server/s3_backend.h"
#include "server/batch_reader.h"
#include "server/part_stager.h"

namespace deed {

// The PartStager::Decoder for the body of an object.
Status DecodeObjectBody(const ByteSource& source, FileSink& sink);

// Returns only after the end of `body`, and so after its verification.
Task<Result<StagedPart>> StageObjectBody(PartStager& stager, EventLoop& loop, S3BodyStream& body,
                                         std::chrono::milliseconds timeout);

// Streams an interval of the only file of a part. Nothing is read before the first ReadPiece.
class ObjectStream final : public S3BodyStream {
 public:
  ObjectStream(Node& node, EventLoop& loop, MemoryBudget& budget, Part part, ByteInterval interval,
               std::chrono::milliseconds timeout);

  Task<Result<Cord>> ReadPiece() override;
  std::optional<uint64_t> GetDeclaredSize() const override { return size_; }

 private:
  Part part_;
  uint64_t size_;
  BatchReader reader_;
  bool has_started_ = false;
};

}  // namespace deed
