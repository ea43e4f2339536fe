#include "table.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

namespace shared_table {
namespace {

constexpr const char* kColumnPath = "value.txt";
constexpr const char* kDelimiter = "/";
constexpr int kMaxTryCount = 3;
constexpr size_t kMergeSourceCount = 4;
constexpr uint64_t kMaxMergeSourceBytes = uint64_t{16} << 20;
// After this time, any server may merge a part, since its owner may have stopped.
constexpr uint64_t kOwnerPriorityMs = 2000;
constexpr size_t kMaxBatchPartCount = 10'000;
constexpr uint64_t kMaxBatchBytes = uint64_t{64} << 20;

uint64_t GetWallTimeMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace

Table::Table(deed::Node& node, const TableFollower& follower, std::string name,
             std::string server_id)
    : node_(node), follower_(follower), name_(std::move(name)), server_id_(std::move(server_id)) {}

// The server id is the shard key. So if the table is ever split, a merge of one server's parts
// still takes one store write, instead of three.
deed::Status Table::Create() {
  const deed::Result<deed::Outcome> outcome =
      node_.Commit({{deed::SetProperties{name_, {{}, 0, kDelimiter}}}});
  if (!outcome.ok() || outcome->kind != deed::OutcomeKind::kUnresolved) {
    return outcome.status();  // A refusal means that another server has created the table.
  }
  return {deed::StatusCode::kUnavailable, outcome->message};
}

deed::Result<deed::OutcomeKind> Table::InsertRows(const std::string& rows) {
  return CommitPart(rows, {});
}

// Two servers may choose the same source. Each removal names its version, so the later merge is
// refused as a whole. An unresolved merge needs no further attention: it changes no row.
deed::Status Table::MergeParts() {
  const std::vector<deed::PartInfo> sources = ChooseMergeSources();
  if (sources.empty()) {
    return {};
  }
  const deed::Result<std::string> rows = ReadRows(sources);
  return rows.ok() ? CommitPart(*rows, sources).status() : rows.status();
}

// A merge may replace these versions meanwhile. They stay readable for the retention period.
deed::Result<std::string> Table::SelectRows() { return ReadRows(follower_.GetParts()); }

deed::Result<std::string> Table::ExportRows() {
  const deed::Result<deed::View> view = node_.OpenView({name_});
  if (!view.ok()) {
    return view.status();
  }
  deed::Result<std::string> rows = ReadView(*view);
  (void)node_.ReleaseView({name_, view->id});  // After a failure or a crash, its lease ends it.
  return rows;
}

// A part is named after its server and a new id. That id has 74 random bits, so the name is
// unique without a shared counter, also after a restart. All tries have one operation id, so they
// take effect at most once, even if a merge has removed the name in between.
deed::Result<deed::OutcomeKind> Table::CommitPart(const std::string& rows,
                                                  const std::vector<deed::PartInfo>& sources) {
  // A writer repeats its first error, so checking Finish is enough.
  const auto writer = node_.CreatePartWriter();
  (void)writer->BeginFile(kColumnPath);
  (void)writer->Append(rows);
  const deed::Result<deed::Upload> upload = writer->Finish();
  if (!upload.ok()) {
    return upload.status();
  }
  const std::string part_name = server_id_ + kDelimiter + node_.CreateOperationId().ToString();
  deed::Transaction transaction{{deed::Put{name_, part_name, *upload}},
                                node_.CreateOperationId(name_, part_name)};
  for (const deed::PartInfo& source : sources) {
    transaction.mutations.emplace_back(deed::Remove{name_, source.name, source.version});
  }
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
    // An error of a later try says nothing about the earlier ones.
    const deed::Result<deed::Outcome> outcome = node_.Commit(transaction);
    if (!outcome.ok() && try_index == 0) {
      return outcome.status();
    }
    if (outcome.ok() && outcome->kind != deed::OutcomeKind::kUnresolved) {
      return outcome->kind;
    }
  }
  return deed::OutcomeKind::kUnresolved;
}

// Servers prefer their own parts, which makes conflicts rare. A wrong clock only wastes a merge.
std::vector<deed::PartInfo> Table::ChooseMergeSources() const {
  const uint64_t now_ms = GetWallTimeMs();
  std::vector<deed::PartInfo> sources;
  for (deed::PartInfo& part : follower_.GetParts()) {
    if (part.size <= kMaxMergeSourceBytes &&
        (part.owner == server_id_ || part.commit_time_ms + kOwnerPriorityMs <= now_ms)) {
      sources.push_back(std::move(part));
    }
  }
  std::sort(sources.begin(), sources.end(),
            [](const deed::PartInfo& a, const deed::PartInfo& b) { return a.size < b.size; });
  sources.resize(sources.size() < kMergeSourceCount ? 0 : kMergeSourceCount);
  return sources;
}

deed::Result<std::string> Table::ReadView(const deed::View& view) {
  std::string revision = view.revision;
  const auto parts = ListRevision(node_, name_, revision);
  if (!parts.ok()) {
    return parts.status();
  }
  return ReadRows(*parts, &view);
}

deed::Result<std::string> Table::ReadRows(const std::vector<deed::PartInfo>& parts,
                                          const deed::View* view) {
  std::string rows;
  for (auto part = parts.begin(); part != parts.end();) {
    if (view != nullptr) {
      if (const auto renewed = node_.RenewView({name_, view->id}); !renewed.ok()) {
        return renewed.status();
      }
    }
    std::vector<deed::PartSelector> selectors;
    for (uint64_t size = 0;
         part != parts.end() && size < kMaxBatchBytes && selectors.size() < kMaxBatchPartCount;
         ++part) {
      selectors.push_back({part->name, part->version});
      size += part->size;
    }
    if (deed::Status status = AppendBatch(std::move(selectors), rows); !status.ok()) {
      return status;
    }
  }
  return rows;
}

// One call resolves all parts, and one reads them. The node caches their blocks for later queries.
deed::Status Table::AppendBatch(std::vector<deed::PartSelector> selectors, std::string& rows) {
  const auto parts = node_.ResolveParts({name_, std::move(selectors)});
  if (!parts.ok()) {
    return parts.status();
  }
  std::vector<deed::PartRanges> reads;
  for (const std::optional<deed::Part>& part : *parts) {
    if (!part) {
      return {deed::StatusCode::kNotFound, "a listed version is absent from " + name_};
    }
    reads.push_back({&*part, {{kColumnPath}}});
  }
  const deed::Result<deed::PartContents> contents = node_.ReadParts(reads);
  if (!contents.ok()) {
    return contents.status();
  }
  for (const std::vector<std::string>& columns : *contents) {
    rows += columns.front();
  }
  return {};
}

}  // namespace shared_table
