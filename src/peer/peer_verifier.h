#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "attempt/pool_access.h"
#include "format/peer.pb.h"
#include "pool/node_identity.h"
#include "runtime/coalescer.h"

namespace deed {

// Finds the evidence that another process uses this pool and not a copy of it (S25).
//
// A copy has the same pool id and secret, and lists the processes that ran when it was taken. But a
// process on the copy is in no object of the original, so both sides of a call check the other.
class PeerVerifier {
 public:
  PeerVerifier(PoolAccess& pool, const NodeIdentity& identity, uint32_t member_shard_count)
      : pool_(pool), identity_(identity), member_shard_count_(member_shard_count) {}

  pb::Process DescribeCaller() const;
  pb::Process DescribeCallee() const;

  // Checks `callee`, and stores what it needs to check this process.
  Task<Status> VerifyCallee(pb::Process callee, TimePoint deadline);

  // Fails with kUnavailable if `process` has an earlier format version. The upgrade has fenced such
  // a process, although `members/` lists it until its log is retired (S105).
  Status CheckVersion(const pb::Process& process) const;

  bool IsVerified(const pb::Process& process) const { return process_ids_.contains(process.id()); }
  void AddVerified(uint64_t process_id) { process_ids_.insert(process_id); }

  // Fails with kUnavailable if the pool holds no evidence of `process`, or CheckVersion fails.
  Task<Status> VerifyProcess(pb::Process process, TimePoint deadline);

 private:
  Task<Status> ReadMemberShard(uint32_t shard_index);
  Task<Status> ReadIntroduction(uint64_t process_id, TimePoint deadline);
  Task<> DeleteIntroduction(std::string key);

  PoolAccess& pool_;
  const NodeIdentity& identity_;
  const uint32_t member_shard_count_;
  std::set<uint64_t> process_ids_;
  std::map<uint32_t, Coalescer> shard_readers_;
  TaskScope deletions_{pool_.runtime};
};

}  // namespace deed
