#pragma once

#include <string>
#include <utility>

#include "deed/admin.h"
#include "format/control.pb.h"
#include "fsck/fsck_context.h"

namespace deed {

// What the steps of one repair share.
struct RepairContext {
  TimePoint GetDeadline() const { return fsck.GetDeadline(); }

  // Lists an action, and runs `write` unless this is a dry run.
  Task<Status> RunAction(std::string key, std::string description, Task<Status> write) {
    report.actions.push_back({std::move(key), std::move(description)});
    co_return options.is_dry_run ? Status() : co_await write;
  }

  PoolAccess& pool;
  const pb::Pool& settings;
  const RepairOptions& options;
  FsckContext& fsck;
  RepairReport& report;
};

}  // namespace deed
