#include "repair/unloaded_evidence.h"

#include <algorithm>

#include "attempt/replacement.h"
#include "format/keys.h"
#include "pool/binding.h"
#include "pool/unloaded_directory.h"

namespace deed {

Task<Status> AddUnloadedEvidence(FsckContext& context, NamespaceDiagnosis& diagnosis) {
  TermLocations& locations = diagnosis.locations;
  const std::string& name = locations.namespace_name;
  DEED_CO_ASSIGN_OR_RETURN(
      const UnloadedEntryMap entries,
      co_await ReadUnloadedDirectory(context.pool, GetUnloadedDirectoryIndex(ShardId(name)),
                                     context.GetDeadline()));
  const uint64_t listed_term = entries.contains(name) ? entries.at(name).term() : 0;
  if (!diagnosis.is_binding_lost && GetCurrentTerm(diagnosis.binding).term() >= listed_term) {
    co_return Status();
  }
  diagnosis.is_binding_lost = true;
  // S78: the marker also names the log of a term without records. While the binding is outdated,
  // that log is retired although the term has no successor.
  std::erase_if(locations.logs, [&](const auto& entry) {
    const auto& [term, log] = entry;
    return log->head().state() == pb::Head::RETIRED && !log->terms().contains({name, term});
  });
  const uint64_t stored_term = locations.logs.empty() ? 0 : locations.logs.rbegin()->first;
  // A log is retired only after its terms have successors.
  const bool has_successor =
      stored_term > 0 && locations.logs.at(stored_term)->head().state() == pb::Head::RETIRED;
  if (locations.marker.term() >= std::max({uint64_t{1}, listed_term, stored_term}) ||
      (stored_term >= std::max(uint64_t{1}, listed_term) && !has_successor)) {
    co_return Status();  // The marker or a log in use has the last term.
  }
  const Status marker = (co_await FindRegister<pb::BindingMarker>(
                             context.pool, GetBindingMarkerKey(name), context.GetDeadline()))
                            .status();
  DEED_CO_RETURN_IF_ERROR(IsDamage(marker.code()) ? Status() : marker);
  if (listed_term == 0 && stored_term == 0 && marker.ok()) {
    co_return Status();  // The marker is missing, so the namespace may never have had a record.
  }
  const uint64_t snapshot_term =
      listed_term >= std::max(uint64_t{1}, stored_term) ? listed_term : stored_term + 1;
  locations.unloaded_term = snapshot_term + 1;
  locations.last_term = std::max(locations.last_term, locations.unloaded_term);
  co_return Status();
}

}  // namespace deed
