// Streaming reads through a node. A node can report a failure in the middle of a body only by a
// reset, so these continue a broken transfer at the same version. If the cause persists, that
// request gets it as an error, such as kCorrupt. No byte reaches a sink twice.
#pragma once

#include <string>

#include "api_client/api_connection.h"
#include "deed/node.h"
#include "server/batch_read_json.h"
#include "server/tar/file_sink.h"

namespace deed {

Status DownloadFile(ApiConnection& api, const PartRequest& part, const FileRange& range,
                    const ByteSink& sink);

// Passes every file of one version to `sink`, and returns that version.
Result<std::string> DownloadFiles(ApiConnection& api, const PartRequest& part, FileSink& sink);

// Returns the bytes of all ranges, concatenated. The node verifies them before it responds.
Result<Cord> DownloadBatch(ApiConnection& api, const std::string& namespace_name,
                           const BatchRead& read);

}  // namespace deed
