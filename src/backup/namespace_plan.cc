#include "backup/namespace_plan.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "backup/parallel_jobs.h"
#include "backup/pending_switches.h"
#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "migration/import_record.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kDigestBytes = 16;
constexpr const char* kRecordPrefix = "versions/";
constexpr const char* kRecordPath = "digests";

std::string ComputeDigest(std::string_view bytes) {
  return std::string(ViewBytes(ComputeSha256(bytes)).substr(0, kDigestBytes));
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

// Returns the digest of the names and versions of the visited parts that have no TTL.
Task<Result<Sha256Digest>> VisitStoredParts(const NodeClient& destination,
                                            const std::string& namespace_name,
                                            std::function<void(PartInfo)> visit) {
  Sha256 hash;
  const auto visit_own_part = [&](PartInfo info) -> Status {
    DEED_RETURN_IF_ERROR(CheckBackupOwner(info));
    if (info.ttl_ms == 0) {
      hash.Update(info.name + '\0' + info.version + '\0');
    }
    visit(std::move(info));
    return {};
  };
  DEED_CO_RETURN_IF_ERROR(co_await destination.VisitParts(namespace_name, {}, visit_own_part));
  co_return hash.Finish();
}

ListedPart TakeListedFields(PartInfo& info) {
  return {std::move(info.name), std::move(info.version), std::move(info.manifest_id), info.size,
          info.sequence};
}

Status MakeChangeError(const NamespacePlan& plan) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "namespace {} of the destination has changed during the backup",
                   QuoteText(plan.namespace_name));
}

// Merges the listing of a view with that of its namespace in the destination.
class NamespacePlanner {
 public:
  // `marker_prefixes` are those of the import markers of all namespaces that the run updates.
  // `table_marker_names` are those of their current tables in the source.
  NamespacePlanner(const View& view, const std::set<std::string>& marker_prefixes,
                   const std::set<std::string>& table_marker_names)
      : view_(view), marker_prefixes_(marker_prefixes), table_marker_names_(table_marker_names) {}

  Task<Result<NamespacePlan>> CreatePlan(const NodeClient& source, const NodeClient& destination) {
    const std::string& namespace_name = view_.namespace_name;
    const auto add_stored_part = [this](PartInfo info) {
      if (info.ttl_ms > 0) {
        plan_.expiring_names.insert(info.name);
      }
      stored_parts_.push_back({TakeListedFields(info), info.operation_id});
    };
    DEED_CO_ASSIGN_OR_RETURN(
        plan_.stored_digest,
        co_await VisitStoredParts(destination, namespace_name, add_stored_part));
    plan_.stored_part_count = stored_parts_.size();
    DEED_CO_ASSIGN_OR_RETURN(const auto stored,
                             co_await destination.FindProperties(namespace_name));
    const auto get_values = [](const VersionedProperties& versioned) {
      return versioned.properties;
    };
    plan_.stored_properties = stored.transform(get_values);
    plan_.properties = view_.properties.transform(get_values);
    // Only a deletion removes the empty properties that an exchange or a re-creation has left.
    if (!plan_.properties && plan_.stored_properties == NamespaceProperties()) {
      plan_.stored_properties.reset();
    }
    DEED_CO_ASSIGN_OR_RETURN(
        record_, co_await destination.ReadFileOrEmpty(kBackupNamespace,
                                                      kRecordPrefix + namespace_name, kRecordPath));
    record_entries_ = SortDigests(record_);
    const auto plan_part = [this](PartInfo info) {
      if (!IsSelected(info.name)) {
        return Status();
      }
      if (plan_.has_import_markers && IsTableMarker(info.name)) {
        PlanTableMarker(std::move(info));
      } else {
        PlanSourcePart(std::move(info));
      }
      return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await source.VisitParts(namespace_name, {.revision = view_.revision}, plan_part));
    while (next_index_ < stored_parts_.size()) {
      PlanUnmatchedPart(stored_parts_[next_index_++]);
    }
    DEED_CO_ASSIGN_OR_RETURN(plan_.changes_deletion, co_await ChangesDeletion(source, destination));
    co_return std::move(plan_);
  }

 private:
  // A deleted namespace has no properties either, so their comparison cannot show a deletion.
  Task<Result<bool>> ChangesDeletion(const NodeClient& source,
                                     const NodeClient& destination) const {
    const std::string& name = view_.namespace_name;
    if (plan_.properties || plan_.stored_properties || plan_.has_import_markers ||
        !plan_.kept_parts.empty()) {
      co_return false;
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool is_stored_as_deleted,
                             co_await destination.ReadIsDeleted(name, /*revision=*/""));
    // A repair of the source may have discarded the deletion.
    if (is_stored_as_deleted || !plan_.added_parts.empty()) {
      co_return is_stored_as_deleted && !plan_.added_parts.empty();
    }
    co_return co_await source.ReadIsDeleted(name, view_.revision);
  }

