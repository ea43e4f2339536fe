#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <vector>

#include "attempt/resolver.h"
#include "base/errors.h"
#include "bench/library/cases.h"
#include "deed/limits.h"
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

// One sample of MeasureAllCalls. Its labels are those of bench/interfaces/interface_calls.py.
class CallSample {
 public:
  CallSample(LatencyTable& latencies, Node& node, std::string table, std::string name)
      : latencies_(latencies), node_(node), table_(std::move(table)), name_(std::move(name)) {}

  Status TimeCalls(PartSource& source) {
    DEED_ASSIGN_OR_RETURN(const PartPage batch, node_.ListParts(table_, {.prefix = "batch/"}));
    DEED_RETURN_IF_ERROR(TimePartCalls(source));
    DEED_RETURN_IF_ERROR(TimeTableReads(batch.parts));
    DEED_RETURN_IF_ERROR(TimeViewCalls());
    return TimeTransactions(batch.parts);
  }

 private:
  static constexpr const char* kOutput = "output";

  // Stores the value of `call` in `output`, unless that is null.
  template <typename Call, typename T = std::remove_cvref_t<decltype(*std::declval<Call>()())>>
  Status Time(const std::string& label, Call call, T* output = nullptr) {
    return latencies_.Time(label, [&]() -> Status {
      DEED_ASSIGN_OR_RETURN(T value, call());
      if (output != nullptr) {
        *output = std::move(value);
      }
      return {};
    });
  }

  Status TimePartCalls(PartSource& source) {
    const auto publish = [&]() -> Result<Outcome> {
      DEED_ASSIGN_OR_RETURN(const Upload upload, source.StagePart(node_));
      return node_.Commit({.mutations = {Put{kOutput, name_, upload}}});
    };
    const auto read_files = [&](size_t max_count) -> Result<std::vector<std::string>> {
      DEED_ASSIGN_OR_RETURN(const Part part, node_.Resolve({kOutput, name_}));
      std::vector<FileRange> ranges;
      for (const FileInfo& file : part.files | std::views::take(max_count)) {
        ranges.push_back({file.path});
      }
      return node_.Read(part, ranges);
    };
    PartPage page;
    Outcome outcome;
    DEED_RETURN_IF_ERROR(Time("list namespaces", [&] { return node_.ListNamespaces(); }));
    DEED_RETURN_IF_ERROR(
        Time("get revision", [&] { return node_.ListParts(kOutput, {.limit = 1}); }, &page));
    DEED_RETURN_IF_ERROR(Time("publish", publish, &outcome));
    DEED_RETURN_IF_ERROR(
        Time("read changes", [&] { return node_.ReadChanges({kOutput, page.revision}); }));
    DEED_RETURN_IF_ERROR(Time(
        "get outcome", [&] { return node_.WaitForOperation({kOutput, outcome.operation_id}); }));
    DEED_RETURN_IF_ERROR(Time("resolve", [&] { return node_.Resolve({kOutput, name_}); }));
    DEED_RETURN_IF_ERROR(Time("read file", [&] { return read_files(1); }));
    return Time("read part", [&] { return read_files(kMaxFilesPerPart); });
  }

  Status TimeTableReads(const std::vector<PartInfo>& batch) {
    ResolveRequest request{table_, {}};
    for (const PartInfo& part : batch) {
      request.parts.push_back({part.name});
    }
    const auto read_batch = [&]() -> Result<PartContents> {
      DEED_ASSIGN_OR_RETURN(const ResolvedParts parts, node_.ResolveParts(request));
      std::vector<PartRanges> ranges;
      for (const std::optional<Part>& part : parts) {
        DEED_CHECK(part.has_value());
        ranges.push_back({&*part, {{"data"}}});  // NOLINT(bugprone-unchecked-optional-access)
      }
      return node_.ReadParts(ranges);
    };
    const auto list_table = [&] {
      Result<PartPage> page = node_.ListParts(table_);
      while (page.ok() && page->is_truncated) {
        page = node_.ListParts(table_, {.page_token = page->next_page_token});
      }
      return page;
    };
    DEED_RETURN_IF_ERROR(Time("resolve batch", [&] { return node_.ResolveParts(request); }));
    DEED_RETURN_IF_ERROR(Time("read batch", read_batch));
    DEED_RETURN_IF_ERROR(Time("list", list_table));
    return Time("get properties", [&] { return node_.GetProperties(kOutput); });
  }

  Status TimeViewCalls() {
    View view;
    const auto restore = [&] {
      RestoreRequest request{table_, name_ + ".restored"};
      request.revision = view.revision;
      return node_.Restore(request);
    };
    DEED_RETURN_IF_ERROR(Time("open view", [&] { return node_.OpenView({table_}); }, &view));
    DEED_RETURN_IF_ERROR(Time("renew view", [&] { return node_.RenewView({table_, view.id}); }));
    DEED_RETURN_IF_ERROR(Time("list views", [&] { return node_.ListViews(table_); }));
    DEED_RETURN_IF_ERROR(Time("restore", restore));
    return Time("release view", [&] { return node_.ReleaseView({table_, view.id}); });
  }

  Status TimeTransactions(const std::vector<PartInfo>& batch) {
    std::vector<Mutation> clones;
    clones.reserve(batch.size());
    for (const PartInfo& part : batch) {
      clones.emplace_back(Clone{table_, part.name, part.name, name_ + ".batch"});
    }
    const std::vector<std::pair<std::string, std::vector<Mutation>>> transactions = {
        {"clone", {Clone{kOutput, name_, name_ + "c"}}},
        {"rename", {Rename{kOutput, name_, name_ + "r"}}},
        {"remove", {Remove{kOutput, name_ + "c"}}},
        {"transaction", clones},
        {"snapshot", {Snapshot{table_, name_ + ".a"}}},
        {"set properties", {SetProperties{name_ + ".a", {}}}},
        {"rename namespace", {RenameNamespace{name_ + ".a", name_ + ".b"}}},
        {"exchange", {ExchangeNamespaces{name_ + ".b", name_ + ".batch"}}},
        {"drop", {Drop{name_ + ".batch"}}},
        {"delete namespace", {DeleteNamespace{name_ + ".b"}}}};
    for (const auto& [label, mutations] : transactions) {
      DEED_RETURN_IF_ERROR(
          latencies_.Time(label, [&] { return CheckCommitted(node_.Commit({mutations})); }));
    }
    return {};
  }

  LatencyTable& latencies_;
  Node& node_;
  const std::string table_;
  const std::string name_;
};

}  // namespace

Result<Report> MeasureAllCalls(const Settings& settings) {
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, OpenNode(settings.server_id));
  PartSource source(settings);
  LatencyTable latencies;
  for (size_t index = 0; index < settings.part_count; ++index) {
    CallSample sample(latencies, *node, settings.namespace_name, fmt::format("sample{}", index));
    DEED_RETURN_IF_ERROR(sample.TimeCalls(source));
  }
  return latencies.GetMedians();
}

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
