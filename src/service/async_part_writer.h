// The writer of parts behind every interface, and the Upload that it returns.
#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <string_view>

#include "deed/part_writer.h"
#include "deed/transaction.h"
#include "service/staging_area.h"

namespace deed {

// Like deed::PartWriter, but no method blocks. One thread uses a writer at a time. That is the
// node's thread for the Tasks, and any thread otherwise, so that a caller or a worker can copy.
//
// Invariant: the reservation covers the encoder's open bytes. Once the part is large, it covers a
// whole chunk and a whole pack in advance, so that the writer waits only just after an object.
class AsyncPartWriter {
 public:
  // The open bytes count toward `account`. Every call returns `initial_error`, unless that is ok.
  AsyncPartWriter(Runtime& runtime, std::shared_ptr<StagingArea> area,
                  std::shared_ptr<MemoryAccount> account, Status initial_error);

  // Either of these may precede the first Append. The first waits for the memory of a whole part
  // that stores at most `stored_bytes` and is not large.
  Task<Status> ReserveWholePart(uint64_t stored_bytes, TimePoint deadline);
  void ExpectLargePart() { is_large_ = true; }

  Status BeginFile(std::string_view path);

  // Appends as much of `bytes` as needs no wait for memory, and returns the rest. See
  // ExtentBuilder::Append for `source`.
  Result<std::string_view> TryAppend(std::string_view bytes, const Cord& source = {});

  // Waits until TryAppend can continue, and makes the part large. `timeout` restarts while the
  // transfers that hold the memory make progress.
  // After TryReserveFileEntry has returned false, it waits for that entry instead.
  Task<Status> WaitForMemory(Duration timeout);
  // The same, but a failed wait does not end the writer.
  Task<Status> TryWaitForMemory(Duration timeout);

  // Returns false if a further file at `path` must wait for the memory of its manifest entry.
  // Without this call, BeginFile and OpenFile end the writer in that case.
  bool TryReserveFileEntry(std::string_view path);

  // Appends all of `bytes` on the node's thread. `timeout` bounds each wait for memory.
  Task<Status> Append(std::string_view bytes, Duration timeout);

  // See PartEncoder.
  Status CutExtent();
  // A path that the part cannot get fails only this call.
  Result<OpenFileId> OpenFile(std::string_view path);
  Status SelectFile(OpenFileId id);
  Status CloseFile(OpenFileId id);
  Status RemoveFile(OpenFileId id);

  // Returns the memory that a large part has reserved in advance, for a caller that may stay idle.
  void ReleaseSpareMemory();

  Result<Upload> Finish();

  // Fails if the writer has ended.
  Status CheckState();
  // Ends the writer, and frees its buffers, unless `status` is ok. Returns `status`.
  Status RecordError(Status status);
  // Ends the writer because `size` bytes are not available at once.
  Status RecordRefusal(uint64_t size) { return RecordError(file_memory_.ReportRefusal(size)); }

  // A large part reserves its memory a chunk at a time.
  bool is_large() const { return is_large_; }
  // Zero unless the part has hundreds of files.
  uint64_t GetReservedManifestBytes() const { return manifest_memory_.size(); }
  const std::shared_ptr<MemoryAccount>& account() const { return file_memory_.account(); }
  uint64_t chunk_bytes() const { return chunk_bytes_; }

 private:
  Status ReserveFileEntry(std::string_view path);
  bool TryReserveBytes(uint64_t size);
  uint64_t GetLargeReservationBytes() const;
  void SendObjects();

  Runtime* runtime_;
  std::shared_ptr<StagingArea> area_;
  uint64_t chunk_bytes_ = area_->encoder_options().chunk_bytes;
  Status error_;
  std::unique_ptr<PartEncoder> encoder_;  // Null after an error or Finish.
  bool is_large_ = false;
  MemoryReservation file_memory_;
  uint64_t manifest_bytes_ = 0;
  uint64_t awaited_manifest_bytes_ = 0;
  MemoryReservation manifest_memory_;
  std::shared_ptr<Transfer> transfer_;  // Null until the first object.
};

// Waits for the uploads of `transaction`. Returns false once one has made no progress for
// `timeout`.
Task<bool> WaitWhileUploading(const Transaction& transaction, Duration timeout);

// Fails with kInvalidArgument if `transaction` has an upload that was not staged in `area`.
Status CheckUploadOwner(const Transaction& transaction, const StagingArea& area);

}  // namespace deed
