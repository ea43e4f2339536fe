#include "backup/pending_switches.h"

#include <map>
#include <set>
#include <string>
#include <utility>
#include <variant>

#include "backup/switch_commit.h"
#include "base/errors.h"
#include "base/names.h"
#include "server/property_json.h"
#include "server/transaction_json.h"

namespace deed {
namespace {

constexpr const char* kCommonPrefix = "pending";
constexpr const char* kTransactionPrefix = "pending/";
constexpr const char* kEnablingName = "pending-enabled";
constexpr const char* kTransactionPath = "transaction.json";

// The decoder rejects an empty string.
Json EncodeOptionalText(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json EncodeMutation(const Mutation& mutation) {
  if (const auto* guard = std::get_if<Require>(&mutation)) {
    return {{"type", "require"}, {"namespace", guard->namespace_name}, {"name", guard->name}};
  }
  if (const auto* remove = std::get_if<Remove>(&mutation)) {
    return {{"type", "remove"},
            {"namespace", remove->namespace_name},
            {"name", remove->name},
            // The transaction stays valid if another writer's replacement of the part is removed.
            {"ignore_missing", remove->if_version.has_value()},
            {"if_version", EncodeOptionalText(remove->if_version.value_or(""))}};
  }
  if (const auto* clone = std::get_if<Clone>(&mutation)) {
    return {{"type", "clone"},           {"namespace", clone->namespace_name},
            {"name", clone->name},       {"to_namespace", clone->to_namespace},
            {"to_name", clone->to_name}, {"sequence", clone->sequence}};
  }
  if (const auto* drop = std::get_if<Drop>(&mutation)) {
    return {{"type", "drop"},
            {"namespace", drop->namespace_name},
            {"prefix", EncodeOptionalText(drop->prefix)},
            {"permanent", drop->is_permanent},
            {"if_owner_prefix", EncodeOptionalText(drop->if_owner_prefix)}};
  }
  if (const auto* set = std::get_if<SetProperties>(&mutation)) {
    Json json = {
        {"type", "set_properties"}, {"namespace", set->namespace_name}, {"overwrite", true}};
    json.update(EncodePropertyFields(set->properties));
    return json;
  }
  if (const auto* deletion = std::get_if<DeleteNamespace>(&mutation)) {
    return {{"type", "delete_namespace"}, {"namespace", deletion->namespace_name}};
  }
  const auto& snapshot = std::get<Snapshot>(mutation);
  return {{"type", "snapshot"},
          {"namespace", snapshot.namespace_name},
          {"to_namespace", snapshot.to_namespace}};
}

// A refusal names only one mutation, which need not be the first that fails. Version 0.4 has also
// stored guards with a version.
Task<Result<bool>> HasFailedGuard(const NodeClient& pool, const std::vector<Mutation>& mutations) {
  for (const Mutation& mutation : mutations) {
    if (const auto* guard = std::get_if<Require>(&mutation)) {
      DEED_CO_ASSIGN_OR_RETURN(const auto part,
                               co_await pool.FindPart(guard->namespace_name, guard->name));
      if (!part || guard->if_version.value_or(part->info.version) != part->info.version) {
        co_return true;
      }
    }
  }
  co_return false;
}

// The views of the interrupted run may have ended long ago.
Task<Status> RetainRemovedParts(const Destination& destination,
                                const std::vector<Mutation>& mutations) {
  std::set<std::string> namespace_names;
  for (const Mutation& mutation : mutations) {
    if (const auto* remove = std::get_if<Remove>(&mutation)) {
      namespace_names.insert(remove->namespace_name);
    } else if (const auto* drop = std::get_if<Drop>(&mutation)) {
      namespace_names.insert(drop->namespace_name);
    }
  }
  for (const std::string& name : namespace_names) {
    DEED_CO_RETURN_IF_ERROR(co_await destination.RetainState(name));
  }
  co_return Status();
}

// Appends the removal of the record to `mutations`.
Task<Result<Put>> CreateSwitchRecord(const Destination& destination, std::string name,
                                     std::vector<Mutation>& mutations) {
  mutations.emplace_back(Remove{kBackupNamespace, name});
  Json entries = Json::array();
  entries.push_back(EncodeMutation(Require{kBackupNamespace, kEnablingName}));
  for (const Mutation& mutation : mutations) {
    entries.push_back(EncodeMutation(mutation));
  }
  std::string text = FormatJson({{"mutations", std::move(entries)}});
  co_return co_await destination.CreateRecord(name, kTransactionPath, std::move(text));
}

// Omits the guards and the removal of the record. Requires that `mutations` have no snapshot.
std::map<std::string, std::vector<Mutation>> GroupByNamespace(std::vector<Mutation> mutations) {
  std::map<std::string, std::vector<Mutation>> groups;
  for (Mutation& mutation : mutations) {
    const auto* clone = std::get_if<Clone>(&mutation);
    const std::string name =
        clone != nullptr && !clone->to_namespace.empty()
            ? clone->to_namespace
            : std::visit([](const auto& other) { return other.namespace_name; }, mutation);
    if (name != kBackupNamespace && !std::holds_alternative<Require>(mutation)) {
      groups[name].push_back(std::move(mutation));
    }
  }
  return groups;
}

// S103. Replaces the stored transaction `name`, which has `mutations`, by one for each of its
// namespaces. For a single namespace, that one swaps in an assembled state. Returns their names.
Task<Result<std::vector<std::string>>> DividePendingSwitch(const Destination& destination,
                                                           std::string name,
                                                           std::vector<Mutation> mutations) {
  destination.pool().runtime().Count<"backup.divided_switches">();
  std::map<std::string, std::vector<Mutation>> groups = GroupByNamespace(std::move(mutations));
  std::vector<std::string> names;
  std::vector<Mutation> replacement{Remove{kBackupNamespace, name}};
  for (auto& [namespace_name, group] : groups) {
    if (groups.size() == 1) {
      DEED_CO_ASSIGN_OR_RETURN(
          group, co_await AssembleSwitch(destination, namespace_name, std::move(group)));
    }
    names.push_back(fmt::format("{}-{}", name, names.size()));
    DEED_CO_ASSIGN_OR_RETURN(replacement.emplace_back(),
                             co_await CreateSwitchRecord(destination, names.back(), group));
  }
  DEED_CO_RETURN_IF_ERROR(co_await destination.CommitFenced(std::move(replacement)));
  co_return names;
}

Task<Status> CommitPendingSwitch(const Destination& destination, const std::string& name) {
  const NodeClient& pool = destination.pool();
  DEED_CO_ASSIGN_OR_RETURN(const std::string text,
                           co_await pool.ReadFileOrEmpty(kBackupNamespace, name, kTransactionPath));
  DEED_CO_ASSIGN_OR_RETURN(const Json transaction, ParseJsonObject(text));
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<Mutation> mutations,
      DecodeMutations(transaction, [](const std::string&) { return nullptr; }));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_obsolete, co_await HasFailedGuard(pool, mutations));
  if (is_obsolete) {
    pool.runtime().Count<"backup.discarded_switches">();
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(co_await RetainRemovedParts(destination, mutations));
  pool.runtime().Count<"backup.replayed_switches">();
  const Status status =
      (co_await CommitSwitchMutations(destination, mutations, pool.CreateOperationId())).status();
  if (status.GetDetail<OversizedSwitch>() != nullptr) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                             co_await DividePendingSwitch(destination, name, std::move(mutations)));
    for (const std::string& divided_name : names) {
      DEED_CO_RETURN_IF_ERROR(co_await CommitPendingSwitch(destination, divided_name));
    }
    co_return Status();
  }
  if (status.code() != StatusCode::kPreconditionFailed) {
    co_return status;
  }
  co_return MakeError(
      status.code(),
      "cannot complete the previous update: {}; remove the conflicting part from the "
      "backup, or else remove the transaction {} of {} and complete a run without "
      "--prefix",
      status.message(), QuoteText(name), kBackupNamespace);
}

}  // namespace

