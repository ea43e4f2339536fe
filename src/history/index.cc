#include "history/index.h"

#include <algorithm>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/names.h"

namespace deed::history {
namespace {

constexpr size_t kNamespaceIdBytes = 4;

NamespaceId InternNamespace(HistoryIndex& index, std::string_view namespace_name) {
  const NamespaceId id = index.namespaces.Intern(namespace_name);
  if (id == index.root_names.GetNextId()) {
    index.root_names.Add(index.InternName(id, ""));
  }
  return id;
}

NameId InternPath(HistoryIndex& index, std::string_view namespace_name, std::string_view name) {
  return index.InternName(InternNamespace(index, namespace_name), name);
}

OperationIndex InternOperation(HistoryIndex& index, const OperationId& id) {
  const OperationIndex operation = index.operation_ids.Intern(ViewBytes(id.bytes));
  if (operation == index.operations.GetNextId()) {
    const EventId event =
        index.events.Add({{kEndOfTime, kEndOfTime}, EventKind::kOperation, operation});
    index.operations.Add({.event = event});
  }
  return operation;
}

void AddMutation(HistoryIndex& index, OperationIndex operation, const Mutation& mutation) {
  using enum MutationType;
  const MutationType type = mutation.type;
  const bool is_whole_namespace = type == kDrop || type == kSnapshot;
  MutationRow row{
      .operation = operation,
      .name = InternPath(index, mutation.namespace_name, is_whole_namespace ? "" : mutation.name),
      .type = type,
      .is_overwrite = mutation.is_overwrite,
      .is_derived = mutation.is_derived,
      .ignores_missing = mutation.ignores_missing,
      .may_drop_missing_path = mutation.may_drop_missing_path};
  if (type == kDrop && !mutation.name.empty()) {
    row.to_name = InternPath(index, mutation.namespace_name, mutation.name);
  } else if (type == kRename || type == kClone || type == kSnapshot) {
    row.to_name = InternPath(
        index, mutation.to_namespace.empty() ? mutation.namespace_name : mutation.to_namespace,
        is_whole_namespace ? "" : mutation.to_name);
  }
  if (mutation.if_version) {
    row.if_version = index.versions.Intern(*mutation.if_version);
  }
  if (type == kPut || type == kRename || type == kClone) {
    row.binding = index.bindings.Add({.mutation = index.mutations.GetNextId(),
                                      .name = type == kPut ? row.name : row.to_name,
                                      .content = mutation.content});
  }
  index.mutations.Add(row);
}

void AddSubmit(HistoryIndex& index, OperationIndex operation, const OperationTry& call) {
  OperationRow& row = index.operations[operation];
  const ServerId server = index.servers.Intern(call.server_id);
  if (row.first_server == kNone<ServerId>) {
    row.first_server = server;
    row.first_mutation = index.mutations.GetNextId();
    row.mutation_count = call.mutations.size();
    for (const Mutation& mutation : call.mutations) {
      AddMutation(index, operation, mutation);
    }
  } else if (server != row.first_server) {
    index.retry_servers.emplace(operation, server);
  }
  int64_t& start_ns = index.events[row.event].interval.start_ns;
  start_ns = std::min(start_ns, call.interval.start_ns);
}

// Keeps the first final outcome of an operation, and checks that each later one equals it.
void AddFinalOutcome(HistoryIndex& index, OperationRow& row, const OperationTry& call) {
  const ReasonId reason =
      call.outcome == Outcome::kRefused ? index.reasons.Intern(call.reason) : kNone<ReasonId>;
  const auto intern_version = [&](const std::string& text) { return index.versions.Intern(text); };
  if (row.outcome == Outcome::kUnresolved) {
    row.outcome = call.outcome;
    row.reason = reason;
    row.first_version_index = index.committed_versions.size();
    row.version_count = call.versions.size();
    std::ranges::transform(call.versions, std::back_inserter(index.committed_versions),
                           intern_version);
  }
  const auto report = [&](ViolationKind kind, std::string_view difference) {
    index.Report(kind, [&] {
      return fmt::format("{} returned {} in the try at [{}, {}] ns on {}",
                         index.Describe(row.event), difference, call.interval.start_ns,
                         call.interval.end_ns, QuoteText(call.server_id));
    });
  };
  const auto versions =
      std::span(index.committed_versions).subspan(row.first_version_index, row.version_count);
  if (row.outcome != call.outcome || row.reason != reason) {
    report(ViolationKind::kConflictingOutcome, "another outcome");
  } else if (!std::ranges::equal(versions, call.versions, {}, {}, intern_version)) {
    report(ViolationKind::kExecutedTwice, "other versions");
  } else {
    int64_t& end_ns = index.events[row.event].interval.end_ns;
    end_ns = std::min(end_ns, call.interval.end_ns);
  }
}

void AddObservation(HistoryIndex& index, EventId event, NameId name, const ObservedPart& part) {
  index.observations.push_back(
      {.event = event,
       .name = name,
       .operation = InternOperation(index, part.operation_id),
       .version = index.versions.Intern(part.version),
       .owner = index.servers.Intern(part.owner),
       .manifest = ManifestHash{std::hash<std::string>()(part.manifest_id) | 1}});
}

bool IsWellFormed(const Listing& listing) {
  std::string_view previous_name = listing.start_after;
  for (const ObservedPart& part : listing.parts) {
    if (part.name <= previous_name || !part.name.starts_with(listing.prefix)) {
      return false;
    }
    previous_name = part.name;
  }
  return !listing.is_truncated || !listing.parts.empty();
}

}  // namespace

void HistoryIndex::Add(const OperationTry& call) {
  const OperationIndex operation = InternOperation(*this, call.operation_id);
  if (call.kind == TryKind::kSubmit) {
    AddSubmit(*this, operation, call);
  } else if (call.kind == TryKind::kAbort) {
    int64_t& start_ns = first_abort_ns.try_emplace(operation, kEndOfTime).first->second;
    start_ns = std::min(start_ns, call.interval.start_ns);
  }
  if (call.outcome != Outcome::kUnresolved) {
    AddFinalOutcome(*this, operations[operation], call);
  }
}

void HistoryIndex::Add(const Resolve& resolve) {
  const NameId name = InternPath(*this, resolve.namespace_name, resolve.name);
  const EventId event =
      events.Add({.interval = resolve.interval, .kind = EventKind::kResolve, .name = name});
  if (resolve.part) {
    AddObservation(*this, event, name, *resolve.part);
  } else {
    constraints.push_back({event, name, {Predicate::Kind::kAbsent}});
  }
}

void HistoryIndex::Add(const Listing& listing) {
  const NamespaceId namespace_id = InternNamespace(*this, listing.namespace_name);
  const EventId event = events.Add({.interval = listing.interval,
                                    .kind = EventKind::kListing,
                                    .name = root_names[namespace_id]});
  if (!IsWellFormed(listing)) {
    Report(ViolationKind::kMalformedListing, [&] {
      return fmt::format("{} is not an ascending sequence of names with prefix {} after {}",
                         Describe(event), QuoteText(listing.prefix),
                         QuoteText(listing.start_after));
    });
    return;
  }
  for (const ObservedPart& part : listing.parts) {
    AddObservation(*this, event, InternName(namespace_id, part.name), part);
  }
  pages.push_back({event, namespace_id, listing.prefix, listing.start_after, std::nullopt});
  if (listing.is_truncated) {
    pages.back().last_name = listing.parts.back().name;
  }
  revisions.AddListing(listing);
}

// An added part was current at some time between the start of the history and the reply.
void HistoryIndex::Add(const Changes& changes) {
  const Interval interval{-kEndOfTime, changes.interval.end_ns};
  for (const ChangeEntry& entry : changes.entries) {
    for (const ObservedPart& part : entry.added) {
      Add(Resolve{interval, changes.namespace_name, part.name, part});
    }
  }
  revisions.AddChanges(changes);
}

void HistoryIndex::Add(const Read& read) {
  const EventId event = events.Add({.interval = read.interval,
                                    .kind = EventKind::kRead,
                                    .name = InternPath(*this, read.namespace_name, read.name)});
  reads.push_back({event, versions.Intern(read.version), read.content});
}

NameId HistoryIndex::InternName(NamespaceId namespace_id, std::string_view name) {
  std::string key;
  AppendBigEndian(std::to_underlying(namespace_id), kNamespaceIdBytes, key);
  return names.Intern(key.append(name));
}

NamespaceId HistoryIndex::GetNamespace(NameId name) const {
  return static_cast<NamespaceId>(ParseBigEndian(names[name].substr(0, kNamespaceIdBytes)));
}

std::string_view HistoryIndex::GetNameText(NameId name) const {
  return names[name].substr(kNamespaceIdBytes);
}

}  // namespace deed::history
