#include "repair/shared_transactions.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// A transaction that ended this long before the first lost record is whole, although the collector
// may have deleted the records that show it. Clocks may differ by this much (S33).
constexpr uint64_t kMaxClockErrorMs = 15 * 60'000;
constexpr int kMaxListedNameCount = 16;

bool IsTransactionPart(std::string_view name) {
  return name.starts_with(kIntentPrefix) || name.starts_with(kDecisionPrefix);
}

bool IsReadOnly(const pb::Intent& intent) {
  return intent.version_count() == 0 && intent.removed().ByteSizeLong() == 0;
}

std::string DescribeShare(std::string_view damaged_namespace,
                          const std::optional<pb::Intent>& intent) {
  std::string text =
      fmt::format("a part of a transaction with namespace {}", QuoteText(damaged_namespace));
  if (!intent) {
    return text;
  }
  if (OperationId id; intent->operation_id().size() == id.bytes.size()) {
    std::ranges::copy(intent->operation_id(), id.bytes.begin());
    text += ", operation " + id.ToString();
  }
  for (const std::string& name : intent->scope().names() | std::views::take(kMaxListedNameCount)) {
    text += ", name " + QuoteText(name);
  }
  if (intent->scope().names_size() > kMaxListedNameCount) {
    text += fmt::format(", {} more names", intent->scope().names_size() - kMaxListedNameCount);
  }
  for (const std::string& prefix : intent->scope().prefixes()) {
    text += ", prefix " + QuoteText(prefix);
  }
  return text;
}

}  // namespace

bool SharedTransactions::DamagedShard::MayHaveLost(uint64_t time_ms) const {
  return exact_time_ms < kMaxClockErrorMs || time_ms >= exact_time_ms - kMaxClockErrorMs;
}

void SharedTransactions::AddSalvage(const Salvage& salvage) {
  const std::string& shard = salvage.replica.id().namespace_name();
  if (!salvage.losses.empty()) {
    damaged_shards_[shard] = {salvage.losses.front().object_key, salvage.exact_time_ms,
                              salvage.has_incomplete_delta, salvage.isolated_loss};
  }
  partners_[shard] = salvage.replica.state().partners();
  for (const auto& [name, part] : salvage.replica.state().parts()) {
    if (!IsInternalName(part->name())) {
      break;  // The internal parts sort first.
    }
    AddPendingPart(shard, *part);
  }
}

void SharedTransactions::AddPartners(const std::string& shard, const PartnerTable& partners) {
  partners_.try_emplace(shard, partners);
}

void SharedTransactions::AddResolution(uint64_t try_id, const std::string& shard,
                                       const PartnerTable& partners) {
  Try& transaction = tries_[try_id];
  transaction.is_committed = true;
  transaction.shares[shard].is_pending = false;
  transaction.shares[shard].is_resolved = true;
  partners_[shard] = partners;
}

void SharedTransactions::RemovePendingIntent(uint64_t try_id, const std::string& shard) {
  tries_[try_id].shares[shard].is_pending = false;
}

void SharedTransactions::AddPendingPart(const std::string& shard, const SerializedPart& part) {
  if (Try* transaction = IsTransactionPart(part.name()) ? AddPart(shard, part.Decode()) : nullptr) {
    transaction->time_ms = UINT64_MAX;
    (part.name().starts_with(kIntentPrefix) ? transaction->shares[shard].is_pending
                                            : transaction->is_decision_pending) = true;
  }
}

void SharedTransactions::AddSegment(const pb::Segment& segment) {
  for (const pb::Change& change : segment.changes()) {
    const std::string& shard = change.namespace_name();
    if (change.try_id() != 0) {
      tries_[change.try_id()].is_committed = true;
    }
    for (const auto* parts : {&change.added(), &change.removed()}) {
      for (const pb::Part& part : *parts) {
        Try* transaction = AddPart(shard, part);
        if (transaction == nullptr) {
          continue;
        }
        transaction->time_ms = std::max(transaction->time_ms, change.time_ms());
        if (parts == &change.removed() && part.name().starts_with(kIntentPrefix)) {
          transaction->shares[shard].is_resolved = true;
        }
      }
    }
  }
}

