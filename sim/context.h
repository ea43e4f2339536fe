#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "attempt/wall_clocks.h"
#include "history/checker.h"
#include "history/json_lines.h"
#include "sim/attempt_oracle.h"
#include "sim/catalog_oracle.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/settings.h"
#include "sim/store_oracle.h"
#include "sim/zonal_oracle.h"

namespace deed::sim {

struct PlannedMutation {
  history::Mutation description;
  std::optional<FileMap> files;  // The upload of a put or of a derived clone.
  std::vector<std::string> remove_paths;
  // If positive, this derived clone and that many removes after it describe one Concatenate.
  size_t concatenated_count = 0;
  std::optional<Attributes> attributes;  // Of a put or a clone.
};

// What the clients remember of an operation, across crashes of its node.
struct PlannedOperation {
  OperationId id;  // Of the first try.
  std::string home_namespace;
  std::vector<PlannedMutation> mutations;
  // Set if each try derives its id from one key: the timestamp of the latest try.
  std::optional<uint64_t> last_try_time_ms;
  std::string key = {};
  bool is_final = false;  // A try has returned a committed or refused outcome.
  // A read with its revision shows every transaction that was in effect at this time.
  int64_t min_state_time_ns = 0;
};

// The revision of a commit, which any node may pass as a `min_revision`.
struct CommitRevision {
  Outcome outcome;
  int64_t min_state_time_ns = 0;  // See PlannedOperation.
};

// A listing whose next page any node may request.
struct OpenListing {
  std::string namespace_name;
  ListOptions options;  // Of the next page, with all that its token implies.
  // The indexes of the namespace's states that match all pages so far.
  std::vector<size_t> state_indexes;
  size_t oldest_state_index = 0;  // Of those during the first page.
  std::optional<VersionMap> cut;  // Set while the revision is a cut that matches all pages.
  int64_t start_ns = 0;           // Of the first page.
};

// A reader of the change feed, whose next changes any node may request.
struct FeedSubscriber {
  std::string namespace_name;
  std::string revision;
  VersionMap versions;                                   // Its listing plus its changes.
  int64_t start_ns = 0;                                  // The end of its listing.
  std::map<std::string, OperationId> last_writers = {};  // By name, from its changes.
};

// A view that any node may use.
struct ViewModel {
  View view;
  VersionMap versions;
  TimePoint end_time;    // It must not end earlier.
  TimePoint start_time;  // Of the call that opened it.
  bool is_released = false;
};

// The state that the parts of one simulation share.
struct Context {
  Context(uint64_t seed, bool is_tracing, const std::function<void(Settings&)>& adapt_settings = {})
      : random(CreateRandomSource(seed)),
        settings([&] {
          Settings drawn = DrawSettings(random);
          if (adapt_settings) {
            adapt_settings(drawn);
          }
          return drawn;
        }()),
        cluster({.latency = settings.store_latency, .seed = seed}),
        reporter(cluster.scheduler(), is_tracing) {}

  TimePoint GetTime() { return cluster.scheduler().GetTime(); }

  // Returns true if `period` may have passed in true time since a leader took the timestamp
  // `time_ms`. Whatever the leader's clock, that is at most kMaxLagMs ahead of true time (S83).
  bool MayBeOlderThan(uint64_t time_ms, std::chrono::milliseconds period) {
    const int64_t max_lead_ms =
        std::min(std::chrono::ceil<std::chrono::milliseconds>(max_clock_error).count(),
                 WallClocks::kMaxLagMs);
    return time_ms + period.count() <= cluster.runtime().GetWallTimeMs() + max_lead_ms;
  }

  // Returns the namespaces of the workload, and the targets of the restores.
  std::vector<std::string> ListNamespaces() const {
    std::vector<std::string> names = settings.workload.namespace_names;
    for (size_t index = 0; index < restore_count; ++index) {
      names.push_back(fmt::format("{}{}", kRestoredNamespacePrefix, index));
    }
    return names;
  }

  // Adds `event` to the history and to the trace. A background resolve can end after the history
  // was checked, and is then only traced.
  void Record(const SimNode& node, const history::Event& event) {
    if (!is_history_checked) {
      history.Add(event);
    }
    if (reporter.is_tracing()) {
      std::string line;
      history::AppendJsonLine(event, line);
      line.pop_back();
      reporter.Trace("{} {}", node.address(), line);
    }
  }

  RandomSource random;
  const Settings settings;
  Cluster cluster;
  Reporter reporter;
  CatalogOracle catalog{reporter};
  StoreOracle store_oracle{reporter, catalog, settings.GetCommonOptions().collector.retention};
  ZonalOracle zonal_oracle{reporter, store_oracle};
  AttemptOracle attempt_oracle{reporter, random};
  history::Checker history;
  bool is_history_checked = false;

  std::deque<PlannedOperation> operations;
  std::vector<CommitRevision> commit_revisions;
  std::vector<Part> resolved_parts;
  std::vector<OpenListing> open_listings;
  std::vector<FeedSubscriber> subscribers;
  std::deque<ViewModel> views;
  size_t restore_count = 0;
  // When the latest erasure ended or was killed; kNoDeadline while it runs. It may end the views
  // and the drops from before that time, and no others (S81).
  TimePoint erasure_end_time = TimePoint::min();
  // Names that every node should resolve now, because a commit has changed them.
  std::vector<PartRequest> changed_names;
  Condition changed_name_added;
  std::map<std::string, FileMap> files_by_manifest_id;  // From reads.
  // The most by which any process's wall clock has differed from true time.
  Duration max_clock_error{};
  bool may_collector_be_paused = false;
};

}  // namespace deed::sim
