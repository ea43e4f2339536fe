#include "history/access.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <tuple>

namespace deed::history {
namespace {

// Events that cover many names: drops, or pages.
template <typename Id>
class IntervalSet {
 public:
  void Insert(Interval interval, Id id) {
    entries_.emplace(interval.start_ns, interval.end_ns, id);
    max_duration_ns_ = std::max(max_duration_ns_, Int128{interval.end_ns} - interval.start_ns);
  }

  void Erase(Interval interval, Id id) { entries_.erase({interval.start_ns, interval.end_ns, id}); }

  // Visits the entries that may overlap `writes`, and those after it up to the end of the first
  // one that leaves the name absent, for which `visit` returns true. The name is absent outside
  // that period, so the other entries cannot matter.
  template <typename Visit>
  void VisitRelevant(Interval writes, Visit visit) const {
    constexpr int64_t kStartOfTime = std::numeric_limits<int64_t>::min();
    const auto first_start_ns =
        static_cast<int64_t>(std::max<Int128>(writes.start_ns - max_duration_ns_, kStartOfTime));
    int64_t absent_from_ns = kEndOfTime;
    for (auto entry = entries_.lower_bound({first_start_ns, kStartOfTime, Id{0}});
         entry != entries_.end() && std::get<0>(*entry) <= absent_from_ns; ++entry) {
      const auto [start_ns, end_ns, id] = *entry;
      if (end_ns >= writes.start_ns && visit(id) && start_ns > writes.end_ns) {
        absent_from_ns = std::min(absent_from_ns, end_ns);
      }
    }
  }

 private:
  using Int128 = __int128;

  absl::btree_set<std::tuple<int64_t, int64_t, Id>> entries_;
  Int128 max_duration_ns_ = 0;
};

bool CanHoldAfter(const Predicate& condition, Effect previous_effect) {
  if (condition.kind == Predicate::Kind::kAlways || previous_effect == Effect::kMayBind) {
    return true;
  }
  return (condition.kind == Predicate::Kind::kAbsent) == (previous_effect == Effect::kUnbind);
}

// Collects the accesses of the names of one namespace, one name at a time.
class NamespaceProjector {
 public:
  NamespaceProjector(const HistoryIndex& index, NameId root_name)
      : index_(index), root_name_(root_name) {
    for (const MutationId id : index.writers[root_name]) {
      if (IsRefused(id)) {
        continue;
      }
      if (index.mutations[id].type == MutationType::kDrop) {
        drops_.Insert(GetInterval(id), id);
      } else {
        snapshots_.push_back(id);
      }
    }
  }

  // Adds or removes a page that covers the next names.
  void SetCoverage(const Page& page, bool is_covering) {
    if (is_covering) {
      pages_.Insert(index_.GetInterval(page.event), page.event);
    } else {
      pages_.Erase(index_.GetInterval(page.event), page.event);
    }
  }

  std::span<const Access> Project(NameId name, std::span<const uint32_t> constraint_indexes) {
    accesses_.clear();
    constrained_events_.clear();
    for (const uint32_t constraint_index : constraint_indexes) {
      const Constraint& constraint = index_.constraints[constraint_index];
      AddRead(constraint.event, constraint.predicate,
              constraint.is_alternative ? Access::Role::kAlternative : Access::Role::kRequired);
      constrained_events_.push_back(constraint.event);
    }
    mutations_ = snapshots_;
    std::ranges::copy_if(index_.writers[name], std::back_inserter(mutations_),
                         [&](MutationId id) { return !IsRefused(id); });
    if (!mutations_.empty()) {
      AddDropsAndPages();
      std::ranges::sort(mutations_);
      for (const MutationId id : mutations_) {
        AddWrite(name, id);
      }
    }
    return accesses_;
  }

 private:
  bool IsRefused(MutationId id) const {
    return index_.GetOperation(id).outcome == Outcome::kRefused;
  }

  Interval GetInterval(MutationId id) const {
    return index_.GetInterval(index_.GetOperation(id).event);
  }

  void AddRead(EventId event, Predicate condition, Access::Role role) {
    accesses_.push_back({.event = event,
                         .interval = index_.GetInterval(event),
                         .condition = condition,
                         .role = role});
  }

  void AddDropsAndPages() {
    Interval writes = GetInterval(mutations_.front());
    for (const MutationId id : mutations_) {
      writes.start_ns = std::min(writes.start_ns, GetInterval(id).start_ns);
      writes.end_ns = std::max(writes.end_ns, GetInterval(id).end_ns);
    }
    drops_.VisitRelevant(writes, [&](MutationId id) {
      mutations_.push_back(id);
      return true;
    });
    std::ranges::sort(constrained_events_);
    pages_.VisitRelevant(writes, [&](EventId event) {
      const bool is_absent = !std::ranges::binary_search(constrained_events_, event);
      if (is_absent) {
        AddRead(event, {Predicate::Kind::kAbsent}, Access::Role::kRequired);
      }
      return is_absent;
    });
  }

