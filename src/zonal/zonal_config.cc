#include "zonal/zonal_config.h"

#include <algorithm>
#include <set>
#include <utility>

#include "attempt/listing.h"
#include "attempt/replacement.h"
#include "attempt/requests.h"
#include "base/names.h"
#include "store/directory_bucket.h"
#include "zonal/cleanup.h"
#include "zonal/slot_copies.h"

namespace deed {
namespace {

constexpr Duration kBucketTimeout = 3s;

Status ValidateBucketNames(const std::vector<std::string>& names) {
  std::set<std::string> zones;
  for (const std::string& name : names) {
    DEED_ASSIGN_OR_RETURN(const std::string zone, ParseZoneId(name));
    zones.insert(zone);
  }
  if (names.size() != kZonalBucketCount || zones.size() != kZonalBucketCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "zonal logs need {} buckets in different zones, but got {} in {} zones",
                     kZonalBucketCount, names.size(), zones.size());
  }
  return {};
}

ObjectBody EncodeSet(const pb::ZonalSet& set) {
  return {ObjectKind::kZonalSet, set.SerializeAsString()};
}

Task<Status> UpdateConfig(ZonalStore& store, std::function<bool(pb::ZonalConfig&)> edit,
                          TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      Revision<pb::ZonalConfig> base,
      co_await FindRegister<pb::ZonalConfig>(store.standard(), kZonalConfigKey, deadline));
  DEED_CO_RETURN_IF_ERROR((co_await UpdateRegister<pb::ZonalConfig>(
                               store.standard(), kZonalConfigKey, std::move(edit), deadline, base))
                              .status());
  co_return co_await store.RefreshConfig(deadline);
}

// S28: a directory bucket has no MD5, so it must verify the CRC32C.
Task<Status> CheckChecksum(ZonalBucket& bucket, TimePoint deadline) {
  PoolAccess& pool = bucket.pool();
  const auto send = [&pool](TimePoint request_deadline) {
    return pool.store.RejectsWrongChecksum(
        BodyChecksum::kCrc32c, "probe/" + EncodeHex(ViewBytes(pool.CreateAttemptId().bytes)),
        request_deadline);
  };
  DEED_CO_ASSIGN_OR_RETURN(const bool is_rejected, co_await SendWithRetries(pool, deadline, send));
  co_return is_rejected ? Status()
                        : MakeError(StatusCode::kMisconfigured,
                                    "the bucket {} ignores x-amz-checksum-crc32c", bucket.name());
}

// S28: the second write shows that the bucket enforces the condition.
Task<Status> CreateIdentityPlaceholder(ZonalBucket& bucket, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(
      co_await EnsureObject(bucket.pool(), kZonalIdentityKey, {ObjectKind::kProbe}, deadline));
  const AttemptOutcome outcome =
      co_await CreateObject(bucket.pool(), kZonalIdentityKey, {ObjectKind::kProbe}, deadline);
  if (std::holds_alternative<Committed>(outcome)) {
    co_return MakeError(StatusCode::kMisconfigured, "the bucket {} ignores If-None-Match",
                        bucket.name());
  }
  const auto* unresolved = std::get_if<Unresolved>(&outcome);
  co_return unresolved != nullptr ? unresolved->cause : Status();
}

// S51: the identity replaces a placeholder, because a delayed copy of a create would succeed again
// in a bucket that has returned empty.
Task<Status> CreateIdentity(ZonalBucket& bucket, const pb::ZonalSet& set, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await CheckChecksum(bucket, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await CreateIdentityPlaceholder(bucket, deadline));
  DEED_CO_ASSIGN_OR_RETURN(std::optional<VersionToken> token,
                           co_await ReadVersionToken(bucket.pool(), kZonalIdentityKey, deadline));
  if (token) {
    DEED_CO_RETURN_IF_ERROR(co_await ReplaceObject(bucket.pool(), kZonalIdentityKey,
                                                   std::move(token), EncodeSet(set), deadline));
  }
  co_return co_await bucket.CheckIdentity(deadline);
}

