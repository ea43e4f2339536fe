#include "repair/shared_transactions.h"

#include <algorithm>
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

void SharedTransactions::AddSalvage(const Salvage& salvage) {
  const std::string& shard = salvage.replica.id().namespace_name();
  if (!salvage.losses.empty()) {
    damaged_shards_[shard] = {salvage.losses.front().object_key, salvage.exact_time_ms};
  }
  for (const auto& [name, part] : salvage.replica.state().parts()) {
    if (!IsInternalName(part->name())) {
      break;  // The internal parts sort first.
    }
    AddPendingPart(shard, *part);
  }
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
    for (const std::string& name : decision.shards()) {
      transaction.shares.try_emplace(name);
    }
  }
  return &transaction;
}

std::optional<std::string> SharedTransactions::FindCause(const Try& transaction) const {
  const auto may_have_lost_it = [&](const std::string& shard) {
    const auto damaged = damaged_shards_.find(shard);
    return damaged != damaged_shards_.end() &&
           (damaged->second.exact_time_ms < kMaxClockErrorMs ||
            transaction.time_ms >= damaged->second.exact_time_ms - kMaxClockErrorMs);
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

std::multimap<std::string, RepairLoss> SharedTransactions::ListLosses() const {
  std::multimap<std::string, RepairLoss> losses;
  for (const auto& [try_id, transaction] : tries_) {
    const std::optional<std::string> cause = FindCause(transaction);
    if (!cause) {
      continue;
    }
    for (const auto& [shard, share] : transaction.shares) {
      if (GetNamespaceOfShard(shard) != GetNamespaceOfShard(*cause) &&
          !(share.intent && IsReadOnly(*share.intent))) {
        losses.emplace(*cause, RepairLoss{.namespace_name = shard,
                                          .object_key = damaged_shards_.at(*cause).object_key,
                                          .message = DescribeShare(GetNamespaceOfShard(*cause),
                                                                   share.intent)});
      }
    }
  }
  return losses;
}

}  // namespace deed
