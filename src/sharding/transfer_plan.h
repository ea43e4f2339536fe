// The intents that rename and exchange namespaces (S152, S153). Nothing here performs I/O.
#pragma once

#include <map>
#include <string>

#include "deed/status.h"
#include "format/peer.pb.h"
#include "sharding/share.h"

namespace deed {

// Returns, for each namespace of a transfer, the one whose parts it has after `operation`. That is
// a permutation, since a rename is an exchange with an empty namespace.
std::map<std::string, std::string> GetTransferSources(const pb::Operation& operation);

// Returns true if the indexes would come near those that no copy can state as its sequences. Each
// exchange raises them by their range.
bool ExceedsIndexLimit(const pb::Operation& operation, const NamespaceMaps& maps,
                       const ShareMap& shares);

// Makes the shares of those namespaces move the parts and the runs that they have read. Their
// intents have their new properties already.
Status PlanTransfers(const pb::Operation& operation, const NamespaceMaps& maps, ShareMap& shares);

}  // namespace deed
