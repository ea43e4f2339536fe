#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/token.pb.h"
#include "routing/outcomes/outcome_fanout.h"
#include "routing/reads/namespace_reader.h"
#include "routing/reads/replaced_version_reader.h"
#include "sharding/shard_map_cache.h"
#include "sharding/sharding_tuning.h"

namespace deed {

pb::RevisionToken GetCutRevision(const pb::Cut& cut);

// Reads of a namespace, whatever its shards and their intents (S42, S43).
class ShardedReader {
 public:
  ShardedReader(Runtime& runtime, const ShardingTuning& tuning, ShardMapCache& maps,
                NamespaceReader& reader)
      : runtime_(runtime), tuning_(tuning), maps_(maps), reader_(reader) {}

  // Returns the current version of a part, or `version` even if it was replaced. Returns null if
  // there is no such part.
  Task<Result<PartPointer>> Resolve(std::string namespace_name, std::string name,
                                    std::optional<std::string> version, TimePoint deadline);

  // The same for a caller that will reference the part (S17d). Returns null for a version that
  // has no reference.
  Task<Result<PartPointer>> ResolveReferenced(std::string namespace_name, std::string name,
                                              std::optional<std::string> version,
                                              TimePoint deadline);

  // The result has no version if the namespace has never had properties.
  Task<Result<pb::Properties>> ReadProperties(std::string namespace_name, TimePoint deadline);

  // Returns OK with a receipt, BELOW_HORIZON or NO_RECEIPT.
  Task<Result<pb::Reply>> FindOutcome(std::string namespace_name, OperationSelector selector,
                                      TimePoint deadline);

  // S14. If `reply` answers `operation` without its receipt, returns the proof by the live parts of
  // all shards, if there is one. Otherwise returns `reply`.
  Task<Result<pb::Reply>> AddLiveParts(std::string namespace_name, const pb::Operation& operation,
                                       pb::Reply reply, TimePoint deadline);

  // Returns the positions that all shards had at one instant during the call. `collect` replaces
  // the COLLECT round: it returns the replies of the leaders of a generation's shards.
  using CutCollector = std::function<Task<Result<std::vector<pb::Reply>>>(uint32_t generation,
                                                                          const pb::CutRequest&)>;
  Task<Result<pb::RevisionToken>> FindCut(std::string namespace_name, TimePoint deadline,
                                          CutCollector collect = nullptr);

  // One try of FindCut, with `lease_factor` times its first leases. Returns nullopt if the shards
  // have changed.
  Task<Result<std::optional<pb::Cut>>> TryCutForPublication(std::string namespace_name,
                                                            int lease_factor, TimePoint deadline);

  // Returns false if the namespace had several shards when this node last heard of it.
  bool MayHaveOneShard(const std::string& namespace_name) const;

 private:
  using Replies = std::vector<pb::Reply>;

  struct CutSearch {
    std::string namespace_name;
    TimePoint start_time;
    CutCollector collect = nullptr;
    int lease_factor = 1;
    std::set<uint64_t> unresolved_try_ids = {};  // Committed, and apparently without a leader.
    bool is_for_publication = false;
    std::map<std::string, uint64_t> first_published_ids = {};  // By shard name. 0 for none.
    pb::Cut found = {};  // The result of a search for a publication.
  };

  // NamespaceReader::Query, which does not return IN_DOUBT. A WRONG_SHARD reply updates the map.
  Task<Result<pb::Reply>> QueryShard(pb::Request request, TimePoint deadline);
  Task<Result<PartPointer>> ResolveInOwner(std::string namespace_name, pb::Request request,
                                           TimePoint deadline);
  // Returns once `shard_name` has no intent of the try.
  Task<Status> WaitForResolution(std::string shard_name, uint64_t try_id, TimePoint deadline);
  Task<Result<bool>> HasDecision(const pb::Intent& intent, TimePoint deadline);
  Task<Result<PartPointer>> ReadResolvedPart(const pb::Request& request, Result<pb::Reply> reply,
                                             TimePoint deadline);
  Task<Result<PartPointer>> FollowTransfer(pb::Request request, pb::Transfer transfer,
                                           pb::Part summary, TimePoint deadline);
  Task<Result<PartPointer>> SearchEarlierOwners(pb::Request request, Status error,
                                                TimePoint deadline);
  // Returns nullopt if the shards have changed meanwhile.
  Task<Result<std::optional<pb::RevisionToken>>> TryCut(CutSearch& search, TimePoint deadline);
  Task<Status> WaitForAdmission(pb::Request request, Duration lease, TimePoint deadline);
  // Returns a cut that a leader has announced since `search` first read its shard.
  static std::optional<pb::RevisionToken> FindPublishedCut(const std::vector<pb::Request>& requests,
                                                           const Replies& replies,
                                                           CutSearch& search);
  // Returns true if none of the intents has a decision.
  Task<Result<bool>> AreUndecided(const Replies& replies, CutSearch& search, TimePoint deadline);
  Task<Result<Replies>> RunCutRound(std::vector<pb::Request>& requests, pb::CutRequest::Round round,
                                    Duration lease, TimePoint deadline);

  Runtime& runtime_;
  const ShardingTuning tuning_;
  ShardMapCache& maps_;
  NamespaceReader& reader_;
  ReplacedVersionReader replaced_versions_{runtime_, reader_};
};

}  // namespace deed
