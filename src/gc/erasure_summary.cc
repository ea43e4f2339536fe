#include "gc/erasure_summary.h"

#include <algorithm>

#include "base/names.h"
#include "gc/cut_waiter.h"

namespace deed {
namespace {

// A term that this round drops still counts: the head of its successor's log was read before that.
bool IsSealedWithoutTerms(const LogStatus& log, const pb::IndexRoot& root) {
  const pb::LogCut* cut = log.parent_cut;
  if (cut == nullptr || !cut->has_sealed()) {
    const auto entry =
        std::ranges::lower_bound(root.cut(), log.log().value, {}, &pb::LogCut::log_id);
    cut = entry != root.cut().end() && entry->log_id() == log.log().value ? &*entry : nullptr;
  }
  return cut != nullptr && cut->has_sealed() && cut->sealed().terms().empty();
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
  uint64_t reported_number = announced.erasure_request_number();
  for (const LogStatus& log : logs) {
    if (IsSealedWithoutTerms(log, root)) {
      continue;
    }
    // The parts of a sealed log need a leader that erases their objects.
    const bool is_open = IsLogOpen(log);
    const pb::ErasureReport report = is_open ? log.head.erasure() : pb::ErasureReport();
    summary.set_unerased_bytes(summary.unerased_bytes() + report.unerased_bytes());
    reported_number = std::min(reported_number, report.request_number());
    if (report.request_number() < GetActiveErasureRequest(announced)) {
      summary.set_blocker(ShortenMessage(fmt::format(
          "log {} of server {} {}", log.log().ToString(), QuoteText(log.member.server_id()),
          is_open ? "has not rewritten its objects" : "is sealed, but not retired")));
    }
  }
  summary.set_reported_request_number(reported_number);
  // The heads are read at different times, so one cut can miss a shard that moved in between.
  summary.set_erased_request_number(std::max(
      parent.erased_request_number(), std::min(parent.reported_request_number(), reported_number)));
  return summary;
}

}  // namespace deed
