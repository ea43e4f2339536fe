#include "sim/checked_views.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "catalog/version.h"
#include "node/pool_views.h"
#include "runtime/combinators.h"
#include "service/restore.h"
#include "sim/checked_reader.h"
#include "sim/restore_race.h"
#include "sim/selected_state_check.h"

namespace deed::sim {
namespace {

constexpr size_t kMaxRestoreCount = 10;  // In one simulation. A race counts twice.

Task<Result<Upload>> StageCopy(SimNode& node, Part part, Duration timeout) {
  DEED_CO_ASSIGN_OR_RETURN(FileMap files, co_await node.ReadFiles(std::move(part), timeout));
  co_return co_await node.StageFiles(std::move(files));
}

// Returns the number of `versions` that are removed, and that no shard retains.
size_t CountUnreferenced(CatalogOracle& catalog, const std::string& namespace_name,
                         const VersionMap& versions) {
  std::set<std::string> referenced;
  for (const std::string& shard_name : catalog.ListShards(namespace_name)) {
    referenced.merge(GetReferencedVersions(catalog.GetShard(shard_name)));
  }
  return std::ranges::count_if(std::views::values(versions), [&](const std::string& version) {
    return catalog.GetNamespace(namespace_name).removal_times_ms.contains(version) &&
           !referenced.contains(version);
  });
}

}  // namespace

Task<> CheckedViews::RunRandomCall(std::string namespace_name, std::chrono::milliseconds timeout) {
  std::vector<ViewModel*> open_views;
  for (ViewModel& model : context_.views) {
    if (context_.GetTime() < model.end_time || random_.DrawBool(0.1)) {
      open_views.push_back(&model);
    }
  }
  const bool may_write = node_.config().options.mode != NodeMode::kReadOnly;
  const bool may_restore = may_write && context_.restore_count < kMaxRestoreCount;
  view_start_time_ = kNoDeadline;
  for (const std::string& name : context_.settings.workload.namespace_names) {
    if (context_.catalog.ListShards(name).size() > 1 && random_.DrawBool(0.3)) {
      co_await ListAtTime(name, timeout);
    }
  }
  if (may_write && context_.settings.workload.has_killed_erasures &&
      context_.erasure_end_time == TimePoint::min() && random_.DrawBool(0.3)) {
    co_await RunKilledErasure();
  } else if (random_.DrawBool(0.15)) {
    co_await ListAtTime(std::move(namespace_name), timeout);
  } else if (may_write && random_.DrawBool(0.15)) {
    co_await OpenAllViews(timeout);
  } else if (may_restore && random_.DrawBool(0.2)) {
    co_await (random_.DrawBool(0.7) ? UndoDrop(timeout)
                                    : RestoreListing(std::move(namespace_name), timeout));
  } else if (may_restore && random_.DrawBool(0.1)) {
    co_await RunRestoreRace(context_, node_, timeout);
  } else if (may_write && (open_views.empty() || random_.DrawBool(0.15))) {
    co_await OpenView(std::move(namespace_name), timeout);
  } else if (!open_views.empty()) {
    ViewModel& model = *random_.DrawElement(open_views);
    view_start_time_ = model.start_time;
    if (may_write && random_.DrawBool(0.4)) {
      co_await (random_.DrawBool(0.8) ? RenewView(model, timeout) : ReleaseView(model, timeout));
    } else {
      co_await (may_restore && random_.DrawBool(0.1) ? RestoreView(model, timeout)
                                                     : ReadView(model, timeout));
    }
  }
}

Task<> CheckedViews::OpenView(std::string namespace_name, std::chrono::milliseconds timeout) {
  const auto lease =
      random_.DrawMilliseconds(context_.settings.duration / 20, context_.settings.duration);
  const TimePoint start_time = context_.GetTime();
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  const Result<View> view = co_await node_.core().OpenView({namespace_name, lease, timeout});
  if (!view.ok()) {
    CheckFailure("opening", view.status(), kNoDeadline);
    co_return;
  }
  context_.reporter.Trace("{} opened view {} of {} for {} ms", node_.address(), view->id,
                          namespace_name, lease.count());
  std::optional<VersionMap> versions =
      context_.catalog.intents().FindCut(namespace_name, DecodeRevision(view->revision),
                                         {start_ns, context_.reporter.TakeTimestamp()});
  if (context_.reporter.Check(versions.has_value(),
                              "promise 5: view {} shows no instant of the call that opened it",
                              view->id)) {
    context_.views.push_back({*view, *std::move(versions), start_time + lease, start_time});
  }
}

Task<> CheckedViews::OpenAllViews(std::chrono::milliseconds timeout) {
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  const PoolViewsRequest request{
      .lease = random_.DrawMilliseconds(1ms, context_.settings.duration / 10),
      .concurrency = random_.DrawSize(1, 3),
      .timeout = timeout};
  const Result<std::vector<View>> views = co_await OpenPoolViews(node_.core(), request);
  if (!views.ok()) {
    CheckFailure("opening in all namespaces", views.status(), kNoDeadline);
    co_return;
  }
  node_.runtime().Count<"sim.pool_views">();
  PoolViewOracle::Revisions revisions;
  for (const View& view : *views) {
    if (context_.catalog.IsOmitted(view.namespace_name)) {
      continue;
    }
    context_.reporter.Trace("{} has view {} of {} among those of all namespaces", node_.address(),
                            view.id, view.namespace_name);
    const pb::RevisionToken& revision = revisions[view.namespace_name] =
        DecodeRevision(view.revision);
    context_.reporter.Check(
        context_.catalog.intents()
            .FindCut(view.namespace_name, revision, {start_ns, context_.reporter.TakeTimestamp()})
            .has_value(),
        "promise 5: view {} shows no instant of the call that opened it", view.id);
  }
  context_.catalog.pool_views().CheckRevisions(std::move(revisions));
}

Task<> CheckedViews::RenewView(ViewModel& model, std::chrono::milliseconds timeout) {
  const TimePoint start_time = context_.GetTime();
  const Result<View> view =
      co_await node_.core().RenewView({model.view.namespace_name, model.view.id, timeout});
  if (!view.ok()) {
    CheckFailure("renewal", view.status(), model.end_time);
    co_return;
  }
  context_.reporter.Trace("{} renewed view {}", node_.address(), view->id);
  node_.runtime().Count<"sim.renewed_views">();
  context_.reporter.Check(view->revision == model.view.revision,
                          "S66: a renewal has changed the revision of view {}", view->id);
  if (!model.is_released) {
    model.end_time = std::max(model.end_time, start_time + view->lease);
  }
}

Task<> CheckedViews::ReleaseView(ViewModel& model, std::chrono::milliseconds timeout) {
  context_.reporter.Trace("{} releases view {}", node_.address(), model.view.id);
  model.is_released = true;
  model.end_time = context_.GetTime();
  const ViewRequest request{model.view.namespace_name, model.view.id, timeout};
  if (const Result<bool> was_open = co_await node_.core().ReleaseView(request); !was_open.ok()) {
    CheckFailure("release", was_open.status(), kNoDeadline);
    co_return;
  }
  context_.reporter.Check(!(co_await node_.core().RenewView(request)).ok(),
                          "S66: view {} was renewed after its release", request.view_id);
}

Task<> CheckedViews::ReadView(const ViewModel& model, std::chrono::milliseconds timeout) {
  const std::string& namespace_name = model.view.namespace_name;
  const Result<VersionMap> listed = co_await ListRevision(model.view, timeout);
  if (!listed.ok()) {
    CheckFailure("listing", listed.status(), model.end_time);
    co_return;
  }
  if (!context_.reporter.Check(*listed == model.versions,
                               "S65: {} listed other parts than view {} contains", node_.address(),
                               model.view.id) ||
      listed->empty()) {
    co_return;
  }
  const auto& [name, version] = random_.DrawElement(model.versions);
  const Result<FileMap> files = co_await node_.Fetch({namespace_name, name, version, timeout});
  if (!files.ok()) {
    CheckFailure("read", files.status(), model.end_time);
    co_return;
  }
  const NamespaceModel& source = context_.catalog.GetNamespace(namespace_name);
  node_.runtime().Count<"sim.removed_parts_read_in_views">(source.removal_times_ms.count(version));
  const auto known = context_.files_by_manifest_id.find(EncodeHex(source.manifest_ids.at(version)));
  context_.reporter.Check(known == context_.files_by_manifest_id.end() || known->second == *files,
                          "promise 1: version {} of {}/{} has other files in a view", version,
                          namespace_name, name);
}

Task<Result<VersionMap>> CheckedViews::ListRevision(const View& view,
                                                    std::chrono::milliseconds timeout) {
  VersionMap versions;
  for (ListOptions options{.limit = random_.DrawSize(1, 20), .revision = view.revision};;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await node_.core().ListParts(view.namespace_name, options,
                                                             context_.GetTime() + timeout));
    for (const PartInfo& part : page.parts) {
      context_.reporter.Check(versions.emplace(part.name, part.version).second,
                              "S65: view {} lists {} twice", view.id, part.name);
    }
    if (!page.is_truncated) {
      co_return versions;
    }
    options.page_token = page.next_page_token;
  }
}

