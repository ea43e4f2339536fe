#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "data/extent_reader.h"
#include "data/part_encoder.h"
#include "data/uploader.h"
#include "emulator/model/model_store.h"
#include "node/node_core.h"
#include "sim/cluster/intercepted_store.h"
#include "sim/cluster/zonal_buckets.h"
#include "sim/world/network.h"
#include "sim/world/scheduler.h"

namespace deed::sim {

// File paths and contents.
using FileMap = std::map<std::string, std::string>;

struct NodeConfig {
  NodeOptions options;
  NodeTuning tuning;
  // The pool's settings replace `pack_threshold_bytes` and `chunk_bytes`.
  EncoderOptions encoder;
  uint64_t max_small_reply_bytes = 1024;  // See ExtentReader.
  uint64_t max_get_bytes = kMaxGetBytes;
  SimRuntimeOptions runtime;
  ConnectionLimits store_connections;
  double peer_bytes_per_second = 0;  // See InterfaceOptions.
  // The peer address, and the client name in the store's fault rules. Default: the server id.
  std::string address;
  uint16_t format_version = kFormatVersion;  // A lower one stands for an earlier release.
};

// One simulated process with a node. Its Tasks run on runtime(). Uploads must be destroyed first.
class SimNode {
 public:
  SimNode(Scheduler& scheduler, ModelServer& server, ZonalBuckets& zonal_buckets, Network& network,
          NodeConfig config);
  // A crash.
  ~SimNode();

  // Opens the pool and starts the node. Call it once.
  Task<Status> Start();

  const NodeConfig& config() const { return config_; }
  const std::string& address() const { return config_.address; }
  SimRuntime& runtime() { return runtime_; }
  InterceptedStore& store() { return store_; }
  PoolAccess& pool() { return pool_; }
  // For Tasks that end with the process.
  TaskScope& tasks() { return tasks_; }

  bool is_started() const { return core_.has_value(); }

  // The remaining methods require a successful Start.
  NodeCore& core() { return *core_; }
  SimTransport& transport() { return *transport_; }
  Uploader& uploader() { return *uploader_; }
  ExtentReader& reader() { return reader_; }

  // Encodes `files` and starts their transfers. Waits `file_delay` after each file.
  Task<Result<Upload>> StageFiles(FileMap files, Duration file_delay = {});

  // Commits `put` with an upload of `files`.
  Task<Result<Outcome>> Publish(Put put, FileMap files,
                                std::chrono::milliseconds timeout = kDefaultTimeout);

  Task<Result<std::vector<std::string>>> ReadRanges(Part part, std::vector<FileRange> ranges,
                                                    Duration timeout = kDefaultTimeout);
  Task<Result<FileMap>> ReadFiles(Part part, Duration timeout = kDefaultTimeout);
  // Resolves, then reads.
  Task<Result<FileMap>> Fetch(PartRequest request);

  // See SimRuntime::Run.
  template <typename T>
  T Run(Task<T> task) {
    return runtime_.Run(std::move(task));
  }

 private:
  NodeConfig config_;
  Network& network_;
  SimRuntime runtime_;
  ModelStore model_store_;
  InterceptedStore store_{runtime_, model_store_, config_.store_connections};
  PoolAccess pool_{runtime_, store_, std::make_shared<PoolGuard>(config_.format_version)};
  ZonalStore zonal_;
  std::optional<SimTransport> transport_;
  std::optional<NodeCore> core_;
  std::optional<Uploader> uploader_;
  ExtentReader reader_{pool_, config_.max_small_reply_bytes};
  TaskScope tasks_{runtime_};
};

}  // namespace deed::sim
