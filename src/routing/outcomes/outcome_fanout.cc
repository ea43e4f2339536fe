#include "routing/outcomes/outcome_fanout.h"

#include <optional>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/name_hash.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

// The answer of all shards is that of the highest rank.
enum class Rank {
  kAborted,         // Every shard logs the refusal of an abort, so one proves nothing.
  kOtherOperation,  // Outside the shard of the first name, which may still execute the operation.
  kNoReceipt,
  kBelowHorizon,
  kLiveParts,  // Proves the commit, but another shard may still have the whole outcome (S33).
  kOtherOperationInHomeShard,
  kClaim,  // It may be that of a rejected use of the id, which another shard has executed.
  kError,
  kWrongShard,
  kSelectedOperation,
};

// The replies so far.
class Tally {
 public:
  Tally(const pb::ShardMap& map, uint32_t generation, const std::optional<std::string>& first_name)
      : first_name_(first_name),
        home_shard_(first_name ? std::optional(GetShardOfName(map, generation, *first_name))
                               : std::nullopt),
        first_shard_(GetShardNumbers(map, generation).front()),
        pending_count_(GetShardNumbers(map, generation).size()) {}

  Task<> Add(Task<Result<pb::Reply>> query, uint32_t shard_number) {
    Result<pb::Reply> reply = co_await query;
    const Rank rank = reply.ok() ? RankReply(*reply, shard_number) : Rank::kError;
    // The first shard wins a tie, so that an aborted operation always has the same evidence.
    if (!best_reply_ || rank > best_rank_ || (shard_number == first_shard_ && rank == best_rank_)) {
      best_reply_ = std::move(reply);
      best_rank_ = rank;
    }
    if (--pending_count_ == 0 || best_rank_ >= Rank::kWrongShard) {
      result_.Set(*best_reply_);
    }
  }

  Future<Result<pb::Reply>>& result() { return result_; }
  // An abort that followed one of these claims would not stop the operation of the other.
  bool HasAmbiguousClaims() const {
    return best_rank_ == Rank::kClaim && claimed_homes_.size() > 1;
  }

 private:
  Rank RankReply(pb::Reply& reply, uint32_t shard_number) {
    switch (reply.code()) {
      case pb::Reply::OK:
        return RankReceipt(*reply.mutable_receipt(), shard_number);
      case pb::Reply::BELOW_HORIZON:
        return Rank::kBelowHorizon;
      case pb::Reply::WRONG_SHARD:
        return Rank::kWrongShard;
      default:
        return Rank::kNoReceipt;
    }
  }

  Rank RankReceipt(pb::Receipt& receipt, uint32_t shard_number) {
    if (!receipt.has_slot() && !receipt.bound_names().empty()) {
      return Rank::kLiveParts;
    }
    if (receipt.refusal() == pb::Receipt::ABORTED && !receipt.has_claim()) {
      return Rank::kAborted;
    }
    // Before format 6, a claim had no first name, and the id selected its shard.
    if (receipt.has_claim() && (!first_name_ || !receipt.has_first_name_hash())) {
      claimed_homes_.insert(receipt.claim().home_namespace());
      return Rank::kClaim;
    }
    if (first_name_ && shard_number != home_shard_) {
      receipt.set_first_name_hash(~HashName(*first_name_));  // An older receipt has no hash.
      return Rank::kOtherOperation;
    }
    return MatchesFirstName(receipt, first_name_) ? Rank::kSelectedOperation
                                                  : Rank::kOtherOperationInHomeShard;
  }

  const std::optional<std::string>& first_name_;
  const std::optional<uint32_t> home_shard_;
  const uint32_t first_shard_;
  size_t pending_count_;
  std::optional<Result<pb::Reply>> best_reply_;
  Rank best_rank_ = Rank::kAborted;
  std::set<std::string> claimed_homes_;
  Future<Result<pb::Reply>> result_;
};

}  // namespace

bool MatchesFirstName(const pb::Receipt& receipt, const std::optional<std::string>& first_name) {
  return !first_name || !receipt.has_first_name_hash() ||
         receipt.first_name_hash() == HashName(*first_name);
}

Task<Result<pb::Reply>> AskPossibleHomes(Runtime& runtime, const ShardMapCache& maps,
                                         std::string namespace_name, OperationSelector selector,
                                         HomeQuery query, TimePoint deadline) {
  Backoff backoff(runtime, 1ms, 200ms);
  do {
    const pb::ShardMap& map = maps.Get(namespace_name);
    const uint32_t generation = GetGenerationOfId(map, selector.id_bytes);
    Tally tally(map, generation, selector.first_name);
    TaskScope queries(runtime);
    for (const uint32_t number : GetShardNumbers(map, generation)) {
      queries.Spawn(tally.Add(query(GetShardName(namespace_name, number), generation), number));
    }
    Result<pb::Reply> reply = co_await tally.result().Take();
    if (tally.HasAmbiguousClaims()) {
      co_return MakeError(StatusCode::kOperationIdReused,
                          "operations with different homes use the id {}; state first_name",
                          OperationId{CopyBytes<16>(selector.id_bytes)}.ToString());
    }
    if (!reply.ok() || reply->code() != pb::Reply::WRONG_SHARD) {
      co_return reply;
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while the shards of namespace {} change",
                      QuoteText(namespace_name));
}

}  // namespace deed
