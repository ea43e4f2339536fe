// What a shard remembers of its transactions with other namespaces, so that a repair can find them
// after the collector has deleted their records (S74).
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/change.h"

namespace deed {

// Stands for all partners beyond the limits of a transaction or a table.
inline constexpr uint64_t kAnyPartner = 0;

uint64_t ComputePartnerId(std::string_view shard_name);

// Returns the ids of those of `changed_shards` that belong to another namespace than `shard_name`.
std::vector<uint64_t> ListPartnerIds(std::string_view shard_name,
                                     const std::set<std::string>& changed_shards);

// Returns true if the newest transaction of `a` precedes that of `b`.
bool HasEarlierTransaction(const pb::PartnerLink& a, const pb::PartnerLink& b);

class PartnerTable {
 public:
  struct Entry {
    pb::PartnerLink link;
    bool has_gap = false;  // A number was skipped, so a change is lost. It is not stored.
  };

  // Adds the links of the shard's next transaction to `header`, which has its time.
  void AddNextLinks(std::span<const uint64_t> partner_ids, const std::string& operation_id,
                    pb::Change& header) const;

  // Links must arrive in the order of their numbers, and may repeat.
  void Merge(const pb::PartnerLink& link);

  // Returns null for an unknown partner.
  const Entry* Find(uint64_t partner_id) const;

  std::vector<pb::PartnerLink> GetLinks() const;
  bool empty() const { return entries_.empty(); }

 private:
  std::map<uint64_t, Entry> entries_;
};

// Links the shards that the one record of `changes` changes. `get_table` takes a shard's name.
void LinkPartners(std::vector<Change>& changes, const std::string& operation_id,
                  absl::FunctionRef<const PartnerTable&(const std::string&)> get_table);

}  // namespace deed