Task<> CheckedViews::RestoreView(const ViewModel& model, std::chrono::milliseconds timeout) {
  return Restore({.namespace_name = model.view.namespace_name,
                  .to_namespace = {},
                  .revision = model.view.revision,
                  .timeout = timeout},
                 model.versions, model.end_time);
}

Task<> CheckedViews::ListAtTime(std::string namespace_name, std::chrono::milliseconds timeout) {
  const auto commits = context_.catalog.transactions().ListCommits(namespace_name);
  RestoreRequest request{.namespace_name = namespace_name, .to_namespace = {}, .timeout = timeout};
  if (!commits.empty() && random_.DrawBool(0.5)) {
    request.before = random_.DrawElement(commits).operation_id;
  } else {
    request.time_ms = node_.runtime().GetWallTimeMs() - random_.DrawSize(1, 2000);
  }
  const Result<RestoreReport> point = co_await node_.core().FindRestorePoint(request);
  if (!point.ok()) {
    co_return;
  }
  const Result<VersionMap> listed =
      co_await ListRevision({namespace_name, "at a time", point->revision}, timeout);
  if (!listed.ok()) {
    CheckFailure("listing at a time", listed.status(), TimePoint::min());
    co_return;
  }
  CheckSelectedState(context_, request, *point, DecodeRevision(point->revision), *listed);
  const bool is_cut = DecodeRevision(point->revision).shards_size() > 1;
  node_.runtime().Count<"sim.listings_at_a_time">();
  node_.runtime().Count<"sim.listings_of_logged_cuts">(is_cut ? 1 : 0);
}

