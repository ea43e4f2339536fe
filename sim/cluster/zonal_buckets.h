#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "emulator/model/model_store.h"
#include "sim/cluster/intercepted_store.h"
#include "zonal/zonal_store.h"

namespace deed::sim {

// Three directory buckets with the `express` latencies.
class ZonalBuckets {
 public:
  // The other options of `standard` apply too, except its request limits.
  ZonalBuckets(Runtime& runtime, const StoreModelOptions& standard);

  static std::vector<std::string> GetNames();
  ModelServer& server(size_t index) { return servers_.at(index); }
  void SetFaults(const std::vector<FaultSettings>& rules);

  // The requests of the stores pass through the interceptor of `parent`, unless that is null.
  ZonalStore::StoreFactory CreateFactory(std::string client, InterceptedStore* parent = nullptr,
                                         uint64_t max_reply_bytes = kMaxGetBytes);

 private:
  std::deque<ModelServer> servers_;
};

// Returns a key of a zonal bucket without the directory of its set.
inline std::string RemoveSetDirectory(const std::string& key) {
  return key.substr(key.find('/') + 1);
}

}  // namespace deed::sim
