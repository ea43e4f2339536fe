#pragma once

#include <pugixml.hpp>
#include <vector>

#include "s3_server/s3_call.h"

namespace deed {

// Checks what the headers of a CompleteMultipartUpload state about the whole object: its size, and
// its checksum. `root` is the request's document, and `references` its parts. No content is read:
// the checksum is derived from those of the parts in `root`, which UploadPart verified and
// returned.
Task<Status> CheckCompletedObject(const S3Call& call, pugi::xml_node root,
                                  const std::vector<S3PartReference>& references);

}  // namespace deed
