#include "cli/backup/namespace_plan.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kDigestBytes = 16;
constexpr const char* kRecordPrefix = "versions/";
constexpr const char* kRecordPath = "digests";

struct StoredPart {
  std::string name;
  std::string version;
  std::string manifest_id;
  OperationId operation_id;
};

std::string ComputeDigest(std::string_view bytes) {
  return std::string(ViewBytes(ComputeSha256(bytes)).substr(0, kDigestBytes));
}

// A manifest id alone would miss a change of the attributes.
std::string ComputeVersionDigest(const std::string& namespace_name, const PartInfo& info) {
  return ComputeDigest(namespace_name + '\0' + info.name + '\0' + info.version + '\0' +
                       info.manifest_id);
}

// An entry also identifies the copy, since a repair may roll back a namespace without its record.
std::string ComputeRecordEntry(const std::string& version_digest, const OperationId& operation_id) {
  return ComputeDigest(version_digest + std::string(ViewBytes(operation_id.bytes)));
}

std::vector<std::string_view> SortDigests(std::string_view digests) {
  std::vector<std::string_view> sorted_digests;
  for (size_t offset = 0; offset < digests.size(); offset += kDigestBytes) {
    sorted_digests.push_back(digests.substr(offset, kDigestBytes));
  }
  std::ranges::sort(sorted_digests);
  return sorted_digests;
}

// Returns the digest of the names and versions that it has visited.
Result<Sha256Digest> VisitStoredParts(const PoolReader& destination,
                                      const std::string& namespace_name,
                                      const std::function<void(PartInfo)>& visit) {
  Sha256 hash;
  DEED_RETURN_IF_ERROR(destination.VisitParts(namespace_name, {}, [&](PartInfo info) -> Status {
    DEED_RETURN_IF_ERROR(CheckBackupOwner(info));
    hash.Update(info.name + '\0' + info.version + '\0');
    visit(std::move(info));
    return {};
  }));
  return hash.Finish();
}

Status MakeChangeError(const NamespacePlan& plan) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "namespace {} of the destination has changed during the backup",
                   QuoteText(plan.namespace_name));
}

Result<std::map<std::string, Require>> ListVersionRecordGuards(const PoolReader& destination) {
  std::map<std::string, Require> guards;
  DEED_RETURN_IF_ERROR(destination.VisitParts(
      kBackupNamespace, {.prefix = kRecordPrefix}, [&](const PartInfo& info) {
        guards[info.name.substr(std::string_view(kRecordPrefix).size())] = {
            kBackupNamespace, info.name, info.version};
        return Status();
      }));
  return guards;
}

}  // namespace

Result<NamespacePlan> PlanNamespace(const PoolReader& source, const View& view,
                                    const PoolReader& destination) {
  const std::string& namespace_name = view.namespace_name;
  NamespacePlan plan{.namespace_name = namespace_name};
  std::vector<StoredPart> stored_parts;
  DEED_ASSIGN_OR_RETURN(plan.stored_digest,
                        VisitStoredParts(destination, namespace_name, [&](PartInfo info) {
                          stored_parts.push_back({std::move(info.name), std::move(info.version),
                                                  std::move(info.manifest_id), info.operation_id});
                        }));
  plan.stored_part_count = stored_parts.size();
  DEED_ASSIGN_OR_RETURN(
      const std::string record,
      destination.ReadFileOrEmpty(kBackupNamespace, kRecordPrefix + namespace_name, kRecordPath));
  const std::vector<std::string_view> entries = SortDigests(record);
  const auto has_entry = [&](std::string_view entry) {
    return std::ranges::binary_search(entries, entry);
  };
  auto next = stored_parts.begin();
  const auto plan_part = [&](PartInfo info) {
    for (; next != stored_parts.end() && next->name < info.name; ++next) {
      plan.removed_parts.push_back({next->name, next->version});
    }
    const StoredPart* stored =
        next != stored_parts.end() && next->name == info.name ? &*next++ : nullptr;
    std::string digest = ComputeVersionDigest(namespace_name, info);
    plan.size_bytes += info.size;
    // The entries of version 0.3 are the digests themselves.
    if (stored != nullptr && (has_entry(ComputeRecordEntry(digest, stored->operation_id)) ||
                              (has_entry(digest) && stored->manifest_id == info.manifest_id))) {
      plan.kept_parts.push_back({std::move(digest), stored->operation_id});
    } else {
      plan.added_parts.push_back(
          {.name = std::move(info.name),
           .version = std::move(info.version),
           .version_digest = std::move(digest),
           .size = info.size,
           .replaced_version = stored != nullptr ? std::optional(stored->version) : std::nullopt});
    }
    return Status();
  };
  DEED_RETURN_IF_ERROR(source.VisitParts(namespace_name, {.revision = view.revision}, plan_part));
  for (; next != stored_parts.end(); ++next) {
    plan.removed_parts.push_back({next->name, next->version});
  }
  return plan;
}

Status CheckPlanIsCurrent(const PoolReader& destination, const NamespacePlan& plan) {
  DEED_ASSIGN_OR_RETURN(const Sha256Digest digest,
                        VisitStoredParts(destination, plan.namespace_name, [](const PartInfo&) {}));
  return digest == plan.stored_digest ? Status() : MakeChangeError(plan);
}

// No version returns, so the snapshot has each part that the namespace has before and after it.
Status CheckSnapshotOfPlan(const PoolReader& destination, const NamespacePlan& plan,
                           const std::string& snapshot_name) {
  DEED_RETURN_IF_ERROR(CheckPlanIsCurrent(destination, plan));
  uint64_t part_count = 0;
  DEED_RETURN_IF_ERROR(VisitStoredParts(destination, snapshot_name, [&](const PartInfo&) {
                         ++part_count;
                       }).status());
  return part_count == plan.stored_part_count ? Status() : MakeChangeError(plan);
}

Result<Put> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan,
                                const OperationId& operation_id, bool rebinds_kept_parts) {
  std::string entries;
  for (const KeptPart& part : plan.kept_parts) {
    entries += ComputeRecordEntry(part.version_digest,
                                  rebinds_kept_parts ? operation_id : part.operation_id);
  }
  for (const AddedPart& part : plan.added_parts) {
    entries += ComputeRecordEntry(part.version_digest, operation_id);
  }
  return destination.CreateRecord(kRecordPrefix + plan.namespace_name, kRecordPath, entries);
}

Result<std::map<std::string, Require>> CreateVersionRecordGuards(
    const Destination& destination, const std::vector<NamespacePlan>& plans) {
  constexpr size_t kMaxRecordsPerTransaction = 1000;
  DEED_ASSIGN_OR_RETURN(const auto guards, ListVersionRecordGuards(destination.pool()));
  std::vector<Mutation> records;
  for (const NamespacePlan& plan : plans) {
    if (!guards.contains(plan.namespace_name)) {
      DEED_ASSIGN_OR_RETURN(Put record, destination.CreateRecord(
                                            kRecordPrefix + plan.namespace_name, kRecordPath, ""));
      records.emplace_back(std::move(record));
    }
    if (records.size() == kMaxRecordsPerTransaction ||
        (&plan == &plans.back() && !records.empty())) {
      DEED_RETURN_IF_ERROR(destination.CommitFenced(std::exchange(records, {})));
    }
  }
  return ListVersionRecordGuards(destination.pool());
}

}  // namespace deed
