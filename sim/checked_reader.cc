#include "sim/checked_reader.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "deed/limits.h"
#include "sim/operation_planner.h"
#include "sim/stored_message.h"

namespace deed::sim {
namespace {

// Two wall clocks and the monotonic one are each read in whole milliseconds.
constexpr Duration kClockRounding = 3ms;

bool IsPageOfState(const PartPage& page, const ListOptions& options, const VersionMap& versions) {
  VersionMap expected;  // A common prefix has an empty version.
  for (const auto& [name, version] : versions) {
    const size_t offset = options.delimiter.empty()
                              ? std::string::npos
                              : name.find(options.delimiter, options.prefix.size());
    const bool is_part = offset == std::string::npos;
    const std::string key = is_part ? name : name.substr(0, offset + options.delimiter.size());
    if (name.starts_with(options.prefix) && key > options.start_after) {
      expected.emplace(key, is_part ? version : "");
    }
  }
  VersionMap listed;
  for (const PartInfo& part : page.parts) {
    listed.emplace(part.name, part.version);
  }
  for (const std::string& prefix : page.common_prefixes) {
    listed.emplace(prefix, "");
  }
  return std::ranges::is_sorted(page.parts, {}, &PartInfo::name) &&
         std::ranges::is_sorted(page.common_prefixes) &&
         listed.size() == page.parts.size() + page.common_prefixes.size() &&
         page.is_truncated == (expected.size() > options.limit) &&
         std::ranges::equal(listed, expected | std::views::take(options.limit));
}

// Returns the time at which `outcome` has bound `name` in its home, or 0 if no state shows that.
int64_t FindBindingTimeNs(const NamespaceModel& home, const Outcome& outcome,
                          const std::string& name) {
  for (const NamespaceModel::State& state : home.states) {
    const auto entry = state.versions.find(name);
    const auto is_entry = [&](const BoundName& bound) {
      return bound.namespace_name == outcome.home_namespace && bound.version == entry->second;
    };
    if (entry != state.versions.end() && std::ranges::any_of(outcome.parts, is_entry)) {
      return state.start_ns;
    }
  }
  return 0;
}

}  // namespace

history::ObservedPart ConvertPart(const PartInfo& info) {
  return {info.name, info.version, info.owner, GetCanonicalId(info.operation_id), info.manifest_id};
}

pb::RevisionToken DecodeRevision(const std::string& text) {
  constexpr size_t kChecksumBytes = 8;
  std::string bytes;
  DEED_CHECK(absl::WebSafeBase64Unescape(text, &bytes));
  return ParseOrAbort<pb::RevisionToken>(bytes.substr(0, bytes.size() - kChecksumBytes));
}

Task<Result<Part>> CheckedReader::Resolve(PartRequest request) {
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  Result<Part> part = co_await node_.core().Resolve(request);
  if (part.ok() || part.code() == StatusCode::kNotFound) {
    CheckResolve(request.namespace_name, request.name, start_ns, part.ok() ? &*part : nullptr);
  } else {
    CheckFailure("resolve", part.status());
  }
  co_return part;
}

Task<> CheckedReader::ResolveParts(ResolveRequest request) {
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  const Result<ResolvedParts> parts = co_await node_.core().ResolveParts(request);
  if (!parts.ok()) {
    CheckFailure("resolve of many names", parts.status());
    co_return;
  }
  for (size_t index = 0; index < request.parts.size(); ++index) {
    const std::optional<Part>& part = parts->at(index);
    CheckResolve(request.namespace_name, request.parts[index].name, start_ns,
                 part ? &*part : nullptr);
  }
}

void CheckedReader::CheckResolve(const std::string& namespace_name, const std::string& name,
                                 int64_t start_ns, const Part* part) {
  history::Resolve event{.interval = {start_ns, context_.reporter.TakeTimestamp()},
                         .namespace_name = namespace_name,
                         .name = name};
  if (part != nullptr) {
    event.part = ConvertPart(part->info);
    context_.catalog.transactions().CheckAttributes(*part);
    // A node knows the store's clock to within the latency of a reply, which the run's time bounds.
    const uint64_t max_time_ms = context_.cluster.runtime().GetWallTimeMs() +
                                 WallClocks::kMaxLagMs +
                                 Duration(context_.reporter.TakeTimestamp()) / 1ms;
    context_.reporter.Check(part->info.commit_time_ms <= max_time_ms,
                            "S83: {}/{} has commit_time_ms {}, which is in the future",
                            namespace_name, name, part->info.commit_time_ms);
    context_.resolved_parts.push_back(*part);
  }
  context_.Record(node_, event);
  const std::string version = part != nullptr ? part->info.version : "absent";
  const auto is_match = [&](const VersionMap& versions) {
    const auto entry = versions.find(name);
    return entry == versions.end() ? part == nullptr : entry->second == version;
  };
  context_.reporter.Check(
      HasMatchingState(context_.catalog.GetNamespace(namespace_name), event.interval, is_match),
      "promise 5: {} resolved {}/{} as {}, which it was at no time during the call",
      node_.address(), namespace_name, name, version);
}

Task<Result<Part>> CheckedReader::ResolveVersion(Part part, std::chrono::milliseconds timeout) {
  Result<Part> resolved = co_await node_.core().Resolve(
      {part.namespace_name, part.info.name, part.info.version, timeout});
  if (resolved.ok()) {
    context_.catalog.transactions().CheckAttributes(*resolved);
    context_.reporter.Check(ConvertPart(resolved->info) == ConvertPart(part.info),
                            "promise 2: version {} of {}/{} resolved to another part",
                            part.info.version, part.namespace_name, part.info.name);
  } else {
    CheckVersionFailure(part, resolved.status());
  }
  co_return resolved;
}

Task<Status> CheckedReader::ReadPart(Part part, std::chrono::milliseconds timeout) {
  history::Read event{.interval = {.start_ns = context_.reporter.TakeTimestamp()},
                      .namespace_name = part.namespace_name,
                      .name = part.info.name,
                      .version = part.info.version};
  const Result<FileMap> files = co_await node_.ReadFiles(part, timeout);
  if (!files.ok()) {
    CheckVersionFailure(part, files.status());
    co_return files.status();
  }
  event.interval.end_ns = context_.reporter.TakeTimestamp();
  event.content = ComputeDigest(*files);
  context_.Record(node_, event);
  context_.files_by_manifest_id.emplace(part.info.manifest_id, *files);
  if (!files->empty() && context_.random.DrawBool(0.2)) {
    co_await ReadRandomRange(part, *files, timeout);
  }
  co_return Status();
}

Task<> CheckedReader::ReadRandomRange(const Part& part, const FileMap& files,
                                      std::chrono::milliseconds timeout) {
  const auto& [path, content] = context_.random.DrawElement(files);
  const FileRange range{.path = path,
                        .offset = context_.random.DrawInteger(0, content.size()),
                        .length = context_.random.DrawInteger(0, content.size())};
  const Result<std::vector<std::string>> bytes = co_await node_.ReadRanges(part, {range}, timeout);
  if (bytes.ok()) {
    context_.reporter.Check(bytes->at(0) == content.substr(range.offset, range.length),
                            "promise 1: a range of {}/{} differs from the whole file",
                            part.namespace_name, part.info.name);
  } else {
    CheckVersionFailure(part, bytes.status());
  }
}

Task<Result<PartPage>> CheckedReader::ListParts(std::string namespace_name, ListOptions options,
                                                std::chrono::milliseconds timeout) {
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  Result<PartPage> page =
      co_await node_.core().ListParts(namespace_name, options, context_.GetTime() + timeout);
  if (page.ok()) {
    CheckListing(namespace_name, options, start_ns, *page);
  } else {
    CheckFailure("list", page.status());
  }
  co_return page;
}

void CheckedReader::CheckListing(const std::string& namespace_name, const ListOptions& options,
                                 int64_t start_ns, const PartPage& page) {
  history::Listing event{.interval = {start_ns, context_.reporter.TakeTimestamp()},
                         .namespace_name = namespace_name,
                         .prefix = options.prefix,
                         .start_after = options.start_after,
                         .is_truncated = page.is_truncated,
                         .revision = page.revision};
  std::ranges::transform(page.parts, std::back_inserter(event.parts), ConvertPart);
  if (options.delimiter.empty()) {  // The history has no common prefixes.
    context_.Record(node_, event);
  }
  const std::vector<size_t> state_indexes =
      FindStates(context_.catalog.GetNamespace(namespace_name), event.interval);
  CheckPage({namespace_name, options, state_indexes, state_indexes.back(),
             context_.catalog.intents().FindCut(namespace_name, DecodeRevision(page.revision),
                                                event.interval),
             start_ns},
            page);
}

Task<> CheckedReader::ResolveAfterCommit(CommitRevision commit, std::string name,
                                         std::chrono::milliseconds timeout) {
  const std::string& home = commit.outcome.home_namespace;
  const Result<Part> part =
      co_await node_.core().Resolve({.namespace_name = home,
                                     .name = name,
                                     .timeout = timeout,
                                     .min_revision = commit.outcome.revision});
  if (!part.ok() && part.code() != StatusCode::kNotFound) {
    CheckFailure("resolve with min_revision", part.status());
    co_return;
  }
  const int64_t start_ns =
      std::max(commit.min_state_time_ns,
               FindBindingTimeNs(context_.catalog.GetNamespace(home), commit.outcome, name) + 1);
  CheckResolve(home, name, start_ns, part.ok() ? &*part : nullptr);
}

Task<> CheckedReader::ListAfterCommit(CommitRevision commit, std::chrono::milliseconds timeout) {
  const std::string& home = commit.outcome.home_namespace;
  const Result<PartPage> page = co_await node_.core().ListParts(
      home, {.min_revision = commit.outcome.revision}, context_.GetTime() + timeout);
  if (!page.ok()) {
    CheckFailure("list with min_revision", page.status());
    co_return;
  }
  const pb::RevisionToken bound = DecodeRevision(commit.outcome.revision);
  const pb::RevisionToken listed = DecodeRevision(page->revision);
  const bool is_sole_shard = listed.shards_size() == 1;
  context_.reporter.Check(
      !is_sole_shard || bound.shards().empty() || bound.shards(0).id() != 0 ||
          bound.shards(0).position().index() <= listed.shards(0).position().index(),
      "S148: {} listed {} at a position before min_revision", node_.address(), home);
  // The oracle orders a transaction with two phases by its decision, and a shard by its resolution.
  if (!is_sole_shard || context_.cluster.GetCounters()["shard.commits"] == 0) {
    CheckListing(home, {}, commit.min_state_time_ns, *page);
  }
}

Task<> CheckedReader::ContinueListing(std::chrono::milliseconds timeout) {
  std::vector<OpenListing>& listings = context_.open_listings;
  std::swap(listings[context_.random.DrawInteger(0, listings.size() - 1)], listings.back());
  OpenListing listing = std::move(listings.back());
  listings.pop_back();
  const Result<PartPage> page = co_await node_.core().ListParts(
      listing.namespace_name,
      {.limit = listing.options.limit, .page_token = listing.options.page_token},
      context_.GetTime() + timeout);
  if (!page.ok()) {
    CheckPageFailure(std::move(listing), page.status());
    co_return;
  }
  node_.runtime().Count<"sim.continued_listings">();
  context_.reporter.Check(page->revision == listing.options.revision,
                          "S15: the pages of a listing of {} have different revisions",
                          listing.namespace_name);
  CheckPage(std::move(listing), *page);
}

void CheckedReader::CheckPage(OpenListing listing, const PartPage& page) {
  ListOptions& options = listing.options;
  const NamespaceModel& model = context_.catalog.GetNamespace(listing.namespace_name);
  std::erase_if(listing.state_indexes, [&](size_t index) {
    return !IsPageOfState(page, options, model.states[index].versions);
  });
  // The records of different logs need not take effect in the order that the cut shows.
  if (listing.cut && !IsPageOfState(page, options, *listing.cut)) {
    listing.cut.reset();
  }
  if (!context_.reporter.Check(
          listing.cut || !listing.state_indexes.empty(),
          "{}: {} listed a state that {} had at no time during the call for the first page",
          options.page_token.empty() ? "promise 5" : "S15", node_.address(),
          listing.namespace_name) ||
      !page.is_truncated) {
    return;
  }
  options.start_after = page.parts.empty() ? "" : page.parts.back().name;
  for (const std::string& prefix : page.common_prefixes) {
    options.start_after = std::max(options.start_after, prefix);
  }
  options.limit = context_.random.DrawInteger(1, std::min(2 * options.limit, kMaxListLimit));
  options.page_token = page.next_page_token;
  options.revision = page.revision;
  context_.open_listings.push_back(std::move(listing));
}

void CheckedReader::CheckPageFailure(OpenListing listing, const Status& error) {
  if (error.code() != StatusCode::kExpired) {
    CheckFailure("continued listing", error);
    context_.open_listings.push_back(std::move(listing));
    return;
  }
  node_.runtime().Count<"sim.expired_listings">();
  if (!DecodeRevision(listing.options.revision).unresolved_try_ids().empty()) {
    return;  // S43
  }
  const auto has_expired_version = [&](const NamespaceModel::State& state) {
    return std::ranges::any_of(std::views::values(state.versions), [&](const std::string& version) {
      return MayHaveExpired(listing.namespace_name, version) ||
             MayMoveHaveExpired(listing.namespace_name, version);
    });
  };
  const NamespaceModel& model = context_.catalog.GetNamespace(listing.namespace_name);
  context_.reporter.Check(
      std::ranges::any_of(model.states | std::views::drop(listing.oldest_state_index),
                          has_expired_version) ||
          MayFormerRunsHaveExpired(listing),
      "S15: a revision of {} expired before the end of its retention period: {}",
      listing.namespace_name, error.message());
}

Task<> CheckedReader::ListNamespaces(std::chrono::milliseconds timeout) {
  std::vector<std::string> expected_names;
  // This call is a LIST of the store, so it is only as complete as that.
  if (context_.settings.faults.store.incomplete_list == 0) {
    std::ranges::copy_if(context_.settings.workload.namespace_names,
                         std::back_inserter(expected_names), [&](const std::string& name) {
                           return !context_.catalog.GetNamespace(name).parts.empty();
                         });
  }
  const Result<NamespacePage> page =
      co_await node_.core().ListNamespaces({}, context_.GetTime() + timeout);
  if (page.ok()) {
    context_.reporter.Check(std::ranges::includes(page->namespace_names, expected_names),
                            "promise 5: the list of namespaces lacks one that has parts");
  } else {
    CheckFailure("namespace list", page.status());
  }
}

void CheckedReader::CheckFailure(std::string_view call_name, const Status& error) {
  context_.reporter.Trace("{} {} failed: {}", node_.address(), call_name, error.message());
  context_.reporter.Check(IsTransient(error.code()), "promise 1: a {} on {} failed with {}: {}",
                          call_name, node_.address(), GetCodeName(error.code()), error.message());
}

void CheckedReader::CheckVersionFailure(const Part& part, const Status& error) {
  if (error.code() != StatusCode::kExpired) {
    CheckFailure("read of a known version", error);
    return;
  }
  node_.runtime().Count<"sim.expired_reads">();
  context_.reporter.Check(
      MayHaveExpired(part.namespace_name, part.info.version),
      "promise 4: version {} of {}/{} expired before the end of its retention period: {}",
      part.info.version, part.namespace_name, part.info.name, error.message());
}

// For a revision, a version that has moved to another shard is removed.
bool CheckedReader::MayMoveHaveExpired(const std::string& namespace_name,
                                       const std::string& version) {
  const auto retention = node_.config().options.collector.retention;
  const auto [begin, end] =
      context_.catalog.GetNamespace(namespace_name).move_times_ms.equal_range(version);
  return std::any_of(begin, end, [&](const auto& entry) {
    return context_.MayBeOlderThan(entry.second, retention);
  });
}

// A revision from before a split or a join needs the runs that its shards had then (S117).
bool CheckedReader::MayFormerRunsHaveExpired(const OpenListing& listing) {
  const auto has_expired = [&](const NamespaceModel::RunMove& move) {
    return move.logged_ns > listing.start_ns &&
           context_.MayBeOlderThan(move.time_ms, node_.config().options.collector.retention);
  };
  return std::ranges::any_of(
      context_.catalog.ListShards(listing.namespace_name), [&](const std::string& name) {
        return std::ranges::any_of(context_.catalog.GetShard(name).run_moves, has_expired);
      });
}

// Wall clocks measure the retention of a version's metadata. StoreOracle checks that of its data.
bool CheckedReader::MayHaveExpired(const std::string& namespace_name, const std::string& version) {
  const auto retention = node_.config().options.collector.retention;
  const auto& times_ms = context_.catalog.GetNamespace(namespace_name).removal_times_ms;
  const auto entry = times_ms.find(version);
  if (entry == times_ms.end()) {
    return false;
  }
  if (context_.max_clock_error == Duration::zero()) {
    return entry->second <= node_.runtime().GetWallTimeMs() - retention.count();
  }
  const std::optional<int64_t> removal_ns =
      context_.catalog.transactions().FindEarliestRemovalNs(namespace_name, version);
  return Duration(context_.reporter.TakeTimestamp() - removal_ns.value()) + kClockRounding >=
         retention;
}

}  // namespace deed::sim
