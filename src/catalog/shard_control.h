#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/key_reservations.h"
#include "catalog/lock_table.h"
#include "catalog/namespace_state.h"
#include "format/peer.pb.h"

namespace deed {

// The decoded internal parts of one shard, and the rules that follow from them.
class ShardControl {
 public:
  ShardControl(std::string_view shard_name, const NamespaceState& state);

  // Follows a change to the state. Returns true if it changed a control part.
  bool Apply(const Change& change);

  // Returns true if the shard is the whole namespace, is the home of all its operations, and has no
  // lock. Then none of the checks below can fail.
  bool IsPlain() const {
    return number_ == 0 && map_.generations().empty() && locks_.locks().empty();
  }

  // The leader of the first shard of the current generation acts for the namespace.
  bool IsFirstShard() const;
  bool IsInGeneration(uint32_t generation) const;
  // Returns true if the shard has all parts of its namespace.
  bool IsSoleShard() const;
  bool OwnsScope(const pb::Scope& scope) const;
  // S45. `request` is an operation, an abort or the lookup of an outcome.
  bool IsHomeOf(const pb::Request& request) const;
  // Returns true if a split or a join has read the shard's receipts and is not resolved (S45).
  bool IsResharding() const;
  // The same for the shard's catalog runs, which a transfer reads too (S115).
  bool AreRunsLocked() const;

  // Returns the reply to a read that `state` cannot answer by itself, or to a CutRequest.
  std::optional<pb::Reply> InterceptRead(const pb::Request& request,
                                         const NamespaceState& state) const;
  pb::Reply MakeWrongShardReply() const;

  // S47. Returns the try that has committed the operation of `receipt`, while it has its decision.
  std::optional<uint64_t> FindDecidedTry(const pb::Receipt& receipt) const;
  // S42. Marks the intents whose decisions the sender of `request` has read.
  void RecordDecisions(const pb::Request& request);

  // Returns the greatest version index that an intent has reserved.
  uint64_t reserved_index() const { return reserved_index_; }
  uint32_t number() const { return number_; }
  // The map as of the last split or join that this shard took part in. The root takes part in all.
  const pb::ShardMap& map() const { return map_; }
  const std::map<uint64_t, pb::Decision>& decisions() const { return decisions_; }
  // Null if the namespace has never had any. Outdated unless the shard is in the current
  // generation.
  const std::shared_ptr<const pb::Properties>& shared_properties() const { return properties_; }
  const pb::Properties& properties() const {
    return properties_ == nullptr ? pb::Properties::default_instance() : *properties_;
  }
  const std::string& shard_key_delimiter() const { return properties().shard_key_delimiter(); }
  KeyReservations& key_reservations() { return key_reservations_; }
  LockTable& locks() { return locks_; }
  const LockTable& locks() const { return locks_; }

 private:
  void AddControlPart(const SerializedPart& part);
  bool OwnsName(std::string_view name) const;
  void ListIntents(pb::Reply& reply) const;

  const std::string namespace_name_;
  const uint32_t number_;
  pb::ShardMap map_;
  std::shared_ptr<const pb::Properties> properties_;
  LockTable locks_;
  KeyReservations key_reservations_;
  std::map<uint64_t, pb::Decision> decisions_;  // By try id.
  uint64_t reserved_index_ = 0;
};

}  // namespace deed
