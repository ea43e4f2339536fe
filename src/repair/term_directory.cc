#include "repair/term_directory.h"

#include <algorithm>
#include <utility>

#include "attempt/replacement.h"
#include "pool/binding.h"

namespace deed {
namespace {

constexpr size_t kConcurrentLogCount = 4;

}  // namespace

Task<Status> TermDirectory::ScanLogs() {
  for (const auto& [id, log] : context_.survey.logs) {
    if (!log.IsRetired() || !log.checkpoint_numbers.empty()) {
      logs_.try_emplace(id, context_, id, log);
    }
  }
  auto next_log = logs_.begin();
  DEED_CO_RETURN_IF_ERROR(
      co_await context_.RunPhase("scanning logs", logs_.size(), kConcurrentLogCount,
                                 [&](size_t /*index*/) { return (next_log++)->second.Scan(); }));
  for (auto& [id, log] : logs_) {
    for (const auto& [name, term] : log.terms()) {
      terms_[name].emplace(term, &log);
    }
  }
  co_return Status();
}

Task<Result<NamespaceDiagnosis>> TermDirectory::DiagnoseNamespace(std::string name) {
  const ShardId shard(name);
  const std::multimap<uint64_t, PartialLog*>& stored_terms = terms_[name];
  NamespaceDiagnosis diagnosis{.locations = {.namespace_name = std::move(name)}};
  TermLocations& locations = diagnosis.locations;
  DEED_CO_ASSIGN_OR_RETURN(locations.marker,
                           co_await FindMarker(context_.pool, shard, context_.GetDeadline()));
  const Result<BindingRevision> binding =
      co_await ReadBinding(context_.pool, shard, context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IsDamage(binding.code()) ? Status() : binding.status());
  const uint64_t bound_term = binding.ok() ? GetCurrentTerm(binding->value).term() : 0;
  locations.last_term =
      std::max({uint64_t{1}, bound_term,
                locations.marker.term() + (locations.marker.snapshot().empty() ? 0 : 1),
                stored_terms.empty() ? 0 : stored_terms.rbegin()->first});
  diagnosis.is_binding_lost = bound_term < locations.last_term;
  if (!diagnosis.is_binding_lost) {
    locations.unloaded_term =
        binding->value.terms(0).log_id() == 0 ? GetOldestTermNumber(binding->value) : 0;
    for (const pb::Binding::Term& term : binding->value.terms()) {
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