  // The markers of a namespace change only together with its parts. Otherwise an import into the
  // recovered pool would skip parts that it lacks, or bring back merged ones.
  bool IsSelected(const std::string& name) const {
    return !plan_.has_import_markers ||
           marker_prefixes_.contains(name.substr(0, name.find('/') + 1));
  }

  // S104: only the source can tell whether its markers are those of the table. If it is a backup,
  // it has a copied table marker. Both kinds follow all other markers of their prefix.
  void PlanTableMarker(PartInfo info) {
    const std::string name = GetCopiedTableMarkerName(info.name);
    if (table_marker_names_.contains(info.name) &&
        std::exchange(last_table_marker_name_, name) != name) {
      info.name = name;
      PlanSourcePart(std::move(info));
    }
  }

  void PlanSourcePart(PartInfo info) {
    const StoredPart* stored = nullptr;
    while (next_index_ < stored_parts_.size() && stored_parts_[next_index_].name <= info.name) {
      const StoredPart& next = stored_parts_[next_index_++];
      if (next.name == info.name) {
        stored = &next;
      } else {
        PlanUnmatchedPart(next);
      }
    }
    std::string digest =
        ComputeVersionDigest(view_.namespace_name, plan_.has_import_markers ? PartInfo() : info);
    plan_.size_bytes += info.size;
    if (stored != nullptr && (plan_.has_import_markers || IsRecordedCopy(*stored, info, digest))) {
      plan_.kept_parts.push_back({stored->name, std::move(digest), stored->operation_id});
      return;
    }
    plan_.added_parts.push_back(
        {TakeListedFields(info), std::move(digest),
         stored != nullptr ? std::optional(stored->version) : std::nullopt});
  }

  void PlanUnmatchedPart(const StoredPart& stored) {
    if (IsSelected(stored.name)) {
      plan_.removed_parts.push_back({stored.name, stored.version});
    } else {
      plan_.kept_parts.push_back({stored.name, /*version_digest=*/"", stored.operation_id});
    }
  }

  bool IsRecordedCopy(const StoredPart& stored, const PartInfo& info,
                      const std::string& version_digest) const {
    // A copy of version 0.4 or earlier has another sequence. It is the base of its replacement.
    return stored.sequence == info.sequence &&
           std::ranges::binary_search(record_entries_, std::string_view(ComputeRecordEntry(
                                                           version_digest, stored.operation_id)));
  }

  const View& view_;
  const std::set<std::string>& marker_prefixes_;
  const std::set<std::string>& table_marker_names_;
  NamespacePlan plan_{.namespace_name = view_.namespace_name,
                      .has_import_markers = IsMarkerNamespace(view_.namespace_name)};
  std::vector<StoredPart>& stored_parts_ = plan_.stored_parts;
  size_t next_index_ = 0;  // In `stored_parts_`.
  std::string last_table_marker_name_;
  std::string record_;
  std::vector<std::string_view> record_entries_;
};

// Returns the namespaces of the source that have import markers at their `views`.
Task<Result<std::vector<MarkedNamespace>>> ListMarkedSources(const NodeClient& source,
                                                             const std::vector<View>& views) {
  std::vector<std::string> names;
  std::ranges::transform(views, std::back_inserter(names), &View::namespace_name);
  std::vector<MarkedNamespace> namespaces;
  for (const View& view : views) {
    if (IsMarkerNamespace(view.namespace_name)) {
      DEED_CO_ASSIGN_OR_RETURN(
          const auto marked,
          co_await ListMarkedNamespaces(source, names, view.namespace_name, view.revision));
      namespaces.insert(namespaces.end(), marked.begin(), marked.end());
    }
  }
  co_return namespaces;
}

}  // namespace

// A manifest id alone would miss a change of the attributes.
std::string ComputeVersionDigest(const std::string& namespace_name, const PartInfo& info) {
  return ComputeDigest(namespace_name + '\0' + info.name + '\0' + info.version + '\0' +
                       info.manifest_id);
}

