#include "routing/outcomes/outcome_fanout.h"

#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

// The answer of all shards is that of the highest rank.
enum class Rank {
  kAborted,  // Every shard logs the refusal of an abort, so one proves nothing.
  kNoReceipt,
  kBelowHorizon,
  kLiveParts,  // Proves the commit, but another shard may still have the whole outcome (S33).
  kError,
  kWrongShard,
  kExecuted,  // Only the home can have such a receipt, or the shard of a claim (S48).
};

Rank GetRank(const Result<pb::Reply>& reply) {
  if (!reply.ok()) {
    return Rank::kError;
  }
  switch (reply->code()) {
    case pb::Reply::OK:
      if (!reply->receipt().has_slot() && !reply->receipt().bound_names().empty()) {
        return Rank::kLiveParts;
      }
      return reply->receipt().refusal() == pb::Receipt::ABORTED && !reply->receipt().has_claim()
                 ? Rank::kAborted
                 : Rank::kExecuted;
    case pb::Reply::BELOW_HORIZON:
      return Rank::kBelowHorizon;
    case pb::Reply::WRONG_SHARD:
      return Rank::kWrongShard;
    default:
      return Rank::kNoReceipt;
  }
}

// The replies so far.
struct Tally {
  // The first shard wins a tie, so that an aborted operation always has the same evidence.
  Task<> Add(Task<Result<pb::Reply>> query, bool is_first_shard) {
    Result<pb::Reply> reply = co_await query;
    if (!best || GetRank(reply) > GetRank(*best) ||
        (is_first_shard && GetRank(reply) == GetRank(*best))) {
      best = std::move(reply);
    }
    if (--pending_count == 0 || GetRank(*best) >= Rank::kWrongShard) {
      result.Set(*best);
    }
  }

  size_t pending_count = 0;
  std::optional<Result<pb::Reply>> best = {};
  Future<Result<pb::Reply>> result = {};
};

}  // namespace

Task<Result<pb::Reply>> AskPossibleHomes(Runtime& runtime, const ShardMapCache& maps,
                                         std::string namespace_name, std::string operation_id,
                                         HomeQuery query, TimePoint deadline) {
  Backoff backoff(runtime, 1ms, 200ms);
  do {
    const pb::ShardMap& map = maps.Get(namespace_name);
    const uint32_t generation = GetGenerationOfId(map, operation_id);
    const auto numbers = GetShardNumbers(map, generation);
    Tally tally{numbers.size()};
    TaskScope queries(runtime);
    for (const uint32_t number : numbers) {
      queries.Spawn(tally.Add(query(GetShardName(namespace_name, number), generation),
                              number == numbers.front()));
    }
    Result<pb::Reply> reply = co_await tally.result.Take();
    if (GetRank(reply) != Rank::kWrongShard) {
      co_return reply;
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while the shards of namespace {} change",
                      QuoteText(namespace_name));
}

}  // namespace deed
