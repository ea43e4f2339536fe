#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "copy/file_batch.h"
#include "copy/node_client.h"

namespace deed {

// Stages one part on the node of a client. Workers copy and hash the bytes of a large part.
class PartUploader {
 public:
  // `node` must outlive the uploader.
  explicit PartUploader(const NodeClient& node);

  // Fails with kOverloaded if a small part finds no memory. A large part waits for it.
  Task<Status> AppendBatch(SharedFileBatch batch);
  // Returns a consumer that calls AppendBatch.
  BatchConsumer GetConsumer();

  // Transfers continue in the background, and a commit waits for them.
  Task<Result<Upload>> Finish();

  // Stages a part without files.
  static Result<Upload> CreateEmptyUpload(const NodeClient& node);
  // Stages a part of one file.
  static Task<Result<Upload>> UploadFile(const NodeClient& node, std::string path, Cord content);

 private:
  struct State;

  const NodeClient& node_;
  const std::shared_ptr<State> state_;  // Another thread may use it after a cancellation.
  uint64_t size_bytes_ = 0;
};

}  // namespace deed