// Returns 0 unless a set has these buckets, and all of them have kept their objects.
Task<Result<uint32_t>> FindIntactSet(ZonalStore& store, std::vector<std::string> names,
                                     TimePoint deadline) {
  for (int number = store.config().sets_size(); number > 0; --number) {
    DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, store.GetSet(number));
    if (std::ranges::is_permutation(set->description.bucket_names(), names) &&
        !store.IsAbandoned(number)) {
      const Status status = co_await RunInParallel(
          set->runtime(), kZonalBucketCount, kZonalBucketCount,
          [&](size_t index) { return set->buckets.at(index)->CheckIdentity(deadline); });
      DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kCorrupt ? Status() : status);
      co_return status.ok() ? number : 0;
    }
  }
  co_return 0;
}

// Creating its object gives a set its number. Returns all sets up to the new one.
Task<Result<pb::ZonalConfig>> CreateSet(ZonalStore& store, std::vector<std::string> names,
                                        TimePoint deadline) {
  PoolAccess& standard = store.standard();
  pb::ZonalSet description;
  description.set_id(std::string(ViewBytes(standard.runtime.GenerateBytes<8>())));
  description.mutable_bucket_names()->Add(names.begin(), names.end());
  DEED_CO_ASSIGN_OR_RETURN(const std::unique_ptr<BucketSet> set, store.ConnectSet(description));
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      standard.runtime, kZonalBucketCount, kZonalBucketCount, [&](size_t index) {
        return CreateIdentity(*set->buckets.at(index), description, deadline);
      }));
  // The configuration is the evidence of a set, and precedes the first of them.
  DEED_CO_RETURN_IF_ERROR(
      (co_await CreateRegister(standard, kZonalConfigKey, pb::ZonalConfig(), deadline)).status());
  pb::ZonalConfig config = store.config();
  while (std::cmp_less(config.sets_size(), kMaxZonalSetNumber)) {
    description.set_number(config.sets_size() + 1);
    const std::string key = GetZonalSetKey(description.number());
    DEED_CO_RETURN_IF_ERROR(co_await EnsureObject(standard, key, EncodeSet(description), deadline));
    DEED_CO_ASSIGN_OR_RETURN(
        *config.add_sets(),
        co_await ReadMessage<pb::ZonalSet>(standard, key, ObjectKind::kZonalSet, deadline));
    if (config.sets().rbegin()->id() == description.id()) {
      co_return config;
    }
  }
  co_return MakeError(StatusCode::kTooLarge, "the pool has had {} sets of zonal buckets, the limit",
                      kMaxZonalSetNumber);
}

void AddMissingSets(const pb::ZonalConfig& source, pb::ZonalConfig& config) {
  while (config.sets_size() < source.sets_size()) {
    const pb::ZonalSet& set = source.sets(config.sets_size());
    *config.add_sets() = set;
  }
}

bool IsSegment(const ListedObject& object) {
  return IsZonalSlotKey(object.key) && object.size > kTrailerBytes;
}

// Returns true if an object under `prefix` satisfies `matches`.
Task<Result<bool>> ContainsObject(PoolAccess& pool, std::string prefix,
                                  bool (*matches)(const ListedObject&), TimePoint deadline) {
  ListRequest request{.prefix = std::move(prefix)};
  do {
    DEED_CO_ASSIGN_OR_RETURN(ListReply page, co_await ListPage(pool, request, deadline));
    if (std::ranges::any_of(page.objects, matches)) {
      co_return true;
    }
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  co_return false;
}

Task<Status> DescribeBucket(ZonalStore& store, BucketSet& set, size_t index,
                            const std::vector<pb::Member>& members, ZonalBucketStatus& status,
                            TimePoint deadline) {
  ZonalBucket& bucket = *set.buckets.at(index);
  const uint32_t number = set.description.number();
  status.name = bucket.name();
  status.set_number = number;
  status.is_forgotten = store.IsForgotten(bucket);
  const Status identity =
      co_await bucket.CheckIdentity(std::min(deadline, set.runtime().GetTime() + kBucketTimeout));
  const Result<bool> holds_segments =
      identity.ok() ? co_await ContainsObject(bucket.pool(), "logs/", IsSegment, deadline)
                    : identity;
  status.error = holds_segments.status().message();
  status.log_count = std::ranges::count(members, number, [](const pb::Member& member) {
    return GetZonalSetNumber({member.log_id()});
  });
  const bool may_return =
      !holds_segments.ok() && !IsBucketLoss(holds_segments.status()) && !status.is_forgotten;
  status.holds_segments = (holds_segments.ok() && *holds_segments) ||
                          (!status.is_active && (status.log_count > 0 || may_return));
  DEED_CO_ASSIGN_OR_RETURN(status.has_pending_cleanups,
                           co_await ContainsObject(
                               store.standard(), GetCleanupDirectory(number, index),
                               [](const ListedObject&) { return true; }, deadline));
  co_return Status();
}

}  // namespace

