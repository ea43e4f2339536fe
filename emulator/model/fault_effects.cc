#include "emulator/model/fault_effects.h"

#include <algorithm>
#include <cstddef>
#include <vector>

#include "emulator/model/seeded_random.h"

namespace deed {
namespace {

// The page may become empty. The following pages still return every key.
void ShortenPage(const ListQuery& query, SeededRandom& random, ObjectPage& page) {
  if (!page.entries.empty()) {
    page.entries.resize(random.GenerateBelow(std::max<size_t>(page.entries.size(), 2)));
    page.next_start_after = page.entries.empty() ? query.start_after : page.entries.back().key;
  }
}

// Omits at least one entry. No following page returns the omitted entries.
void OmitEntries(SeededRandom& random, ObjectPage& page) {
  if (!page.entries.empty()) {
    const auto index = static_cast<ptrdiff_t>(random.GenerateBelow(page.entries.size()));
    page.entries.erase(page.entries.begin() + index);
    std::erase_if(page.entries, [&](const ListEntry&) { return random.GenerateBelow(4) == 0; });
  }
}

}  // namespace

std::optional<StoreOutcome> GetRejection(const FaultDecision& decision,
                                         const StoreRequest& request) {
  if (!decision.fault) {
    return std::nullopt;
  }
  const bool is_conditional = request.condition.requires_absence || request.condition.required_etag;
  switch (*decision.fault) {
    case Fault::kErrorBeforeApply:
      return is_conditional && decision.fault_seed % 2 == 0 ? StoreOutcome::kConflict
                                                            : StoreOutcome::kServiceUnavailable;
    case Fault::kSpurious412:
      return StoreOutcome::kPreconditionFailed;
    case Fault::kLateApply:
    case Fault::kReadError:
      return StoreOutcome::kInternalError;
    case Fault::kThrottle:
    case Fault::kMaxRequestsPerSecond:
    case Fault::kPrefixRateLimit:
    case Fault::kRequestLimit:
      return StoreOutcome::kSlowDown;
    default:
      return std::nullopt;
  }
}

void InjectReplyFault(const FaultDecision& decision, const StoreRequest& request,
                      StoreReply& reply) {
  if (!decision.fault) {
    return;
  }
  SeededRandom random(decision.fault_seed, 0);
  Cord& body = reply.object.body;
  switch (*decision.fault) {
    case Fault::kDropReply:
      reply = {.outcome = StoreOutcome::kNoReply};
      break;
    case Fault::kResetAfterApply:
      reply = {.outcome = StoreOutcome::kConnectionReset};
      break;
    case Fault::kErrorAfterApply:
      reply = {.outcome = StoreOutcome::kInternalError};
      break;
    case Fault::kCorruptRead:
      body = body.empty() ? body : FlipBit(body, random.GenerateBelow(body.size()));
      break;
    case Fault::kTruncatedRead:
      reply.outcome = body.empty() ? reply.outcome : StoreOutcome::kTruncatedBody;
      break;
    case Fault::kShortList:
      ShortenPage(request.list_query, random, reply.page);
      break;
    case Fault::kIncompleteList:
      OmitEntries(random, reply.page);
      break;
    case Fault::kDeleteKeyError:
      reply.undeleted_keys.insert(reply.undeleted_keys.end(), decision.undeleted_keys.begin(),
                                  decision.undeleted_keys.end());
      break;
    default:
      break;
  }
}

}  // namespace deed
