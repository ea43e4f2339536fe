// The transaction that precedes the comparison of a copy with its target (S151). It changes no
// part. It locks all names, so each earlier transaction that has chosen a sequence is resolved, and
// raises the version index of all shards, so each later one gets a higher sequence than the copy.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

struct SequenceReservation {
  std::vector<Mutation> mutations;
  pb::DropFence fence;
};

// `max_sequence` must be positive.
inline SequenceReservation CreateSequenceReservation(const std::string& namespace_name,
                                                     uint64_t max_sequence) {
  // The mutation only routes the transaction. The planner does not apply it.
  SequenceReservation reservation{.mutations = {Remove{namespace_name, ".deed-reservation"}}};
  reservation.fence.set_namespace_name(namespace_name);
  reservation.fence.set_max_copied_sequence(max_sequence);
  return reservation;
}

// The fence of each other transaction identifies its restore or import.
inline bool IsSequenceReservation(const pb::Operation& operation) {
  const pb::DropFence& fence = operation.drop_fence();
  return fence.max_copied_sequence() > 0 && fence.restored_state_digest() == 0 &&
         fence.restore_record_id() == 0;
}

}  // namespace deed
