#include <memory>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "deed/admin.h"
#include "library/embedded_node.h"
#include "library/zonal_clients.h"
#include "repair/hidden_namespaces.h"
#include "repair/repair.h"
#include "runtime/event_loop.h"
#include "runtime/timeout.h"
#include "store/s3_store.h"

namespace deed {
namespace {

// No node opens a pool whose `pool` or `secret` is damaged, so this uses the store directly.
Task<Result<RepairReport>> RepairOnLoop(EventLoop& loop, const NodeOptions& node_options,
                                        const RepairOptions& options,
                                        std::vector<FsckProblem>& lost_data) {
  DEED_CO_ASSIGN_OR_RETURN(const auto store, CreateS3Store(loop, node_options.store));
  PoolAccess pool{loop, *store};
  ZonalStore zonal(pool, CreateZonalClientFactory(loop, node_options.store));
  co_return co_await RepairStoredObjects(pool, options, ClampTimeout(node_options.open_timeout),
                                         &lost_data);
}

// The division may be that of an interrupted repair, which left no damage for this one. While
// problems remain, a node may be unable to read the namespaces.
bool MayHaveHiddenNamespaces(const RepairOptions& options, const RepairReport& report) {
  return options.divides_transactions && !options.is_dry_run && report.remaining_problems.empty();
}

// Runs the steps that commit transactions.
Task<Result<RepairReport>> RepairThroughNode(NodeCore& node, RepairOptions options,
                                             Duration timeout, RepairReport report,
                                             std::vector<FsckProblem> lost_data) {
  if (NeedsDiscardOfData(options, lost_data)) {
    DEED_CO_ASSIGN_OR_RETURN(
        report,
        co_await DiscardLostData(node, options, timeout, std::move(report), std::move(lost_data)));
  }
  if (MayHaveHiddenNamespaces(options, report)) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<RepairAction> actions,
                             co_await RepairDeletionMarkers(node, timeout));
    report.actions.insert(report.actions.end(), actions.begin(), actions.end());
  }
  co_return report;
}

}  // namespace

Result<RepairReport> RepairPool(const NodeOptions& node_options, const RepairOptions& options) {
  EventLoop loop;
  std::vector<FsckProblem> lost_data;
  DEED_ASSIGN_OR_RETURN(RepairReport report, loop.RunBlocking([&] {
    return RepairOnLoop(loop, node_options, options, lost_data);
  }));
  if (!NeedsDiscardOfData(options, lost_data) && !MayHaveHiddenNamespaces(options, report)) {
    return report;
  }
  NodeOptions remover_options = node_options;
  remover_options.mode = NodeMode::kTransient;
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, Node::Open(remover_options));
  return static_cast<EmbeddedNode&>(*node).RunBlocking([&](LibraryComponents& remover) {
    return RepairThroughNode(*remover.core, options, ClampTimeout(node_options.open_timeout),
                             std::move(report), std::move(lost_data));
  });
}

}  // namespace deed
