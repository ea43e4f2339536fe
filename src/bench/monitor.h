// Observes the nodes and the emulator, and controls the emulator's faults.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/node_pool.h"

namespace deed::bench {

using Counts = std::map<std::string, uint64_t>;

// Adds the increase from `before` to `after` to `sum`. A count that fell was reset by a restart.
void AddIncrease(const Counts& before, const Counts& after, Counts& sum);

struct EmulatorAccess {
  std::string endpoint;  // May be empty, or a store that is not the emulator.
  std::string token;     // Required by an emulator that is not on loopback.
  std::string ca_file;
};

// Excludes the probe, except from `faults`.
struct StoreSample {
  Counts requests;
  Counts server_errors;  // The requests that got a 5xx status.
  Counts faults;
  uint64_t object_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t uploaded_bytes = 0;
};

struct NodeSample {
  std::string server_id;
  Counts counters;
};

// All methods block.
class Monitor {
 public:
  static Result<std::unique_ptr<Monitor>> Create(const NodeAccess& nodes,
                                                 const EmulatorAccess& emulator);
  // Clears the faults that SetFaults set.
  ~Monitor();

  // Returns the results of `count` nodes from the index `first` on.
  std::vector<Result<NodeSample>> SampleNodes(size_t first, size_t count);

  // Returns nullopt unless the store is the emulator and answers.
  std::optional<StoreSample> SampleStore();

  Status SetFaults(const std::string& settings);
  Status ClearFaults();

 private:
  Task<Result<HttpResponse>> CallEmulator(std::string method, std::string target, std::string body);

  EventLoop loop_;
  std::unique_ptr<NodePool> nodes_;
  std::unique_ptr<HttpClient> emulator_;
  HttpHeaders emulator_headers_;
  bool has_faults_ = false;
};

}  // namespace deed::bench
