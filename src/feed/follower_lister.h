#pragma once

#include <optional>
#include <string>

#include "feed/cut_sharer.h"
#include "feed/follower_table.h"

namespace deed {

// Lists a namespace from this node's followers if they have the revision (S64), and otherwise
// through the PartLister. The pages and their tokens are the same either way.
class FollowerLister {
 public:
  struct Dependencies {
    Runtime& runtime;
    const std::string& pool_id;
    const FeedTuning& tuning;
    const ShardMapCache& maps;
    PartLister& lister;
    CutSharer& cuts;
    FollowerTable& followers;
  };

  explicit FollowerLister(const Dependencies& dependencies) : dependencies_(dependencies) {}

  Task<Result<PartPage>> ListPage(std::string namespace_name, ListOptions options,
                                  TimePoint deadline);

 private:
  Task<Result<PartPage>> ReadPage(const std::string& namespace_name, ListOptions options,
                                  TimePoint deadline);
  // Returns an instant of the call, or no shards if the PartLister should find it.
  Task<Result<pb::RevisionToken>> FindRevision(const std::string& namespace_name,
                                               const pb::Request::List& list, TimePoint deadline);
  Task<std::optional<PartPage>> ReadFollowers(const std::string& namespace_name,
                                              const pb::Request::List& list,
                                              const pb::RevisionToken& revision,
                                              TimePoint deadline);
  std::vector<ShardId> ListCurrentShards(const std::string& namespace_name) const;

  const Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  FollowerTable& followers_ = dependencies_.followers;
};

}  // namespace deed
