// The conversion between the body of an object and the one file of a part.
#pragma once

#include <chrono>
#include <memory>

#include "s3_server/object_headers.h"
#include "s3_server/s3_backend.h"
#include "server/part_stager.h"
#include "service/node_service.h"

namespace deed {

// Returns only after the end of `body`, and so after its verification.
Task<Result<StagedPart>> StageObjectBody(NodeService& service,
                                         std::shared_ptr<MemoryAccount> account, S3BodyStream& body,
                                         std::chrono::milliseconds timeout);

// Streams an interval of the only file of a part. Nothing is read before ReadAhead or ReadPiece.
class ObjectStream final : public S3BodyStream {
 public:
  ObjectStream(NodeService& service, const std::shared_ptr<MemoryAccount>& account, SharedPart part,
               ByteInterval interval, std::chrono::milliseconds timeout);

  // By default, the stream keeps the reservation of a piece until the next ReadPiece.
  void LeaveReservationToConsumer() { keeps_reservation_ = false; }

  void ReadAhead() { stream_->ReadAhead(); }

  Task<Result<Cord>> ReadPiece() override;
  // It holds no batch while the client is idle.
  Task<Result<uint64_t>> WritePiece(HttpExchange& exchange, Cord piece) override;
  std::optional<uint64_t> GetDeclaredSize() const override { return size_; }

 private:
  SharedPart part_;
  uint64_t size_;
  std::unique_ptr<ReadStream> stream_;
  MemoryReservation piece_memory_;
  bool keeps_reservation_ = true;
  bool has_started_ = false;
};

}  // namespace deed