Task<> CheckedViews::RestoreListing(std::string namespace_name, std::chrono::milliseconds timeout) {
  const Result<PartPage> page =
      co_await node_.core().ListParts(namespace_name, {}, context_.GetTime() + timeout);
  if (!page.ok() || page->parts.empty()) {
    co_return;
  }
  VersionMap versions;
  for (const PartInfo& part : page->parts) {
    versions.emplace(part.name, part.version);
  }
  co_await Sleep(node_.runtime(), random_.DrawDuration(context_.settings.duration / 20,
                                                       context_.settings.duration / 3));
  co_await Restore({.namespace_name = namespace_name,
                    .to_namespace = {},
                    .revision = page->revision,
                    .timeout = timeout},
                   std::move(versions), TimePoint::min());
}

Task<> CheckedViews::UndoDrop(std::chrono::milliseconds timeout) {
  const std::vector<TransactionOracle::CommittedDrop>& drops =
      context_.catalog.transactions().drops();
  if (drops.empty()) {
    co_return;
  }
  const TransactionOracle::CommittedDrop drop =
      random_.DrawBool(0.7) ? drops.back() : random_.DrawElement(drops);
  const Duration age(context_.reporter.TakeTimestamp() - drop.creation_ns);
  view_start_time_ = context_.GetTime() - age;
  const TimePoint end_time =
      view_start_time_ + context_.settings.GetCommonOptions().collector.undo_period;
  co_await Restore({.namespace_name = drop.namespace_name,
                    .to_namespace = {},
                    .before = drop.operation_id,
                    .prefix = drop.prefix,
                    .timeout = timeout},
                   drop.versions, end_time);
}

Task<> CheckedViews::RunKilledErasure() {
  const Duration duration = context_.settings.duration;
  context_.reporter.Trace("{} starts an erasure", node_.address());
  context_.erasure_end_time = kNoDeadline;
  // A crash of the node destroys this Task too.
  const absl::Cleanup record_end = [&context = context_] {
    context.erasure_end_time = context.GetTime();
  };
  const TimePoint kill_time = context_.GetTime() + random_.DrawDuration(1ms, duration / 3);
  co_await RunWithDeadline(node_.runtime(),
                           node_.core().EraseGarbage(std::nullopt, context_.GetTime() + duration),
                           kill_time);
  node_.runtime().Count<"sim.killed_erasures">();
  context_.reporter.Trace("{} has ended its erasure", node_.address());
}

