// Operator tasks on a pool: the collector, consistency checks and inspection of stored objects.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/collector_status.h"
#include "deed/options.h"
#include "deed/status.h"
#include "deed/zonal_status.h"

namespace deed {

enum class FsckProblemKind {
  kMissingObject,        // A part needs an object that the store lacks.
  kCorruptData,          // An object is too short, or a block or a SHA-256 is wrong.
  kCorruptManifest,      // A manifest cannot be decoded, or does not match its id.
  kUnreadableNamespace,  // Its binding, a checkpoint or a segment is damaged or missing.
  kUnreadableLog,        // A head, a checkpoint or a segment is damaged or missing.
  kUnregisteredLog,      // The collector does not know a log that is in use.
  kUnreadableIndex,      // An object of the collector is damaged or missing.
  kUndercount,           // The index lacks a reference, so the object could be deleted.
  kOvercount,            // The index has an excess reference, or wrong byte counts.
  kCondemnedObject,      // A part needs an object that is scheduled for deletion.
  kCollectorStopped,     // An earlier problem stopped the collector.
  // `secret`, `gc/state`, a member shard, a head, a seal or a marker is damaged, missing or
  // outdated.
  kDamagedControlObject,
  kDamagedTrailer,  // An object is truncated after the last byte that is in use.
  kLostReceipts,    // Archived receipts are unreadable, so their operations are unresolved.
  kDamagedCopy,     // One of the two copies of a catalog run is damaged or missing.
  kMisplacedPart,   // A shard has a part whose name belongs to another shard.
  kHiddenPart,      // A join of release 0.5.0 has hidden a part that no record has removed.
};

// Returns the snake_case name of `kind`, such as "missing_object".
std::string_view GetProblemName(FsckProblemKind kind);

// A field that does not apply is empty.
struct FsckProblem {
  FsckProblemKind kind{};
  std::string message;
  std::string object_key = {};  // Relative to the pool.
  std::string namespace_name = {};
  std::string part_name = {};
  std::string part_version = {};
};

struct FsckProgress {
  std::string_view phase;  // Names the unit of the counts, such as "tracing namespaces".
  uint64_t completed_count = 0;
  uint64_t total_count = 0;  // 0 if unknown.
};

inline constexpr size_t kMaxListedProblemCount = 1000;

struct FsckOptions {
  // Also reads every file of every part, and checks its blocks, its SHA-256 and the manifest id.
  bool verify_data = false;
  // Makes the index equal to the traced counts: by a correction while the collector continues, or
  // by a replacement if the index is damaged or the collector is paused or stopped. That restarts a
  // stopped collector. Fails with kCorrupt, and keeps the index, if a namespace, a log or a control
  // object is damaged.
  bool rebuild_index = false;
  // The references and listed keys that are sorted in memory, at up to 100 bytes each. The others
  // go to temporary objects in the pool, or stay in memory if the credentials are read-only.
  size_t max_objects_per_pass = size_t{8} << 20;
  // Runs on an internal thread, and must not block.
  std::function<void(const FsckProgress&)> on_progress = {};
  size_t max_listed_problem_count = kMaxListedProblemCount;
  // Continues from the checkpoint of the newest run with the same `rebuild_index`, if one was
  // interrupted in the last 30 minutes. The verification of data always starts over.
  bool resume = false;
  std::chrono::milliseconds checkpoint_interval = std::chrono::minutes(1);
};

struct FsckReport {
  uint64_t namespace_count = 0;
  uint64_t part_count = 0;
  uint64_t logical_bytes = 0;
  uint64_t object_count = 0;  // The segments, packs and blobs that parts need.
  uint64_t verified_bytes = 0;
  // The round whose index was compared with the trace. Unset if no round has committed yet, or if a
  // problem prevented the comparison.
  std::optional<uint64_t> compared_round;
  bool is_index_rebuilt = false;
  bool is_collector_stopped = false;  // Nothing is deleted until the index is rebuilt.
  uint64_t problem_count = 0;
  std::vector<FsckProblem> problems;  // The first `max_listed_problem_count`.
  bool is_resumed = false;            // The run continued from a checkpoint.
};

// A part whose bytes are lost or, if `part_name` is empty, lost changes of a namespace.
struct RepairLoss {
  std::string namespace_name;
  std::string part_name = {};
  std::string part_version = {};
  std::string object_key;
  std::string message;
};

struct RepairOptions {
  // Lists the actions and the losses, and writes only what Admin::CheckPool does. It asks no
  // leader, so it may list a loss that a running leader will restore.
  bool is_dry_run = false;
  bool verify_data = false;  // As in FsckOptions.
  // Removes the lost parts, and rebuilds namespaces without their lost changes. Otherwise both stay
  // unreadable, and restoring the damaged objects restores them.
  bool discards_lost = false;
  std::function<void(const FsckProgress&)> on_progress = {};  // As in FsckOptions.
  // Precedes each try to discard a loss, and the removal of one of `earlier_losses` from the pool.
  // Runs on an internal thread.
  std::function<void(const RepairLoss&)> on_discard = {};
  // Lets `discards_lost` leave a transaction applied in only some of its shards or namespaces. The
  // parts that it has removed are then copied into the namespace `.deed-lost`. Otherwise such a
  // repair fails with kPreconditionFailed, and discards no change.
  bool divides_transactions = false;
  // States that no node of the pool is running or paused. `discards_lost` needs that to abandon
  // zonal buckets of which it reaches none. If it is wrong, such a node may acknowledge commits
  // that are lost.
  bool are_nodes_stopped = false;
};

struct RepairAction {
  std::string object_key;
  std::string description;
};

struct RepairReport {
  std::vector<RepairAction> actions;
  std::vector<RepairLoss> losses;  // Sorted by namespace and part.
  // Without the parts in `losses`. A dry run lists only the problems that it plans no action for.
  std::vector<FsckProblem> remaining_problems;
  uint64_t unlisted_problem_count = 0;  // Beyond the first million. The next repair lists more.
  bool is_collector_stopped = false;
  // What an interrupted try had begun to discard. Every repair lists these, until one with
  // `discards_lost` has finished.
  std::vector<RepairLoss> earlier_losses;
};

// Rebuilds the damaged objects of an existing pool from its other objects and from the memory of
// its leaders, while nodes may run. Blocks. `node_options` is used as in Admin::Open, and its
// `open_timeout` also bounds the wait for leaders. An interrupted repair can be repeated.
Result<RepairReport> RepairPool(const NodeOptions& node_options, const RepairOptions& options);

struct EraseRequest {
  // Replaces the pool's retention period in this run, so running queries of replaced versions may
  // fail with kExpired. If unset, the run waits for that period.
  std::optional<std::chrono::milliseconds> retention = std::chrono::milliseconds(0);
  std::chrono::milliseconds timeout = std::chrono::hours(1);  // Bounds the whole run.
  // An erasure ends the undo of all drops, and the views of the namespaces that keep removed parts.
  // Without these two, it fails before that if the pool has such a drop, or any open view.
  bool ends_undo = false;
  bool ends_views = false;
  // Each of these two accepts a cause for which removed bytes may remain. An open upload keeps the
  // chunks that it shares with a removed file, and a versioned bucket keeps deleted objects.
  bool keeps_uploads = false;
  bool accepts_versioning = false;
  // Omits the listing of the whole pool, which finds the uploads of crashed nodes.
  bool skips_sweep = false;
};

struct CollectRequest {
  // Writes and deletes nothing, and only estimates the reclaimable objects.
  bool is_dry_run = false;
  // The run ends earlier if a round leaves nothing to do.
  int max_round_count = 8;
  // Replaces the pool's retention period in this run, so running queries may fail with kExpired.
  std::optional<std::chrono::milliseconds> retention = {};
  // Bounds the whole run. Each round waits until every node has seen it.
  std::chrono::milliseconds timeout = std::chrono::minutes(10);
};

struct CollectorRunReport {
  uint64_t round = 0;                 // The newest committed round.
  uint64_t authored_round_count = 0;  // Other actors committed the remaining rounds first.
  // Of the remaining rounds, those in which this run wrote a list of objects to delete.
  uint64_t contested_marker_count = 0;
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  // Unreferenced objects that are not deleted yet.
  uint64_t reclaimable_object_count = 0;
  uint64_t reclaimable_bytes = 0;
  // Only for an erasure: what EraseRequest::keeps_uploads has kept.
  uint64_t staged_chunk_count = 0;
  uint64_t multipart_upload_count = 0;
};

struct StoredSettings {
  PoolSettings fixed;
  std::chrono::milliseconds retention{};  // These two are as in CollectorOptions.
  std::chrono::milliseconds undo_period{};
  // A longer retention period that still applies to the garbage from before a change, or zero.
  std::chrono::milliseconds earlier_retention{};
};

struct SettingsChange {
  std::optional<std::chrono::milliseconds> retention = {};
  std::optional<std::chrono::milliseconds> undo_period = {};
};

// All methods block and are thread-safe. All are safe while nodes serve traffic.
class Admin {
 public:
  // Opens an existing pool. `options.open_timeout` bounds each wait for the store, and `mode` is
  // ignored. RunCollector embeds a kTransient node with `options`, so it needs a `server_id`.
  static Result<std::unique_ptr<Admin>> Open(const NodeOptions& options);

