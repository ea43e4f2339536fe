// The receipt of an operation needs a binding, even if the operation does not write its namespace.
// A marker then tells listings to check whether that namespace was written. It proves nothing.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

Task<Status> EnsureUnwrittenMarker(PoolAccess& pool, std::string namespace_name,
                                   TimePoint deadline);

// The remaining functions ignore their failures, and end after a few seconds.

class UnwrittenMarkerWriter {
 public:
  explicit UnwrittenMarkerWriter(PoolAccess& pool) : pool_(pool) {}

  Task<> CreateMarkers(std::set<std::string> namespace_names, TimePoint deadline);

 private:
  PoolAccess& pool_;
  // Recent ones. A marker is deleted only once it is no longer needed.
  std::set<std::string> marked_names_;
};

// Requires that the namespaces were written.
Task<> DeleteUnwrittenMarkers(PoolAccess& pool, std::vector<std::string> namespace_names,
                              TimePoint deadline);

}  // namespace deed