Task<Result<std::vector<NamespacePlan>>> PlanNamespaces(const NodeClient& source,
                                                        const std::vector<View>& views,
                                                        bool has_all_views,
                                                        const NodeClient& destination,
                                                        size_t concurrency) {
  std::set<std::string> marker_prefixes;
  for (const View& view : views) {
    marker_prefixes.insert(GetImportMarkerPrefix(view.namespace_name));
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto marked, co_await ListMarkedSources(source, views));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_backup, co_await CanHavePendingSwitches(source));
  std::set<std::string> table_marker_names;
  const auto select_markers = [&](size_t index) -> Task<Status> {
    // A source that is or was a backup has the markers of its empty tables, but not those tables.
    if (has_all_views || !marked[index].name.empty()) {
      marker_prefixes.insert(marked[index].marker_prefix);
      DEED_CO_ASSIGN_OR_RETURN(std::string name,
                               co_await ReadTableMarkerName(source, marked[index]));
      table_marker_names.insert(std::move(name));
      if (is_backup) {
        table_marker_names.insert(GetCopiedTableMarkerName(marked[index].marker_prefix));
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunParallelJobs(source.runtime(), marked.size(), concurrency, select_markers));
  std::vector<NamespacePlan> plans(views.size());
  const auto plan_namespace = [&](size_t index) -> Task<Status> {
    NamespacePlanner planner(views[index], marker_prefixes, table_marker_names);
    Result<NamespacePlan> plan = co_await planner.CreatePlan(source, destination);
    if (!plan.ok()) {
      co_return AddContext(plan.status(), "namespace " + QuoteText(views[index].namespace_name));
    }
    plans[index] = *std::move(plan);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunParallelJobs(source.runtime(), views.size(), concurrency, plan_namespace));
  co_return plans;
}

Task<Status> CheckPlanIsCurrent(const NodeClient& destination, const NamespacePlan& plan) {
  DEED_CO_ASSIGN_OR_RETURN(
      const Sha256Digest digest,
      co_await VisitStoredParts(destination, plan.namespace_name, [](const PartInfo&) {}));
  co_return digest == plan.stored_digest ? Status() : MakeChangeError(plan);
}

// No version returns, so the snapshot has each part that the namespace has before and after it.
Task<Status> CheckSnapshotOfPlan(const NodeClient& destination, const NamespacePlan& plan,
                                 const std::string& snapshot_name) {
  DEED_CO_RETURN_IF_ERROR(co_await CheckPlanIsCurrent(destination, plan));
  uint64_t part_count = 0;
  const auto count_part = [&](const PartInfo& info) {
    part_count += plan.expiring_names.contains(info.name) ? 0 : 1;
  };
  DEED_CO_RETURN_IF_ERROR(
      (co_await VisitStoredParts(destination, snapshot_name, count_part)).status());
  co_return part_count + plan.expiring_names.size() == plan.stored_part_count
      ? Status()
      : MakeChangeError(plan);
}

Task<Result<Put>> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan,
                                      const OperationId& operation_id, bool rebinds_kept_parts) {
  std::string entries;
  for (const KeptPart& part : plan.kept_parts) {
    entries += ComputeRecordEntry(part.version_digest,
                                  rebinds_kept_parts ? operation_id : part.operation_id);
  }
  for (const AddedPart& part : plan.added_parts) {
    entries += ComputeRecordEntry(part.version_digest, operation_id);
  }
  return destination.CreateRecord(kRecordPrefix + plan.namespace_name, kRecordPath,
                                  std::move(entries));
}

// Only the run with the claim binds names there, so each copy is the planned one if this commits.
Task<Status> RewriteVersionRecord(const Destination& destination, const NamespacePlan& plan) {
  std::map<std::string_view, const std::string*> version_digests;
  for (const KeptPart& part : plan.kept_parts) {
    version_digests.emplace(part.name, &part.version_digest);
  }
  for (const AddedPart& part : plan.added_parts) {
    version_digests.emplace(part.name, &part.version_digest);
  }
  std::string entries;
  const auto add_entry = [&](const PartInfo& info) {
    if (const auto digest = version_digests.find(info.name); digest != version_digests.end()) {
      entries += ComputeRecordEntry(*digest->second, info.operation_id);
    }
  };
  DEED_CO_RETURN_IF_ERROR(
      (co_await VisitStoredParts(destination.pool(), plan.namespace_name, add_entry)).status());
  DEED_CO_ASSIGN_OR_RETURN(const Put record,
                           co_await destination.CreateRecord(kRecordPrefix + plan.namespace_name,
                                                             kRecordPath, std::move(entries)));
  co_return co_await destination.CommitFenced({record});
}

}  // namespace deed
