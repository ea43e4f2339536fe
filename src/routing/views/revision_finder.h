#pragma once

#include <string>
#include <vector>

#include "catalog/drop_history.h"
#include "deed/view.h"
#include "routing/reads/part_lister.h"

namespace deed {

// Finds the views of a namespace, and its revision before an operation or at a time.
class RevisionFinder {
 public:
  RevisionFinder(Runtime& runtime, std::string pool_id, NamespaceReader& reader,
                 ShardedReader& shards, PartLister& lister)
      : runtime_(runtime),
        pool_id_(std::move(pool_id)),
        reader_(reader),
        shards_(shards),
        lister_(lister) {}

  Task<Result<ViewList>> ListViews(std::string namespace_name, TimePoint deadline);

  // For a request with `before` or `time_ms`. Sets only `revision` and the two times. A listing
  // shows whether the revision is retained.
  Task<Result<RestoreReport>> FindRestorePoint(RestoreRequest request, TimePoint deadline);

  // Returns those of `revision`. Fails with kExpired unless they are current or in a view (S145).
  Task<Result<pb::Properties>> FindProperties(std::string namespace_name, std::string revision,
                                              TimePoint deadline);

  Task<Result<ShardDrops>> ReadDrops(std::string namespace_name, TimePoint deadline);

  // Returns true if the namespace was renamed or exchanged after `revision`.
  Task<Result<bool>> WasTransferred(std::string namespace_name, std::string revision,
                                    TimePoint deadline);

  // Returns true if the transaction directly after `revision` has dropped all names with `prefix`,
  // has bound no name in the namespace, and can be undone.
  Task<Result<bool>> PrecedesPlainDrop(std::string namespace_name, std::string revision,
                                       std::string prefix, TimePoint deadline);

 private:
  struct History {
    pb::ShardReply root;
    // Each has the view of each of its shards, in their order.
    std::vector<std::vector<pb::View>> views;
    std::vector<pb::ShardReply> replies = {};  // By shard number.
  };

  Task<Result<History>> QueryShards(const std::string& namespace_name, pb::ViewQuery query,
                                    TimePoint deadline);
  // Returns the receipt of the committed operation `request.before`, which is empty if it has
  // expired.
  Task<Result<pb::Receipt>> FindReceipt(const RestoreRequest& request, TimePoint deadline);

  Runtime& runtime_;
  const std::string pool_id_;
  NamespaceReader& reader_;
  ShardedReader& shards_;
  PartLister& lister_;
};

}  // namespace deed
