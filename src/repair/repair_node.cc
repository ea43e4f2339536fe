#include "repair/repair_node.h"

#include <set>

#include "node/node_components.h"

namespace deed {
namespace {

NodeOptions CreateRepairNodeOptions() {
  NodeOptions options;
  options.server_id = "repair";
  options.mode = NodeMode::kTransient;
  return options;
}

}  // namespace

RepairNode::RepairNode(RepairContext& context)
    : context_(context), core_(context.pool, this, context.settings, CreateRepairNodeOptions()) {}

Task<Result<SessionPointer>> RepairNode::OpenLog() {
  DEED_CO_ASSIGN_OR_RETURN(
      const SessionPointer session,
      co_await core_.components().own_log.WaitForSession(context_.GetDeadline()));
  first_log_ = session->log();
  co_return session;
}

Task<Status> RepairNode::CloseLogs() {
  OwnLog& own_log = core_.components().own_log;
  // If another process has sealed the first log, Close would abandon the opening of the next.
  DEED_CO_ASSIGN_OR_RETURN(const SessionPointer last,
                           co_await own_log.WaitForSession(context_.GetDeadline()));
  co_await own_log.Close(context_.GetDeadline());
  for (const LogId log : std::set{first_log_, last->log()}) {  // Close ignores a timeout.
    LogTail tail(context_.pool, log);
    DEED_CO_RETURN_IF_ERROR((co_await tail.Seal(context_.GetDeadline())).status());
  }
  co_return Status();
}

Task<Result<Cord>> RepairNode::Call(std::string /*address*/, Cord /*request*/,
                                    TimePoint /*deadline*/) {
  co_return MakeError(StatusCode::kUnavailable, "a repair calls no peer");
}

}  // namespace deed
