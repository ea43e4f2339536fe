#include "repair/term_directory.h"

#include <algorithm>
#include <utility>

#include "attempt/replacement.h"
#include "format/keys.h"
#include "log/log_evidence.h"
#include "pool/binding.h"

namespace deed {
namespace {

constexpr size_t kConcurrentLogCount = 4;

}  // namespace

Task<Result<pb::Binding>> FindStoredBinding(FsckContext& context, std::string name) {
  Result<BindingRevision> binding =
      co_await FindRegister<pb::Binding>(context.pool, GetBindingKey(name), context.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IsDamage(binding.code()) ? context.pool.guard->status()
                                                   : binding.status());
  co_return binding.ok() ? std::move(binding->value) : pb::Binding();
}

Task<Status> TermDirectory::ScanLogs() {
  for (auto& [id, log] : context_.survey.logs) {
    // S30: a load may have had evidence that the survey lacks, such as a binding or a slow mirror.
    if (context_.min_end_positions.contains(id) && !log.IsRetired()) {
      log.min_end_position = std::max(log.min_end_position, context_.min_end_positions.at(id));
    }
    if (!log.IsRetired() || !log.checkpoint_numbers.empty()) {
      logs_.try_emplace(id, context_, id, log);
    }
  }
  auto next_log = logs_.begin();
  co_return co_await context_.RunPhase(
      "scanning logs", logs_.size(), kConcurrentLogCount,
      [&](size_t /*index*/) { return (next_log++)->second.Refresh(); });
}

Task<Status> TermDirectory::RefreshLogs(const std::vector<NamespaceDiagnosis>& diagnoses) {
  std::set<LogId> ids;
  for (const NamespaceDiagnosis& diagnosis : diagnoses) {
    for (const auto& [term, log] : diagnosis.locations.logs) {
      if (!log->is_sealed()) {
        ids.insert(log->id());
      }
    }
  }
  auto next_id = ids.begin();
  co_return co_await context_.RunPhase(
      "scanning logs", ids.size(), kConcurrentLogCount,
      [&](size_t /*index*/) { return logs_.at(*next_id++).Refresh(); });
}

Task<Status> TermDirectory::VisitRecentSegments(std::function<void(const pb::Segment&)> visit) {
  auto next_log = logs_.begin();
  co_return co_await context_.RunPhase(
      "finding transactions in logs", logs_.size(), kConcurrentLogCount,
      [&](size_t /*index*/) { return (next_log++)->second.VisitRecentSegments(visit); });
}

Task<Status> TermDirectory::IncludeBoundLog(LogId id) {
  if (id.value == 0 || logs_.contains(id) || context_.survey.logs.contains(id)) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head,
                           co_await FindHead(context_.pool, id, context_.GetDeadline()));
  if (!head.exists()) {
    co_return Status();
  }
  SurveyedLog log;
  log.member.set_log_id(id.value);
  log.head = head.value;
  co_return co_await logs_.try_emplace(id, context_, id, std::move(log)).first->second.Scan();
}

std::multimap<uint64_t, PartialLog*> TermDirectory::FindStoredTerms(const std::string& name) {
  std::multimap<uint64_t, PartialLog*> terms;
  for (auto& [id, log] : logs_) {
    for (auto key = log.terms().lower_bound({name, 0});
         key != log.terms().end() && key->first == name; ++key) {
      terms.emplace(key->second, &log);
    }
  }
  return terms;
}

Task<Result<NamespaceDiagnosis>> TermDirectory::DiagnoseNamespace(std::string name,
                                                                  bool has_failed_on_binding) {
  // S30: the evidence is read before the binding that it may contradict.
  std::multimap<uint64_t, PartialLog*> stored_terms = FindStoredTerms(name);
  NamespaceDiagnosis diagnosis{.locations = {.namespace_name = name}};
  TermLocations& locations = diagnosis.locations;
  DEED_CO_ASSIGN_OR_RETURN(
      locations.marker, co_await FindMarker(context_.pool, ShardId(name), context_.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(diagnosis.binding, co_await FindStoredBinding(context_, name));
  const Result<BindingRevision> valid =
      co_await ReadBinding(context_.pool, ShardId(name), context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IsDamage(valid.code()) ? Status() : valid.status());
  if (valid.ok()) {
    diagnosis.binding = valid->value;
  }
  const pb::Binding& binding = diagnosis.binding;
  const uint64_t bound_term = valid.ok() ? GetCurrentTerm(binding).term() : 0;
  const pb::BindingMarker& marker = locations.marker;
  locations.last_term = std::max({uint64_t{1}, bound_term, marker.term(), marker.served_term(),
                                  stored_terms.empty() ? 0 : stored_terms.rbegin()->first});
  // S36: a leader may exit between the snapshot and the binding of the unloaded term.
  if (!locations.marker.snapshot().empty() &&
      (bound_term < locations.last_term || has_failed_on_binding)) {
    locations.last_term = std::max(locations.last_term, locations.marker.term() + 1);
  }
  // S78: the marker names the log of a term that may have no record.
  const LogId served_log{marker.served_log_id()};
  const bool lacks_served_term =
      marker.served_term() > marker.term() &&
      !CheckBindingFollowsLog(binding, ShardId(name), marker.served_term(), served_log).ok();
  if (lacks_served_term && !stored_terms.contains(marker.served_term())) {
    DEED_CO_RETURN_IF_ERROR(co_await IncludeBoundLog(served_log));
    if (PartialLog* log = FindLog(served_log)) {
      stored_terms.emplace(marker.served_term(), log);
    }
  }
  diagnosis.is_binding_lost = bound_term < locations.last_term || lacks_served_term;
  if (!diagnosis.is_binding_lost) {
    locations.unloaded_term = binding.terms(0).log_id() == 0 ? GetOldestTermNumber(binding) : 0;
    for (const pb::Binding::Term& term : binding.terms()) {
      DEED_CO_RETURN_IF_ERROR(co_await IncludeBoundLog({term.log_id()}));
      if (PartialLog* log = FindLog({term.log_id()})) {
        locations.logs.emplace(term.term(), log);
      }
    }
  }
  for (const auto& [term, log] : stored_terms) {
    if (locations.logs.try_emplace(term, log).first->second != log &&
        log->head().state() != pb::Head::RETIRED) {
      diagnosis.duplicate_terms.emplace(log->id(), term);
    }
  }
  co_return diagnosis;
}

PartialLog* TermDirectory::FindLog(LogId id) {
  const auto entry = logs_.find(id);
  return entry == logs_.end() ? nullptr : &entry->second;
}

}  // namespace deed
