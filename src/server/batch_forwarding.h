#pragma once

#include <string>
#include <vector>

#include "base/errors.h"
#include "server/tar/file_sink.h"
#include "service/read_plan.h"

namespace deed {

// Passes the `contents` of a batch of whole files to `sink`.
inline Status ForwardBatch(const ReadBatch& batch, const std::vector<std::string>& contents,
                           FileSink& sink) {
  DEED_CHECK(contents.size() == batch.ranges.size());
  for (size_t index = 0; index < contents.size(); ++index) {
    if (batch.ranges[index].offset == 0) {
      DEED_RETURN_IF_ERROR(sink.BeginFile(batch.ranges[index].path, batch.file_sizes[index]));
    }
    DEED_RETURN_IF_ERROR(sink.Append(contents[index]));
  }
  return {};
}

}  // namespace deed
