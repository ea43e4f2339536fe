#pragma once

#include <cstdint>
#include <functional>

#include "cli/migration/plain_part.h"
#include "cli/migration/source.h"
#include "server/tar/file_sink.h"

namespace deed {

struct SourceReadOptions {
  uint64_t max_buffer_bytes = 0;
  bool checks_md5 = true;
  // Receives the size of each piece. An error ends the read.
  std::function<Status(uint64_t)> on_bytes = nullptr;
};

// Returns the most bytes that ReadSourcePart holds for a part of `part_size` bytes.
uint64_t GetSourceBufferBytes(const Source& source, uint64_t part_size);

// Passes the files of `part` to `sink`, and reads ahead across them. Fails with kPreconditionFailed
// if a file lacks its listed size or version, and with kCorrupt if it lacks its MD5 digest. Returns
// the metadata of the last file.
Result<Attributes> ReadSourcePart(Source& source, const PlainPart& part,
                                  const SourceReadOptions& options, FileSink& sink);

}  // namespace deed
