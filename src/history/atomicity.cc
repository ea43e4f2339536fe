// Each name alone may be linearizable while the names disagree on when a shared event took effect.
// Instants for all events exist if, and only if, the forced precedences have no cycle and no chain
// of them leads from an event to one that ended before it started.
#include <algorithm>

#include "history/checks.h"

namespace deed::history {
namespace {

constexpr size_t kMaxDescribedEvents = 8;

struct Vertex {
  int64_t earliest_ns = 0;
  uint32_t unvisited_predecessor_count = 0;
  // The predecessor that set `earliest_ns`; on a cycle, an unvisited one.
  EventId cause = kNone<EventId>;
};

using Vertices = Table<EventId, Vertex>;

void ReportChain(HistoryIndex& index, const Vertices& vertices, EventId last) {
  index.Report(ViolationKind::kNotAtomic, [&] {
    std::string text = "no single instant for each event gives this order: " + index.Describe(last);
    EventId event = vertices[last].cause;
    for (size_t count = 0; event != kNone<EventId> && count < kMaxDescribedEvents; ++count) {
      text += "\n  must follow " + index.Describe(event);
      event = event == last ? kNone<EventId> : vertices[event].cause;
    }
    return text;
  });
}

// Visits the events in topological order, and delays each to the instant of its predecessors.
void PropagateEarliestTimes(HistoryIndex& index, const std::vector<Precedence>& precedences,
                            Vertices& vertices) {
  const Groups<EventId, EventId> successors(vertices.size(), [&](auto emit) {
    for (const Precedence& precedence : precedences) {
      emit(precedence.before, precedence.after);
    }
  });
  std::vector<EventId> ready;
  std::ranges::copy_if(vertices.GetIds(), std::back_inserter(ready), [&](EventId event) {
    return vertices[event].unvisited_predecessor_count == 0 && !successors[event].empty();
  });
  while (!ready.empty()) {
    const EventId event = ready.back();
    ready.pop_back();
    if (vertices[event].earliest_ns > index.GetInterval(event).end_ns) {
      ReportChain(index, vertices, event);
      vertices[event] = {.earliest_ns = index.GetInterval(event).start_ns};
    }
    for (const EventId successor : successors[event]) {
      Vertex& vertex = vertices[successor];
      if (vertex.earliest_ns < vertices[event].earliest_ns) {
        vertex.earliest_ns = vertices[event].earliest_ns;
        vertex.cause = event;
      }
      if (--vertex.unvisited_predecessor_count == 0) {
        ready.push_back(successor);
      }
    }
  }
}

// Every event that the topological order did not reach is on a cycle or after one.
void ReportCycles(HistoryIndex& index, const std::vector<Precedence>& precedences,
                  Vertices& vertices) {
  const auto is_unvisited = [&](EventId event) {
    return vertices[event].unvisited_predecessor_count > 0;
  };
  for (const Precedence& precedence : precedences) {
    if (is_unvisited(precedence.before)) {
      vertices[precedence.after].cause = precedence.before;
    }
  }
  absl::flat_hash_map<EventId, EventId> walk_origins;
  for (const EventId origin : vertices.GetIds() | std::views::filter(is_unvisited)) {
    EventId event = origin;
    while (walk_origins.try_emplace(event, origin).second) {
      event = vertices[event].cause;
    }
    if (walk_origins[event] == origin) {
      ReportChain(index, vertices, event);
    }
  }
}

}  // namespace

void CheckAtomicity(HistoryIndex& index, const std::vector<Precedence>& precedences) {
  Vertices vertices(index.events.size(), {});
  for (const EventId event : index.events.GetIds()) {
    vertices[event].earliest_ns = index.GetInterval(event).start_ns;
  }
  for (const Precedence& precedence : precedences) {
    ++vertices[precedence.after].unvisited_predecessor_count;
  }
  PropagateEarliestTimes(index, precedences, vertices);
  ReportCycles(index, precedences, vertices);
}

}  // namespace deed::history