  // Folds the steps of one transaction into one access: the first condition and the last effect.
  void AddWrite(NameId name, MutationId id) {
    const OperationRow& operation = index_.GetOperation(id);
    for (const Step& step : GetSteps(index_.mutations[id])) {
      if (step.effect == Effect::kNone || (step.name != name && step.name != root_name_)) {
        continue;
      }
      if (accesses_.empty() || accesses_.back().event != operation.event) {
        const bool is_committed = operation.outcome == Outcome::kCommitted;
        AddRead(operation.event, step.condition,
                is_committed ? Access::Role::kRequired : Access::Role::kOptional);
      } else if (!CanHoldAfter(step.condition, accesses_.back().effect)) {
        accesses_.back().condition = {Predicate::Kind::kNever};
      }
      SetEffect(accesses_.back(), name, id, step.effect);
    }
  }

  void SetEffect(Access& access, NameId name, MutationId id, Effect effect) const {
    access.effect = effect;
    access.binding = index_.mutations[id].binding;
    if (effect == Effect::kMayBind) {
      const auto observed = index_.snapshot_bindings.find({id, name});
      if (observed != index_.snapshot_bindings.end()) {
        access.effect = Effect::kBind;
        access.binding = observed->second;
      }
    }
  }

  const HistoryIndex& index_;
  const NameId root_name_;
  IntervalSet<MutationId> drops_;
  IntervalSet<EventId> pages_;
  std::vector<MutationId> snapshots_;
  // Buffers of Project.
  std::vector<Access> accesses_;
  std::vector<MutationId> mutations_;
  std::vector<EventId> constrained_events_;
};

struct PageBoundary {
  size_t name_position;
  bool is_start;
  const Page* page;
};

// Returns the positions in `sorted_names` at which each page starts and ends, in ascending order.
std::vector<PageBoundary> FindBoundaries(const HistoryIndex& index,
                                         std::span<const Page* const> pages,
                                         std::span<const NameId> sorted_names) {
  const auto count_leading = [&](auto is_leading) -> size_t {
    const auto get_text = [&](NameId name) { return index.GetNameText(name); };
    return std::ranges::partition_point(sorted_names, is_leading, get_text) - sorted_names.begin();
  };
  std::vector<PageBoundary> boundaries;
  for (const Page* page : pages) {
    const size_t begin = count_leading(
        [&](std::string_view name) { return name <= page->start_after || name < page->prefix; });
    const size_t end = count_leading([&](std::string_view name) {
      return page->last_name ? name <= *page->last_name
                             : name.substr(0, page->prefix.size()) <= page->prefix;
    });
    if (begin < end) {
      boundaries.push_back({begin, true, page});
      boundaries.push_back({end, false, page});
    }
  }
  // Ends come first, because consecutive pages of a snapshot's source share one event.
  std::ranges::sort(boundaries, {}, [](const PageBoundary& boundary) {
    return std::pair(boundary.name_position, boundary.is_start);
  });
  return boundaries;
}

}  // namespace

void ForEachName(const HistoryIndex& index,
                 const std::function<void(NameId, std::span<const Access>)>& visit) {
  const Groups<NameId, uint32_t> constraints(index.names.size(), [&](auto emit) {
    for (uint32_t position = 0; position < index.constraints.size(); ++position) {
      emit(index.constraints[position].name, position);
    }
  });
  const Groups<NamespaceId, NameId> names(index.namespaces.size(), [&](auto emit) {
    for (const NameId name : index.names.GetIds()) {
      emit(index.GetNamespace(name), name);
    }
  });
  const Groups<NamespaceId, const Page*> pages(index.namespaces.size(), [&](auto emit) {
    for (const Page& page : index.pages) {
      emit(page.namespace_id, &page);
    }
  });
  for (const NamespaceId id : index.namespaces.GetIds()) {
    std::vector<NameId> sorted_names(names[id].begin() + 1, names[id].end());  // Without the root.
    std::ranges::sort(sorted_names, {}, [&](NameId name) { return index.GetNameText(name); });
    const std::vector<PageBoundary> boundaries = FindBoundaries(index, pages[id], sorted_names);
    auto boundary = boundaries.begin();
    NamespaceProjector projector(index, index.root_names[id]);
    for (size_t position = 0; position < sorted_names.size(); ++position) {
      for (; boundary != boundaries.end() && boundary->name_position == position; ++boundary) {
        projector.SetCoverage(*boundary->page, boundary->is_start);
      }
      const NameId name = sorted_names[position];
      visit(name, projector.Project(name, constraints[name]));
    }
  }
}

}  // namespace deed::history