Task<Status> EnableZonalLogs(PoolAccess& pool, std::vector<std::string> bucket_names,
                             TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(ValidateBucketNames(bucket_names));
  if (!pool.guard->is_upgraded()) {
    co_return MakeError(StatusCode::kMisconfigured, "upgrade the pool before it gets zonal logs");
  }
  ZonalStore& store = *GetZonalStore(pool);
  DEED_CO_RETURN_IF_ERROR(co_await store.RefreshConfig(deadline));
  DEED_CO_ASSIGN_OR_RETURN(uint32_t number, co_await FindIntactSet(store, bucket_names, deadline));
  pb::ZonalConfig known = store.config();
  if (number == 0) {
    DEED_CO_ASSIGN_OR_RETURN(known, co_await CreateSet(store, bucket_names, deadline));
    number = known.sets_size();
  }
  const auto activate = [&](pb::ZonalConfig& config) {
    AddMissingSets(known, config);
    config.set_active_number(number);
    auto& forgotten = *config.mutable_forgotten_bucket_names();
    forgotten.erase(std::remove_if(forgotten.begin(), forgotten.end(),
                                   [&](const std::string& name) {
                                     return std::ranges::count(bucket_names, name) > 0;
                                   }),
                    forgotten.end());
    return true;
  };
  co_return co_await UpdateConfig(store, activate, deadline);
}

Task<Status> DisableZonalLogs(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::ZonalConfig> stored,
                           co_await FindRegister<pb::ZonalConfig>(pool, kZonalConfigKey, deadline));
  // A new revision makes the delayed write of an earlier EnableZonalLogs fail. That write requires
  // an existing configuration and an upgraded pool.
  const bool may_have_delayed_write = stored.exists() && pool.guard->is_upgraded();
  const auto deactivate = [may_have_delayed_write](pb::ZonalConfig& config) {
    const bool is_active = config.active_number() != 0;
    config.clear_active_number();
    return is_active || may_have_delayed_write;
  };
  co_return co_await UpdateConfig(*GetZonalStore(pool), deactivate, deadline);
}

Task<Status> ForgetZonalBucket(PoolAccess& pool, std::string bucket_name, TimePoint deadline) {
  Status error;
  const auto forget = [&](pb::ZonalConfig& config) {
    const auto has_bucket = [&](const pb::ZonalSet& set) {
      return std::ranges::count(set.bucket_names(), bucket_name) > 0;
    };
    const auto is_active = [&](const pb::ZonalSet& set) {
      return has_bucket(set) && set.number() == config.active_number();
    };
    if (std::ranges::none_of(config.sets(), has_bucket)) {
      error = MakeError(StatusCode::kNotFound, "the pool has no zonal bucket {}",
                        QuoteText(bucket_name));
    } else if (std::ranges::any_of(config.sets(), is_active)) {
      error =
          MakeError(StatusCode::kInvalidArgument,
                    "new logs use the bucket {}; enable other buckets or disable zonal logs first",
                    bucket_name);
    } else if (std::ranges::count(config.forgotten_bucket_names(), bucket_name) == 0) {
      config.add_forgotten_bucket_names(bucket_name);
      return true;
    }
    return false;
  };
  DEED_CO_RETURN_IF_ERROR(co_await UpdateConfig(*GetZonalStore(pool), forget, deadline));
  co_return error;
}

