// The compact form of a history, on which all checks work.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "history/checker.h"
#include "history/event.h"
#include "history/revisions.h"
#include "history/table.h"

namespace deed::history {

enum class EventId : uint32_t {};
enum class OperationIndex : uint32_t {};
enum class MutationId : uint32_t {};
enum class BindingId : uint32_t {};
enum class NamespaceId : uint32_t {};
enum class NameId : uint32_t {};
enum class VersionId : uint32_t {};
enum class ServerId : uint32_t {};
enum class ReasonId : uint32_t {};
enum class ManifestHash : uint64_t { kUnknown = 0 };

inline constexpr int64_t kEndOfTime = std::numeric_limits<int64_t>::max();

enum class EventKind : uint8_t { kOperation, kSourceRead, kResolve, kListing, kRead };

// Something that takes effect at one instant within its interval. All tries of an operation are one
// event, from the first try to the first proof of its outcome.
struct EventRow {
  Interval interval;
  EventKind kind;
  OperationIndex operation = kNone<OperationIndex>;  // For kOperation and kSourceRead.
  NameId name = kNone<NameId>;                       // For the other kinds.
};

struct OperationRow {
  EventId event;
  MutationId first_mutation{0};
  uint32_t mutation_count = 0;
  uint32_t first_version_index = 0;  // Into HistoryIndex::committed_versions.
  uint32_t version_count = 0;
  ServerId first_server = kNone<ServerId>;
  ReasonId reason = kNone<ReasonId>;
  // From a reply. CheckAuthorship also sets kCommitted for an operation that was observed.
  Outcome outcome = Outcome::kUnresolved;

  auto GetMutations() const { return GetIdRange(first_mutation, mutation_count); }
};

// A kDrop or kSnapshot refers to its namespaces by their root names. The `to_name` of a kDrop is
// its prefix, if it has one.
struct MutationRow {
  OperationIndex operation;
  NameId name;
  NameId to_name = kNone<NameId>;
  VersionId if_version = kNone<VersionId>;
  BindingId binding = kNone<BindingId>;
  MutationType type;
  bool is_overwrite = false;
  bool is_derived = false;
  bool ignores_missing = false;
  bool may_drop_missing_path = false;
};

// The value that a mutation gives to a name if it commits, as far as the history reveals it.
struct BindingRow {
  MutationId mutation;
  NameId name;
  VersionId version = kNone<VersionId>;
  ServerId owner = kNone<ServerId>;
  ManifestHash manifest = ManifestHash::kUnknown;
  std::optional<ContentDigest> content;
};

// A part that a resolve or a listing returned.
struct Observation {
  EventId event;
  NameId name;
  OperationIndex operation;
  VersionId version;
  ServerId owner;
  BindingId binding = kNone<BindingId>;  // Set by CheckAuthorship, unless it finds a violation.
  ManifestHash manifest;
};

struct ReadRow {
  EventId event;
  VersionId version;
  std::optional<ContentDigest> content;
};

// A range in which every name was absent at `event`, except those with a Constraint for it.
struct Page {
  EventId event;
  NamespaceId namespace_id;
  std::string prefix;
  std::string start_after;
  std::optional<std::string> last_name;  // Set if the page is truncated.
};

// A condition on the state of one name.
struct Predicate {
  enum class Kind : uint8_t { kAlways, kNever, kAbsent, kPresent, kVersion, kNotVersion };

  Kind kind = Kind::kAlways;
  VersionId version = kNone<VersionId>;
  BindingId same_content_as = kNone<BindingId>;  // For kPresent and kVersion.
};

// Requires that `predicate` holds for `name` when `event` takes effect.
struct Constraint {
  EventId event;
  NameId name;
  Predicate predicate;
  bool is_alternative = false;  // One of the event's alternatives has to hold, not each.
};

struct HistoryIndex {
  void Add(const OperationTry& call);
  void Add(const Resolve& resolve);
  void Add(const Listing& listing);
  void Add(const Read& read);
  void Add(const Changes& changes);

  NameId InternName(NamespaceId namespace_id, std::string_view name);
  NamespaceId GetNamespace(NameId name) const;
  std::string_view GetNameText(NameId name) const;
  // Returns the empty name in the namespace of `name`, which stands for all of its names.
  NameId GetRootName(NameId name) const { return root_names[GetNamespace(name)]; }

  OperationRow& GetOperation(MutationId id) { return operations[mutations[id].operation]; }
  const OperationRow& GetOperation(MutationId id) const {
    return operations[mutations[id].operation];
  }
  Interval GetInterval(EventId event) const { return events[event].interval; }

  std::string Describe(NameId name) const;
  std::string Describe(MutationId id) const;
  std::string Describe(BindingId id) const;
  std::string Describe(EventId id) const;

  // Counts a violation. Only those that are reported call `create_message`.
  template <typename CreateMessage>
  void Report(ViolationKind kind, CreateMessage create_message) {
    if (report.violation_count++ < kMaxReportedViolations) {
      report.violations.push_back({kind, create_message()});
    }
  }

  StringTable<NamespaceId> namespaces;
  Table<NamespaceId, NameId> root_names;
  StringTable<NameId> names;  // The namespace id in 4 bytes, then the name.
  StringTable<VersionId> versions;
  StringTable<ServerId> servers;
  StringTable<ReasonId> reasons;
  StringTable<OperationIndex> operation_ids;

  Table<EventId, EventRow> events;
  Table<OperationIndex, OperationRow> operations;
  Table<MutationId, MutationRow> mutations;
  Table<BindingId, BindingRow> bindings;
  std::vector<VersionId> committed_versions;
  absl::flat_hash_set<std::pair<OperationIndex, ServerId>> retry_servers;
  absl::flat_hash_map<OperationIndex, int64_t> first_abort_ns;
  std::vector<Observation> observations;
  std::vector<ReadRow> reads;
  std::vector<Page> pages;
  std::vector<Constraint> constraints;
  RevisionGraph revisions;

  // Filled by the checks.
  Groups<NameId, MutationId> writers;  // The mutations that would change each name, in id order.
  absl::flat_hash_map<std::pair<MutationId, NameId>, BindingId> snapshot_bindings;
  CheckReport report;
};

}  // namespace deed::history
