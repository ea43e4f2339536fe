// rotate-secret.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/errors.h"
#include "cli/commands.h"

namespace deed {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};
// A node that is reachable adopts the secret within a second and two store round trips.
constexpr std::chrono::milliseconds kConfirmationTimeout{5000};

// Each failed handshake makes its node read the secret, and an answer proves that it has done so.
Result<std::set<std::string>> FindUnconfirmedServers(Node& node,
                                                     std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + kConfirmationTimeout;
  while (true) {
    DEED_ASSIGN_OR_RETURN(const std::vector<MemberStatus> members, node.ListMembers(timeout));
    std::set<std::string> server_ids;
    for (const MemberStatus& member : members) {
      if (member.is_server && member.log_state == LogState::kOpen && !member.report) {
        server_ids.insert(member.server_id);
      }
    }
    if (server_ids.empty() || std::chrono::steady_clock::now() >= deadline) {
      return server_ids;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<ExitCode> RotatePeerSecret(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(admin->RotatePeerSecret());
  DEED_ASSIGN_OR_RETURN(const NodeOptions node_options, GetAdminOptions(options));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  DEED_ASSIGN_OR_RETURN(const auto server_ids, FindUnconfirmedServers(*node, options.timeout));
  const Json result = {{"unconfirmed_servers", server_ids}};
  PrintResult(options, result,
              server_ids.empty() ? "replaced the secret; all servers use the new one\n"
                                 : "replaced the secret\n" + FormatFields(result));
  return server_ids.empty() ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace

void AddSecretCommand(Program& program) {
  program.AddCommand("rotate-secret", "Replace the key with which nodes authenticate each other",
                     RotatePeerSecret);
}

}  // namespace deed
