// Construction of manifests.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

uint64_t GetFileSize(const pb::File& file);

// Returns the content that consists of `files`, whose extents index `spans`. Sorts the files,
// omits unused spans and computes the manifest id, which does not depend on locations. Fails if
// a path occurs twice or is the directory of another, or if the part exceeds a limit.
Result<pb::Content> BuildContent(pb::FileList files, const std::vector<pb::Span>& spans);

// Returns the id that format versions 1 and 2 gave to the sorted `files`. It differs from the
// current id only if it is also the id of other bytes.
std::string ComputeLegacyManifestId(const pb::FileList& files);

// Fails with kCorrupt unless each extent indexes a span of `content`.
Result<pb::FileList> DecodeFiles(const pb::Content& content);

// Returns `source` without `removed_paths`, and with the files of `added` added or replaced. Fails
// with kNotFound for a removed path that `source` lacks.
Result<pb::Content> DeriveContent(const pb::Content& source, const pb::Content& added,
                                  const std::vector<std::string>& removed_paths);

// Returns the union of the files of `sources`, in which files with equal paths are joined in order.
Result<pb::Content> ConcatenateContents(const std::vector<pb::Content>& sources);

}  // namespace deed