size_t CountStoredBytes(const Mutation& mutation) {
  return FormatCompactJson(EncodeMutation(mutation)).size() + 1;  // With its comma.
}

Task<Status> StorePendingSwitch(const Destination& destination, size_t index,
                                std::vector<Mutation>& mutations) {
  const std::string name = kTransactionPrefix + std::to_string(index);
  DEED_CO_ASSIGN_OR_RETURN(const Put put,
                           co_await CreateSwitchRecord(destination, name, mutations));
  co_return co_await destination.CommitFenced({put});
}

Task<Status> EnablePendingSwitches(const Destination& destination, Put report) {
  DEED_CO_ASSIGN_OR_RETURN(const Put put,
                           co_await destination.CreateRecord(kEnablingName, "empty", ""));
  co_return co_await destination.CommitFenced({put, std::move(report)});
}

Task<Result<bool>> CanHavePendingSwitches(const NodeClient& pool) {
  DEED_CO_ASSIGN_OR_RETURN(const auto claim, co_await pool.FindPart(kBackupNamespace, kClaimName));
  DEED_CO_ASSIGN_OR_RETURN(const auto enabling_part,
                           co_await pool.FindPart(kBackupNamespace, kEnablingName));
  co_return claim || enabling_part;
}

Task<Status> CheckNoPendingSwitch(const NodeClient& source, const std::string& revision) {
  bool is_enabled = false;
  bool has_transaction = false;
  const auto visit_part = [&](const PartInfo& info) {
    (info.name == kEnablingName ? is_enabled : has_transaction) = true;
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await source.VisitParts(
      kBackupNamespace, {.prefix = kCommonPrefix, .revision = revision}, visit_part));
  if (is_enabled && has_transaction) {
    co_return Status(StatusCode::kPreconditionFailed,
                     "the source is a backup with pending transactions, so it has only a part of "
                     "an update; let that update finish, or run `deed recover --keep-backup` on it")
        .WithDetail(SourceUpdateInProgress{});
  }
  co_return Status();
}

Task<Status> CompletePendingSwitches(const Destination& destination) {
  std::vector<std::string> names;
  const auto add_name = [&](PartInfo info) {
    names.push_back(std::move(info.name));
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await destination.pool().VisitParts(
      kBackupNamespace, {.prefix = kCommonPrefix}, add_name));
  if (names.empty()) {
    co_return Status();
  }
  if (std::erase(names, kEnablingName) > 0) {
    // Version 0.4 has stored no report with its transactions, and that of the previous run is
    // wrong.
    DEED_CO_ASSIGN_OR_RETURN(
        Put report,
        co_await destination.CreateSwitchedReport(FormatJson(
            {{"report", "unknown, since a run of version 0.4 or earlier was interrupted"}})));
    report.overwrite = false;
    report.ignore_existing = true;
    DEED_CO_RETURN_IF_ERROR(co_await destination.CommitFenced({report}));
  }
  for (const std::string& name : names) {
    DEED_CO_RETURN_IF_ERROR(co_await CommitPendingSwitch(destination, name));
  }
  co_return co_await destination.CommitFenced(
      {Drop{kBackupNamespace, kCommonPrefix, /*is_permanent=*/true}});
}

}  // namespace deed
