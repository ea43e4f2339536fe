#include "deed/admin.h"

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "library/checked_erasure.h"
#include "library/embedded_node.h"
#include "library/object_inspection.h"
#include "library/option_checks.h"
#include "log/members.h"
#include "node/node_components.h"
#include "pool/pool_setup.h"
#include "pool/pool_upgrade.h"
#include "zonal/zonal_config.h"

namespace deed {
namespace {

// An actor waits half of its interval before it first reads the writers' heads. A manual run does
// not know the servers' interval, so it starts early and backs off.
constexpr std::chrono::milliseconds kActorInterval{200};

Result<std::unique_ptr<EmbeddedNode>> OpenNode(NodeOptions options, NodeMode mode) {
  options.mode = mode;
  options.cache_directory.clear();  // Its lock belongs to the node that reads files.
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<Node> node, Node::Open(options));
  return std::unique_ptr<EmbeddedNode>(static_cast<EmbeddedNode*>(node.release()));
}

class PoolAdmin final : public Admin {
 public:
  PoolAdmin(NodeOptions options, std::unique_ptr<EmbeddedNode> reader)
      : options_(std::move(options)), reader_(std::move(reader)) {}

  Result<CollectorStatus> GetCollectorStatus() override { return Call(ReadCollectorStatus); }
  Status PauseCollector() override { return Call(deed::PauseCollector); }
  Status ResumeCollector() override { return Call(deed::ResumeCollector); }

  Result<CollectorRunReport> RunCollector(const CollectRequest& request) override {
    DEED_RETURN_IF_ERROR(CheckOptions(request));
    CollectorRunOptions run_options{.is_dry_run = request.is_dry_run,
                                    .max_round_count = request.max_round_count,
                                    .max_retention_wait = ClampTimeout(options_.open_timeout)};
    if (request.retention) {
      run_options.retention_override = *request.retention;
    }
    DEED_ASSIGN_OR_RETURN(
        const std::unique_ptr<EmbeddedNode> actor,
        OpenActor(request.is_dry_run ? NodeMode::kReadOnly : NodeMode::kTransient));
    return actor->RunBlocking([&](LibraryComponents& node) {
      return node.core->RunCollector(run_options, GetDeadlineAfter(request.timeout));
    });
  }

  Result<CollectorRunReport> EraseGarbage(const EraseRequest& request) override {
    DEED_RETURN_IF_ERROR(
        CheckOptions(CollectRequest{.retention = request.retention, .timeout = request.timeout}));
    DEED_ASSIGN_OR_RETURN(const std::unique_ptr<EmbeddedNode> actor,
                          OpenActor(NodeMode::kTransient));
    return actor->RunBlocking([&](LibraryComponents& node) {
      return RunCheckedErasure(*node.core, request, GetDeadlineAfter(request.timeout));
    });
  }

  Result<FsckReport> CheckPool(const FsckOptions& options) override {
    DEED_RETURN_IF_ERROR(RefreshFormatVersion());
    return reader_->RunBlocking([&](LibraryComponents& node) {
      return deed::CheckPool(node.pool, node.core->components().settings.member_shard_count(),
                             options, ClampTimeout(options_.open_timeout));
    });
  }

  Status EnableZonalLogs(const std::vector<std::string>& bucket_names) override {
    return Call([&](PoolAccess& pool, TimePoint deadline) {
      return deed::EnableZonalLogs(pool, bucket_names, deadline);
    });
  }
  Status DisableZonalLogs() override { return Call(deed::DisableZonalLogs); }
  Status ForgetZonalBucket(const std::string& bucket_name) override {
    return Call([&](PoolAccess& pool, TimePoint deadline) {
      return deed::ForgetZonalBucket(pool, bucket_name, deadline);
    });
  }
  Result<ZonalStatus> GetZonalStatus() override {
    return reader_->RunBlocking([&](LibraryComponents& node) {
      const TimePoint deadline = GetDeadlineAfter(options_.open_timeout);
      const auto read_members = [&node, deadline] {
        return ReadMembers(node.pool, node.core->components().settings.member_shard_count(),
                           deadline);
      };
      return ReadZonalStatus(node.pool, read_members, deadline);
    });
  }

  Result<StoredSettings> GetSettings() override {
    return reader_->RunBlocking([&](LibraryComponents& node) {
      return ReadSettings(node.pool, node.core->GetPoolSettings(),
                          GetDeadlineAfter(options_.open_timeout));
    });
  }
  Status ChangeSettings(const SettingsChange& change) override {
    DEED_RETURN_IF_ERROR(CheckOptions(change));
    DEED_RETURN_IF_ERROR(RefreshFormatVersion());
    return reader_->RunBlocking([&](LibraryComponents& node) {
      return deed::ChangeSettings(node.pool, node.core->GetPoolSettings().member_shard_count(),
                                  change, GetDeadlineAfter(options_.open_timeout));
    });
  }

  Status RotatePeerSecret() override {
    DEED_ASSIGN_OR_RETURN(const auto writer, OpenNode(options_, NodeMode::kTransient));
    return writer->RunBlocking([&](LibraryComponents& node) {
      return RotateSecret(node.pool, GetDeadlineAfter(options_.open_timeout));
    });
  }

  Result<std::string> InspectObject(const std::string& key) override {
    // A store that normalizes paths would let ".." leave the pool.
    if (const Status status = ValidateFilePath(key); !status.ok()) {
      return AddContext(status, "invalid key");
    }
    return Call(std::bind_front(DescribeObject, key));
  }

  Result<std::string> InspectBinding(const std::string& namespace_name) override {
    DEED_RETURN_IF_ERROR(ValidateName("namespace", namespace_name, kMaxNamespaceBytes));
    return InspectObject(GetBindingKey(namespace_name));
  }

 private:
  // An actor pings writers and adopts the namespaces of sealed logs, so it needs a node.
  Result<std::unique_ptr<EmbeddedNode>> OpenActor(NodeMode mode) const {
    NodeOptions options = options_;
    options.collector.interval = kActorInterval;
    return OpenNode(std::move(options), mode);
  }

  Status RefreshFormatVersion() {
    return reader_->RunBlocking([&](LibraryComponents& node) {
      return DetectUpgrade(node.pool, GetDeadlineAfter(options_.open_timeout));
    });
  }

  // Runs the Task that `function(pool, deadline)` returns.
  template <typename Function>
  auto Call(Function function)
      -> decltype(function(std::declval<PoolAccess&>(), TimePoint()).await_resume()) {
    DEED_RETURN_IF_ERROR(RefreshFormatVersion());
    return reader_->RunBlocking([&](LibraryComponents& node) {
      return function(node.pool, GetDeadlineAfter(options_.open_timeout));
    });
  }

  const NodeOptions options_;
  const std::unique_ptr<EmbeddedNode> reader_;
};

}  // namespace

Result<std::unique_ptr<Admin>> Admin::Open(const NodeOptions& options) {
  DEED_ASSIGN_OR_RETURN(auto reader, OpenNode(options, NodeMode::kReadOnly));
  return std::unique_ptr<Admin>(std::make_unique<PoolAdmin>(options, std::move(reader)));
}

}  // namespace deed