SharedTransactions::Try* SharedTransactions::AddPart(const std::string& shard,
                                                     const pb::Part& part) {
  if (!IsTransactionPart(part.name()) || part.attributes_size() != 1) {
    return nullptr;
  }
  Try& transaction = tries_[ParseTryId(part.name())];
  const std::string& value = part.attributes(0).value();
  if (pb::Intent intent; part.name().starts_with(kIntentPrefix) && intent.ParseFromString(value)) {
    transaction.home = intent.home_shard();
    transaction.shares[shard].intent = std::move(intent);
  } else if (pb::Decision decision; decision.ParseFromString(value)) {
    transaction.home = shard;
    transaction.is_committed = true;
    transaction.has_all_shares = true;
    for (const std::string& name : decision.shards()) {
      transaction.shares.try_emplace(name);
    }
  }
  return &transaction;
}

std::optional<std::string> SharedTransactions::FindCause(const Try& transaction) const {
  const auto may_have_lost_it = [&](const std::string& shard) {
    const auto damaged = damaged_shards_.find(shard);
    return damaged != damaged_shards_.end() && damaged->second.MayHaveLost(transaction.time_ms);
  };
  std::optional<std::string> home =
      may_have_lost_it(transaction.home) ? std::optional(transaction.home) : std::nullopt;
  if (!transaction.is_committed) {
    // A resolution without a commit is an abort. Otherwise the decision itself may be lost.
    const auto shares = std::views::values(transaction.shares);
    return std::ranges::any_of(shares, &Share::is_resolved) ? std::nullopt : home;
  }
  for (const auto& [shard, share] : transaction.shares) {
    if (share.is_resolved || (share.is_pending && transaction.is_decision_pending)) {
      continue;
    }
    if (may_have_lost_it(shard)) {
      return shard;
    }
    if (share.is_pending && home) {
      return home;  // S41: an intent without a decision is aborted.
    }
  }
  // Only a decision shows that the home has no share of its own.
  return transaction.shares.contains(transaction.home) ? std::nullopt : home;
}

uint64_t SharedTransactions::CountDecidedIntents(const std::string& shard,
                                                 uint64_t partner_id) const {
  return std::ranges::count_if(std::views::values(tries_), [&](const Try& transaction) {
    const auto share = transaction.shares.find(shard);
    return transaction.is_decision_pending && share != transaction.shares.end() &&
           share->second.is_pending && share->second.intent &&
           std::ranges::count(share->second.intent->partner_ids(), partner_id) > 0;
  });
}

bool SharedTransactions::LacksTransaction(const std::string& shard, uint64_t partner_id,
                                          const pb::PartnerLink& other) const {
  const DamagedShard& damaged = damaged_shards_.at(shard);
  if (!damaged.MayHaveLost(other.time_ms())) {
    return false;
  }
  // Only the two sides of one pair number the same transactions. Another link may be the own side
  // of `other` if either shard has reached a limit of its table.
  const PartnerTable& table = partners_.at(shard);
  const PartnerTable::Entry* own = table.Find(partner_id);
  const PartnerTable::Entry* any = table.Find(kAnyPartner);
  const bool is_pair = other.partner_id() != kAnyPartner && (own != nullptr || any == nullptr);
  const auto has_hole = [](const PartnerTable::Entry* entry) {
    return entry != nullptr && (entry->has_gap || entry->link.first_number() > 1);
  };
  const auto is_behind = [&](const PartnerTable::Entry* entry) {
    return entry == nullptr || HasEarlierTransaction(entry->link, other);
  };
  if (damaged.has_incomplete_delta || has_hole(own) || (!is_pair && has_hole(any))) {
    return true;
  }
  if (!is_pair) {
    return is_behind(own) && is_behind(any);
  }
  // A leader of version 0.3.0 resets the numbers, so the newest transactions are compared too.
  const uint64_t decided_count = CountDecidedIntents(shard, partner_id);
  return other.last_number() > (own == nullptr ? 0 : own->link.last_number()) + decided_count ||
         (decided_count == 0 && is_behind(own));
}

