#include "cli/backup/pending_switches.h"

#include <string>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "base/names.h"
#include "server/transaction_json.h"

namespace deed {
namespace {

constexpr const char* kCommonPrefix = "pending";
constexpr const char* kTransactionPrefix = "pending/";
constexpr const char* kEnablingName = "pending-enabled";
constexpr const char* kTransactionPath = "transaction.json";

// Version 0.3 ignores the stored transactions, but drops this part when it completes a run.
std::string GetStagedGuardName() { return std::string(kStagedPrefix) + kEnablingName; }

// The decoder rejects an empty string.
Json EncodeOptionalText(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json EncodeMutation(const Mutation& mutation) {
  if (const auto* guard = std::get_if<Require>(&mutation)) {
    return {{"type", "require"},
            {"namespace", guard->namespace_name},
            {"name", guard->name},
            {"if_version", EncodeOptionalText(guard->if_version.value_or(""))}};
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
    return {{"type", "clone"},
            {"namespace", clone->namespace_name},
            {"name", clone->name},
            {"to_namespace", clone->to_namespace},
            {"to_name", clone->to_name}};
  }
  if (const auto* drop = std::get_if<Drop>(&mutation)) {
    return {{"type", "drop"},
            {"namespace", drop->namespace_name},
            {"prefix", EncodeOptionalText(drop->prefix)},
            {"permanent", drop->is_permanent},
            {"if_owner_prefix", EncodeOptionalText(drop->if_owner_prefix)}};
  }
  const auto& snapshot = std::get<Snapshot>(mutation);
  return {{"type", "snapshot"},
          {"namespace", snapshot.namespace_name},
          {"to_namespace", snapshot.to_namespace}};
}

// A refusal names only one mutation, which need not be the first that fails.
Result<bool> HasFailedGuard(const PoolReader& pool, const std::vector<Mutation>& mutations) {
  for (const Mutation& mutation : mutations) {
    if (const auto* guard = std::get_if<Require>(&mutation)) {
      DEED_ASSIGN_OR_RETURN(const auto part, pool.FindPart(guard->namespace_name, guard->name));
      if (!part || guard->if_version.value_or(part->info.version) != part->info.version) {
        return true;
      }
    }
  }
  return false;
}

Status CommitPendingSwitch(const Destination& destination, const std::string& name) {
  const PoolReader& pool = destination.pool();
  DEED_ASSIGN_OR_RETURN(const std::string text,
                        pool.ReadFileOrEmpty(kBackupNamespace, name, kTransactionPath));
  DEED_ASSIGN_OR_RETURN(const Json transaction, ParseJsonObject(text));
  DEED_ASSIGN_OR_RETURN(std::vector<Mutation> mutations,
                        DecodeMutations(transaction, [](const std::string&) { return nullptr; }));
  DEED_ASSIGN_OR_RETURN(const bool is_obsolete, HasFailedGuard(pool, mutations));
  if (is_obsolete) {
    return {};
  }
  // A leader of version 0.3 ignores the condition of a drop.
  for (const Mutation& mutation : mutations) {
    if (const auto* drop = std::get_if<Drop>(&mutation)) {
      DEED_RETURN_IF_ERROR(pool.VisitParts(drop->namespace_name, {}, CheckBackupOwner));
    }
  }
  Status status = destination.CommitFenced(std::move(mutations));
  if (status.code() != StatusCode::kPreconditionFailed) {
    return status;
  }
  return MakeError(status.code(),
                   "cannot complete the previous update: {}; remove the conflicting part from the "
                   "backup, or else remove the transaction {} of {} and complete a run without "
                   "--prefix",
                   status.message(), QuoteText(name), kBackupNamespace);
}

}  // namespace

size_t CountStoredBytes(const Mutation& mutation) {
  return FormatCompactJson(EncodeMutation(mutation)).size() + 1;  // With its comma.
}

Status StorePendingSwitch(const Destination& destination, size_t index, std::vector<Require> guards,
                          std::vector<Mutation>& mutations) {
  const std::string name = kTransactionPrefix + std::to_string(index);
  mutations.emplace_back(Remove{kBackupNamespace, name});
  Json entries = Json::array();
  guards.push_back({kBackupNamespace, kEnablingName});
  guards.push_back({kBackupNamespace, GetStagedGuardName()});
  for (const Require& guard : guards) {
    entries.push_back(EncodeMutation(guard));
  }
  for (const Mutation& mutation : mutations) {
    entries.push_back(EncodeMutation(mutation));
  }
  DEED_ASSIGN_OR_RETURN(Put put, destination.CreateRecord(name, kTransactionPath,
                                                          FormatJson({{"mutations", entries}})));
  return destination.CommitFenced({std::move(put)});
}

Status EnablePendingSwitches(const Destination& destination) {
  DEED_ASSIGN_OR_RETURN(Put put, destination.CreateRecord(kEnablingName, "empty", ""));
  DEED_ASSIGN_OR_RETURN(Put guard, destination.CreateRecord(GetStagedGuardName(), "empty", ""));
  return destination.CommitFenced({std::move(put), std::move(guard)});
}

Result<bool> CanHavePendingSwitches(const PoolReader& pool) {
  DEED_ASSIGN_OR_RETURN(const auto claim, pool.FindPart(kBackupNamespace, kClaimName));
  DEED_ASSIGN_OR_RETURN(const auto enabling_part, pool.FindPart(kBackupNamespace, kEnablingName));
  return claim || enabling_part;
}

Status CheckNoPendingSwitch(const PoolReader& source, const std::string& revision) {
  bool is_enabled = false;
  bool has_transaction = false;
  const auto visit_part = [&](const PartInfo& info) {
    (info.name == kEnablingName ? is_enabled : has_transaction) = true;
    return Status();
  };
  DEED_RETURN_IF_ERROR(source.VisitParts(
      kBackupNamespace, {.prefix = kCommonPrefix, .revision = revision}, visit_part));
  return is_enabled && has_transaction
             ? Status(StatusCode::kPreconditionFailed,
                      "the source is a backup with pending transactions, so it has only a part of "
                      "an update; let that update finish, or commit them as for a recovery")
             : Status();
}

Status CompletePendingSwitches(const Destination& destination) {
  std::vector<std::string> names;
  DEED_RETURN_IF_ERROR(destination.pool().VisitParts(kBackupNamespace, {.prefix = kCommonPrefix},
                                                     [&](PartInfo info) {
                                                       names.push_back(std::move(info.name));
                                                       return Status();
                                                     }));
  for (const std::string& name : names) {
    DEED_RETURN_IF_ERROR(name == kEnablingName ? Status() : CommitPendingSwitch(destination, name));
  }
  return names.empty() ? Status()
                       : destination.CommitFenced(
                             {Drop{kBackupNamespace, kCommonPrefix, /*is_permanent=*/true}});
}

}  // namespace deed
