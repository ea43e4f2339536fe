#include "extensions/duckdb/table_merge.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <utility>

#include "extensions/duckdb/row_writer.h"
#include "extensions/duckdb/table_identity.h"

namespace duckdb::deedstore {
namespace {

// A tier has the parts whose sizes are within this factor, and is merged once it has this many.
// So a row is rewritten once for each tier.
constexpr uint64_t kTierFactor = 8;
constexpr uint64_t kFirstTierLimitBytes = uint64_t{16} << 10;
constexpr size_t kMaxGroupPartCount = 5'000;
constexpr uint64_t kMaxGroupBytes = 4 * kTargetPartBytes;
constexpr std::chrono::seconds kMaxWaitForPauses{2};

// Returns nothing if the pauses do not end in time.
std::optional<std::vector<deed::PartInfo>> ListAfterPauses(Pool& pool,
                                                           const std::string& namespace_name) {
  const auto deadline = std::chrono::steady_clock::now() + kMaxWaitForPauses;
  do {
    auto listing = pool.ListParts(namespace_name, /*include_attributes=*/true).parts;
    if (std::ranges::none_of(listing, MergeLock::IsPause)) {
      return listing;
    }
    for (const deed::PartInfo& part : listing) {
      if (MergeLock::IsPause(part)) {
        MergeLock::RemoveIfExpired(pool, namespace_name, part);
      }
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  } while (std::chrono::steady_clock::now() < deadline);
  return std::nullopt;
}

}  // namespace

std::vector<DataParts> PlanMerges(const DataParts& parts, const SizeClass& size_class) {
  struct Tier {
    DataParts parts;
    uint64_t total_bytes = 0;
  };
  std::map<uint64_t, Tier> tiers_by_limit;
  for (const auto& part : parts) {
    if (!size_class.Contains(part->info.size)) {
      continue;
    }
    uint64_t limit_bytes = kFirstTierLimitBytes;
    while (limit_bytes <= part->info.size) {
      limit_bytes *= kTierFactor;
    }
    Tier& tier = tiers_by_limit[limit_bytes];
    if (tier.parts.size() == kMaxGroupPartCount || tier.total_bytes >= kMaxGroupBytes) {
      continue;
    }
    tier.parts.push_back(part);
    tier.total_bytes += part->info.size;
  }
  std::vector<DataParts> groups;
  for (auto& [limit_bytes, tier] : tiers_by_limit) {
    if (tier.parts.size() >= kTierFactor) {
      groups.push_back(std::move(tier.parts));
    }
  }
  return groups;
}

MergeResult MergeTable(ClientContext& context, Pool& pool, const std::string& namespace_name,
                       const SizeClass& size_class) {
  // These two reads are cheaper than a claim that is refused or not needed.
  const auto other_claim =
      pool.node().Resolve({namespace_name, size_class.claim_name, {}, pool.timeout()});
  if (other_claim.ok()) {
    MergeLock::RemoveIfExpired(pool, namespace_name, other_claim->info);
    return {};
  }
  const DataParts parts =
      SelectDataParts(pool.ListParts(namespace_name, /*include_attributes=*/false).parts);
  if (PlanMerges(parts, size_class).empty()) {
    return {.is_finished = true};
  }

  const auto claim = MergeLock::AcquireClaim(pool, namespace_name, size_class);
  if (!claim) {
    return {};
  }
  auto listing = ListAfterPauses(pool, namespace_name);
  if (!listing) {
    return {};
  }
  // The definition is read after the listing, so it has every column of the listed parts.
  const auto table = pool.ReadTable(context, namespace_name);
  if (!table || !table->definition.decoding_error.empty() ||
      !std::ranges::binary_search(*listing, GetIdentityPartName(table->definition), {},
                                  &deed::PartInfo::name)) {
    return {.is_finished = true};
  }
  CheckIdentity(*listing, table->definition);

  std::vector<deed::Mutation> mutations;
  DataParts new_parts;
  for (const DataParts& group : PlanMerges(SelectDataParts(*std::move(listing)), size_class)) {
    const ScanSource source{
        &pool, namespace_name, {table, &table->definition}, [&] { return group; }};
    for (const auto& part : RewriteParts(context, source, {}, /*keeps_local_copies=*/false)) {
      deed::Put put = part->CreatePut(namespace_name);
      put.is_background = true;
      mutations.emplace_back(std::move(put));
      new_parts.push_back(part);
    }
    for (const auto& part : group) {
      mutations.emplace_back(part->CreateRemoval(namespace_name));
    }
  }
  mutations.emplace_back(claim->PrepareRelease());
  // A merge changes no row, so an unresolved one needs no wait.
  const deed::Outcome outcome = GetValueOrThrow(pool.Commit(std::move(mutations)));
  if (outcome.kind != deed::OutcomeKind::kCommitted) {
    return {};
  }
  claim->ConfirmRelease();
  return {.new_parts = std::move(new_parts)};
}

}  // namespace duckdb::deedstore
