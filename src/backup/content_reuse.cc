#include "backup/content_reuse.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "backup/parallel_jobs.h"
#include "base/bytes.h"
#include "base/errors.h"
#include "copy/plain_part.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// The record of a namespace caches the keys of its large parts, so that a run need not resolve
// them. An entry is the key of a manifest id, and then those of its files.
constexpr const char* kKeyRecordPrefix = "contents/";
constexpr const char* kKeyRecordPath = "keys";
constexpr size_t kKeyBytes = 8;
// A mutation of a table rewrites some columns, which may include the largest.
constexpr size_t kMaxFileKeyCount = 4;
constexpr size_t kFileKeysBytes = kMaxFileKeyCount * kKeyBytes;

using ContentKey = uint64_t;  // Zero stands for no file.
using FileKeys = std::array<ContentKey, kMaxFileKeyCount>;

ContentKey ComputeKey(std::string_view bytes) {
  return ParseBigEndian(ViewBytes(ComputeSha256(bytes)).substr(0, kKeyBytes));
}

// A clone cannot rename a file, so a key includes the path.
FileKeys ComputeFileKeys(const Part& part, uint64_t min_file_bytes) {
  std::vector<PlainFile> files = DescribePlainPart(part).files;
  std::ranges::sort(files, std::ranges::greater(),
                    [](const PlainFile& file) { return std::tie(file.size, file.path); });
  FileKeys keys{};
  for (size_t index = 0;
       index < std::min(keys.size(), files.size()) && files[index].size >= min_file_bytes;
       ++index) {
    std::string identity = files[index].path + '\0';
    for (const FileChunk& chunk : files[index].chunks) {
      identity += chunk.sha256;
    }
    keys.at(index) = ComputeKey(identity);
  }
  return keys;
}

class BaseSelector {
 public:
  BaseSelector(const NodeClient& source, const Destination& destination,
               std::vector<NamespacePlan>& plans, const BackupOptions& options)
      : source_(source), destination_(destination), plans_(plans), options_(options) {}

  Task<Status> SelectBases() {
    const bool has_large_part = std::ranges::any_of(plans_, [this](const NamespacePlan& plan) {
      return std::ranges::any_of(plan.added_parts,
                                 [this](const AddedPart& part) { return IsLarge(part.size); });
    });
    if (has_large_part) {
      DEED_CO_RETURN_IF_ERROR(co_await VisitPlans(&BaseSelector::ReadRecord));
      DEED_CO_RETURN_IF_ERROR(co_await ComputeMissingKeys());
      DEED_CO_RETURN_IF_ERROR(co_await VisitPlans(&BaseSelector::WriteRecord));
    }
    IndexStoredParts();
    for (NamespacePlan& plan : plans_) {
      std::ranges::for_each(plan.added_parts, [this](AddedPart& part) { SelectBase(part); });
    }
    co_return Status();
  }

 private:
  bool IsLarge(uint64_t size) const { return size >= options_.min_indexed_part_bytes; }

  Task<Status> VisitPlans(Task<Status> (BaseSelector::*visit)(size_t)) {
    return RunParallelJobs(source_.runtime(), plans_.size(), options_.pipeline.concurrency,
                           std::bind_front(visit, this));
  }

  Task<Status> ReadRecord(size_t plan_index) {
    const NamespacePlan& plan = plans_[plan_index];
    if (plan.stored_parts.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const std::string record,
        co_await destination_.pool().ReadFileOrEmpty(
            kBackupNamespace, kKeyRecordPrefix + plan.namespace_name, kKeyRecordPath));
    record_keys_[plan_index] = ComputeKey(record);
    for (std::string_view rest = record; rest.size() >= kKeyBytes + kFileKeysBytes;) {
      const auto take_key = [&] {
        return ParseBigEndian(std::exchange(rest, rest.substr(kKeyBytes)).substr(0, kKeyBytes));
      };
      std::ranges::generate(file_keys_[take_key()], take_key);
    }
    co_return Status();
  }