Task<Status> MarkSetAbandoned(PoolAccess& pool, uint32_t number, TimePoint deadline) {
  const auto abandon = [number](pb::ZonalConfig& config) {
    const bool is_new = std::ranges::count(config.abandoned_set_numbers(), number) == 0;
    config.add_abandoned_set_numbers(number);
    config.set_active_number(config.active_number() == number ? 0 : config.active_number());
    return is_new;
  };
  return UpdateConfig(*GetZonalStore(pool), abandon, deadline);
}

// S76: the configuration is read first, then the members, and then the buckets.
Task<Result<ZonalStatus>> ReadZonalStatus(PoolAccess& pool, MemberReader read_members,
                                          TimePoint deadline) {
  ZonalStore& store = *GetZonalStore(pool);
  DEED_CO_RETURN_IF_ERROR(co_await store.RefreshConfig(deadline));
  const uint32_t active_number = store.config().active_number();
  ZonalStatus status{.is_enabled = active_number != 0};
  status.buckets.resize(kZonalBucketCount * store.config().sets().size());
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members, co_await read_members());
  const auto describe = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, store.GetSet((index / kZonalBucketCount) + 1));
    status.buckets[index].is_active = set->description.number() == active_number;
    co_return co_await DescribeBucket(store, *set, index % kZonalBucketCount, members,
                                      status.buckets[index], deadline);
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, status.buckets.size(), 4 * kZonalBucketCount, describe));
  co_return status;
}

// The object of a set precedes its entry in the configuration, so the configuration is read first.
// One that lacks the newest sets is what an interrupted EnableZonalLogs leaves, and no damage.
Task<Result<std::vector<ZonalDamage>>> FindZonalDamage(PoolAccess& pool, TimePoint deadline) {
  const Result<Revision<pb::ZonalConfig>> stored =
      co_await FindRegister<pb::ZonalConfig>(pool, kZonalConfigKey, deadline);
  DEED_CO_RETURN_IF_ERROR(IsDamage(stored.code()) ? Status() : stored.status());
  pb::ZonalConfig config = stored.ok() ? stored->value : pb::ZonalConfig();
  std::vector<ZonalDamage> damages;
  for (int number = 1; std::cmp_less_equal(number, kMaxZonalSetNumber); ++number) {
    const std::string key = GetZonalSetKey(number);
    Result<pb::ZonalSet> set =
        co_await ReadMessage<pb::ZonalSet>(pool, key, ObjectKind::kZonalSet, deadline);
    DEED_CO_RETURN_IF_ERROR(IsDamage(set.code()) ? Status() : set.status());
    if (number <= config.sets_size()) {
      if (!set.ok()) {
        damages.push_back({key, set.status(), config});
      }
    } else if (set.ok()) {
      *config.add_sets() = *std::move(set);
    } else {
      break;
    }
  }
  if (!stored.ok()) {
    damages.push_back({kZonalConfigKey, stored.status(), config});
  } else if (!stored->exists() && !config.sets().empty()) {
    // Both may have been created since the first read.
    const Status status =
        (co_await ReadRegister<pb::ZonalConfig>(pool, kZonalConfigKey, deadline)).status();
    if (IsDamage(status.code())) {
      damages.push_back({kZonalConfigKey, status, config});
    }
  }
  co_return damages;
}

Task<Status> RepairZonalDamage(PoolAccess& pool, ZonalDamage damage, TimePoint deadline) {
  for (const pb::ZonalSet& set : damage.intact_config.sets()) {
    if (GetZonalSetKey(set.number()) == damage.key) {
      co_return co_await RestoreObject(pool, damage.key, EncodeSet(set), deadline);
    }
  }
  const auto rebuild = [&](pb::ZonalConfig& config) {
    const bool lacks_set = config.sets_size() < damage.intact_config.sets_size();
    AddMissingSets(damage.intact_config, config);
    return lacks_set;
  };
  co_return co_await RepairRegister<pb::ZonalConfig>(pool, kZonalConfigKey, rebuild, deadline);
}

}  // namespace deed
