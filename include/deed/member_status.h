// The nodes of a pool, as one of them sees them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace deed {

enum class LogState {
  kAbsent,   // Registered, but its head is not written yet.
  kOpen,     // Nobody has fenced it. Its writer may be dead nevertheless.
  kFenced,   // Its writer exited or was taken over.
  kRetired,  // No namespace needs it, and it is about to be unregistered.
};

// A rate to which a node is limited.
struct ThroughputLimit {
  // An AdmissionStatus::reason, or "store_reads", "store_writes" or "store_deletes".
  std::string resource;
  uint64_t requests_per_second = 0;
};

// A change of a namespace's leader or of its number of shards.
struct PlacementChange {
  uint64_t time_ms = 0;        // The wall clock of the node that made it.
  std::string kind;            // "move", "takeover", "split" or "join".
  std::string namespace_name;  // With "#" and the number for a shard.
  std::string description;     // From where to where.
  std::string reason;
};

// What a running node says about itself.
struct MemberReport {
  uint64_t epoch = 0;
  uint64_t led_namespace_count = 0;
  uint64_t pending_operation_count = 0;
  bool is_stalled = false;   // It has not reached the store for several seconds.
  bool is_leaving = false;   // It is handing over its namespaces.
  bool is_degraded = false;  // See NodeStatus::degraded_reason.
  std::string degraded_reason = {};
  std::vector<ThroughputLimit> limits = {};
  std::vector<PlacementChange> changes = {};  // The node's newest 100, oldest first.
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
  std::string unreachable_reason = {};  // The error, if the writer was asked and did not answer.
};

}  // namespace deed
