#include "emulator/model/fault_injector.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "emulator/model/rate_limiter.h"
#include "emulator/model/seeded_random.h"

namespace deed {
namespace {

// `is_method_named` is true if the rule's `methods` filter names the method.
bool IsDrawnForMethod(Fault fault, StoreMethod method, bool is_method_named) {
  switch (fault) {
    case Fault::kDropReply:
    case Fault::kResetAfterApply:
    case Fault::kErrorAfterApply:
    case Fault::kErrorBeforeApply:
      return IsWrite(method) || is_method_named;
    case Fault::kLateApply:
    case Fault::kDuplicateApply:
      return IsWrite(method);
    case Fault::kSpurious412:
      return method == StoreMethod::kPut;
    case Fault::kReadError:
      return !IsWrite(method);
    case Fault::kCorruptRead:
    case Fault::kTruncatedRead:
      return method == StoreMethod::kGet;
    case Fault::kShortList:
    case Fault::kIncompleteList:
      return method == StoreMethod::kList;
    case Fault::kThrottle:
      return true;
    default:
      return false;
  }
}

}  // namespace

class FaultInjector::Rule {
 public:
  Rule(FaultSettings settings, uint64_t default_seed)
      : settings_(std::move(settings)), seed_(settings_.seed.value_or(default_seed)) {
    if (settings_.max_requests_per_second > 0) {
      rate_limiter_.emplace(settings_.max_requests_per_second);
    }
  }

  void UpdateDecision(const StoreRequest& request, FaultDecision& decision) {
    if (!MatchesRequest(request)) {
      return;
    }
    decision.latency_multiplier *= settings_.latency_multiplier;
    if (settings_.client_bytes_per_second > 0) {
      decision.client_bytes_per_second = settings_.client_bytes_per_second;
    }
    if (decision.fault) {
      return;
    }
    if (rate_limiter_ && !rate_limiter_->TryAcquire("", request.arrival_time)) {
      decision.fault = Fault::kMaxRequestsPerSecond;
      return;
    }
    SeededRandom random(seed_, request_count_++);
    if (const auto fault = DrawFault(request.method, random); fault && TryCountFault()) {
      decision.fault = fault;
      decision.fault_seed = random();
      decision.late_apply_delay = std::chrono::milliseconds(settings_.late_apply_ms);
    } else if (request.method == StoreMethod::kDelete) {
      DrawDeleteErrors(request, random, decision);
    }
  }

 private:
  bool MatchesKey(const std::string& key) const { return key.starts_with(settings_.key_prefix); }

  bool MatchesRequest(const StoreRequest& request) const {
    return (settings_.client.empty() || settings_.client == request.client) &&
           (settings_.bucket.empty() || settings_.bucket == request.bucket) &&
           (settings_.methods.empty() ||
            std::ranges::count(settings_.methods, request.method) > 0) &&
           std::ranges::any_of(request.keys, [this](const auto& key) { return MatchesKey(key); });
  }

  // One draw selects among all faults, so that each has exactly its probability.
  std::optional<Fault> DrawFault(StoreMethod method, SeededRandom& random) const {
    std::array<double, kFaultDescriptions.size()> cumulative_probabilities{};
    double sum = 0;
    for (size_t index = 0; index < kFaultDescriptions.size(); ++index) {
      if (IsDrawnForMethod(static_cast<Fault>(index), method, !settings_.methods.empty())) {
        sum += settings_.*kFaultDescriptions[index].probability;
      }
      cumulative_probabilities[index] = sum;
    }
    const double draw = random.GenerateFraction() * std::max(sum, 1.0);
    if (draw >= sum) {
      return std::nullopt;
    }
    return static_cast<Fault>(std::ranges::upper_bound(cumulative_probabilities, draw) -
                              cumulative_probabilities.begin());
  }

  void DrawDeleteErrors(const StoreRequest& request, SeededRandom& random,
                        FaultDecision& decision) {
    for (const std::string& key : request.keys) {
      if (MatchesKey(key) && random.GenerateFraction() < settings_.delete_key_error &&
          TryCountFault()) {
        decision.fault = Fault::kDeleteKeyError;
        decision.undeleted_keys.push_back(key);
      }
    }
  }

  bool TryCountFault() {
    return !settings_.max_fault_count || fault_count_++ < *settings_.max_fault_count;
  }

  const FaultSettings settings_;
  const uint64_t seed_;
  std::optional<RateLimiter> rate_limiter_;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> fault_count_ = 0;
};

FaultInjector::FaultInjector(uint64_t seed) : next_seed_(seed) {}

FaultInjector::~FaultInjector() = default;

void FaultInjector::SetRules(const std::vector<FaultSettings>& rules) {
  const std::scoped_lock lock(mutex_);
  rules_.clear();
  for (const FaultSettings& settings : rules) {
    next_seed_ = SeededRandom(next_seed_, 0)();
    rules_.push_back(std::make_unique<Rule>(settings, next_seed_));
  }
  has_rules_ = !rules_.empty();
}

FaultDecision FaultInjector::Decide(const StoreRequest& request) {
  FaultDecision decision;
  if (has_rules_) {
    const std::shared_lock lock(mutex_);
    for (const std::unique_ptr<Rule>& rule : rules_) {
      rule->UpdateDecision(request, decision);
    }
  }
  return decision;
}

}  // namespace deed