bool SharedTransactions::HasLostLink(const std::string& shard, const std::string& partner) const {
  return std::ranges::any_of(std::array{ComputePartnerId(shard), kAnyPartner}, [&](uint64_t id) {
    const PartnerTable::Entry* other = partners_.at(partner).Find(id);
    return other != nullptr && LacksTransaction(shard, ComputePartnerId(partner), other->link);
  });
}

pb::SnapshotPiece SharedTransactions::CreateLinkReplacement(const std::string& damaged_shard,
                                                            const std::string& partner) const {
  pb::SnapshotPiece piece;
  const auto table = partners_.find(partner);
  if (const PartnerTable::Entry* other =
          table == partners_.end() ? nullptr
                                   : table->second.Find(ComputePartnerId(damaged_shard))) {
    pb::PartnerLink& link = *piece.add_partner_links() = other->link;
    link.set_partner_id(ComputePartnerId(partner));
    link.set_first_number(1);
  }
  return piece;
}

bool SharedTransactions::HasLostPartner(const Try& transaction, const std::string& shard,
                                        const pb::Intent& intent) const {
  return transaction.is_committed && partners_.contains(shard) &&
         std::ranges::any_of(std::views::keys(damaged_shards_), [&](const std::string& damaged) {
           return !transaction.shares.contains(damaged) &&
                  std::ranges::count(intent.partner_ids(), ComputePartnerId(damaged)) > 0 &&
                  HasLostLink(damaged, shard);
         });
}

std::set<uint64_t> SharedTransactions::ListDividedTries() const {
  std::set<uint64_t> try_ids;
  for (const auto& [try_id, transaction] : tries_) {
    const std::optional<std::string> cause = FindCause(transaction);
    for (const auto& [shard, share] : transaction.shares) {
      const bool is_divided = (cause && shard != *cause) ||
                              (share.intent && HasLostPartner(transaction, shard, *share.intent));
      if (is_divided && !(share.intent && IsReadOnly(*share.intent))) {
        try_ids.insert(try_id);
      }
    }
  }
  return try_ids;
}

bool SharedTransactions::FollowsExactLink(const std::string& damaged, const std::string& shard,
                                          const pb::Intent& intent) const {
  const PartnerTable& partners = damaged_shards_.at(damaged).isolated_loss.value().partners;
  const PartnerTable::Entry* own = partners.Find(ComputePartnerId(shard));
  pb::PartnerLink link;
  link.set_time_ms(intent.time_ms());
  link.set_operation_id(intent.operation_id());
  return std::ranges::count(intent.partner_ids(), ComputePartnerId(damaged)) > 0 &&
         partners.Find(kAnyPartner) == nullptr &&
         (own == nullptr || HasEarlierTransaction(own->link, link));
}

bool SharedTransactions::IsUndoable(const Try& transaction) const {
  std::set<std::string_view> namespace_names;
  std::vector<std::pair<std::string, const pb::Intent*>> intact_shares;
  for (const auto& [shard, share] : transaction.shares) {
    if (damaged_shards_.contains(shard) ? share.intent.has_value()
                                        : !share.intent || !share.is_resolved) {
      return false;
    }
    if (share.intent) {
      namespace_names.insert(GetNamespaceOfShard(shard));
      intact_shares.emplace_back(shard, &*share.intent);
    }
  }
  const auto is_undoable = [&](const auto& share) {
    const pb::Intent& intent = *share.second;
    const auto is_lost = [&](const std::string& damaged) {
      return FollowsExactLink(damaged, share.first, intent);
    };
    // Each shard of another namespace has lost the transaction, and each of this one is known.
    return intent.has_staged_count() && intent.staged_count() == 0 &&
           intent.removed().prefixes().empty() && !intent.has_properties() && !intent.has_map() &&
           !intent.has_transfer() &&
           intact_shares.size() == std::max<size_t>(intent.share_count(), 1) &&
           !intent.partner_ids().empty() &&
           std::ranges::count_if(std::views::keys(damaged_shards_), is_lost) ==
               intent.partner_ids_size();
  };
  return transaction.is_committed && namespace_names.size() == 1 &&
         std::ranges::all_of(intact_shares, is_undoable);
}

