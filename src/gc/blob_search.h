// The search for the generations of one blob in one run.
#pragma once

#include <map>
#include <string>

#include "gc/index_entry.h"
#include "gc/run_cache.h"

namespace deed {

// Adds to `sums` the entries of `run` whose keys start with `prefix`, the kind and the hash of a
// blob. It may omit entries that add no referenced bytes and, in a run that `lacks_filter`, about
// one blob in 100,000.
Task<Status> SearchRunForBlob(RunCache& cache, const pb::Run& run, std::string_view prefix,
                              std::map<std::string, IndexValue>& sums, TimePoint deadline);

}  // namespace deed
