// Completes the transactions across shards that have lost only a resolution, their decision, or
// shares that only remove parts (S108). MoveRepair does so for splits, joins and transfers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "repair/removed_parts.h"
#include "repair/salvage.h"
#include "repair/shared_transactions.h"

namespace deed {

// Changes `salvages`, which have losses and are by shard, and adds them to `transactions`, which
// has all other evidence. Returns the parts that it has removed for a transaction of which a staged
// part may be lost.
Result<std::vector<UnboundPart>> CompleteShares(const std::map<std::string, Salvage*>& salvages,
                                                SharedTransactions& transactions);

}  // namespace deed