bool SharedTransactions::HasAllLaterTries(const std::string& damaged,
                                          const std::string& shard) const {
  const PartnerTable::Entry* own =
      damaged_shards_.at(damaged).isolated_loss.value().partners.Find(ComputePartnerId(shard));
  const PartnerTable::Entry* other = partners_.at(shard).Find(ComputePartnerId(damaged));
  const uint64_t later_count =
      std::ranges::count_if(std::views::values(tries_), [&](const Try& transaction) {
        const auto share = transaction.shares.find(shard);
        return transaction.is_committed && share != transaction.shares.end() &&
               share->second.is_resolved && share->second.intent &&
               FollowsExactLink(damaged, shard, *share->second.intent);
      });
  return other != nullptr &&
         other->link.last_number() == (own == nullptr ? 0 : own->link.last_number()) + later_count;
}

std::set<uint64_t> SharedTransactions::ListUndoableTries() const {
  if (is_undo_forbidden_) {
    return {};
  }
  for (const auto& [damaged, damage] : damaged_shards_) {
    // The shards of one namespace have no links that would show their transactions.
    if (!damage.isolated_loss || GetShardNumber(damaged) != 0) {
      return {};
    }
    for (const std::string& shard : std::views::keys(partners_)) {
      if (GetNamespaceOfShard(shard) != GetNamespaceOfShard(damaged) &&
          HasLostLink(damaged, shard) && !HasAllLaterTries(damaged, shard)) {
        return {};
      }
    }
  }
  // Another divided try may have taken the rows of a lost part elsewhere.
  std::set<uint64_t> try_ids = ListDividedTries();
  const auto is_undoable = [this](uint64_t try_id) { return IsUndoable(tries_.at(try_id)); };
  return std::ranges::all_of(try_ids, is_undoable) ? try_ids : std::set<uint64_t>();
}

std::vector<SharedTransactions::CompletableTry> SharedTransactions::ListCompletableTries() const {
  std::vector<CompletableTry> completable_tries;
  for (const auto& [try_id, transaction] : tries_) {
    CompletableTry completable{try_id, transaction.home, transaction.is_decision_pending};
    bool is_completable = transaction.is_committed;
    for (const auto& [shard, share] : transaction.shares) {
      const auto may_have_lost_share = [&](const std::string& damaged) {
        return GetNamespaceOfShard(damaged) == GetNamespaceOfShard(shard) &&
               !transaction.shares.contains(damaged) && !transaction.has_all_shares;
      };
      is_completable &=
          std::ranges::none_of(std::views::keys(damaged_shards_), may_have_lost_share);
      if (share.is_pending && share.intent) {
        const pb::Intent& intent = completable.pending_intents[shard] = *share.intent;
        is_completable &= !intent.has_map() && !intent.has_transfer() &&
                          (intent.removed().prefixes().empty() || !damaged_shards_.contains(shard));
      }
      is_completable &= !(share.intent && HasLostPartner(transaction, shard, *share.intent));
    }
    Try completed = transaction;
    completed.is_decision_pending = true;
    if (is_completable && !completable.pending_intents.empty() && !FindCause(completed)) {
      completable_tries.push_back(std::move(completable));
    }
  }
  return completable_tries;
}

