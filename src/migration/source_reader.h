#pragma once

#include <cstdint>
#include <vector>

#include "copy/file_batch.h"
#include "copy/plain_part.h"
#include "migration/source.h"

namespace deed {

struct SourceReadOptions {
  uint64_t max_buffer_bytes = 0;
  bool checks_md5 = true;
  // Reads each range of a remote file twice, unless that file is compared with an MD5 digest.
  bool repeats_unchecked_reads = true;
};

// Returns the most bytes that ReadSourcePart holds for a part of `part_size` bytes.
uint64_t GetSourceBufferBytes(const Source& source, uint64_t part_size);

// Passes the files of `part` to `consumers`, and reads ahead across them. Fails with
// kPreconditionFailed if a file lacks its listed size or version, and with kCorrupt if it lacks its
// MD5 digest or two reads differ. Returns the metadata of the last file.
Task<Result<Attributes>> ReadSourcePart(Runtime& runtime, Source& source, const PlainPart& part,
                                        SourceReadOptions options,
                                        std::vector<BatchConsumer> consumers);

}  // namespace deed
