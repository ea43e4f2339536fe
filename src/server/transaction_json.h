// Strict decoding of the JSON bodies of mutations and restores.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "deed/transaction.h"
#include "deed/view.h"
#include "server/json.h"

namespace deed {

// Returns the upload with an id, or null if it is unknown.
using UploadFinder = std::function<Upload(const std::string& upload_id)>;

// Decodes {"mutations": [...]}. An unknown field is an error, and null stands for an absent one.
Result<std::vector<Mutation>> DecodeMutations(const Json& transaction,
                                              const UploadFinder& find_upload);

// Decodes {"to_namespace": ...}.
Result<Snapshot> DecodeSnapshot(const std::string& namespace_name, const Json& body);

Result<RestoreRequest> DecodeRestore(const std::string& namespace_name, const Json& body);

}  // namespace deed
