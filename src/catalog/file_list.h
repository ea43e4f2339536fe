// The stored form of a manifest's files. A short list is *plain*: a serialized pb::FileList. A
// longer one is *compact*, and takes about 33 bytes for each file instead of 60 or more:
//
//   a zero byte | plain size | the prefix-compressed paths | the layout of the extents | all hashes
//
// The paths and the layout are separate zstd frames, each after its decoded size. So parts with the
// same paths have the same frame, which a block of a run or of a checkpoint stores once.
#pragma once

#include <string>
#include <string_view>

#include "deed/status.h"
#include "format/serialized_part.h"

namespace deed {

std::string EncodeFileList(const pb::FileList& files);

// Fails with kCorrupt.
Result<pb::FileList> DecodeFileList(std::string_view bytes);

// These return the size with a plain list, to which the cost of decoding is proportional.
size_t GetPlainBytes(std::string_view file_list);
size_t GetPlainBytes(const SerializedPart& part);

}  // namespace deed
