#include "cli/backup/namespace_plan.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/retries.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kDigestBytes = 16;
constexpr const char* kRecordPrefix = "versions/";
constexpr const char* kRecordPath = "digests";

// A manifest id alone would miss a change of the attributes.
std::string ComputeVersionDigest(const std::string& namespace_name, const PartInfo& info) {
  const Sha256Digest digest = ComputeSha256(namespace_name + '\0' + info.name + '\0' +
                                            info.version + '\0' + info.manifest_id);
  return std::string(ViewBytes(digest).substr(0, kDigestBytes));
}

Result<std::string> ReadVersionRecord(const PoolReader& destination,
                                      const std::string& namespace_name) {
  DEED_ASSIGN_OR_RETURN(const std::optional<Part> record,
                        destination.FindPart(kBackupNamespace, kRecordPrefix + namespace_name));
  std::string digests;
  const auto append_bytes = [&](std::string_view bytes) {
    digests += bytes;
    return Status();
  };
  DEED_RETURN_IF_ERROR(record ? destination.node.ReadStream(*record, {kRecordPath}, append_bytes,
                                                            destination.timeout)
                              : Status());
  return digests;
}

std::vector<std::string_view> SortDigests(std::string_view digests) {
  std::vector<std::string_view> sorted_digests;
  for (size_t offset = 0; offset < digests.size(); offset += kDigestBytes) {
    sorted_digests.push_back(digests.substr(offset, kDigestBytes));
  }
  std::ranges::sort(sorted_digests);
  return sorted_digests;
}

Result<std::vector<std::string>> ListStoredNames(const PoolReader& destination,
                                                 const std::string& namespace_name) {
  std::vector<std::string> names;
  DEED_RETURN_IF_ERROR(destination.VisitParts(namespace_name, "", [&](PartInfo info) {
    if (!info.owner.starts_with(kBackupOwnerPrefix)) {
      return MakeError(StatusCode::kPreconditionFailed,
                       "{} has written the part {} into the destination, and a backup would "
                       "remove it; remove it yourself, or choose another destination",
                       QuoteText(info.owner), QuoteText(info.name));
    }
    names.push_back(std::move(info.name));
    return Status();
  }));
  return names;
}

}  // namespace

Result<NamespacePlan> PlanNamespace(const PoolReader& source, const View& view,
                                    const PoolReader& destination) {
  const std::string& namespace_name = view.namespace_name;
  DEED_ASSIGN_OR_RETURN(const auto stored_names, ListStoredNames(destination, namespace_name));
  DEED_ASSIGN_OR_RETURN(
      const std::string record,
      RunWithRetries([&] { return ReadVersionRecord(destination, namespace_name); },
                     destination.timeout));
  const std::vector<std::string_view> stored_digests = SortDigests(record);
  NamespacePlan plan{.namespace_name = namespace_name};
  auto next_name = stored_names.begin();
  DEED_RETURN_IF_ERROR(source.VisitParts(namespace_name, view.revision, [&](PartInfo info) {
    while (next_name != stored_names.end() && *next_name < info.name) {
      plan.removed_names.push_back(*next_name++);
    }
    const bool is_name_stored = next_name != stored_names.end() && *next_name == info.name;
    next_name += is_name_stored ? 1 : 0;
    std::string digest = ComputeVersionDigest(namespace_name, info);
    plan.version_digests += digest;
    plan.size_bytes += info.size;
    if (is_name_stored && std::ranges::binary_search(stored_digests, std::string_view(digest))) {
      ++plan.kept_part_count;
    } else {
      plan.added_parts.push_back(
          {std::move(info.name), std::move(info.version), std::move(digest), info.size});
    }
    return Status();
  }));
  plan.removed_names.insert(plan.removed_names.end(), next_name, stored_names.end());
  return plan;
}

Result<Put> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan) {
  return destination.CreateRecord(kRecordPrefix + plan.namespace_name, kRecordPath,
                                  plan.version_digests);
}

}  // namespace deed
