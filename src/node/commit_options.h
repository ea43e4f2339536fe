#pragma once

#include <string>
#include <vector>

namespace deed {

// What the HTTP API and the gateway add to a Transaction.
struct CommitOptions {
  bool clears_clone_ttls = false;           // No Clone passes the TTL of its source on.
  bool requires_undeleted_sources = false;  // A deleted namespace refuses each Remove.
  std::string kept_attribute_key = {};      // Each Clone keeps this attribute of its source.
  // The client's id of each upload, including the null ones, in the order of the mutations.
  std::vector<std::string> upload_ids = {};
};

}  // namespace deed