  virtual ~Admin() = default;

  virtual Result<CollectorStatus> GetCollectorStatus() = 0;

  // Runs rounds at once, as one more actor, and deletes the objects whose retention has ended.
  // Fails with kUnavailable while the collector is paused, and with kCorrupt while it is stopped.
  virtual Result<CollectorRunReport> RunCollector(const CollectRequest& request) = 0;

  // Makes every leader rewrite the objects that its parts share with removed ones, and deletes
  // them. Returns once the bytes and manifests of the parts that were removed before the call have
  // left the store, except for those that a bound part uses. Fails like RunCollector, and with
  // kUnavailable and the server that has not finished at the timeout. Fails with
  // kPreconditionFailed if it needs an option of `request`. It may be repeated.
  virtual Result<CollectorRunReport> EraseGarbage(const EraseRequest& request) = 0;

  // Pauses the rounds, the deletions and the repacking of all nodes, until ResumeCollector.
  virtual Status PauseCollector() = 0;
  virtual Status ResumeCollector() = 0;

  // Traces all parts from the bindings, checks that their objects exist, and compares the trace
  // with the collector's index. Stops the collector if the index endangers data. An error means
  // that the check did not finish.
  virtual Result<FsckReport> CheckPool(const FsckOptions& options) = 0;

  // Makes the servers write their log slots to three S3 Express One Zone buckets in different
  // zones, which must exist. Each server replaces its log within about 15 s. Calling it again
  // replaces a bucket, or takes one back into use that has lost its objects.
  virtual Status EnableZonalLogs(const std::vector<std::string>& bucket_names) = 0;
  // The pool needs the buckets until GetZonalStatus shows that they hold no segments.
  virtual Status DisableZonalLogs() = 0;
  // Stops the deletions in a bucket that is lost for good, so that EraseGarbage can succeed.
  virtual Status ForgetZonalBucket(const std::string& bucket_name) = 0;
  virtual Result<ZonalStatus> GetZonalStatus() = 0;

  virtual Result<StoredSettings> GetSettings() = 0;
  // Returns once the nodes have had time to read the new values, which takes up to 10 s. A shorter
  // period affects neither earlier drops nor the objects that the collector has condemned.
  virtual Status ChangeSettings(const SettingsChange& change) = 0;

  // Replaces the key with which the nodes authenticate each other. A node adopts the new one at its
  // next failed handshake, or else within 90 s, and then closes its connections to other nodes.
  virtual Status RotatePeerSecret() = 0;

  // Return a JSON object that describes a stored object, without file bytes or the peer secret.
  // `key` is relative to the pool.
  virtual Result<std::string> InspectObject(const std::string& key) = 0;
  virtual Result<std::string> InspectBinding(const std::string& namespace_name) = 0;
};

}  // namespace deed
