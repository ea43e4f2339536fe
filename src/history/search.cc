#include "history/search.h"

#include <algorithm>
#include <tuple>

namespace deed::history {
namespace {

constexpr int kMaxOpenReads = 40;
constexpr size_t kMaxLayerNodes = size_t{1} << 14;
// A name may use this many edges, plus kMaxEdgesPerPoint for each start and end of an access.
constexpr size_t kMaxBaseEdges = size_t{1} << 23;
constexpr size_t kMaxEdgesPerPoint = 32;

bool MayHaveSameContent(const BindingRow& a, const BindingRow& b) {
  return (!a.content || !b.content || a.content == b.content) &&
         (a.manifest == ManifestHash::kUnknown || b.manifest == ManifestHash::kUnknown ||
          a.manifest == b.manifest);
}

}  // namespace

NameSearch::Verdict NameSearch::Run(std::span<const Access> accesses) {
  Reset(accesses);
  for (SearchGraph::Point& point : graph_.points) {
    if (!point.is_end) {
      if (!OpenAccess(point)) {
        return Verdict::kInconclusive;
      }
      continue;
    }
    ForEachSlot(open_reads_ | open_writes_,
                [&](int slot) { point.slot = slots_[slot] == point.access ? slot : point.slot; });
    if (point.slot < 0) {
      continue;
    }
    const uint32_t first_node = graph_.nodes.size();
    if (!ExpandLayer()) {
      return Verdict::kInconclusive;
    }
    point.node_end = graph_.nodes.size();
    point.edge_end = graph_.edges.size();
    if (!CloseAccess(point, first_node)) {
      failed_access_ = point.access;
      return Verdict::kNotLinearizable;
    }
  }
  return Verdict::kLinearizable;
}

void NameSearch::Reset(std::span<const Access> accesses) {
  graph_.points.clear();
  for (const Access& access : accesses) {
    graph_.points.push_back({access.interval.start_ns, false, &access});
    graph_.points.push_back({access.interval.end_ns, true, &access});
  }
  std::ranges::sort(graph_.points, {}, [](const SearchGraph::Point& point) {
    return std::tuple(point.time_ns, point.is_end, point.access);
  });
  graph_.nodes.assign(1, {});
  graph_.edges.clear();
  survivors_.assign(1, {});
  open_reads_ = 0;
  open_writes_ = 0;
  has_concurrent_write_ = false;
  failed_alternatives_.clear();
}

bool NameSearch::IsSatisfied(const Predicate& condition, const Access* binder) const {
  // A version that no event returned differs from every version that a client can name.
  const BindingRow* binding = binder == nullptr || binder->binding == kNone<BindingId>
                                  ? nullptr
                                  : &index_.bindings[binder->binding];
  const bool has_version = binding != nullptr && binding->version == condition.version;
  if (binding != nullptr && condition.same_content_as != kNone<BindingId> &&
      !MayHaveSameContent(*binding, index_.bindings[condition.same_content_as])) {
    return false;
  }
  switch (condition.kind) {
    case Predicate::Kind::kAlways:
      return true;
    case Predicate::Kind::kNever:
      return false;
    case Predicate::Kind::kAbsent:
      return binder == nullptr;
    case Predicate::Kind::kPresent:
      return binder != nullptr;
    case Predicate::Kind::kVersion:
      return has_version;
    case Predicate::Kind::kNotVersion:
      return !has_version;
  }
  std::unreachable();
}

// Returns false if a write finds no slot. A read without a slot is skipped, which is sound.
bool NameSearch::OpenAccess(SearchGraph::Point& point) {
  const bool is_read = point.access->effect == Effect::kNone;
  const SlotMask open = open_reads_ | open_writes_;
  const int slot = std::countr_one(open);
  if (slot == kSlotCount || (is_read && std::popcount(open_reads_) == kMaxOpenReads)) {
    return is_read;
  }
  has_concurrent_write_ |= (is_read ? open_writes_ : open) != 0;
  (is_read ? open_reads_ : open_writes_) |= GetSlotBit(slot);
  slots_[slot] = point.access;
  point.slot = slot;
  return true;
}

void NameSearch::AddNode(uint32_t parent, const Access* binder, SlotMask applied) {
  SlotMask satisfied = 0;
  ForEachSlot(open_reads_ | open_writes_, [&](int slot) {
    satisfied |= IsSatisfied(slots_[slot]->condition, binder) ? GetSlotBit(slot) : 0;
  });
  applied |= satisfied & open_reads_;
  const auto [entry, is_new] = layer_nodes_.try_emplace({binder, applied}, graph_.nodes.size());
  if (is_new) {
    graph_.nodes.push_back({binder, applied, satisfied});
  }
  graph_.edges.push_back({parent, entry->second});
}

// Adds every configuration that the open writes can reach. Returns false if there are too many.
bool NameSearch::ExpandLayer() {
  layer_nodes_.clear();
  const uint32_t first_node = graph_.nodes.size();
  for (const Survivor& survivor : survivors_) {
    AddNode(survivor.node, survivor.binder, survivor.applied);
  }
  for (uint32_t position = first_node; position < graph_.nodes.size(); ++position) {
    const SearchGraph::Node node = graph_.nodes[position];
    ForEachSlot(open_writes_ & node.satisfied & ~node.applied, [&](int slot) {
      if (slots_[slot]->effect != Effect::kUnbind) {
        AddNode(position, slots_[slot], node.applied | GetSlotBit(slot));
      }
      if (slots_[slot]->effect != Effect::kBind) {
        AddNode(position, nullptr, node.applied | GetSlotBit(slot));
      }
    });
    if (layer_nodes_.size() > kMaxLayerNodes) {
      return false;
    }
  }
  return graph_.edges.size() <= kMaxBaseEdges + kMaxEdgesPerPoint * graph_.points.size();
}

// Keeps the configurations that may pass `point`. Returns false if there is none.
bool NameSearch::CloseAccess(const SearchGraph::Point& point, uint32_t first_node) {
  const SlotMask bit = GetSlotBit(point.slot);
  bool is_ever_applied = false;
  survivors_.clear();
  for (uint32_t position = first_node; position < graph_.nodes.size(); ++position) {
    const SearchGraph::Node& node = graph_.nodes[position];
    const bool is_applied = (node.applied & bit) != 0;
    is_ever_applied |= is_applied;
    if (is_applied || point.access->role != Access::Role::kRequired) {
      survivors_.push_back({position, node.binder, node.applied & ~bit});
    }
  }
  if (point.access->role == Access::Role::kAlternative && !is_ever_applied) {
    failed_alternatives_.push_back(point.access->event);
  }
  open_reads_ &= ~bit;
  open_writes_ &= ~bit;
  return !survivors_.empty();
}

}  // namespace deed::history