  Task<Status> ComputeMissingKeys() {
    struct Lookup {
      const NodeClient* pool;
      const std::string* namespace_name;
      const ListedPart* part;
    };
    std::vector<Lookup> lookups;
    const auto add_lookup = [&](const NodeClient& pool, const NamespacePlan& plan,
                                const ListedPart& part) {
      if (IsLarge(part.size) && file_keys_.try_emplace(ComputeKey(part.manifest_id)).second) {
        lookups.push_back({&pool, &plan.namespace_name, &part});
      }
    };
    for (const NamespacePlan& plan : plans_) {
      for (const StoredPart& part : plan.stored_parts) {
        add_lookup(destination_.pool(), plan, part);
      }
      for (const AddedPart& part : plan.added_parts) {
        add_lookup(source_, plan, part);
      }
    }
    const auto run_lookup = [&](size_t index) -> Task<Status> {
      const auto& [pool, namespace_name, listed] = lookups[index];
      const Result<Part> part = co_await pool->RunWithRetries(
          [&] { return pool->Resolve(*namespace_name, listed->name, listed->version); });
      auto& keys = file_keys_[ComputeKey(listed->manifest_id)];
      if (pool != &source_ &&
          (part.code() == StatusCode::kNotFound || part.code() == StatusCode::kExpired)) {
        co_return Status();  // Its TTL has ended, so it is no base.
      }
      DEED_CO_RETURN_IF_ERROR(part.status());
      keys = ComputeFileKeys(*part, options_.min_indexed_part_bytes / 16);
      co_return Status();
    };
    co_return co_await RunParallelJobs(source_.runtime(), lookups.size(),
                                       options_.pipeline.concurrency, run_lookup);
  }

  // It has the parts of both states, since the run may fail before its switch.
  Task<Status> WriteRecord(size_t plan_index) {
    const NamespacePlan& plan = plans_[plan_index];
    std::set<ContentKey> manifest_keys;
    const auto add_part = [&](const ListedPart& part) {
      if (IsLarge(part.size)) {
        manifest_keys.insert(ComputeKey(part.manifest_id));
      }
    };
    std::ranges::for_each(plan.stored_parts, add_part);
    std::ranges::for_each(plan.added_parts, add_part);
    std::string record;
    for (const ContentKey manifest_key : manifest_keys) {
      AppendBigEndian(manifest_key, kKeyBytes, record);
      for (const ContentKey key : file_keys_.at(manifest_key)) {
        AppendBigEndian(key, kKeyBytes, record);
      }
    }
    if (ComputeKey(record) == record_keys_[plan_index]) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const Put put, co_await destination_.CreateRecord(kKeyRecordPrefix + plan.namespace_name,
                                                          kKeyRecordPath, std::move(record)));
    co_return co_await destination_.CommitFenced({put});
  }

  // Returns the key of the manifest id, and then those of the largest files.
  std::vector<ContentKey> GetKeys(const ListedPart& part) const {
    if (part.size == 0) {
      return {};
    }
    std::vector<ContentKey> keys = {ComputeKey(part.manifest_id)};
    if (const auto files = file_keys_.find(keys.front()); files != file_keys_.end()) {
      std::ranges::remove_copy(files->second, std::back_inserter(keys), ContentKey{0});
    }
    return keys;
  }

  void AddBase(const std::vector<ContentKey>& keys, const BasePart& base) {
    for (const ContentKey key : keys) {
      if (const auto entry = bases_.find(key); entry != bases_.end() && !entry->second) {
        entry->second = base;
      }
    }
  }

  void IndexStoredParts() {
    for (const NamespacePlan& plan : plans_) {
      for (const AddedPart& part : plan.added_parts) {
        for (const ContentKey key : GetKeys(part)) {
          bases_.try_emplace(key);
        }
      }
    }
    for (NamespacePlan& plan : plans_) {
      for (const StoredPart& part : std::exchange(plan.stored_parts, {})) {
        AddBase(GetKeys(part), {plan.namespace_name, part.name});
      }
    }
  }

  void SelectBase(AddedPart& part) {
    const std::vector<ContentKey> keys = GetKeys(part);
    for (const ContentKey key : keys) {
      part.base = bases_.at(key);
      if (part.base) {
        return;
      }
    }
    AddBase(keys, {kBackupNamespace, GetStagedName(part.version_digest)});
  }

  const NodeClient& source_;
  const Destination& destination_;
  std::vector<NamespacePlan>& plans_;
  const BackupOptions& options_;
  // The key of the stored record of each plan.
  std::vector<ContentKey> record_keys_ = std::vector(plans_.size(), ComputeKey(""));
  std::unordered_map<ContentKey, FileKeys> file_keys_;             // By the key of the manifest id.
  std::unordered_map<ContentKey, std::optional<BasePart>> bases_;  // Of the added parts' keys.
};

}  // namespace

Task<Status> SelectBaseParts(const NodeClient& source, const Destination& destination,
                             std::vector<NamespacePlan>& plans, const BackupOptions& options) {
  BaseSelector selector(source, destination, plans, options);
  co_return co_await selector.SelectBases();
}

}  // namespace deed
