#include "backup/run_roster.h"

#include <algorithm>
#include <exception>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "runtime/hash.h"
#include "server/json.h"

namespace deed {
namespace {

constexpr const char* kListedPrefix = "work";
constexpr const char* kRosterPrefix = "work/";
constexpr std::string_view kQueuePrefix = "work-queue/";  // It outlasts the runs.
constexpr const char* kLeaderName = "work/leader";
constexpr std::string_view kMemberPrefix = "work/members/";
constexpr const char* kTaskPrefix = "work/tasks/";
constexpr const char* kTaskPath = "task.json";
constexpr const char* kMemberAttribute = "member";
constexpr const char* kPrefixAttribute = "prefix_id";
constexpr const char* kResultsAttribute = "results";

std::string GetMemberName(const std::string& member_id) {
  return std::string(kMemberPrefix) + member_id;
}

Put CreateMemberPut(const std::string& member_id) {
  return {.namespace_name = kBackupNamespace,
          .name = GetMemberName(member_id),
          .overwrite = true,
          .is_empty = true};
}

// It throws for a malformed field.
AssignedTask DecodeTask(const Json& entries) {
  AssignedTask task;
  task.parts.reserve(entries.size());  // The jobs point into it.
  for (const Json& entry : entries) {
    AddedPart& part = task.parts.emplace_back();
    part.name = entry.at("name");
    part.version = entry.at("version");
    part.size = entry.at("size");
    part.version_digest = DecodeHex(GetString(entry, "digest")).value_or("");
    if (entry.contains("base_name")) {
      part.base = {entry.at("base_namespace"), entry.at("base_name")};
    }
    task.jobs.push_back({entry.at("namespace"), &part});
  }
  return task;
}

}  // namespace

Task<Result<RunRoster>> ReadRoster(const NodeClient& pool) {
  RunRoster roster;
  const auto add_entry = [&](PartInfo info) {
    Attributes attributes = std::move(info.attributes).value_or(Attributes());
    if (info.name == kLeaderName) {
      roster.leader = {info.version, attributes[kMemberAttribute], attributes[kPrefixAttribute]};
    } else if (info.name.starts_with(kQueuePrefix)) {
      if (!roster.queue_head || info.sequence < roster.queue_head->sequence) {
        roster.queue_head = {info.name.substr(kQueuePrefix.size()), info.sequence};
      }
    } else if (info.name.starts_with(kMemberPrefix)) {
      roster.member_versions[info.name.substr(kMemberPrefix.size())] = info.version;
    } else {
      roster.tasks[info.name] = {info.version, attributes.contains(kResultsAttribute)
                                                   ? std::optional(attributes[kResultsAttribute])
                                                   : std::nullopt};
    }
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await pool.VisitParts(
      kBackupNamespace, {.prefix = kListedPrefix, .include_attributes = true}, add_entry));
  co_return roster;
}

std::string ComputePrefixId(std::string_view prefix) {
  return EncodeHex(ViewBytes(ComputeSha256(prefix)).substr(0, 8));
}

Put CreateQueueEntry(const std::string& prefix_id) {
  return {.namespace_name = kBackupNamespace,
          .name = std::string(kQueuePrefix) + prefix_id,
          .ignore_existing = true,
          .is_empty = true};
}

Remove CreateQueueEntryRemoval(const std::string& prefix_id) {
  return {kBackupNamespace, std::string(kQueuePrefix) + prefix_id, {}, /*ignore_missing=*/true};
}

Drop CreateRosterDrop() { return {kBackupNamespace, kRosterPrefix, /*is_permanent=*/true}; }

std::vector<Mutation> CreateElection(const std::optional<RunRoster::Leader>& previous,
                                     const std::string& member_id, const std::string& prefix_id) {
  std::vector<Mutation> mutations;
  if (previous) {
    mutations = {Require{kBackupNamespace, kLeaderName, previous->version}, CreateRosterDrop()};
  }
  mutations.emplace_back(
      Put{.namespace_name = kBackupNamespace,
          .name = kLeaderName,
          .attributes = {{kMemberAttribute, member_id}, {kPrefixAttribute, prefix_id}},
          .is_empty = true});
  mutations.emplace_back(CreateMemberPut(member_id));
  mutations.emplace_back(CreateQueueEntryRemoval(prefix_id));
  return mutations;
}

Task<Status> AddMember(const NodeClient& pool, const RunRoster::Leader& leader,
                       const std::string& member_id, std::vector<Mutation> mutations) {
  mutations.emplace_back(Require{kBackupNamespace, kLeaderName, leader.version});
  mutations.emplace_back(CreateMemberPut(member_id));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await pool.Commit(std::move(mutations)));
  co_return outcome.kind == OutcomeKind::kCommitted
      ? Status()
      : Status(StatusCode::kPreconditionFailed, outcome.message);
}

