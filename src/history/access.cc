#include "history/access.h"

#include <algorithm>

#include "history/range_index.h"

namespace deed::history {
namespace {

bool CanHoldAfter(const Predicate& condition, Effect previous_effect) {
  if (condition.kind == Predicate::Kind::kAlways || previous_effect == Effect::kMayBind) {
    return true;
  }
  return (condition.kind == Predicate::Kind::kAbsent) == (previous_effect == Effect::kUnbind);
}

// The events that affect all names of a namespace, or a range of them.
struct NamespaceEvents {
  IntervalSet<MutationId> drops;
  std::vector<MutationId> snapshots;
  PageIndex pages;
};

// Collects the accesses of one name at a time.
class Projector {
 public:
  explicit Projector(const HistoryIndex& index) : index_(index) {
    const Groups<NamespaceId, const Page*> pages(index.namespaces.size(), [&](auto emit) {
      for (const Page& page : index.pages) {
        emit(page.namespace_id, &page);
      }
    });
    for (const NamespaceId id : index.namespaces.GetIds()) {
      namespaces_.Add({.pages = PageIndex(index, pages[id])});
      for (const MutationId mutation : index.writers[index.root_names[id]]) {
        if (IsRefused(mutation)) {
          continue;
        }
        if (index.mutations[mutation].type == MutationType::kDrop) {
          namespaces_[id].drops.Insert(GetInterval(mutation), mutation);
        } else {
          namespaces_[id].snapshots.push_back(mutation);
        }
      }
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
    const NamespaceEvents& namespace_events = namespaces_[index_.GetNamespace(name)];
    mutations_ = namespace_events.snapshots;
    std::ranges::copy_if(index_.writers[name], std::back_inserter(mutations_),
                         [&](MutationId id) { return !IsRefused(id); });
    if (!mutations_.empty()) {
      AddDropsAndPages(name, namespace_events);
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

  void AddDropsAndPages(NameId name, const NamespaceEvents& namespace_events) {
    Interval writes = GetInterval(mutations_.front());
    for (const MutationId id : mutations_) {
      writes.start_ns = std::min(writes.start_ns, GetInterval(id).start_ns);
      writes.end_ns = std::max(writes.end_ns, GetInterval(id).end_ns);
    }
    namespace_events.drops.VisitRelevant(writes, [&](MutationId id) {
      const NameId prefix = index_.mutations[id].to_name;
      const bool is_dropped = prefix == kNone<NameId> ||
                              index_.GetNameText(name).starts_with(index_.GetNameText(prefix));
      if (is_dropped) {
        mutations_.push_back(id);
      }
      return is_dropped;
    });
    std::ranges::sort(constrained_events_);
    namespace_events.pages.VisitRelevant(index_.GetNameText(name), writes, [&](EventId event) {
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
      if (step.effect == Effect::kNone ||
          (step.name != name && step.name != index_.GetRootName(name))) {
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
  Table<NamespaceId, NamespaceEvents> namespaces_;
  // Buffers of Project.
  std::vector<Access> accesses_;
  std::vector<MutationId> mutations_;
  std::vector<EventId> constrained_events_;
};

}  // namespace

void ForEachName(const HistoryIndex& index,
                 const std::function<void(NameId, std::span<const Access>)>& visit) {
  const Groups<NameId, uint32_t> constraints(index.names.size(), [&](auto emit) {
    for (uint32_t position = 0; position < index.constraints.size(); ++position) {
      emit(index.constraints[position].name, position);
    }
  });
  Projector projector(index);
  // Ids follow the order of first use, so this order reads all tables almost sequentially.
  for (const NameId name : index.names.GetIds()) {
    if (name != index.GetRootName(name)) {
      visit(name, projector.Project(name, constraints[name]));
    }
  }
}

}  // namespace deed::history
