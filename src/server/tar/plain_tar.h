// The fast path for small archives. libarchive takes about as long for their headers as hashing
// takes for their content. See journal/node-cpu.md.
#pragma once

#include <memory>
#include <string_view>

#include "server/tar/tar_reader.h"

namespace deed {

// Returns a reader with the files that TarReader::Create would find, if `archive` is complete and
// valid, and each entry is a regular file with one ustar or GNU header. Otherwise returns null, so
// libarchive reads all other archives and reports every error. `archive` must outlive the reader.
std::unique_ptr<TarReader> TryCreatePlainTarReader(std::string_view archive);

}  // namespace deed