std::vector<Mutation> CreateMemberRemoval(const std::string& member_id) {
  return {Remove{kBackupNamespace, GetMemberName(member_id), {}, /*ignore_missing=*/true},
          Drop{kBackupNamespace, GetTaskPrefix(member_id), /*is_permanent=*/true}};
}

Task<Status> CheckSourceIsReachable(const NodeClient& source) {
  co_return (co_await source.ListNamespaces(kBackupNamespace)).status();
}

// It ignores errors, since the next heartbeat may succeed.
Task<> SendHeartbeats(const NodeClient& source, const NodeClient& pool, std::string member_id,
                      Duration worker_timeout) {
  while (true) {
    co_await Sleep(pool.runtime(), worker_timeout / 5);
    if ((co_await CheckSourceIsReachable(source)).ok()) {
      std::ignore = co_await pool.TryCommit(
          {Require{kBackupNamespace, GetMemberName(member_id)}, CreateMemberPut(member_id)});
    }
  }
}

std::string GetTaskPrefix(const std::string& member_id) { return kTaskPrefix + member_id + '/'; }

Task<Result<Put>> CreateTask(const Destination& destination, std::string name,
                             std::span<const StagingJob> jobs) {
  Json entries = Json::array();
  for (const auto& [namespace_name, part] : jobs) {
    entries.push_back({{"namespace", namespace_name},
                       {"name", part->name},
                       {"version", part->version},
                       {"size", part->size},
                       {"digest", EncodeHex(part->version_digest)}});
    if (part->base) {
      entries.back().update(
          {{"base_namespace", part->base->namespace_name}, {"base_name", part->base->name}});
    }
  }
  return destination.CreateRecord(std::move(name), kTaskPath, FormatJson(entries));
}

Task<Result<AssignedTask>> ReadTask(const NodeClient& pool, std::string name) {
  DEED_CO_ASSIGN_OR_RETURN(const std::string text,
                           co_await pool.ReadFileOrEmpty(kBackupNamespace, name, kTaskPath));
  try {
    co_return DecodeTask(Json::parse(text));
  } catch (const std::exception& error) {
    co_return MakeError(StatusCode::kCorrupt, "the task {} is malformed: {}", QuoteText(name),
                        QuoteText(error.what()));
  }
}

Put CreateTaskResults(std::string name, std::string version, std::span<const StagingJob> jobs) {
  Json results = Json::array();
  for (const StagingJob& job : jobs) {
    const std::optional<StagedCopy>& copy = job.part->staged;
    DEED_CHECK(copy.has_value());
    results.push_back({copy->manifest_bytes, copy->reused_bytes, copy->is_resumed});
  }
  return {.namespace_name = kBackupNamespace,
          .name = std::move(name),
          .if_version = std::move(version),
          .attributes = {{kResultsAttribute, FormatCompactJson(results)}},
          .is_empty = true};
}

Status DecodeTaskResults(const std::string& results, std::span<const StagingJob> jobs) {
  try {
    const Json entries = Json::parse(results);
    for (size_t index = 0; index < jobs.size(); ++index) {
      const Json& entry = entries.at(index);
      jobs[index].part->staged = StagedCopy{entry.at(0), entry.at(1), entry.at(2)};
    }
    return {};
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kCorrupt, "the results of a task are malformed: {}",
                     QuoteText(error.what()));
  }
}

// A long interval shows a pause of the observer or an outage of the store, not of the members.
void HeartbeatMonitor::Observe(const RunRoster& roster) {
  const TimePoint now = runtime_.GetTime();
  const Duration interval =
      std::min(now - std::exchange(observation_time_, now), worker_timeout_ / 4);
  std::map<std::string, Member> members;
  for (const auto& [id, version] : roster.member_versions) {
    const Member& previous = members_[id];
    members[id] = {version, previous.version == version ? previous.silence + interval : Duration()};
  }
  members_ = std::move(members);
}

bool HeartbeatMonitor::IsAlive(const std::string& member_id) const {
  const auto member = members_.find(member_id);
  return member != members_.end() && member->second.silence < worker_timeout_;
}

}  // namespace deed
