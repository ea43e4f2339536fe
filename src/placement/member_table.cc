#include "placement/member_table.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "placement/shard_hash.h"

namespace deed {
namespace {

constexpr size_t kMaxMemberCount = 16'384;
// The successors after the first are from any zone, so that some survive the loss of a zone.
constexpr size_t kMaxSuccessorCount = 8;
// One node binds about this many shards in one round trip. A larger log gets several successors.
constexpr size_t kShardsPerSuccessor = 128;

}  // namespace

MemberTable::MemberTable(const NodeIdentity& identity) : own_id_(identity.process_id) {
  pb::MemberRecord& record = records_[own_id_];
  record.set_process_id(own_id_);
  record.set_version(2);  // Odd versions are those of MarkDown.
  record.set_address(identity.peer_address);
  record.set_zone(identity.zone);
}

void MemberTable::Publish(pb::MemberRecord record) {
  pb::MemberRecord& own = records_.at(own_id_);
  record.set_process_id(own_id_);
  record.set_version(own.version() + 2);
  record.set_address(own.address());
  record.set_zone(own.zone());
  *record.mutable_previous_addresses() = own.previous_addresses();
  own = std::move(record);
}

void MemberTable::SetPreviousAddresses(const std::vector<std::string>& addresses) {
  if (pb::MemberRecord& own = records_.at(own_id_);
      !std::ranges::equal(own.previous_addresses(), addresses)) {
    own.mutable_previous_addresses()->Assign(addresses.begin(), addresses.end());
    Publish(own);
  }
}

bool MemberTable::Merge(const pb::MemberRecord& record, TimePoint now) {
  const uint64_t id = record.process_id();
  const pb::MemberRecord* known = Find(id);
  if (known == nullptr ? record.is_down() || records_.size() >= kMaxMemberCount
                       : record.version() <= known->version()) {
    return false;
  }
  if (id == own_id_) {
    records_.at(id).set_version(record.version() + 1);
    return true;
  }
  records_[id] = record;
  if (record.is_down()) {
    down_times_.try_emplace(id, now);
  } else {
    down_times_.erase(id);
  }
  return true;
}

void MemberTable::MarkDown(uint64_t process_id, TimePoint now) {
  if (const pb::MemberRecord* known = Find(process_id); known != nullptr && !known->is_down()) {
    pb::MemberRecord record = *known;
    record.set_is_down(true);
    record.set_version(record.version() + 1);
    Merge(record, now);
  }
}

void MemberTable::ExpireDownMembers(TimePoint time) {
  std::erase_if(down_times_, [&](const auto& entry) {
    return entry.second < time && records_.erase(entry.first) > 0;
  });
}

pb::Request::Gossip MemberTable::CreateDigest() const {
  pb::Request::Gossip digest;
  *digest.mutable_sender() = own_record();
  for (const auto& [id, record] : records_) {
    digest.add_process_ids(id);
    digest.add_versions(record.version());
  }
  return digest;
}

// Both lists are sorted by process id.
void MemberTable::CopyNewerRecords(const pb::Request::Gossip& digest, pb::Reply& reply) const {
  const int size = std::min(digest.process_ids_size(), digest.versions_size());
  int index = 0;
  for (const auto& [id, record] : records_) {
    while (index < size && digest.process_ids(index) < id) {
      ++index;
    }
    if (index < size && digest.process_ids(index) == id ? digest.versions(index) < record.version()
                                                        : !record.is_down()) {
      *reply.add_members() = record;
    }
  }
}

std::vector<std::string> MemberTable::RankSuccessors(const std::string& address,
                                                     const ShardId& shard) const {
  const pb::MemberRecord* leader = nullptr;
  std::vector<std::tuple<bool, uint64_t, const pb::MemberRecord*>> ranks;
  for (const auto& [id, record] : records_) {
    if (record.address() == address) {
      leader = &record;
    } else if (!record.is_down() && !record.is_draining()) {
      ranks.emplace_back(record.load() > 2 * record.capacity(), HashText(address, id), &record);
    }
  }
  std::ranges::sort(ranks);
  // If the whole zone has failed, a first choice in it would cost each caller another ping timeout.
  const auto other_zone = std::ranges::find_if(ranks, [&](const auto& rank) {
    return leader != nullptr && !std::get<0>(rank) && std::get<2>(rank)->zone() != leader->zone();
  });
  if (other_zone != ranks.end()) {
    std::rotate(ranks.begin(), other_zone, other_zone + 1);
  }
  std::vector<std::string> addresses;
  for (size_t index = 0; index < std::min(ranks.size(), kMaxSuccessorCount); ++index) {
    addresses.push_back(std::get<2>(ranks[index])->address());
  }
  if (leader != nullptr && !addresses.empty()) {
    const size_t count =
        std::min(addresses.size(), 1 + leader->shard_count() / kShardsPerSuccessor);
    std::swap(addresses.front(), addresses[HashShard(shard) % count]);
  }
  return addresses;
}

// If a third server has reused the address, its callers lose one probe.
std::string MemberTable::GetCurrentAddress(const std::string& address) const {
  for (const auto& [id, record] : records_) {
    if (!record.is_down() && !record.is_draining() &&
        std::ranges::count(record.previous_addresses(), address) > 0 &&
        address != own_record().address()) {
      return record.address();
    }
  }
  return address;
}

std::vector<const pb::MemberRecord*> MemberTable::ListLivePeers() const {
  std::vector<const pb::MemberRecord*> peers;
  for (const auto& [id, record] : records_) {
    if (id != own_id_ && !record.is_down()) {
      peers.push_back(&record);
    }
  }
  std::ranges::rotate(peers,
                      std::ranges::lower_bound(peers, own_id_, {}, &pb::MemberRecord::process_id));
  return peers;
}

double MemberTable::GetTotalLoad() const {
  double load = 0;
  for (const auto& [id, record] : records_) {
    load += record.is_down() ? 0 : record.load();
  }
  return load;
}

const pb::MemberRecord* MemberTable::Find(uint64_t process_id) const {
  const auto entry = records_.find(process_id);
  return entry == records_.end() ? nullptr : &entry->second;
}

}  // namespace deed
