// The text that identifies names, mutations and events in a violation.
#include <algorithm>

#include "base/bytes.h"
#include "base/names.h"
#include "history/enum_names.h"
#include "history/index.h"

namespace deed::history {
namespace {

constexpr uint32_t kMaxDescribedMutations = 3;

std::string DescribeOperation(const HistoryIndex& index, OperationIndex operation) {
  const OperationRow& row = index.operations[operation];
  std::string text = fmt::format(
      "operation {} (", OperationId{CopyBytes<16>(index.operation_ids[operation])}.ToString());
  for (const MutationId id : row.GetMutations() | std::views::take(kMaxDescribedMutations)) {
    text += index.Describe(id) + "; ";
  }
  if (row.mutation_count > kMaxDescribedMutations) {
    text += fmt::format("{} more; ", row.mutation_count - kMaxDescribedMutations);
  }
  text += kOutcomeNames[std::to_underlying(row.outcome)];
  if (row.outcome == Outcome::kRefused) {
    text += " with " + QuoteText(index.reasons[row.reason]);
  }
  return text + ")";
}

std::string DescribeSubject(const HistoryIndex& index, const EventRow& event) {
  switch (event.kind) {
    case EventKind::kOperation:
      return DescribeOperation(index, event.operation);
    case EventKind::kSourceRead:
      return "source read of " + DescribeOperation(index, event.operation);
    case EventKind::kResolve:
      return "resolve of " + index.Describe(event.name);
    case EventKind::kListing:
      return "listing of " + index.Describe(event.name);
    case EventKind::kRead:
      return "read of " + index.Describe(event.name);
  }
  std::unreachable();
}

std::string DescribeTime(int64_t time_ns) {
  return time_ns == kEndOfTime ? "never" : std::to_string(time_ns);
}

}  // namespace

std::string HistoryIndex::Describe(NameId name) const {
  const std::string text = QuoteText(namespaces[GetNamespace(name)]);
  return name == GetRootName(name) ? text : text + "/" + QuoteText(GetNameText(name));
}

std::string HistoryIndex::Describe(MutationId id) const {
  const MutationRow& row = mutations[id];
  std::string text = fmt::format("{} {}",
                                 row.is_overwrite && row.type == MutationType::kPut
                                     ? "overwrite"
                                     : kMutationTypeNames[std::to_underlying(row.type)],
                                 Describe(row.name));
  if (row.if_version != kNone<VersionId>) {
    text += " if version " + QuoteText(versions[row.if_version]);
  }
  if (row.to_name != kNone<NameId>) {
    text += (row.type == MutationType::kDrop ? " with prefix " : " to ") + Describe(row.to_name);
  }
  return text;
}

std::string HistoryIndex::Describe(BindingId id) const {
  const BindingRow& row = bindings[id];
  return fmt::format("{} version {}, bound by {}", Describe(row.name),
                     row.version == kNone<VersionId> ? "unknown" : QuoteText(versions[row.version]),
                     Describe(GetOperation(row.mutation).event));
}

std::string HistoryIndex::Describe(EventId id) const {
  const EventRow& event = events[id];
  return fmt::format("{} at [{}, {}] ns", DescribeSubject(*this, event),
                     DescribeTime(event.interval.start_ns), DescribeTime(event.interval.end_ns));
}

}  // namespace deed::history
