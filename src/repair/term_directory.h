#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "repair/salvage.h"

namespace deed {

struct NamespaceDiagnosis {
  TermLocations locations;
  bool is_binding_lost = false;  // It is missing, corrupt or outdated.
  // The logs that hold a term which the binding, or another log, has too.
  std::map<LogId, uint64_t> duplicate_terms = {};
};

// Finds the terms of namespaces in the contents of all logs, which a lost binding no longer names.
class TermDirectory {
 public:
  explicit TermDirectory(FsckContext& context) : context_(context) {}

  // Scans the logs of the survey. Retired ones are included while their checkpoints remain.
  Task<Status> ScanLogs();

  Task<Result<NamespaceDiagnosis>> DiagnoseNamespace(std::string name);

  // Returns null for a log that is not included.
  PartialLog* FindLog(LogId id);

 private:
  FsckContext& context_;
  std::map<LogId, PartialLog> logs_;
  std::map<std::string, std::multimap<uint64_t, PartialLog*>> terms_;  // By namespace and term.
};

}  // namespace deed
