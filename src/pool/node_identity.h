#pragma once

#include <cstdint>
#include <string>

#include "deed/options.h"

namespace deed {

// How other nodes know a node. It is constant for the life of the process.
struct NodeIdentity {
  std::string server_id;
  std::string zone;
  std::string peer_address;  // Empty in kReadOnly mode.
  NodeMode mode = NodeMode::kServer;
  uint64_t process_id = 0;    // Random and not zero.
  uint32_t member_shard = 0;  // The index of the shard that registers its logs.
  bool yields_to_servers = false;
};

}  // namespace deed
