#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "format/peer.pb.h"

namespace deed {

// The memory of a commit witness (S200). Performs no I/O.
//
// An entry mirrors what a writer checks in its head: that the log is not fenced, and that no other
// run of the writer has named a later checkpoint. Losing an entry is always safe, since only a
// reply with the token confirms anything.
class WitnessTable {
 public:
  // A log that its own writer seals leaves its entry behind.
  static constexpr size_t kMaxEntryCount = 4096;

  // `create_token` returns a random value other than 0.
  explicit WitnessTable(std::function<uint64_t()> create_token)
      : create_token_(std::move(create_token)) {}

  pb::WitnessState ExecuteCall(const pb::WitnessCall& call);

 private:
  const std::function<uint64_t()> create_token_;
  std::map<uint64_t, pb::WitnessState> entries_;  // By log id.
};

}  // namespace deed
