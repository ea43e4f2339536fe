// Turns the body of a request into an Upload. No thread waits for the client: the node's thread
// receives the body, and decodes it if it is small. Workers decode the pieces of a larger one.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "deed/part_writer.h"
#include "server/request_body.h"

namespace deed {

class NodeService;

struct StagedPart {
  Upload upload;
  uint64_t size = 0;
  uint64_t manifest_bytes = 0;  // See AsyncPartWriter::GetReservedManifestBytes.
};

// The body is the content of the file at `file_path`, or, without one, a tar archive. `timeout`
// bounds each wait for memory.
Task<Result<StagedPart>> StageBody(NodeService& service, BodySource source,
                                   std::optional<std::string_view> file_path,
                                   std::chrono::milliseconds timeout);

}  // namespace deed
