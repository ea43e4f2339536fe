#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "format/peer.pb.h"
#include "pool/node_identity.h"
#include "pool/shard_id.h"
#include "runtime/runtime.h"

namespace deed {

// This server's view of the servers of its pool, itself included. It performs no I/O. Views may
// differ and be outdated, which costs only time.
class MemberTable {
 public:
  using RecordMap = std::map<uint64_t, pb::MemberRecord>;  // By process id.

  explicit MemberTable(const NodeIdentity& identity);

  // Replaces the node's own record, except for its identity and version.
  void Publish(pb::MemberRecord record);
  void SetPreviousAddresses(const std::vector<std::string>& addresses);
  // Returns true if `record` is news.
  bool Merge(const pb::MemberRecord& record, TimePoint now);
  // The member refutes this with a higher version, if it is alive.
  void MarkDown(uint64_t process_id, TimePoint now);
  // Forgets the members that have been down since before `time`.
  void ExpireDownMembers(TimePoint time);

  pb::Request::Gossip CreateDigest() const;
  void CopyNewerRecords(const pb::Request::Gossip& digest, pb::Reply& reply) const;

  // Returns the members that should replace the leader at `address` for `shard`, best first. Nodes
  // with the same view agree on them, so one node decides about a log and loads it.
  std::vector<std::string> RankSuccessors(const std::string& address, const ShardId& shard) const;

  // Returns the address of the live process that has replaced the server at `address`, or
  // `address`.
  std::string GetCurrentAddress(const std::string& address) const;

  // Returns the other members that are not down, starting after this one in the order of their ids.
  std::vector<const pb::MemberRecord*> ListLivePeers() const;

  // Returns the sum of the loads of the members that are not down.
  double GetTotalLoad() const;

  const pb::MemberRecord* Find(uint64_t process_id) const;
  const pb::MemberRecord& own_record() const { return records_.at(own_id_); }
  const RecordMap& records() const { return records_; }

 private:
  const uint64_t own_id_;
  RecordMap records_;
  std::map<uint64_t, TimePoint> down_times_;
};

}  // namespace deed
