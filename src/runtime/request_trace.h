// What a node records about one request of a caller. See docs/monitoring.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "deed/operation_id.h"
#include "runtime/runtime.h"

namespace deed {

// The latency of a kWait is the choice of its caller, such as that of a call of the feed.
enum class CallKind : uint8_t { kRead, kWrite, kWait };

class RequestTrace {
 public:
  struct Stage {
    std::string_view name;
    Duration duration{};
  };

  // Adds `duration` to the stage with `name`, which must outlive the trace.
  void AddStage(std::string_view name, Duration duration) {
    const auto index =
        static_cast<size_t>(std::ranges::find(stages(), name, &Stage::name) - stages().begin());
    stage_count_ = std::max(stage_count_, index + 1);
    stages_.at(index) = {name, stages_.at(index).duration + duration};
  }

  // The same for a delay that the caller has caused, and that makes no request slow.
  void AddCallerStage(std::string_view name, Duration duration) {
    AddStage(name, duration);
    caller_delay += duration;
  }

  std::span<const Stage> stages() const { return std::span(stages_).first(stage_count_); }

  std::optional<CallKind> kind;  // Unset for a request that is not recorded.
  std::string namespace_name;    // For a transaction, its home.
  std::string principal;         // Empty for the node's own.
  std::optional<OperationId> operation_id;
  TimePoint start_time;
  TimePoint response_time = kNoDeadline;  // The start of the response, if it has one.
  Duration caller_delay{};
  uint64_t transferred_bytes = 0;  // From and to the caller.
  uint64_t upload_bytes = 0;       // Of the files that its transactions put.
  bool is_failed = true;           // It got no answer, or an error that is not the caller's fault.

 private:
  static constexpr size_t kMaxStageCount = 12;

  std::array<Stage, kMaxStageCount> stages_;
  size_t stage_count_ = 0;
};

// Like StageTimer, and also adds the stage to `trace` unless that is null.
template <CounterName Name>
class TracedStageTimer {
 public:
  TracedStageTimer(Runtime& runtime, RequestTrace* trace)
      : runtime_(runtime), trace_(trace), start_time_(runtime.GetTime()) {}
  TracedStageTimer(const TracedStageTimer&) = delete;
  TracedStageTimer& operator=(const TracedStageTimer&) = delete;
  ~TracedStageTimer() {
    const Duration duration = runtime_.GetTime() - start_time_;
    runtime_.RecordStage<Name>(duration);
    if (trace_ != nullptr) {
      trace_->AddStage(Name.text.data(), duration);
    }
  }

 private:
  Runtime& runtime_;
  RequestTrace* const trace_;
  const TimePoint start_time_;
};

}  // namespace deed
