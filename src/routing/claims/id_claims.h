// The claims of an operation id (S48).
//
// An operation has its receipt in its home, but a wait or an abort may name any namespace that it
// mutates. So before it is sent, it logs a claim in each of the others: an abort with its digest
// and the name of its home. A claim and a real abort exclude each other, since a shard keeps one
// receipt for each id. As in the home, the operation's first name selects that shard.
//
// An operation with one namespace needs no claim. See journal/home-claims.md for the rejected
// claim in the home, which detected every reuse of an id at the cost of a second write.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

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
  };

  // `home` and `operation` must outlive this object. `namespace_names` may include `home`.
  IdClaims(const Dependencies& dependencies, const std::string& home,
           const pb::Operation& operation, std::set<std::string> namespace_names)
      : runtime_(dependencies.runtime),
        maps_(dependencies.maps),
        sender_(dependencies.sender),
        reader_(dependencies.reader),
        home_(home),
        operation_(operation),
        unclaimed_names_(std::move(namespace_names)) {
    unclaimed_names_.erase(home);
  }

  // Returns true if the operation may be sent to its home shard.
  bool AreComplete() const { return unclaimed_names_.empty(); }

  // Returns nullopt if AreComplete has become true, or else a denial: the reply of a shard in which
  // the id is aborted, is used otherwise, or is below the horizon. Fails with kUnavailable if a map
  // has changed.
  Task<Result<std::optional<pb::Reply>>> Acquire(TimePoint deadline);

  // The operation must not be executed, but an earlier try may have an outcome. Returns an OK or
  // BELOW_HORIZON reply.
  Task<Result<pb::Reply>> AnswerDeniedOperation(pb::Reply denial, TimePoint deadline);

  // `reply` is from the home shard. If it has the operation's own claim, it is changed to report a
  // reuse (S140).
  void ObserveHomeReply(pb::Reply& reply);

  // The namespaces that were never written when they answered a claim or the operation.
  const std::set<std::string>& unwritten_names() const { return unwritten_names_; }

 private:
  Task<Status> SendClaim(std::string namespace_name, TimePoint deadline);
  pb::Request CreateClaim(const std::string& namespace_name) const;
  void RecordIfUnwritten(const std::string& namespace_name, const pb::Reply& reply);

  Runtime& runtime_;
  const ShardMapCache& maps_;
  OperationSender& sender_;
  ShardedReader& reader_;
  const std::string& home_;
  const pb::Operation& operation_;
  // A claim is a receipt, so it keeps its id in its generation through splits and joins (S45).
  std::set<std::string> unclaimed_names_;
  std::optional<pb::Reply> denial_;
  std::set<std::string> unwritten_names_;
};

// Claims the key of a restore that reads or writes `namespace_name`, under the empty first name.
// Fails with kOperationIdReused if that shard has an abort or an operation with `id`.
Task<Status> ClaimRestoreKey(IdClaims::Dependencies dependencies, std::string namespace_name,
                             OperationId id, TimePoint deadline);

// `reply` answers a wait or an abort in `namespace_name`. Returns the namespace that has the
// outcome, if that is another one. Fails with kInvalidArgument if the id has no outcome, or if its
// claim lacks the home.
Result<std::optional<std::string>> FindOtherHome(const ShardMapCache& maps,
                                                 const std::string& namespace_name,
                                                 const pb::Reply& reply);

}  // namespace deed
