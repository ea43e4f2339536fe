#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replica/catalog_reader.h"
#include "replica/receipt_reader.h"
#include "replica/replica_loader.h"
#include "sim/context.h"

namespace deed::sim {

// Loads namespaces from the store as a takeover does, and compares the whole state with the oracle.
// A client would notice a receipt or a location that a checkpoint lost only after a takeover, and
// only if it then used that entry.
class LoadCheck {
 public:
  LoadCheck(Context& context, SimNode& node) : context_(context), node_(node) {}

  // Usually continues from the previous load of `namespace_name`.
  Task<> CheckNamespace(std::string namespace_name, Duration timeout);

 private:
  Task<Status> CheckParts(const std::string& namespace_name, const NamespaceState& state,
                          history::Interval interval, TimePoint deadline);
  Task<Status> CheckReceipt(const std::string& namespace_name, const NamespaceState& state,
                            OperationId id, TimePoint deadline);

  Context& context_;
  SimNode& node_;
  LogTailCache tails_{node_.pool()};
  ReceiptReader receipts_{node_.pool(), size_t{1} << 20};
  CatalogReader catalog_{node_.pool(), /*cache_bytes=*/0};
  std::map<std::string, std::unique_ptr<ReplicaLoader>> loaders_;
};

}  // namespace deed::sim
