#pragma once

#include <string>
#include <vector>

namespace deed {

// Only the id of a client can be reused or aborted elsewhere, so only that gets an id record
// (S215).
enum class IdSource { kInternal, kClient };

// What the interfaces add to a Transaction.
struct CommitOptions {
  bool clears_clone_ttls = false;           // No Clone passes the TTL of its source on.
  bool requires_undeleted_sources = false;  // A deleted namespace refuses each Remove.
  std::string kept_attribute_key = {};      // Each Clone keeps this attribute of its source.
  // The client's id of each upload, including the null ones, in the order of the mutations.
  std::vector<std::string> upload_ids = {};
  IdSource id_source = IdSource::kInternal;
};

}  // namespace deed
