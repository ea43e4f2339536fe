// The reads of the namespaces that a transaction snapshots, from the store.
#pragma once

#include <map>
#include <set>
#include <string>

#include "routing/reads/namespace_reader.h"
#include "sharding/commit_try.h"

namespace deed {

// Tells the leader of the source in `scope`. It takes no part in the read, which does not wait for
// this hint.
void AnnounceSnapshot(NamespaceReader& reader, const std::string& namespace_name, TaskScope& scope,
                      TimePoint deadline);

// S100: returns the parts that all these namespaces had at one instant of the call. Returns no
// namespace if only their leaders can provide that. While they keep changing, `commit_try` locks
// them, until that instant is found and before their runs are read.
using SnapshotSources = std::map<std::string, NamespaceReader::AllParts>;
Task<Result<SnapshotSources>> ReadSnapshotSources(Runtime& runtime, NamespaceReader& reader,
                                                  CommitTry& commit_try,
                                                  std::set<std::string> namespace_names,
                                                  TimePoint deadline);

}  // namespace deed
