#include "gc/erasure_summary.h"

#include <algorithm>
#include <set>

#include "base/names.h"
#include "gc/cut_waiter.h"

namespace deed {
namespace {

using HashList = google::protobuf::RepeatedField<uint32_t>;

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

// Adds what may keep removed data in `log` to `pending`. Returns the newest request for which that
// list is complete.
uint64_t AddPendingErasures(const LogStatus& log, const pb::IndexRoot& root,
                            pb::PendingErasures& pending) {
  if (const pb::LogCut* cut = FindSealedCut(log, root)) {
    // The next cut shows a term that this round drops, or its release, in the successor's log.
    if (const pb::LogCut* current_cut = FindLogCut(log, root)) {
      for (const pb::NamespaceTerm& term : current_cut->sealed().terms()) {
        pending.add_shards(HashPendingName(term.namespace_name()));
      }
    }
    if (cut == log.parent_cut || cut->sealed().seal_position() == 0) {
      return UINT64_MAX;  // It has no record since the previous cut.
    }
    if (cut->sealed().seal_position() != log.head.floor()) {
      return 0;  // The report does not cover the tail.
    }
  } else if (!IsLogOpen(log)) {
    return 0;
  }
  pending.MergeFrom(log.head.erasure().pending());
  return log.head.erasure().partial_request_number();
}

// For a log with a partial report. Returns true if it has opened and ended since the previous cut,
// and has received neither a shard nor an object of another log.
bool HasOnlyNewTables(const LogStatus& log, const pb::LogCut& cut) {
  return log.parent_cut == nullptr && log.head.erasure().pending().objects().empty() &&
         std::ranges::all_of(cut.sealed().terms(),
                             [](const pb::NamespaceTerm& term) { return term.term() == 1; });
}

void IntersectHashes(const HashList& other, HashList& hashes) {
  std::set<uint32_t> remaining(other.begin(), other.end());
  HashList common;
  for (const uint32_t hash : hashes) {
    if (remaining.erase(hash) > 0) {
      common.Add(hash);
    }
  }
  hashes.Swap(&common);
}

// Returns what may still keep removed data, given two consecutive cuts with partial reports.
pb::PendingErasures FindUnconfirmedErasures(const pb::ErasureSummary& parent,
                                            const pb::PendingErasures& pending) {
  pb::PendingErasures unconfirmed = pending;
  unconfirmed.MergeFrom(parent.pending());
  // A pending shard may have passed an object on, and a pending object may have left with a shard.
  const bool has_shards = unconfirmed.shards_size() + parent.unconfirmed().shards_size() > 0;
  const bool has_objects = unconfirmed.objects_size() + parent.unconfirmed().objects_size() > 0;
  if (parent.has_unconfirmed() && !(has_shards && has_objects)) {
    IntersectHashes(parent.unconfirmed().shards(), *unconfirmed.mutable_shards());
    IntersectHashes(parent.unconfirmed().objects(), *unconfirmed.mutable_objects());
  }
  return unconfirmed;
}

void SummarizePartialReports(uint64_t request_number, const pb::ErasureSummary& parent,
                             const std::vector<LogStatus>& logs, const pb::IndexRoot& root,
                             pb::ErasureSummary& summary) {
  pb::PendingErasures pending;
  bool continues_parent = parent.partial_request_number() == request_number;
  for (const LogStatus& log : logs) {
    pb::PendingErasures log_pending;
    const pb::LogCut* sealed_cut = FindSealedCut(log, root);
    if (AddPendingErasures(log, root, log_pending) < request_number) {
      if (sealed_cut == nullptr) {
        return;
      }
      continues_parent = false;  // Its terms may have copies from any shard.
    } else if (continues_parent && sealed_cut != nullptr && HasOnlyNewTables(log, *sealed_cut)) {
      continue;
    }
    pending.MergeFrom(log_pending);
  }
  summary.set_partial_request_number(request_number);
  *summary.mutable_pending() = pending;
  if (continues_parent) {
    *summary.mutable_unconfirmed() = FindUnconfirmedErasures(parent, pending);
    if (summary.unconfirmed().shards().empty() && summary.unconfirmed().objects().empty()) {
      summary.set_erased_request_number(request_number);
    }
  }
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
    if (const pb::LogCut* cut = FindSealedCut(log, root);
        cut != nullptr && cut->sealed().terms().empty()) {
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
  if (const uint64_t number = GetActiveErasureRequest(announced);
      number > summary.erased_request_number()) {
    SummarizePartialReports(number, parent, logs, root, summary);
  }
  return summary;
}

}  // namespace deed
