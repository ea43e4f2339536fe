#pragma once

#include <map>
#include <memory>
#include <string>

#include "routing/reads/sharded_reader.h"
#include "runtime/coalescer.h"

namespace deed {

// Lets the concurrent listings of a split namespace, on all nodes, share one search for an instant
// (S43), since each search delays the writers. The leader of the first shard runs the searches, but
// the result does not depend on who does.
class CutSharer {
 public:
  CutSharer(Runtime& runtime, const ShardMapCache& maps, OwnLog& own_log,
            LeaderDirectory& directory, PeerClient& peers, ShardedReader& shards)
      : runtime_(runtime),
        maps_(maps),
        own_log_(own_log),
        directory_(directory),
        peers_(peers),
        shards_(shards) {}

  // See ShardedReader::FindCut.
  Task<Result<pb::RevisionToken>> FindCut(std::string namespace_name, TimePoint deadline);

  // Answers a request with `find_cut`.
  Task<pb::Reply> ServeFindCut(const pb::Request& request, TimePoint deadline);

 private:
  struct Search {
    Search(CutSharer& sharer, std::string namespace_name);

    pb::RevisionToken revision;  // Of the last run.
    Coalescer runs;
  };

  Task<Result<pb::RevisionToken>> JoinSearch(std::string namespace_name, TimePoint deadline);
  Task<Status> RunSearch(std::string namespace_name, pb::RevisionToken& revision);

  Runtime& runtime_;
  const ShardMapCache& maps_;
  OwnLog& own_log_;
  LeaderDirectory& directory_;
  PeerClient& peers_;
  ShardedReader& shards_;
  std::map<std::string, std::weak_ptr<Search>> searches_;  // Each ends with its last caller.
};

}  // namespace deed
