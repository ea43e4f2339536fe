#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "repair/salvage.h"

namespace deed {

struct NamespaceDiagnosis {
  TermLocations locations;
  pb::Binding binding = {};      // As FindStoredBinding has returned it.
  bool is_binding_lost = false;  // It is missing, corrupt or outdated.
  // The logs that hold a term which the binding, or another log, has too.
  std::map<LogId, uint64_t> duplicate_terms = {};
};

// Returns the default value if the binding is missing or corrupt. Does not check its terms.
Task<Result<pb::Binding>> FindStoredBinding(FsckContext& context, std::string name);

// Finds the terms of namespaces in the contents of all logs, which a lost binding no longer names.
class TermDirectory {
 public:
  explicit TermDirectory(FsckContext& context) : context_(context) {}

  // Scans the logs of the survey. Retired ones are included while their checkpoints remain.
  Task<Status> ScanLogs();

  // Also includes the bound logs that were opened after the survey. `has_failed_on_binding` states
  // that a load has found the binding damaged.
  Task<Result<NamespaceDiagnosis>> DiagnoseNamespace(std::string name, bool has_failed_on_binding);

  // Scans the logs of `diagnoses` again, unless they were sealed.
  Task<Status> RefreshLogs(const std::vector<NamespaceDiagnosis>& diagnoses);

  // See PartialLog::VisitRecentSegments.
  Task<Status> VisitRecentSegments(std::function<void(const pb::Segment&)> visit);

  // Returns null for a log that is not included.
  PartialLog* FindLog(LogId id);

 private:
  Task<Status> IncludeBoundLog(LogId id);
  std::multimap<uint64_t, PartialLog*> FindStoredTerms(const std::string& name);

  FsckContext& context_;
  std::map<LogId, PartialLog> logs_;
};

}  // namespace deed
