// Checks a history against the five promises. README.md says what that proves.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "history/event.h"

namespace deed::history {

enum class ViolationKind : uint8_t {
  kLostPart,            // A name that must be bound was reported absent.
  kUnknownAuthor,       // A part names an operation that had not been sent to bind it.
  kWrongOwner,          // A part's owner never received its operation, or changed.
  kIllegalCommit,       // An operation committed although its condition cannot have held.
  kExecutedTwice,       // One operation bound one name with two versions.
  kReusedVersion,       // Two bindings in one namespace have the same version.
  kNotAtomic,           // Part of a transaction was visible, or a listing mixed two instants.
  kConflictingOutcome,  // One operation was given two different final outcomes.
  kVisibleRefusal,      // A refused operation took effect.
  kUnjustifiedRefusal,  // No state during the operation explains the reason of its refusal.
  kWrongBytes,          // A version has other content than its operation bound.
  kUnreadableData,      // The data of a version that was current throughout the read is gone.
  kStaleRead,           // A version was returned when it cannot have been current.
  kMalformedListing,    // A page is out of order or outside its range.
  kWrongChanges,        // A listing plus the change feed differs from the table at a revision.
};

// Returns the snake_case name of `kind`, such as "stale_read".
std::string_view GetViolationName(ViolationKind kind);

// Returns the number, 1 to 5, of the promise that `kind` breaks.
int GetPromiseNumber(ViolationKind kind);

struct Violation {
  ViolationKind kind;
  std::string message;  // Names the events involved.
};

// Returns "promise N, kind: message".
std::string FormatViolation(const Violation& violation);

inline constexpr size_t kMaxReportedViolations = 100;

struct CheckReport {
  uint64_t event_count = 0;
  uint64_t operation_count = 0;
  // Operations to which no try returned a final outcome. They are legal.
  uint64_t unresolved_count = 0;
  // Names with too many concurrent writes to search. Only the other checks cover them.
  uint64_t inconclusive_name_count = 0;
  uint64_t violation_count = 0;
  std::vector<Violation> violations;  // The first kMaxReportedViolations.
};

struct HistoryIndex;

// The history must contain every mutation of the namespaces that it mentions, which start empty.
// Results depend on the events and their order only. Not thread-safe.
class Checker {
 public:
  Checker();
  ~Checker();

  // Accepts events in any order, and keeps a compact form of them.
  void Add(const Event& event);

  // Checks the events. Call it once, after the last Add.
  CheckReport Finish();

 private:
  std::unique_ptr<HistoryIndex> index_;
};

}  // namespace deed::history
