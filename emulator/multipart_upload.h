#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/object_table.h"
#include "s3_server/s3_backend.h"

namespace deed {

// Returns the ETag that S3 gives the object made of these parts.
std::string ComputeMultipartEtag(const std::vector<S3PartReference>& references);

// One unfinished multipart upload, kept in an ObjectTable. Methods block if the table does, and
// return S3 errors.
class MultipartUpload {
 public:
  MultipartUpload(std::shared_ptr<ObjectTable> table, const S3Request& request,
                  const std::string& upload_id);

  Status Create(std::string metadata) const;
  Status PutPart(uint64_t number, StoredObject part) const;
  Result<StoredObject> GetPart(const S3PartReference& reference) const;
  Result<std::vector<S3Part>> ListParts() const;

  // Returns the concatenation of `parts`.
  Result<StoredObject> Assemble(const std::vector<S3Part>& parts) const;

  Status Remove() const;

 private:
  Result<StoredObject> GetRecord() const;
  std::string GetPartKey(uint64_t number) const;

  std::shared_ptr<ObjectTable> table_;
  std::string record_key_;  // Also the prefix of the keys of the parts.
};

}  // namespace deed
