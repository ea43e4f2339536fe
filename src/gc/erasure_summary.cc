#include "gc/erasure_summary.h"

#include <algorithm>

#include "base/names.h"
#include "gc/cut_waiter.h"

namespace deed {
namespace {

const pb::LogCut* FindLogCut(const LogStatus& log, const pb::IndexRoot& root) {
  const auto entry = std::ranges::lower_bound(root.cut(), log.log().value, {}, &pb::LogCut::log_id);
  return entry != root.cut().end() && entry->log_id() == log.log().value ? &*entry : nullptr;
}

// A term that this round drops still counts: the head of its successor's log was read before that.
const pb::LogCut* FindSealedCut(const LogStatus& log, const pb::IndexRoot& root) {
  const pb::LogCut* cut = log.parent_cut;
  if (cut == nullptr || !cut->has_sealed()) {
    cut = FindLogCut(log, root);
  }
  return cut != nullptr && cut->has_sealed() ? cut : nullptr;
}

}  // namespace

bool IsLogOpen(const LogStatus& log) {
  return log.head.state() == pb::Head::OPEN &&
         (log.parent_cut == nullptr || !log.parent_cut->has_sealed());
}

pb::ErasureSummary SummarizeErasure(const pb::CollectorState& announced,
                                    const pb::ErasureSummary& parent,
                                    const std::vector<LogStatus>& logs, const pb::IndexRoot& root) {
  pb::ErasureSummary summary;
  const uint64_t request_number = GetActiveErasureRequest(announced);
  uint64_t reported_epoch = announced.announced_round();
  for (const LogStatus& log : logs) {
    const bool is_open = IsLogOpen(log);
    uint64_t epoch = 0;
    if (const pb::LogCut* cut = FindSealedCut(log, root)) {
      epoch = cut->sealed().terms().empty() ? UINT64_MAX : cut->sealed().erased_epoch();
    } else if (is_open) {
      epoch = log.head.erasure().erased_epoch();
      summary.set_unerased_bytes(summary.unerased_bytes() + log.head.erasure().unerased_bytes());
    }
    reported_epoch = std::min(reported_epoch, epoch);
    if (request_number != 0 && epoch < GetErasureRequestEpoch(request_number)) {
      summary.set_blocker(ShortenMessage(fmt::format(
          "log {} of server {} {}", log.log().ToString(), QuoteText(log.member.server_id()),
          is_open ? "has not rewritten its objects" : "is sealed, but not retired")));
    }
  }
  summary.set_reported_epoch(reported_epoch);
  // The heads are read at different times. Only two cuts cover one instant of all logs: the
  // announcement of the second.
  summary.set_erased_epoch(
      std::max(parent.erased_epoch(), std::min(parent.reported_epoch(), reported_epoch)));
  return summary;
}

}  // namespace deed
