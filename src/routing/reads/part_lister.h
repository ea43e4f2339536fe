#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/listing.h"
#include "catalog/token_codec.h"
#include "deed/part.h"
#include "routing/reads/sharded_reader.h"

namespace deed {

// Sets the revision of `page`, which answers `list`, and its token if it is truncated.
void SetPageTokens(const TokenCodec& codec, pb::Request::List list,
                   const pb::RevisionToken& revision, PartPage& page);

// Assembles the pages of listings (S15). The leader supplies what it has in memory. The node that
// serves the caller reads the other removed parts from the segments that removed them.
class PartLister {
 public:
  PartLister(Runtime& runtime, std::string pool_id, const RoutingTuning& tuning,
             NamespaceReader& reader, ShardedReader& shards);

  Task<Result<PartPage>> ListPage(std::string namespace_name, ListOptions options,
                                  TimePoint deadline);

  // Reads one shard, and sets the position of `list`. Without a position, it returns WRONG_SHARD or
  // IN_DOUBT unless that shard has the whole page.
  Task<Result<pb::Reply>> ReadPage(const std::string& namespace_name, pb::Request::List& list,
                                   const pb::RevisionToken& revision, TimePoint deadline);

 private:
  // The namespace and the version index of the listing, the log and the sequence number.
  using CacheKey = std::tuple<std::string, uint64_t, uint64_t, uint64_t>;
  struct CacheEntry {
    std::vector<PartPointer> parts;
    uint64_t size_bytes = 0;
    TimePoint read_time;
  };
  using Cache = std::map<CacheKey, CacheEntry>;

  struct MergedPage {
    pb::Reply page;
    std::optional<std::string> end_name;  // The least last name of a shard's truncated page.
  };

  // Sets `revision` if it is empty.
  Task<Result<pb::Reply>> ReadAllShards(const std::string& namespace_name,
                                        const pb::Request::List& list, pb::RevisionToken& revision,
                                        TimePoint deadline);
  Task<Result<MergedPage>> MergeShardPages(const std::string& namespace_name,
                                           const pb::Request::List& list, uint64_t shard_limit,
                                           const pb::RevisionToken& revision, TimePoint deadline);
  Task<Status> AddRemovedParts(const std::string& namespace_name, const pb::Reply::Listing& listing,
                               RemovedEntries& entries, TimePoint deadline);
  Task<Status> AddSegment(CacheKey key, RemovedEntries& entries, TimePoint deadline);
  void AddToCache(CacheKey key, std::vector<PartPointer> parts);
  void EvictCacheEntries();

  Runtime& runtime_;
  const std::string pool_id_;
  const RoutingTuning tuning_;
  NamespaceReader& reader_;
  ShardedReader& shards_;
  Cache cache_;
  std::deque<Cache::iterator> insertion_order_;
  uint64_t cache_bytes_ = 0;
};

}  // namespace deed
