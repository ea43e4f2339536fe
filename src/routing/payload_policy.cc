#include "routing/payload_policy.h"

#include <algorithm>

namespace deed {
namespace {

// On a busy link, a larger payload delays all records of its segment, and prevents its repetition.
// Most are merge outputs under a temporary name, but some are inserts, whose callers are waiting.
constexpr size_t kMaxBusyInlineBytes = size_t{256} << 10;
// A smaller merge output is not worth a store request.
constexpr size_t kMaxBusyInlineMergeBytes = size_t{32} << 10;

bool RemovesParts(const pb::Operation& operation) {
  return std::ranges::any_of(operation.mutations(), [](const pb::Mutation& mutation) {
    return mutation.type() == pb::Mutation::REMOVE;
  });
}

}  // namespace

std::optional<PackQueue> SelectPackQueue(const pb::Operation& operation, size_t payload_bytes,
                                         const LeaderPath& path) {
  if (path.state == LinkState::kSpare && !path.exceeds_inline_limit) {
    return std::nullopt;  // A pack would only add a serial write.
  }
  if (RemovesParts(operation) &&
      (payload_bytes > kMaxBusyInlineMergeBytes || path.state == LinkState::kCongested)) {
    return PackQueue::kBackground;
  }
  // The payload of a local leader crosses the link only once either way.
  const bool is_congested = path.state == LinkState::kCongested && !path.is_local;
  if (is_congested || path.exceeds_inline_limit || payload_bytes > kMaxBusyInlineBytes) {
    return PackQueue::kForeground;
  }
  return std::nullopt;
}

}  // namespace deed
