#pragma once

#include <string>

#include "deed/options.h"

namespace deed {

// How other nodes know a node. It is constant for the life of the process.
struct NodeIdentity {
  std::string server_id;
  std::string zone;
  std::string peer_address;  // Empty in kReadOnly mode.
  NodeMode mode = NodeMode::kServer;
};

}  // namespace deed
