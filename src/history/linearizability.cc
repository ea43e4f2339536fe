#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/names.h"
#include "history/checks.h"
#include "history/search.h"

namespace deed::history {
namespace {

constexpr size_t kMaxDescribedAccesses = 6;

ViolationKind ClassifyFailure(const HistoryIndex& index, const Access& access) {
  switch (index.events[access.event].kind) {
    case EventKind::kOperation:
      return access.effect == Effect::kNone ? ViolationKind::kUnjustifiedRefusal
                                            : ViolationKind::kIllegalCommit;
    case EventKind::kSourceRead:
      return ViolationKind::kIllegalCommit;
    case EventKind::kRead:
      return ViolationKind::kUnreadableData;
    case EventKind::kResolve:
    case EventKind::kListing:
      return access.condition.kind == Predicate::Kind::kAbsent ? ViolationKind::kLostPart
                                                               : ViolationKind::kStaleRead;
  }
  std::unreachable();
}

std::string DescribeCondition(const HistoryIndex& index, const Predicate& condition) {
  constexpr std::array<std::string_view, 6> kTexts = {"in any state", "in contradictory states",
                                                      "absent",       "present",
                                                      "at version",   "not at version"};
  std::string text(kTexts[std::to_underlying(condition.kind)]);
  if (condition.version != kNone<VersionId>) {
    text += " " + QuoteText(index.versions[condition.version]);
  }
  return condition.same_content_as == kNone<BindingId> ? text : text + " with the copied content";
}

// Describes `failed`, and the accesses that started last before its end.
std::string DescribeFailure(const HistoryIndex& index, NameId name, const Access& failed,
                            std::span<const Access> accesses) {
  std::vector<const Access*> earlier;
  for (const Access& access : accesses) {
    if (&access != &failed && access.interval.start_ns <= failed.interval.end_ns) {
      earlier.push_back(&access);
    }
  }
  std::ranges::sort(earlier, {}, [](auto* access) { return access->interval.start_ns; });
  std::string text = fmt::format("{} requires {} to be {}, which no order of its events allows",
                                 index.Describe(failed.event), index.Describe(name),
                                 DescribeCondition(index, failed.condition));
  for (const Access* access :
       std::span(earlier).last(std::min(earlier.size(), kMaxDescribedAccesses))) {
    text += fmt::format("\n  {} found it {}", index.Describe(access->event),
                        DescribeCondition(index, access->condition));
    if (access->effect == Effect::kBind &&
        index.bindings[access->binding].version != kNone<VersionId>) {
      text += " and bound " + QuoteText(index.versions[index.bindings[access->binding].version]);
    }
  }
  return text;
}

}  // namespace

std::vector<Precedence> CheckLinearizability(HistoryIndex& index) {
  absl::btree_map<EventId, size_t> alternative_counts;
  for (const Constraint& constraint : index.constraints) {
    if (constraint.is_alternative) {
      ++alternative_counts[constraint.event];
    }
  }
  std::vector<Precedence> precedences;
  NameSearch search(index);
  ForEachName(index, [&](NameId name, std::span<const Access> accesses) {
    const NameSearch::Verdict verdict = search.Run(accesses);
    if (verdict == NameSearch::Verdict::kInconclusive) {
      ++index.report.inconclusive_name_count;
    } else if (verdict == NameSearch::Verdict::kNotLinearizable) {
      index.Report(ClassifyFailure(index, search.GetFailedAccess()), [&] {
        return DescribeFailure(index, name, search.GetFailedAccess(), accesses);
      });
    } else if (search.HasConcurrentWrite()) {
      AppendForcedPrecedences(search.GetGraph(), precedences);
    }
    for (const EventId event : search.GetFailedAlternatives()) {
      if (--alternative_counts[event] == 0) {
        index.Report(ViolationKind::kUnjustifiedRefusal, [&] {
          return fmt::format("{} has no name whose state explains its refusal",
                             index.Describe(event));
        });
      }
    }
  });
  return precedences;
}

}  // namespace deed::history
