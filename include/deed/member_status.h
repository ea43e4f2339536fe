// The nodes of a pool, as one of them sees them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace deed {

enum class LogState {
  kAbsent,   // Registered, but its head is not written yet.
  kOpen,     // Nobody has fenced it. Its writer may be dead nevertheless.
  kFenced,   // Its writer exited or was taken over.
  kRetired,  // No namespace needs it, and it is about to be unregistered.
};

// What a running node says about itself.
struct MemberReport {
  uint64_t epoch = 0;
  uint64_t led_namespace_count = 0;
  uint64_t pending_operation_count = 0;
  bool is_stalled = false;   // It has not reached the store for several seconds.
  bool is_leaving = false;   // It is handing over its namespaces.
  bool is_degraded = false;  // See NodeStatus::degraded_reason.
};

// One registered log. A restarted server has several, until the collector retires the older ones.
struct MemberStatus {
  std::string server_id;
  std::string log_id;
  std::string peer_address;
  bool is_server = false;  // False for a kTransient node.
  LogState log_state = LogState::kAbsent;
  // Unset unless the writer of this log answered. A kReadOnly node asks no writer.
  std::optional<MemberReport> report;
};

}  // namespace deed
