// An operator's changes to the zonal buckets of a pool, and the check of their description.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "deed/zonal_status.h"
#include "format/control.pb.h"
#include "zonal/zonal_store.h"

namespace deed {

// Each requires that `pool` has a ZonalStore. See deed::Admin.
Task<Status> EnableZonalLogs(PoolAccess& pool, std::vector<std::string> bucket_names,
                             TimePoint deadline);
Task<Status> DisableZonalLogs(PoolAccess& pool, TimePoint deadline);
Task<Status> ForgetZonalBucket(PoolAccess& pool, std::string bucket_name, TimePoint deadline);

// `read_members` returns every registered log.
using MemberReader = std::function<Task<Result<std::vector<pb::Member>>>()>;
Task<Result<ZonalStatus>> ReadZonalStatus(PoolAccess& pool, MemberReader read_members,
                                          TimePoint deadline);

// Makes the set `number` readable from the standard bucket alone (S77).
Task<Status> MarkSetAbandoned(PoolAccess& pool, uint32_t number, TimePoint deadline);

// The configuration and the objects of the sets are evidence of each other (S30).
struct ZonalDamage {
  std::string key;
  Status error;
  pb::ZonalConfig intact_config;  // What the undamaged objects show.
};

Task<Result<std::vector<ZonalDamage>>> FindZonalDamage(PoolAccess& pool, TimePoint deadline);

// A rebuilt configuration has no active set.
Task<Status> RepairZonalDamage(PoolAccess& pool, ZonalDamage damage, TimePoint deadline);

}  // namespace deed
