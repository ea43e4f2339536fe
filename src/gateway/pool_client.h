#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/invocation.h"
#include "service/node_service.h"

namespace deed {

// Calls to the node, with the rules that make a retried write execute once. It needs no HTTP, so
// the simulator runs it too. `timeout` bounds each call.
class PoolClient {
 public:
  // For the gateway's own work. Each Commit is a new operation.
  PoolClient(NodeService& service, std::chrono::milliseconds timeout)
      : service_(service), account_(service.account()), timeout_(timeout) {}

  // For the calls of one request. Its writes end when `caller` leaves, which may be null. They get
  // the principal of `trace`, which may be null too. `check_access`, unless it is empty,
  // runs directly before each commit and each abort.
  PoolClient(NodeService& service, std::shared_ptr<MemoryAccount> account,
             std::optional<Invocation> invocation, RetryTable& retries,
             std::chrono::milliseconds timeout, Caller* caller, RequestTrace* trace = nullptr,
             std::function<Status()> check_access = nullptr);

  Runtime& GetRuntime() const { return service_.runtime(); }
  // The nodes agree on this time, whatever their own clocks show (S83).
  uint64_t GetCorrectedTimeMs() const { return service_.clocks().GetCorrectedTimeMs(); }
  std::chrono::milliseconds GetReceiptRetention() const { return service_.GetReceiptRetention(); }
  bool HasInvocationId() const { return invocation_.has_value(); }
  // Returns true if the request has an invocation id that no other call has.
  bool HasUniqueInvocationId() const { return invocation_ && !invocation_->may_collide; }
  // Remembers the start of the call if the request is a retry that fails before its Commit.
  void RecordFailedRetry() const;
  // Returns a client for which each Commit is a new operation.
  PoolClient WithoutInvocation() const;
  // Returns a client whose Clones keep that attribute of their source, even if they set the others.
  PoolClient WithKeptAttribute(std::string key) const;

  Result<Upload> CreateEmptyUpload() const { return service_.CreatePartWriter(account_).Finish(); }
  // Waits for the transfers of `upload`.
  Task<Result<std::string>> GetManifestId(Upload upload) const;

  Task<Result<SharedPart>> Resolve(std::string namespace_name, std::string name) const;
  // Returns null if the part is proven absent.
  Task<Result<SharedPart>> FindPart(std::string namespace_name, std::string name) const;
  Task<Result<bool>> AreNamesAbsent(const std::vector<Mutation>& removes) const;
  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options) const;
  Task<Result<bool>> IsDeleted(std::string namespace_name) const;
  Task<Result<pb::Properties>> ReadProperties(std::string namespace_name) const;
  Task<Result<bool>> MayHaveNativeChange(std::string namespace_name, std::string revision,
                                         uint64_t time_ms) const;
  // Creates the gateway's own namespace `namespace_name` again if it is deleted.
  Task<Status> EndDeletion(std::string namespace_name) const;
  // Returns each bucket for which the namespace `get_namespace(bucket)` was ever written.
  Task<Result<std::vector<std::string>>> ListBuckets(
      std::string (*get_namespace)(const std::string& bucket)) const;
  // Returns the receipt horizon of derived ids (S14), or 0 if the lookup fails.
  Task<uint64_t> ReadReceiptHorizon(std::string namespace_name) const;

  // Returns an outcome that is kCommitted or kRefused; anything unproven is a transient error.
  // Every try of an invocation must pass equal mutations, and then they execute once. If its id may
  // collide, they must be the write of one object (see GetObjectMutation), or only Removes.
  Task<Result<Outcome>> Commit(std::vector<Mutation> mutations) const;

  // Returns the `answer` that the first try of the call has passed for `question`. Without a unique
  // invocation id, or after an error, it returns this try's.
  Task<bool> RecordFirstAnswer(std::string question, bool answer) const;

  // Refuses the operation unless it has an outcome, and returns its outcome as Commit does.
  Task<Result<Outcome>> Abort(OperationRequest request) const;

  // For a try that is refused without a transaction. Returns the outcome of an earlier try, or of a
  // resend of this one, if it has committed, and otherwise ensures that none will.
  Task<Result<std::optional<Outcome>>> AbortEarlierTries(std::string home_namespace) const;

 private:
  Task<Result<NamespacePage>> ListNamespaces(ListOptions options) const;
  Task<Result<Outcome>> CommitOnce(const Invocation& invocation,
                                   const std::vector<Mutation>& mutations) const;
  Task<Result<Outcome>> CommitWithUniqueId(const Invocation& invocation,
                                           std::vector<Mutation>& mutations) const;
  Task<Result<std::optional<OperationId>>> FindEarlierCommit(
      const Invocation& invocation, const std::vector<Mutation>& mutations) const;
  Task<Result<Outcome>> Submit(Transaction transaction) const;
  Task<Result<Outcome>> CommitForCaller(Transaction transaction) const;
  Task<Result<Outcome>> CommitWithoutId(std::vector<Mutation> mutations) const;
  Status CheckAccess() const { return check_access_ ? check_access_() : Status(); }
  static bool IsRetryableRefusal(const Outcome& outcome);
  static Status MakeRetryError();
  static Result<Outcome> RequireFinalOutcome(Result<Outcome> outcome);

  // These are in colliding_invocations.cc.
  struct CollidingTry;
  Task<Result<std::string>> FormatRequestDigests(std::vector<Mutation> mutations) const;
  Task<Result<Outcome>> CommitWithCollidingId(const Invocation& invocation,
                                              const std::vector<Mutation>& mutations) const;
  Task<Result<bool>> RequireUnusedId(const CollidingTry& request, Transaction& transaction) const;
  Task<Result<std::optional<Outcome>>> CommitWithSharedId(const CollidingTry& request) const;
  Task<Result<Outcome>> AnswerFirstTry(const CollidingTry& request) const;
  Task<Result<Outcome>> AnswerRetry(const CollidingTry& request) const;
  Task<Result<std::optional<Outcome>>> ExecuteRetry(const CollidingTry& request,
                                                    const std::vector<Mutation>& binding) const;
  static Task<Result<bool>> RequireNoLaterTry(const CollidingTry& request,
                                              std::vector<Mutation>& mutations);
  Task<Result<std::optional<Outcome>>> CommitWithSigningTime(const CollidingTry& request,
                                                             std::vector<Mutation> mutations) const;

  NodeService& service_;
  std::shared_ptr<MemoryAccount> account_;
  std::chrono::milliseconds timeout_;
  RetryTable* retries_ = nullptr;
  Caller* caller_ = nullptr;
  RequestTrace* trace_ = nullptr;
  std::function<Status()> check_access_;
  std::optional<Invocation> invocation_;
  std::string kept_attribute_key_;
};

}  // namespace deed