bool CheckedViews::MayHaveEnded(TimePoint end_time) const {
  return context_.GetTime() >= end_time ||
         (context_.store_oracle.collector_state().erasure_request_number() != 0 &&
          view_start_time_ != kNoDeadline && view_start_time_ <= context_.erasure_end_time);
}

Task<> CheckedViews::Restore(RestoreRequest request, VersionMap expected,
                             const TimePoint& end_time) {
  request.to_namespace = fmt::format("{}{}", kRestoredNamespacePrefix, context_.restore_count++);
  context_.reporter.Trace("{} restores {} to {}", node_.address(), request.namespace_name,
                          request.to_namespace);
  const size_t unreferenced_count =
      CountUnreferenced(context_.catalog, request.namespace_name, expected);
  std::set<std::string> copied_names;  // Of all requests.
  const auto stage_part = [&](const Part& part) {
    copied_names.insert(part.info.name);
    return StageCopy(node_, part, request.timeout);
  };
  const auto restore = [&] {
    return RestoreParts(node_.runtime(), node_.core(), stage_part, request, kNoDeadline);
  };
  // An abandoned request races its repetition, which must not bind a removed name again (S90).
  if (random_.DrawBool(0.4)) {
    request.call_id = node_.core().CreateOperationId();
    co_await RunWithDeadline(node_.runtime(), restore(),
                             context_.GetTime() + random_.DrawDuration(10ms, 5s));
    if (const auto& parts = context_.catalog.GetNamespace(request.to_namespace).parts;
        !parts.empty()) {
      const std::string name = parts.begin()->first;
      const Result<Outcome> outcome = co_await node_.core().Commit(
          {.mutations = {Remove{request.to_namespace, name}}, .timeout = request.timeout});
      if (!outcome.ok() || outcome->kind != OutcomeKind::kCommitted) {
        co_return;
      }
      node_.runtime().Count<"sim.removals_during_restores">();
      expected.erase(name);
    }
  }
  const Result<RestoreProgress> progress = co_await restore();
  if (!progress.ok()) {
    // After the undo period, only the home of the operation knows its id.
    if (progress.code() != StatusCode::kNotFound || !MayHaveEnded(end_time)) {
      CheckFailure("restore", progress.status(), end_time);
    }
    co_return;
  }
  node_.runtime().Count<"sim.undone_drops">(request.before ? 1 : 0);
  context_.reporter.Check(copied_names.empty() || MayHaveEnded(end_time),
                          "S67: the restore to {} has copied retained parts", request.to_namespace);
  // The report omits the copies of an abandoned request.
  const size_t copied_count =
      request.call_id ? copied_names.size() : progress->report.copied_part_count;
  context_.reporter.Check(copied_count >= unreferenced_count && copied_count <= copied_names.size(),
                          "S67: the restore to {} has cloned a version without a reference",
                          request.to_namespace);
  const NamespaceModel& source = context_.catalog.GetNamespace(request.namespace_name);
  // SimNode::StageFiles gives a concatenated file another manifest id.
  const auto is_copy = [&](const auto& original, const auto& restored) {
    return original.first == restored.first &&
           (copied_names.contains(original.first) ||
            source.manifest_ids.at(original.second) == restored.second.content().manifest_id());
  };
  context_.reporter.Check(
      std::ranges::equal(expected, context_.catalog.GetNamespace(request.to_namespace).parts,
                         is_copy),
      "S67: {} has other parts than the restored state", request.to_namespace);
}

void CheckedViews::CheckFailure(std::string_view call_name, const Status& error,
                                TimePoint end_time) {
  context_.reporter.Trace("{} view {} failed: {}", node_.address(), call_name, error.message());
  if (error.code() == StatusCode::kExpired) {
    node_.runtime().Count<"sim.expired_views">();
    context_.reporter.Check(MayHaveEnded(end_time),
                            "promise 4: a {} on {} finds a view expired before its end: {}",
                            call_name, node_.address(), error.message());
  } else {
    context_.reporter.Check(IsTransient(error.code()), "S65: a {} on {} failed with {}: {}",
                            call_name, node_.address(), GetCodeName(error.code()), error.message());
  }
}

}  // namespace deed::sim