std::vector<SharedTransactions::LostRemoval> SharedTransactions::ListLostRemovals() const {
  std::vector<LostRemoval> lost_removals;
  for (const auto& [try_id, transaction] : tries_) {
    const pb::Intent* source = nullptr;
    std::set<std::string> changed_shards;
    uint32_t binding_share_count = 0;
    bool has_damaged_target = false;
    for (const auto& [shard, share] : transaction.shares) {
      if (!share.intent || IsReadOnly(*share.intent)) {
        continue;
      }
      changed_shards.insert(shard);
      source = share.intent->removals().empty() ? source : &*share.intent;
      if (share.intent->staged_count() > 0 &&
          (share.is_resolved || (share.is_pending && transaction.is_decision_pending))) {
        ++binding_share_count;
        has_damaged_target = has_damaged_target || damaged_shards_.contains(shard);
      }
    }
    if (!transaction.is_committed || source == nullptr ||
        binding_share_count < source->binding_share_count()) {
      continue;
    }
    for (const pb::Intent::Removal& removal : source->removals()) {
      changed_shards.insert(removal.shard());
    }
    for (const pb::Intent::Removal& removal : source->removals()) {
      const auto share = transaction.shares.find(removal.shard());
      if (!damaged_shards_.contains(removal.shard()) ||
          (share != transaction.shares.end() && share->second.is_resolved)) {
        continue;
      }
      pb::Intent intent;
      intent.set_try_id(try_id);
      intent.set_time_ms(source->time_ms());
      intent.set_operation_id(source->operation_id());
      const std::vector<uint64_t> ids = ListPartnerIds(removal.shard(), changed_shards);
      intent.mutable_partner_ids()->Add(ids.begin(), ids.end());
      lost_removals.push_back({removal.shard(),
                               {removal.part_digests().begin(), removal.part_digests().end()},
                               std::move(intent),
                               has_damaged_target});
    }
  }
  std::ranges::sort(lost_removals, {},
                    [](const LostRemoval& removal) { return removal.intent.time_ms(); });
  return lost_removals;
}

std::multimap<std::string, pb::Scope> SharedTransactions::ListPendingRemovals() const {
  std::multimap<std::string, pb::Scope> removals;
  for (const uint64_t try_id : ListDividedTries()) {
    const Try& transaction = tries_.at(try_id);
    for (const auto& [shard, share] : transaction.shares) {
      if (transaction.is_decision_pending && share.is_pending && share.intent) {
        removals.emplace(shard, share.intent->removed());
      }
    }
  }
  return removals;
}

std::multimap<std::string, RepairLoss> SharedTransactions::ListLosses() const {
  std::multimap<std::string, RepairLoss> losses;
  std::set<std::pair<std::string, std::string>> listed_pairs;  // The damaged shard is the first.
  const auto add_loss = [&](const std::string& cause, const std::string& shard,
                            const std::optional<pb::Intent>& intent) {
    listed_pairs.emplace(cause, shard);
    losses.emplace(cause, RepairLoss{.namespace_name = shard,
                                     .object_key = damaged_shards_.at(cause).object_key,
                                     .message = DescribeShare(GetNamespaceOfShard(cause), intent)});
  };
  for (const auto& [try_id, transaction] : tries_) {
    const std::optional<std::string> cause = FindCause(transaction);
    if (!cause) {
      continue;
    }
    for (const auto& [shard, share] : transaction.shares) {
      if (GetNamespaceOfShard(shard) != GetNamespaceOfShard(*cause) &&
          !(share.intent && IsReadOnly(*share.intent))) {
        add_loss(*cause, shard, share.intent);
      }
    }
  }
  // The links remain after the collector has deleted the records, but they have no names.
  for (const std::string& cause : std::views::keys(damaged_shards_)) {
    for (const std::string& shard : std::views::keys(partners_)) {
      if (GetNamespaceOfShard(shard) != GetNamespaceOfShard(cause) &&
          !listed_pairs.contains({cause, shard}) && HasLostLink(cause, shard)) {
        add_loss(cause, shard, std::nullopt);
      }
    }
  }
  return losses;
}

}  // namespace deed
