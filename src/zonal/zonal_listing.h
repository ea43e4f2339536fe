// The pages that the zonal buckets add to a listing of the pool. A directory bucket lists in no
// order, has no `start-after`, and requires a prefix that ends with a slash.
#pragma once

#include <string>

#include "zonal/zonal_store.h"

namespace deed {

bool MayCoverSlots(const std::string& prefix);

// Returns an empty string if the pool has never had zonal logs.
std::string GetFirstZonalToken(const pb::ZonalConfig& config);

bool IsZonalToken(const std::string& continuation_token);

// Lists one bucket after the other, so a key may appear three times. Skips a bucket that fails,
// and states that in the reply.
Task<Result<ListReply>> ListZonalPage(ZonalStore& store, ListRequest request, TimePoint deadline);

}  // namespace deed
