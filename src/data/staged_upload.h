#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "data/reference_source.h"
#include "deed/part_writer.h"
#include "format/records.pb.h"
#include "runtime/task.h"

namespace deed {

// The files of an upload, with every pack and blob durable.
struct StagedContent {
  pb::Content content;
  // The bytes of the span that has no object id. They are stored in the committing segment.
  Cord inline_bytes;
  // One for each pack and blob of `content`.
  std::vector<std::unique_ptr<Hold>> holds;
};

// The type behind deed::Upload.
class StagedUpload {
 public:
  virtual ~StagedUpload() = default;

  // Waits for the transfers, on the node's thread. The result lives as long as this upload. A
  // transient error means that they continue; after any other error the upload is lost.
  virtual Task<Result<const StagedContent*>> WaitForContent(TimePoint deadline) = 0;

  // Waits until WaitForContent has its result. Returns false once the transfers have made no
  // progress for `timeout`.
  virtual Task<bool> WaitWhileProgressing(Duration /*timeout*/) { co_return true; }

  // Returns true once the node has had to send an operation without the content of this upload. A
  // refusal with kUploadLost does not show that, because it may be the receipt of an earlier try.
  bool is_lost() const { return is_lost_; }
  void MarkLost() { is_lost_ = true; }

 private:
  bool is_lost_ = false;
};

}  // namespace deed
