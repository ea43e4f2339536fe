#pragma once

#include <memory>
#include <string>
#include <utility>

#include "store/s3_store.h"
#include "zonal/zonal_store.h"

namespace deed {

// Returns the factory of the S3 clients for the zonal buckets of the pool that `options` names.
inline ZonalStore::StoreFactory CreateZonalClientFactory(EventLoop& loop, StoreOptions options) {
  return [&loop, options = std::move(options)](
             const std::string& bucket_name,
             const std::string& directory) -> Result<std::unique_ptr<ObjectStore>> {
    DEED_ASSIGN_OR_RETURN(StoreConfig config, ResolveStoreConfig(options));
    DEED_ASSIGN_OR_RETURN(config, LocateZonalDirectory(std::move(config), bucket_name, directory));
    return CreateResolvedS3Store(loop, std::move(config));
  };
}

}  // namespace deed
