#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <vector>

#include "copy/node_client.h"
#include "runtime/task_scope.h"

namespace deed {

// One view of each namespace that a backup copies. It renews them until ReleaseViews.
class SourceViews {
 public:
  SourceViews(const NodeClient& source, std::chrono::milliseconds lease, size_t concurrency)
      : source_(source), lease_(lease), concurrency_(concurrency) {}

  // Opens the views of the users' namespaces with `prefix`, and of the markers of imports. They
  // divide no transaction (S85). Call it once.
  Task<Status> OpenViews(std::string prefix);
  // After a failure, the leases end the remaining views.
  Task<> ReleaseViews();

  const std::vector<View>& views() const { return views_; }

 private:
  Task<> RenewViews() const;

  const NodeClient& source_;
  const std::chrono::milliseconds lease_;
  const size_t concurrency_;
  std::vector<View> views_;
  TaskScope renewal_{source_.runtime()};
};

}  // namespace deed
