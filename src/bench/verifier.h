#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "bench/client.h"

namespace deed::bench {

// Lists `namespaces`, and reads a uniform sample of at most `max_read_count` of their parts,
// through random nodes. The checker verifies the answers. A listing or a read that gets no answer
// is an error, and ends the verification.
Task<> VerifyNamespaces(Client& client, size_t node_count, std::vector<std::string> namespaces,
                        size_t max_read_count, Duration timeout);

}  // namespace deed::bench
