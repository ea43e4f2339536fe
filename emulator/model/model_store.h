// An in-process store for unit tests and the simulator.
//
//   ModelServer server(runtime, {.latency = kS3Latency, .seed = seed});
//   ModelStore store(server, "server-0");
//   server.SetFaults({{.key_prefix = "logs/", .methods = {StoreMethod::kPut}, .late_apply = 1,
//                      .late_apply_ms = 5000, .max_fault_count = 1}});
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/store_model.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"
#include "store/object_store.h"

namespace deed {

// The server side: one bucket, whose requests run on `runtime`. Its clients may use other runtimes
// of the same thread. Create, use and destroy it on that thread.
class ModelServer {
 public:
  // The least time that a request or a reply travels, so that virtual time always advances.
  static constexpr Duration kNetworkDelay = 10us;

  explicit ModelServer(Runtime& runtime, const StoreModelOptions& options = {});

  // Direct access, without faults, latency or counting.
  ObjectTable& objects() { return *objects_; }

  // Empties the bucket. The requests that have arrived act on the old objects.
  void DropObjects() { objects_ = std::make_shared<ObjectTable>(options().shard_count); }

  // Replaces the fault rules; an empty vector clears them.
  void SetFaults(const std::vector<FaultSettings>& rules) { model_.SetFaults(rules); }

  // Replaces the request limits, and makes the bucket one partition again.
  void SetLimits(const RequestLimits& limits) { model_.limiter().SetLimits(limits); }

  void SetDefects(const StoreDefects& defects) { model_.SetDefects(defects); }

  void SetObserver(StoreModel::Observer observer) { model_.SetObserver(std::move(observer)); }

  // Counts the keys whose first path component, with its slash, starts with `prefix`.
  StoreCounters GetCounters(std::string_view prefix = "") {
    return model_.statistics().GetTotal(prefix);
  }

  // Waits until no request or late write is pending. Returns false if `deadline` passes first.
  Task<bool> WaitUntilIdle(TimePoint deadline = kNoDeadline) { return requests_.Join(0, deadline); }

  uint64_t GetWallTimeMs() const { return runtime_.GetWallTimeMs(); }
  const StoreModelOptions& options() const { return model_.options(); }
  ClientLinks& upload_links() { return model_.upload_links(); }
  ClientLinks& download_links() { return model_.download_links(); }

  // Starts `request`, which runs to its end whatever happens to the caller. A dropped reply leaves
  // the future unset.
  Future<StoreReply> Submit(StoreRequest request);

 private:
  Task<> Serve(StoreRequest request, Future<StoreReply> future);

  Runtime& runtime_;
  StoreModel model_;
  std::shared_ptr<ObjectTable> objects_;
  TaskScope requests_;
};

// One client of a ModelServer. `client` is what the `client` fault filter matches. Destroying it,
// or cancelling a call, does not recall the requests that were sent.
class ModelStore final : public ObjectStore {
 public:
  explicit ModelStore(ModelServer& server, std::string client = "client",
                      uint64_t max_reply_bytes = kMaxGetBytes)
      : server_(server), client_(std::move(client)), max_reply_bytes_(max_reply_bytes) {}

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override;
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override;
  uint64_t GetMaxReplyBytes() const override { return max_reply_bytes_; }
  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override;
  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override;
  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override;
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) override;

 private:
  Task<Result<StoreReply>> Send(StoreRequest request, TimePoint deadline);

  ModelServer& server_;
  std::string client_;
  uint64_t max_reply_bytes_;
};

}  // namespace deed
