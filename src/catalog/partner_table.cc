#include "catalog/partner_table.h"

#include <algorithm>
#include <tuple>

#include "base/bytes.h"
#include "format/shard_name.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kMaxPartnersPerTransaction = 64;
constexpr size_t kMaxEntryCount = 1024;  // About 45 KiB in a snapshot.

bool IsTransactionChange(const Change& change) {
  return change.header.last_index() > 0 && !change.header.is_purge();
}

}  // namespace

uint64_t ComputePartnerId(std::string_view shard_name) {
  return ParseBigEndian(ViewBytes(ComputeSha256(shard_name)).substr(0, sizeof(uint64_t))) | 1;
}

std::vector<uint64_t> ListPartnerIds(std::string_view shard_name,
                                     const std::set<std::string>& changed_shards) {
  std::vector<std::string_view> names;
  for (const std::string& name : changed_shards) {
    if (GetNamespaceOfShard(name) == GetNamespaceOfShard(shard_name)) {
      continue;
    }
    if (names.size() == kMaxPartnersPerTransaction) {
      return {kAnyPartner};
    }
    names.push_back(name);
  }
  std::vector<uint64_t> ids(names.size());
  std::ranges::transform(names, ids.begin(), ComputePartnerId);
  return ids;
}

bool HasEarlierTransaction(const pb::PartnerLink& a, const pb::PartnerLink& b) {
  return std::tuple(a.time_ms(), std::string_view(a.operation_id())) <
         std::tuple(b.time_ms(), std::string_view(b.operation_id()));
}

void PartnerTable::AddNextLinks(std::span<const uint64_t> partner_ids,
                                const std::string& operation_id, pb::Change& header) const {
  std::set<uint64_t> ids;
  for (const uint64_t id : partner_ids) {
    ids.insert(entries_.size() < kMaxEntryCount || entries_.contains(id) ? id : kAnyPartner);
  }
  for (const uint64_t id : ids) {
    const Entry* entry = Find(id);
    pb::PartnerLink& link = *header.add_partner_links();
    link.set_partner_id(id);
    link.set_first_number(entry == nullptr ? 1 : entry->link.last_number() + 1);
    link.set_last_number(link.first_number());
    link.set_time_ms(header.try_id() != 0 ? header.transaction_time_ms() : header.time_ms());
    link.set_operation_id(operation_id);
  }
}

void PartnerTable::Merge(const pb::PartnerLink& link) {
  Entry& entry = entries_.try_emplace(link.partner_id(), Entry{link}).first->second;
  pb::PartnerLink& merged = entry.link;
  entry.has_gap = entry.has_gap || link.first_number() > merged.last_number() + 1;
  merged.set_first_number(std::min(merged.first_number(), link.first_number()));
  merged.set_last_number(std::max(merged.last_number(), link.last_number()));
  if (HasEarlierTransaction(merged, link)) {
    merged.set_time_ms(link.time_ms());
    merged.set_operation_id(link.operation_id());
  }
}

const PartnerTable::Entry* PartnerTable::Find(uint64_t partner_id) const {
  const auto entry = entries_.find(partner_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::vector<pb::PartnerLink> PartnerTable::GetLinks() const {
  std::vector<pb::PartnerLink> links;
  links.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    links.push_back(entry.link);
  }
  return links;
}

void LinkPartners(std::vector<Change>& changes, const std::string& operation_id,
                  absl::FunctionRef<const PartnerTable&(const std::string&)> get_table) {
  // The changes of one shard are adjacent.
  if (changes.front().header.namespace_name() == changes.back().header.namespace_name()) {
    return;
  }
  std::set<std::string> names;
  std::vector<pb::Change*> first_headers;
  for (Change& change : changes) {
    if (IsTransactionChange(change) && names.insert(change.header.namespace_name()).second) {
      first_headers.push_back(&change.header);
    }
  }
  for (pb::Change* header : first_headers) {
    get_table(header->namespace_name())
        .AddNextLinks(ListPartnerIds(header->namespace_name(), names), operation_id, *header);
  }
}

}  // namespace deed
