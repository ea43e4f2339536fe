// Derives what requires, clones, snapshots and failed reads reveal about the names that they read.
#include <absl/container/btree_map.h>

#include <algorithm>

#include "history/checks.h"
#include "history/steps.h"

namespace deed::history {
namespace {

// A committed snapshot that is the only mutation of its transaction.
struct SnapshotSource {
  EventId read_event;
  // Until this time, the destination holds exactly what the snapshot bound.
  int64_t unchanged_until_ns = kEndOfTime;
};

using SnapshotSources = absl::btree_map<MutationId, SnapshotSource>;

EventId AddSourceRead(HistoryIndex& index, MutationId id) {
  return index.events.Add({index.GetInterval(index.GetOperation(id).event), EventKind::kSourceRead,
                           index.mutations[id].operation});
}

// Returns the snapshots among the mutations that would change the namespace of `name`.
auto GetSnapshotsInto(const HistoryIndex& index, SnapshotSources& snapshots, NameId name) {
  return index.writers[index.GetRootName(name)] |
         std::views::filter([&](MutationId id) { return snapshots.contains(id); });
}

void FindDestinationChanges(const HistoryIndex& index, SnapshotSources& snapshots) {
  for (const MutationId id : index.mutations.GetIds()) {
    if (index.GetOperation(id).outcome == Outcome::kRefused) {
      continue;
    }
    const Interval interval = index.GetInterval(index.GetOperation(id).event);
    for (const Step& step : GetSteps(index.mutations[id])) {
      for (const MutationId snapshot_id : GetSnapshotsInto(index, snapshots, step.name)) {
        SnapshotSource& snapshot = snapshots[snapshot_id];
        if (snapshot_id != id && step.effect != Effect::kNone &&
            interval.end_ns >= index.GetInterval(snapshot.read_event).start_ns) {
          snapshot.unchanged_until_ns = std::min(snapshot.unchanged_until_ns, interval.start_ns);
        }
      }
    }
  }
}

// A listing of an unchanged destination is also a listing of the source at the snapshot's instant.
void AddSnapshotPages(HistoryIndex& index, SnapshotSources& snapshots) {
  FindDestinationChanges(index, snapshots);
  std::vector<Page> source_pages;
  for (const Page& page : index.pages) {
    const Interval interval = index.GetInterval(page.event);
    for (const MutationId id : GetSnapshotsInto(index, snapshots, index.events[page.event].name)) {
      const SnapshotSource& snapshot = snapshots[id];
      if (interval.start_ns > index.GetInterval(snapshot.read_event).end_ns &&
          interval.end_ns < snapshot.unchanged_until_ns) {
        source_pages.push_back(page);
        source_pages.back().event = snapshot.read_event;
        source_pages.back().namespace_id = index.GetNamespace(index.mutations[id].name);
      }
    }
  }
  std::ranges::move(source_pages, std::back_inserter(index.pages));
}

void AddSnapshotConstraints(HistoryIndex& index, SnapshotSources& snapshots) {
  AddSnapshotPages(index, snapshots);
  for (const BindingId id : index.bindings.GetIds()) {
    const BindingRow& binding = index.bindings[id];
    if (const auto snapshot = snapshots.find(binding.mutation); snapshot != snapshots.end()) {
      const NamespaceId source = index.GetNamespace(index.mutations[binding.mutation].name);
      index.constraints.push_back({snapshot->second.read_event,
                                   index.InternName(source, index.GetNameText(binding.name)),
                                   {.kind = Predicate::Kind::kPresent, .same_content_as = id}});
    }
  }
  GroupWriters(index);  // The sources may have added names.
}

}  // namespace

void AddSourceConstraints(HistoryIndex& index) {
  SnapshotSources snapshots;
  for (const MutationId id : index.mutations.GetIds()) {
    const MutationRow& mutation = index.mutations[id];
    const OperationRow& operation = index.GetOperation(id);
    if (operation.outcome != Outcome::kCommitted) {
      continue;
    }
    if ((mutation.type == MutationType::kClone || mutation.type == MutationType::kRequire) &&
        !IsWrittenBefore(index, id, mutation.name)) {
      index.constraints.push_back(
          {AddSourceRead(index, id), mutation.name, GetSteps(mutation).front().condition});
    } else if (mutation.type == MutationType::kSnapshot && operation.mutation_count == 1) {
      snapshots[id].read_event = AddSourceRead(index, id);
    }
  }
  if (!snapshots.empty()) {
    AddSnapshotConstraints(index, snapshots);
  }
  // Data may be gone only if its version was not current at some instant of the read.
  for (const ReadRow& read : index.reads) {
    if (!read.content) {
      index.constraints.push_back({read.event,
                                   index.events[read.event].name,
                                   {Predicate::Kind::kNotVersion, read.version}});
    }
  }
}

}  // namespace deed::history
