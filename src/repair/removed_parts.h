// Keeps the parts that a divided transaction has removed (S108).
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "format/serialized_part.h"
#include "repair/repair_context.h"
#include "repair/shared_transactions.h"
#include "repair/term_directory.h"

namespace deed {

inline constexpr const char* kLostNamespace = ".deed-lost";

struct UnboundPart {
  std::string namespace_name;
  PartPointer part;
  std::string_view remover = "a divided transaction";  // A literal, for messages.
  // These describe the resolution that has removed the part, if its record is intact.
  uint64_t try_id = 0;
  uint32_t shard_number = 0;
  uint64_t position = 0;
  uint64_t time_ms = 0;  // Of the transaction.
};

// Returns the name of the part's copy in kLostNamespace.
std::string GetCopyName(const UnboundPart& removed);

// Returns the salvaged state of a shard, or null if the shard is intact.
using SalvageLookup = std::function<const NamespaceState*(const std::string& shard)>;

// Returns the parts that the divided transactions have removed, or will remove after the repair.
Task<Result<std::vector<UnboundPart>>> FindRemovedParts(FsckContext& context,
                                                        TermDirectory& directory,
                                                        const SharedTransactions& transactions,
                                                        SalvageLookup find_salvage);

// Publishes a copy of each part whose bytes are still stored in kLostNamespace, which must be
// readable, and lists that as an action. It copies the bytes, because a collector may have
// condemned them, and they must then get no new reference (S17). Adds the other parts to `losses`,
// and announces them if the repair discards losses.
Task<Status> CopyRemovedParts(RepairContext& context, std::vector<UnboundPart> parts,
                              std::vector<RepairLoss>& losses);

}  // namespace deed
