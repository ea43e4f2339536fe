#include "history/checker.h"

#include <array>
#include <utility>

#include "history/checks.h"
#include "history/index.h"
#include "history/steps.h"

namespace deed::history {
namespace {

struct ViolationInfo {
  std::string_view name;
  int promise_number;
};

// Indexed by ViolationKind.
constexpr std::array<ViolationInfo, 15> kViolationInfos = {{
    {"lost_part", 1},
    {"unknown_author", 1},
    {"wrong_owner", 2},
    {"illegal_commit", 2},
    {"executed_twice", 2},
    {"reused_version", 2},
    {"not_atomic", 2},
    {"conflicting_outcome", 3},
    {"visible_refusal", 3},
    {"unjustified_refusal", 3},
    {"wrong_bytes", 4},
    {"unreadable_data", 4},
    {"stale_read", 5},
    {"malformed_listing", 5},
    {"wrong_changes", 5},
}};

}  // namespace

std::string_view GetViolationName(ViolationKind kind) {
  return kViolationInfos[std::to_underlying(kind)].name;
}

int GetPromiseNumber(ViolationKind kind) {
  return kViolationInfos[std::to_underlying(kind)].promise_number;
}

std::string FormatViolation(const Violation& violation) {
  return fmt::format("promise {}, {}: {}", GetPromiseNumber(violation.kind),
                     GetViolationName(violation.kind), violation.message);
}

Checker::Checker() : index_(std::make_unique<HistoryIndex>()) {}

Checker::~Checker() = default;

void Checker::Add(const Event& event) {
  ++index_->report.event_count;
  std::visit([this](const auto& alternative) { index_->Add(alternative); }, event);
}

CheckReport Checker::Finish() {
  const std::unique_ptr<HistoryIndex> index = std::move(index_);
  for (const OperationIndex id : index->operations.GetIds()) {
    const OperationRow& operation = index->operations[id];
    if (operation.mutation_count > 0) {
      ++index->report.operation_count;
      index->report.unresolved_count += operation.outcome == Outcome::kUnresolved ? 1 : 0;
    }
  }
  GroupWriters(*index);
  CheckAuthorship(*index);
  CheckVersionsAndContent(*index);
  AddSourceConstraints(*index);
  CheckRefusalReasons(*index);
  CheckAtomicity(*index, CheckLinearizability(*index));
  for (const std::string& message : index->revisions.FindMismatches()) {
    index->Report(ViolationKind::kWrongChanges, [&] { return message; });
  }
  return std::move(index->report);
}

}  // namespace deed::history
