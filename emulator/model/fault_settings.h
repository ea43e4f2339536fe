#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/model/store_request.h"

namespace deed {

// One fault rule. docs/emulator.md describes each setting. A request gets at most one fault, so
// probabilities that sum to more than 1 are scaled down.
struct FaultSettings {
  // Filters. An empty one matches every request.
  std::string key_prefix;
  std::vector<StoreMethod> methods;
  std::string client;
  std::string bucket;

  // Probabilities per write. The first four also apply to the reads that `methods` names.
  double drop_reply = 0;
  double reset_after_apply = 0;
  double error_after_apply = 0;
  double error_before_apply = 0;
  double late_apply = 0;
  double duplicate_apply = 0;
  double spurious_412 = 0;

  // Probabilities per read.
  double read_error = 0;
  double corrupt_read = 0;
  double truncated_read = 0;
  double short_list = 0;
  double incomplete_list = 0;

  double throttle = 0;          // Probability per request.
  double delete_key_error = 0;  // Probability per key.

  uint64_t late_apply_ms = 1000;
  double latency_multiplier = 1;
  double max_requests_per_second = 0;  // 0 is unlimited.
  // If positive, replaces StoreModelOptions::client_bytes_per_second.
  uint64_t client_bytes_per_second = 0;

  // The rule injects no fault after this many. Its latency and rate settings remain in effect.
  std::optional<uint64_t> max_fault_count;
  // When unset, derived from the seed of the model.
  std::optional<uint64_t> seed;
};

enum class Fault {
  kDropReply,
  kResetAfterApply,
  kErrorAfterApply,
  kErrorBeforeApply,
  kLateApply,
  kDuplicateApply,
  kSpurious412,
  kReadError,
  kCorruptRead,
  kTruncatedRead,
  kShortList,
  kIncompleteList,
  kThrottle,
  kDeleteKeyError,
  kMaxRequestsPerSecond,
  kPrefixRateLimit,
  kRequestLimit,
};

struct FaultDescription {
  std::string_view name;
  double FaultSettings::* probability;  // Null for a fault that a rate causes.
};

// Indexed by Fault.
inline constexpr auto kFaultDescriptions = std::to_array<FaultDescription>({
    {"drop_reply", &FaultSettings::drop_reply},
    {"reset_after_apply", &FaultSettings::reset_after_apply},
    {"error_after_apply", &FaultSettings::error_after_apply},
    {"error_before_apply", &FaultSettings::error_before_apply},
    {"late_apply", &FaultSettings::late_apply},
    {"duplicate_apply", &FaultSettings::duplicate_apply},
    {"spurious_412", &FaultSettings::spurious_412},
    {"read_error", &FaultSettings::read_error},
    {"corrupt_read", &FaultSettings::corrupt_read},
    {"truncated_read", &FaultSettings::truncated_read},
    {"short_list", &FaultSettings::short_list},
    {"incomplete_list", &FaultSettings::incomplete_list},
    {"throttle", &FaultSettings::throttle},
    {"delete_key_error", &FaultSettings::delete_key_error},
    {"max_requests_per_second", nullptr},
    {"prefix_rate_limit", nullptr},
    {"request_limit", nullptr},
});

}  // namespace deed
