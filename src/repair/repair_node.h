#pragma once

#include <string>

#include "leader/log_session.h"
#include "node/node_core.h"
#include "repair/repair_context.h"
#include "runtime/peer_transport.h"

namespace deed {

// The node through which a repair writes. It has no address and reaches no peer, so it asks for a
// namespace only through the head of its leader.
class RepairNode : private PeerTransport {
 public:
  explicit RepairNode(RepairContext& context);

  Task<Result<SessionPointer>> OpenLog();

  // Requires OpenLog. The collector would wait long for an unsealed log that has no address.
  Task<Status> CloseLogs();

  NodeCore& core() { return core_; }

 private:
  const std::string& GetAddress() const final { return address_; }
  void SetHandler(Handler /*handler*/) final {}
  Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) final;

  RepairContext& context_;
  const std::string address_;
  NodeCore core_;
  LogId first_log_;
};

}  // namespace deed
