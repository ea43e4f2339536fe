// Calls of the nodes' HTTP API, retried across nodes and recorded in the history.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/node_pool.h"
#include "bench/part_data.h"
#include "bench/recorder.h"
#include "bench/statistics.h"
#include "data/semaphore.h"
#include "history/event.h"

namespace deed::bench {

// Larger parts are generated and verified off the event loop, and have a latency class of their
// own.
inline constexpr uint64_t kMaxSmallPartBytes = 1 << 20;

struct Operation {
  NodeIndex node;
  std::vector<history::Mutation> mutations;
  std::vector<Cord> archives;  // Of the first mutations, which are puts or derived clones.
  std::vector<std::string> removed_paths;  // Of a derived clone.
  bool is_background = false;              // Of the first mutation, which is then a put.
};

struct OperationResult {
  bool IsCommitted() const { return outcome == history::Outcome::kCommitted; }

  history::Outcome outcome = history::Outcome::kUnresolved;
  std::string reason;                 // Of a refusal.
  std::vector<std::string> versions;  // Of the names that a committed operation bound.
};

// What the threads of a run share.
struct ClientContext {
  std::vector<std::string> server_ids;  // By node.
  Schedule schedule;
  Duration request_timeout;
  Recorder& recorder;
  Shard shard;
  double aligned_id_fraction = 0;
  std::string_view shard_key_delimiter = {};  // Of every table.
  bool manages_uploads = true;                // See Workload::manages_uploads.
};

// Use it on the thread of its loop.
class Client {
 public:
  Client(EventLoop& loop, std::unique_ptr<NodePool> nodes, const ClientContext& context);

  // Retries with one operation id until the outcome is final or the schedule ends.
  Task<OperationResult> Execute(Operation operation);

  // The reads make at most `max_try_count` tries, and return nullopt or false if all of them fail.
  Task<std::optional<history::Resolve>> Resolve(NodeIndex node, std::string namespace_name,
                                                std::string name, int max_try_count);
  // Returns an empty version if the namespace has no properties.
  Task<std::optional<std::string>> GetPropertyVersion(NodeIndex node, std::string namespace_name,
                                                      int max_try_count);
  // Lists the names of this process's shard.
  Task<std::optional<history::Listing>> List(NodeIndex node, std::string namespace_name,
                                             std::string start_after, size_t limit,
                                             int max_try_count);
  // Records the digest of a version's files, or that they are gone.
  Task<bool> Read(NodeIndex node, history::Read read, int max_try_count);

  // Counts something that a correct cluster never causes, and logs the first few.
  void ReportError(std::string_view message);

  // Passes the buffered events to the recorder.
  void FlushEvents();

  EventLoop& GetLoop() { return loop_; }
  Statistics& GetStatistics() { return statistics_; }
  const Schedule& GetSchedule() const { return context_.schedule; }
  const std::string& GetNamePrefix() const { return context_.shard.name_prefix; }

 private:
  struct PendingOperation;

  struct Answer {
    history::Interval interval;
    HttpResponse response;
  };

  Task<Result<HttpResponse>> Send(NodeIndex node, HttpRequestHead head, Cord body = {});
  Task<bool> StageUploads(PendingOperation& pending);
  Task<> ReleaseUpload(NodeIndex node, std::string namespace_name, std::string upload_id);
  Task<> RunTry(PendingOperation& pending, history::TryKind kind);
  Task<std::optional<Answer>> Get(NodeIndex node, std::string target, int max_try_count);
  void Record(history::Event event);
  int64_t GetHistoryTimeNs() { return (loop_.GetTime() - context_.schedule.load_start).count(); }

  EventLoop& loop_;
  std::unique_ptr<NodePool> nodes_;
  const ClientContext& context_;
  Statistics statistics_;
  Random id_random_;
  std::vector<history::Event> events_;
  size_t error_count_ = 0;
  std::map<NodeIndex, Semaphore> staged_uploads_;
  TaskScope release_tasks_{loop_};
};

// Returns /v1/namespaces/NAMESPACE.
std::string GetNamespacePath(std::string_view namespace_name);

}  // namespace deed::bench
