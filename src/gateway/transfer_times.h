// The modification times of objects that a rename or an exchange has brought into their bucket.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>

#include "gateway/pool_client.h"

namespace deed {

// The latest transfer into a bucket.
struct BucketTransfer {
  // A transfer keeps the commit time of a part, which may precede that of the part it replaces.
  uint64_t GetModifiedTimeMs(const PartInfo& part) const;

  uint64_t base_index = 0;  // The parts up to this version index precede the transfer.
  uint64_t time_ms = 0;
  uint64_t max_index = 0;  // The later parts up to this one have arrived with it. 0 for 0.5.0.
};

// A transfer lifts its parts above all version indexes that the bucket has issued (S153). So a read
// of the properties stays valid for each part up to the greatest index that was seen before it.
class TransferCache {
 public:
  // Returns a transfer that is no older than any of `parts`, which were read before the call.
  Task<Result<BucketTransfer>> FindTransfer(PoolClient client, std::string bucket,
                                            std::span<const PartInfo> parts);

 private:
  struct Entry {
    uint64_t max_index = 0;
    BucketTransfer transfer;
  };

  std::unordered_map<std::string, Entry> entries_;
};

}  // namespace deed
