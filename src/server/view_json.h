// The JSON form of views and restores, shared by the HTTP API and the command line.
#pragma once

#include "deed/view.h"
#include "server/json.h"

namespace deed {

Json EncodeResult(const View& view);
Json EncodeResult(const ViewList& list);
Json EncodeResult(const RestoreReport& report);
Json EncodeRelease(const ViewRequest& request, bool was_open);

// The inverse of DecodeRestore.
Json EncodeRestoreBody(const RestoreRequest& request);

// Returns the approximate size of the JSON text of `list`.
uint64_t EstimateResponseBytes(const ViewList& list);

}  // namespace deed
