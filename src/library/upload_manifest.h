#pragma once

#include <chrono>
#include <string>

#include "deed/node.h"

namespace deed {

// Waits for the transfers of `upload`, and returns the PartInfo::manifest_id of a Put of it. `node`
// must come from Node::Open and have staged `upload`.
void GetManifestIdAsync(Node& node, Upload upload, std::chrono::milliseconds timeout,
                        Callback<std::string> callback);

}  // namespace deed
