// The mix of bench/workloads/shared_table.json, without HTTP and without a history.
#include <condition_variable>
#include <ctime>
#include <deque>
#include <future>
#include <mutex>

#include "base/errors.h"
#include "bench/library/cases.h"

namespace deed::library_bench {
namespace {

constexpr size_t kPartsPerResolve = 10;
// Each node of a fleet writes its own range of names.
constexpr size_t kNameRangesPerWriter = 50;

double GetThreadCpuUs(Node& node) {
  std::promise<double> promise;
  node.GetStatusAsync([&](const Result<NodeStatus>& /*status*/) {  // On the node's thread.
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    promise.set_value(static_cast<double>(time.tv_sec) * 1e6 +
                      static_cast<double>(time.tv_nsec) / 1e3);
  });
  return promise.get_future().get();
}

// Publishes, merges and resolves parts through one node that does not lead the namespace.
class Writer {
 public:
  Writer(const Settings& settings, std::unique_ptr<Node> node)
      : settings_(settings), node_(std::move(node)) {}

  // Returns the first error, once every call has ended.
  Status Run() {
    std::unique_lock lock(mutex_);
    const size_t part_count = settings_.part_count / settings_.writer_count;
    for (size_t index = 0; index < part_count || call_count_ > 0 || IsMergeDue();) {
      if (IsMergeDue()) {
        StartMerge(lock);
      } else if (index < part_count &&
                 call_count_ < settings_.concurrency / settings_.writer_count) {
        StartPublish(index++, lock);
      } else {
        call_ended_.wait(lock);
      }
    }
    return error_;
  }

  Node& node() { return *node_; }

 private:
  bool IsMergeDue() const {
    return settings_.merge_source_count > 0 && unmerged_.size() >= settings_.merge_source_count;
  }

  Put CreatePut(std::string name, std::unique_lock<std::mutex>& lock) {
    ++call_count_;
    lock.unlock();
    const Result<Upload> upload = source_.StagePart(*node_);
    DEED_CHECK(upload.ok());
    lock.lock();
    return {settings_.namespace_name, std::move(name), *upload};
  }

  void StartPublish(size_t index, std::unique_lock<std::mutex>& lock) {
    Put put =
        CreatePut(fmt::format("{}_{}_all_{}", prefix_, index % kNameRangesPerWriter, index), lock);
    node_->CommitAsync({.mutations = {std::move(put)}}, [this, index](Result<Outcome> outcome) {
      const Status status = CheckCommitted(outcome);
      if (status.ok() && settings_.merge_source_count > 0) {
        const BoundName& part = outcome->parts.front();
        const std::scoped_lock callback_lock(mutex_);
        unmerged_.push_back(part);
        if (index % kPartsPerResolve == 0) {
          StartResolve({part.namespace_name, part.name, part.version});
        }
      }
      EndCall(status);
    });
  }

  // Requires `mutex_`.
  void StartResolve(PartRequest request) {
    ++call_count_;
    node_->ResolveAsync(std::move(request),
                        [this](const Result<Part>& part) { EndCall(part.status()); });
  }

  // Every other merge publishes under a temporary name, and then renames.
  void StartMerge(std::unique_lock<std::mutex>& lock) {
    const std::string name = unmerged_.front().name + "_merged";
    Transaction merge;
    for (; merge.mutations.size() < settings_.merge_source_count; unmerged_.pop_front()) {
      const BoundName& part = unmerged_.front();
      merge.mutations.emplace_back(Remove{part.namespace_name, part.name, part.version});
    }
    if (++merge_count_ % 2 == 0) {
      merge.mutations.emplace_back(CreatePut(name, lock));
      CommitLast(std::move(merge));
      return;
    }
    const Put put = CreatePut("tmp_" + name, lock);
    merge.mutations.emplace_back(Rename{put.namespace_name, put.name, name});
    node_->CommitAsync({.mutations = {put}},
                       [this, merge = std::move(merge)](const Result<Outcome>& /*outcome*/) {
                         CommitLast(merge);  // The rename fails unless the put committed.
                       });
  }

  void CommitLast(Transaction transaction) {
    node_->CommitAsync(std::move(transaction), [this](const Result<Outcome>& outcome) {
      EndCall(CheckCommitted(outcome));
    });
  }

  void EndCall(const Status& status) {
    const std::scoped_lock lock(mutex_);
    error_ = error_.ok() ? status : error_;
    --call_count_;
    call_ended_.notify_one();
  }

  const Settings settings_;
  const std::unique_ptr<Node> node_;
  const std::string prefix_ = node_->CreateOperationId().ToString().substr(28);
  PartSource source_{settings_};
  size_t merge_count_ = 0;

  std::mutex mutex_;
  std::condition_variable call_ended_;
  size_t call_count_ = 0;
  std::deque<BoundName> unmerged_;
  Status error_;
};

}  // namespace

Result<Report> MeasureForwarding(const Settings& settings) {
  NodeOptions options{
      .server_id = settings.server_id,
      .collector = {.interval = std::chrono::seconds(settings.collector_interval_s)}};
  options.max_shard_count = 1;  // The case measures one leader.
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<Node> opened_node, Node::Open(options));
  Node& leader = *opened_node.release();
  DEED_RETURN_IF_ERROR(
      CheckCommitted(leader.Commit({.mutations = {Drop{settings.namespace_name}}})));
  leader.GetStatusAsync([](const Result<NodeStatus>& /*status*/) {
    pthread_setname_np(pthread_self(), "leader");  // For profilers.
  });
  // Like the leader, the writers are never closed.
  auto& writers = *new std::deque<Writer>();
  while (writers.size() < settings.writer_count) {
    DEED_ASSIGN_OR_RETURN(opened_node, OpenNode(fmt::format("writer-{}", writers.size())));
    writers.emplace_back(settings, std::move(opened_node));
  }
  const double start_cpu_us = GetThreadCpuUs(leader);
  const Clock::time_point start_time = Clock::now();
  std::vector<std::future<Status>> results;
  for (Writer& writer : writers) {
    results.push_back(std::async(std::launch::async, &Writer::Run, &writer));
  }
  for (std::future<Status>& result : results) {
    DEED_RETURN_IF_ERROR(result.get());
  }
  const auto count = static_cast<double>(settings.part_count);
  return Report{
      {"parts_per_second", count / GetElapsedMs(start_time) * 1000},
      {"leader_thread_us_per_part", (GetThreadCpuUs(leader) - start_cpu_us) / count},
      {"writer_thread_us_per_part", GetThreadCpuUs(writers.front().node()) *
                                        static_cast<double>(settings.writer_count) / count}};
}

}  // namespace deed::library_bench
