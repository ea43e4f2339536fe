// The claims of an operation id (S48). A claim is an abort with the digest of the operation, in a
// shard that is not its home shard. See journal/claim-lease.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "routing/claims/fence_cache.h"
#include "routing/reads/sharded_reader.h"
#include "routing/writes/operation_sender.h"

namespace deed {

// The claims of one id, across the tries of one call.
class IdClaims {
 public:
  struct Dependencies {
    Runtime& runtime;
    const ShardMapCache& maps;
    OperationSender& sender;
    ShardedReader& reader;
    FenceCache* fences = nullptr;  // Without it, a retry repeats the whole fence.
  };

  // The reply of a shard in which the id is aborted, is used otherwise, or is below the horizon.
  struct Denial {
    std::string namespace_name;
    pb::Reply reply;
  };

  // `home` and `operation` must outlive this object.
  IdClaims(const Dependencies& dependencies, const std::string& home,
           const pb::Operation& operation, std::set<std::string> namespace_names)
      : runtime_(dependencies.runtime),
        maps_(dependencies.maps),
        sender_(dependencies.sender),
        reader_(dependencies.reader),
        fences_(dependencies.fences),
        home_(home),
        operation_(operation),
        namespace_names_(std::move(namespace_names)) {}

  // Returns true if the operation may be sent to its home shard by the current maps.
  bool AreComplete() const;

  // Returns nullopt if AreComplete has become true. Fails with kUnavailable if a map has changed.
  Task<Result<std::optional<Denial>>> Acquire(TimePoint deadline);

  // S110, for an operation whose home shard is that of its id. That shard's NO_RECEIPT asks for a
  // fence, which the next Acquire logs.
  void RequireHomeFence() { stages_[GetKey(home_)] = Stage::kNeedsFence; }
  bool IsHomeFenced() const { return GetStage(home_) == Stage::kFenced; }

  // The operation must not be executed, but an earlier try may have an outcome. Returns an OK or
  // BELOW_HORIZON reply.
  Task<Result<pb::Reply>> AnswerDeniedOperation(Denial denial, TimePoint deadline);

  // `reply` is from the home shard. NO_RECEIPT calls RequireHomeFence. Only a rejected use of the
  // id logs the operation's own claim there (S110), and that stops both uses. Such a reply is
  // changed to report the reuse.
  void ObserveHomeReply(pb::Reply& reply);

  // The namespaces that were never written when they answered a claim or the operation.
  const std::set<std::string>& unwritten_names() const { return unwritten_names_; }

 private:
  using Key = std::pair<std::string, uint32_t>;  // A namespace, and the generation of the id there.
  enum class Stage { kUnclaimed, kNeedsFence, kFenced, kGranted };

  Stage GetStage(const std::string& namespace_name) const;
  Key GetKey(const std::string& namespace_name) const;
  bool IsHomeShard(const std::string& namespace_name, uint32_t shard_number) const;
  uint32_t GetClaimShard(const std::string& namespace_name) const;
  bool IsComplete(const std::string& namespace_name) const;
  Task<Status> AcquireInNamespace(const std::string& namespace_name, TimePoint deadline);
  Task<Status> SendClaim(const std::string& namespace_name, TimePoint deadline);
  Task<Status> SendFence(const std::string& namespace_name, TimePoint deadline);
  Task<Result<pb::Reply>> FindOwnReceipt(const Denial& denial, TimePoint deadline);
  pb::Request CreateClaim(const std::string& namespace_name, uint32_t shard_number) const;
  bool CheckGranted(const std::string& namespace_name, pb::Reply reply);
  void RecordIfUnwritten(const std::string& namespace_name, const pb::Reply& reply);

  Runtime& runtime_;
  const ShardMapCache& maps_;
  OperationSender& sender_;
  ShardedReader& reader_;
  FenceCache* fences_;
  const std::string& home_;
  const pb::Operation& operation_;
  const std::set<std::string> namespace_names_;
  // A lost claim does not keep its id in its generation, so each generation has its own stage.
  std::map<Key, Stage> stages_;
  std::optional<Denial> denial_;
  std::set<std::string> unwritten_names_;
};

// Claims the key of a restore that reads or writes `namespace_name`. Fails with kOperationIdReused
// if `id` is aborted or is that of an operation.
Task<Status> ClaimRestoreKey(IdClaims::Dependencies dependencies, std::string namespace_name,
                             OperationId id, TimePoint deadline);

// `reply` answers a wait or an abort in `namespace_name`. Returns the namespace that has the
// outcome, if that is another one. Fails with kInvalidArgument if the id has no outcome, or if its
// claim lacks the home.
Result<std::optional<std::string>> FindOtherHome(const ShardMapCache& maps,
                                                 const std::string& namespace_name,
                                                 const pb::Reply& reply);

}  // namespace deed
