#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "attempt/resolver.h"
#include "base/errors.h"
#include "bench/library/cases.h"
#include "runtime/event_loop.h"
#include "store/s3_store.h"

namespace deed::library_bench {
namespace {

// Sends single requests to the store: the lower bound for any call of the library.
class BareClient {
 public:
  BareClient() = default;
  BareClient(const BareClient&) = delete;
  BareClient& operator=(const BareClient&) = delete;
  ~BareClient() {
    loop_.Post([store = std::move(store_)] {});
  }

  Status Open() {
    return loop_.RunBlocking([this]() -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(store_, CreateS3Store(loop_, {}));
      co_return Status();
    });
  }

  Status Put(const std::string& key, size_t size) {
    return loop_.RunBlocking([&]() -> Task<Status> {
      PoolAccess pool{loop_, *store_};
      const Attempt attempt = Attempt::Create(
          key, {ObjectKind::kProbe, "", Cord(std::string(size, 'x'))}, pool.CreateAttemptId());
      co_return (co_await TransmitAttempt(pool, attempt, loop_.GetTime() + 30s)).status();
    });
  }

  Status Get(const std::string& key) {
    return loop_.RunBlocking([&] { return store_->Get({.key = key}, loop_.GetTime() + 30s); })
        .status();
  }

 private:
  EventLoop loop_;
  std::unique_ptr<ObjectStore> store_;
};

class LatencyTable {
 public:
  Status Time(const std::string& name, const std::function<Status()>& call) {
    const Clock::time_point start_time = Clock::now();
    const Status status = call();
    samples_ms_[name].push_back(GetElapsedMs(start_time));
    return status;
  }

  Report GetMedians() {
    Report report;
    for (auto& [name, samples_ms] : samples_ms_) {
      std::ranges::sort(samples_ms);
      report[name + "_p50_ms"] = samples_ms[samples_ms.size() / 2];
    }
    return report;
  }

 private:
  std::map<std::string, std::vector<double>> samples_ms_;
};

Status TimeNodeCalls(LatencyTable& table, const std::string& role, Node& node, PartSource& source,
                     const std::string& namespace_name) {
  const std::string name = node.CreateOperationId().ToString();
  const auto commit = [&](Mutation mutation) {
    return CheckCommitted(node.Commit({.mutations = {std::move(mutation)}}));
  };
  DEED_RETURN_IF_ERROR(table.Time(role + "_publish", [&]() -> Status {
    DEED_ASSIGN_OR_RETURN(const Upload upload, source.StagePart(node));
    return commit(Put{namespace_name, name, upload});
  }));
  Part part;
  DEED_RETURN_IF_ERROR(table.Time(role + "_resolve", [&]() -> Status {
    DEED_ASSIGN_OR_RETURN(part, node.Resolve({namespace_name, name}));
    return {};
  }));
  DEED_RETURN_IF_ERROR(
      table.Time(role + "_read", [&] { return node.Read(part, {{part.files[0].path}}).status(); }));
  DEED_RETURN_IF_ERROR(
      table.Time(role + "_list", [&] { return node.ListParts(namespace_name).status(); }));
  DEED_RETURN_IF_ERROR(
      table.Time(role + "_clone", [&] { return commit(Clone{namespace_name, name, name + "c"}); }));
  return table.Time(role + "_rename",
                    [&] { return commit(Rename{namespace_name, name, name + "r"}); });
}

}  // namespace

Result<Report> MeasureIdleLatency(const Settings& settings) {
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> leader, OpenNode(settings.server_id));
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> peer, OpenNode(settings.server_id + "-peer"));
  BareClient bare;
  DEED_RETURN_IF_ERROR(bare.Open());
  PartSource source(settings);
  LatencyTable table;
  for (size_t index = 0; index < settings.part_count; ++index) {
    const std::string key = "probe/bench/" + leader->CreateOperationId().ToString();
    DEED_RETURN_IF_ERROR(table.Time("bare_put", [&] { return bare.Put(key, 10240); }));
    DEED_RETURN_IF_ERROR(table.Time("bare_get", [&] { return bare.Get(key); }));
    DEED_RETURN_IF_ERROR(TimeNodeCalls(table, "leader", *leader, source, settings.namespace_name));
    DEED_RETURN_IF_ERROR(TimeNodeCalls(table, "peer", *peer, source, settings.namespace_name));
  }
  return table.GetMedians();
}

}  // namespace deed::library_bench
