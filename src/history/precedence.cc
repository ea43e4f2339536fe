// Finds the order that one name forces on its concurrent accesses.
#include <algorithm>

#include "history/search.h"

namespace deed::history {
namespace {

bool HasLayer(const SearchGraph::Point& point) { return point.is_end && point.slot >= 0; }

// Marks the nodes from which the end of the sweep is reachable.
void MarkLiveNodes(SearchGraph& graph) {
  std::vector<const SearchGraph::Point*> layers;
  for (const SearchGraph::Point& point : graph.points) {
    if (HasLayer(point)) {
      layers.push_back(&point);
    }
  }
  const SearchGraph::Point& last = *layers.back();
  const uint32_t first_node = layers.size() > 1 ? layers[layers.size() - 2]->node_end : 1;
  for (SearchGraph::Node& node : std::span(graph.nodes).subspan(first_node)) {
    node.is_live =
        last.access->role != Access::Role::kRequired || (node.applied & GetSlotBit(last.slot)) != 0;
  }
  for (size_t layer = layers.size(); layer-- > 0;) {
    const std::span edges(graph.edges.begin() + (layer > 0 ? layers[layer - 1]->edge_end : 0),
                          graph.edges.begin() + layers[layer]->edge_end);
    // The edges of a layer are not in topological order. A path has at most kSlotCount of them.
    for (bool is_changed = true; std::exchange(is_changed, false);) {
      for (const SearchGraph::Edge& edge : edges | std::views::reverse) {
        if (graph.nodes[edge.to].is_live && !graph.nodes[edge.from].is_live) {
          graph.nodes[edge.from].is_live = true;
          is_changed = true;
        }
      }
    }
  }
}

// Replays a sweep. If no linearization has A before B, then B is forced to precede A. An operation
// that never takes effect counts as following everything.
class PrecedenceFinder {
 public:
  explicit PrecedenceFinder(std::vector<Precedence>& precedences) : precedences_(precedences) {}

  void OpenAccess(int slot, const Access& access) {
    if (access.role == Access::Role::kAlternative) {
      return;
    }
    ForEachSlot(reads_ | writes_, [&](int other) { may_precede_[other] &= ~GetSlotBit(slot); });
    (access.effect == Effect::kNone ? reads_ : writes_) |= GetSlotBit(slot);
    slots_[slot] = &access;
    may_precede_[slot] = 0;
  }

  void VisitLiveNode(const SearchGraph::Node& node) {
    const SlotMask may_follow = (writes_ & ~node.applied) | (reads_ & node.satisfied);
    ForEachSlot(node.applied, [&](int slot) { may_precede_[slot] |= may_follow; });
    ForEachSlot(reads_ & node.satisfied, [&](int slot) { later_writes_[slot].clear(); });
  }

  void CloseAccess(int slot) {
    const SlotMask bit = GetSlotBit(slot);
    if (((reads_ | writes_) & bit) == 0) {
      return;
    }
    const SlotMask others = (writes_ & bit) != 0 ? (reads_ | writes_) & ~bit : writes_;
    ForEachSlot(others, [&](int other) { ComparePair(slot, other); });
    for (const EventId write : later_writes_[slot]) {
      precedences_.push_back({slots_[slot]->event, write});
    }
    later_writes_[slot].clear();
    reads_ &= ~bit;
    writes_ &= ~bit;
  }

 private:
  void ComparePair(int closing_slot, int open_slot) {
    const Access& closing = *slots_[closing_slot];
    const Access& open = *slots_[open_slot];
    if (closing.role == Access::Role::kOptional && open.role == Access::Role::kOptional) {
      return;
    }
    if ((may_precede_[open_slot] & GetSlotBit(closing_slot)) == 0) {
      precedences_.push_back({closing.event, open.event});
    }
    if ((may_precede_[closing_slot] & GetSlotBit(open_slot)) != 0) {
      return;
    }
    if (open.effect == Effect::kNone) {
      later_writes_[open_slot].push_back(closing.event);
    } else {
      precedences_.push_back({open.event, closing.event});
    }
  }

  std::vector<Precedence>& precedences_;
  std::array<const Access*, kSlotCount> slots_{};
  SlotMask reads_ = 0;
  SlotMask writes_ = 0;
  std::array<SlotMask, kSlotCount> may_precede_{};
  // For a read: the closed writes that it must precede, unless its condition holds again.
  std::array<std::vector<EventId>, kSlotCount> later_writes_;
};

}  // namespace

void AppendForcedPrecedences(SearchGraph& graph, std::vector<Precedence>& precedences) {
  MarkLiveNodes(graph);
  PrecedenceFinder finder(precedences);
  uint32_t position = 1;
  for (const SearchGraph::Point& point : graph.points) {
    if (HasLayer(point)) {
      for (; position < point.node_end; ++position) {
        if (graph.nodes[position].is_live) {
          finder.VisitLiveNode(graph.nodes[position]);
        }
      }
      finder.CloseAccess(point.slot);
    } else if (point.slot >= 0) {
      finder.OpenAccess(point.slot, *point.access);
    }
  }
}

}  // namespace deed::history
