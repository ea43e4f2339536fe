// Searches the linearizations of one name.
//
// A sweep over time keeps every reachable configuration: the name's state, and the set of open
// accesses that have taken effect. A read takes effect as soon as its condition holds, so only
// concurrent writes branch. The cost is linear in the number of accesses at bounded concurrency.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "history/access.h"
#include "history/checks.h"

namespace deed::history {

// A set of open accesses, one bit for each slot.
using SlotMask = uint64_t;
inline constexpr int kSlotCount = 64;

inline SlotMask GetSlotBit(int slot) { return SlotMask{1} << slot; }

template <typename Visit>
void ForEachSlot(SlotMask mask, Visit visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(std::countr_zero(mask));
  }
}

// The configurations that a sweep reached. The paths from the first node to the last layer are the
// linearizations.
struct SearchGraph {
  // The start or the end of an access. An end has a layer: the configurations just before it.
  struct Point {
    int64_t time_ns;
    bool is_end;
    const Access* access;
    int slot = -1;  // Stays -1 for a read that found no free slot, and is not checked.
    uint32_t node_end = 0;
    uint32_t edge_end = 0;
  };

  struct Node {
    const Access* binder;  // Null if the name is absent.
    SlotMask applied;
    SlotMask satisfied;    // The open accesses whose conditions hold in this state.
    bool is_live = false;  // On a complete linearization.
  };

  struct Edge {
    uint32_t from;
    uint32_t to;
  };

  std::vector<Point> points;
  std::vector<Node> nodes;
  std::vector<Edge> edges;
};

// Appends the precedences between concurrent accesses that hold on every path of `graph`.
void AppendForcedPrecedences(SearchGraph& graph, std::vector<Precedence>& precedences);

class NameSearch {
 public:
  enum class Verdict : uint8_t { kLinearizable, kNotLinearizable, kInconclusive };

  explicit NameSearch(const HistoryIndex& index) : index_(index) {}

  Verdict Run(std::span<const Access> accesses);

  // After kLinearizable.
  SearchGraph& GetGraph() { return graph_; }
  bool HasConcurrentWrite() const { return has_concurrent_write_; }
  std::span<const EventId> GetFailedAlternatives() const { return failed_alternatives_; }

  // After kNotLinearizable: the first access that cannot take effect by its end.
  const Access& GetFailedAccess() const { return *failed_access_; }

 private:
  // A configuration that passed the end of an access.
  struct Survivor {
    uint32_t node;
    const Access* binder;
    SlotMask applied;
  };

  void Reset(std::span<const Access> accesses);
  bool IsSatisfied(const Predicate& condition, const Access* binder) const;
  bool OpenAccess(SearchGraph::Point& point);
  void AddNode(uint32_t parent, const Access* binder, SlotMask applied);
  bool ExpandLayer();
  bool CloseAccess(const SearchGraph::Point& point, uint32_t first_node);

  const HistoryIndex& index_;
  SearchGraph graph_;
  std::array<const Access*, kSlotCount> slots_{};
  SlotMask open_reads_ = 0;
  SlotMask open_writes_ = 0;
  std::vector<Survivor> survivors_;
  absl::flat_hash_map<std::pair<const Access*, SlotMask>, uint32_t> layer_nodes_;
  bool has_concurrent_write_ = false;
  std::vector<EventId> failed_alternatives_;
  const Access* failed_access_ = nullptr;
};

}  // namespace deed::history
