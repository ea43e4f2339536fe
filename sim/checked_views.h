#pragma once

#include <chrono>
#include <string>

#include "sim/context.h"

namespace deed::sim {

// The calls of one node for views and restores. Each result is checked against the oracle.
class CheckedViews {
 public:
  CheckedViews(Context& context, SimNode& node)
      : context_(context), random_(context.random), node_(node) {}

  // Opens a view, uses one that any node has opened, or restores an earlier state.
  Task<> RunRandomCall(std::string namespace_name, std::chrono::milliseconds timeout);

 private:
  Task<> OpenView(std::string namespace_name, std::chrono::milliseconds timeout);
  // Opens the views of a backup.
  Task<> OpenAllViews(std::chrono::milliseconds timeout);
  Task<> RenewView(ViewModel& model, std::chrono::milliseconds timeout);
  Task<> ReleaseView(ViewModel& model, std::chrono::milliseconds timeout);
  Task<> ReadView(const ViewModel& model, std::chrono::milliseconds timeout);
  Task<Result<VersionMap>> ListRevision(const View& view, std::chrono::milliseconds timeout);
  Task<> RestoreView(const ViewModel& model, std::chrono::milliseconds timeout);
  // Lists the state of a split namespace at a recent time.
  Task<> ListAtTime(std::string namespace_name, std::chrono::milliseconds timeout);
  // Restores a revision that no view has, after some of its parts may have been replaced.
  Task<> RestoreListing(std::string namespace_name, std::chrono::milliseconds timeout);
  Task<> UndoDrop(std::chrono::milliseconds timeout);
  // Starts an erasure, and kills it at a random step.
  Task<> RunKilledErasure();
  // Returns true if the view or the drop of the current call, which lasts until `end_time` unless
  // an erasure ends it, may have ended.
  bool MayHaveEnded(TimePoint end_time) const;
  // Restores into a new namespace. Until `end_time`, it must not expire and must copy no bytes.
  Task<> Restore(RestoreRequest request, VersionMap expected, const TimePoint& end_time);
  // Only a call that ends at `end_time` or later may fail with kExpired.
  void CheckFailure(std::string_view call_name, const Status& error, TimePoint end_time);

  Context& context_;
  RandomSource& random_;
  SimNode& node_;
  TimePoint view_start_time_ = kNoDeadline;  // Of the view or the drop of the current call.
};

}  // namespace deed::sim
