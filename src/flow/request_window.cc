#include "flow/request_window.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/errors.h"

namespace deed {
namespace {

// The transport ends a request after this long without progress.
constexpr Duration kRequestLifetime = 10s;
// A delay or a 503 says nothing about the store after this long without another reply.
constexpr Duration kEvidenceLifetime = 2s;
constexpr double kMeanGain = 1.0 / 16;

// A reply that takes longer is late. It is above the p99 of a small write to S3.
constexpr Duration kMaxTimelyDelay = 300ms;
// The multiple of the usual count that may be in flight while replies are late.
constexpr double kLateSizeFactor = 2;
// A store whose fastest reply takes this fraction of the delay is distant, and has no queue.
constexpr int kLateDelayFactor = 3;
// In a queue, few replies take this multiple of a later request's delay. In a slow store, about a
// third do. The size grows by the second factor times that fraction.
constexpr double kReorderedDelayFactor = 1.25;
constexpr double kReorderedSizeFactor = 64;

// The interval is this fraction of the stall so far, so probes lengthen an outage by that fraction.
constexpr int kStallsPerProbeInterval = 8;
constexpr Duration kMinProbeInterval = 250ms;
constexpr Duration kMaxProbeInterval = 1s;

// A 503 lowers the logarithm of the size by this.
constexpr double kDecrease = 0.25;
// A window of this size tolerates twice the fraction of a large one. All nodes see the same
// fraction, so their windows converge to the same size.
constexpr double kFairSize = 0.03;
// A run of accepted requests that should have had this many 503s suggests the end of the limit.
constexpr double kLongRunCount = 6;
// Above this recent fraction, the store has an outage rather than a limit, and a short run
// suffices.
constexpr double kOutageFraction = 0.6;
constexpr double kRunCountAfterOutage = 5;
constexpr double kMaxIncrease = std::numbers::ln2;
// The replies of one round trip count as at most this many.
constexpr double kMaxRepliesPerRoundTrip = 1.5;
// Consecutive 503s are rarely chance, so more of them count.
constexpr double kMaxThrottledRunPerRoundTrip = 6;
// Chance runs of random 503s do not shrink the window to this size.
constexpr double kMaxThrottledSize = 16;
// Optional requests pause for this long after that, since their return would end the relief.
constexpr Duration kThrottlingLifetime = 5s;

}  // namespace

RequestWindow::Ticket RequestWindow::RecordSend(TimePoint now, bool is_large) {
  while (!requests_.empty() && requests_.front().send_time + kRequestLifetime < now) {
    RemoveFirstRequest();
  }
  if (requests_.empty()) {
    stall_start_time_ = now;
  }
  if (const double size = GetThrottledSize(now); size < 1) {
    paced_send_time_ =
        std::max(paced_send_time_, now) + std::chrono::duration_cast<Duration>(mean_delay_ / size);
  }
  last_send_time_ = now;
  requests_.push_back({.send_time = now, .is_large = is_large});
  ++in_flight_count_;
  return {first_index_ + requests_.size() - 1, now};
}

void RequestWindow::RecordAnswer(TimePoint now, Ticket ticket, bool is_large) {
  const Request* const request = FindRequest(ticket);
  const Duration delay = now - ticket.send_time;
  const bool is_late = delay > GetMaxTimelyDelay();
  if (!is_large) {
    const bool is_reordered =
        is_late && IsOvertaken(ticket.send_time) && delay > kReorderedDelayFactor * last_delay_;
    reordered_fraction_ += kMeanGain * ((is_reordered ? 1 : 0) - reordered_fraction_);
  }
  if (request == nullptr) {
    return;  // It was overtaken, so its delay is that of the tail, and not of a queue.
  }
  answered_send_time_ = ticket.send_time;
  if (!is_large && !request->is_large) {
    last_delay_ = delay;
    last_answer_time_ = now;
    min_delay_.Record(now, delay);
    if (!is_late) {
      usual_count_ += kMeanGain * (static_cast<double>(in_flight_count_) - usual_count_);
      mean_delay_ += std::chrono::duration_cast<Duration>(kMeanGain * (delay - mean_delay_));
    }
  }
  while (first_index_ <= ticket.index) {
    RemoveFirstRequest();
  }
  stall_start_time_ = now;
}

void RequestWindow::RecordError(Ticket ticket) {
  if (Request* const request = FindRequest(ticket)) {
    EndRequest(*request);
  }
}

// Without a queue, the request ends soon, and no later answer may come to show that.
void RequestWindow::RecordCancellation(TimePoint now, Ticket ticket) {
  if (!IsLate(now)) {
    RecordError(ticket);
  }
}

void RequestWindow::RecordAdmission(TimePoint now, bool is_throttled) {
  const double size = GetThrottledSize(now);
  const auto get_gain = [this](double reply_count) {
    return std::min(1.0, reply_count / std::max(static_cast<double>(in_flight_count_), 1.0));
  };
  const double gain = get_gain(kMaxRepliesPerRoundTrip);
  const double decrease =
      kDecrease * (accepted_count_ == 0 ? get_gain(kMaxThrottledRunPerRoundTrip) : gain);
  throttled_fraction_ += gain * kMeanGain * ((is_throttled ? 1 : 0) - throttled_fraction_);
  accepted_count_ = is_throttled ? 0 : accepted_count_ + gain;
  run_throttled_fraction_ = is_throttled ? throttled_fraction_ : run_throttled_fraction_;
  const double odds = options_.tolerated_fraction / (1 - options_.tolerated_fraction);
  const double run_factor = std::max(1.0, std::pow(accepted_count_ * odds / kLongRunCount, 4));
  const bool has_outage_ended =
      run_throttled_fraction_ > kOutageFraction && accepted_count_ >= kRunCountAfterOutage;
  const double increase =
      has_outage_ended ? kMaxIncrease : kDecrease * odds * (1 + (kFairSize / size)) * run_factor;
  const double change = is_throttled ? -decrease : gain * std::min(increase, kMaxIncrease);
  throttled_size_ = std::clamp(size * std::exp(change), options_.min_throttled_size, kMaxSize);
  if (throttled_size_ < kMaxThrottledSize) {
    throttling_end_time_ = now + kThrottlingLifetime;
  }
  last_admission_time_ = now;
}

TimePoint RequestWindow::GetSendTime(TimePoint now) const {
  double size = std::ceil(GetThrottledSize(now));
  if (IsLate(now)) {
    size = std::min(size, std::max(options_.min_late_size, kLateSizeFactor * usual_count_) *
                              (1 + (kReorderedSizeFactor * reordered_fraction_)));
  }
  return static_cast<double>(in_flight_count_) < size
             ? paced_send_time_
             : std::max(paced_send_time_, last_send_time_ + GetProbeInterval(now));
}

// A queue that is still short delays all requests beyond their usual latency too.
bool RequestWindow::CanHedge(TimePoint now, TimePoint send_time) const {
  return !IsThrottled(now) &&
         (IsOvertaken(send_time) ||
          (!IsLate(now) && (IsOvertaken(last_probe_time_) || now >= GetProbeTime(now))));
}

bool RequestWindow::HasQueue(TimePoint now) const {
  return IsLate(now) && kReorderedSizeFactor * reordered_fraction_ < 1;
}

bool RequestWindow::IsLate(TimePoint now) const {
  if (GetRecentDelay(now) > GetMaxTimelyDelay()) {
    return true;
  }
  const auto oldest = std::ranges::find_if(
      requests_, [](const Request& request) { return request.is_in_flight && !request.is_large; });
  return oldest != requests_.end() && now - oldest->send_time > GetMaxTimelyDelay() &&
         now - last_send_time_ <= kRequestLifetime;
}

double RequestWindow::GetThrottledRate() const {
  return throttled_size_ * (1.0s / std::max(mean_delay_, Duration(1us)));
}

bool RequestWindow::IsIdle(TimePoint now) const {
  return now > std::max(last_send_time_, last_admission_time_) + kRequestLifetime;
}

RequestWindow::Request* RequestWindow::FindRequest(Ticket ticket) {
  DEED_CHECK(ticket.index < first_index_ + requests_.size());
  return ticket.index < first_index_ ? nullptr : &requests_[ticket.index - first_index_];
}

void RequestWindow::EndRequest(Request& request) {
  DEED_CHECK(request.is_in_flight && in_flight_count_ > 0);
  request.is_in_flight = false;
  --in_flight_count_;
  for (; !requests_.empty() && !requests_.front().is_in_flight; ++first_index_) {
    requests_.pop_front();
  }
}

void RequestWindow::RemoveFirstRequest() { EndRequest(requests_.front()); }

double RequestWindow::GetThrottledSize(TimePoint now) const {
  return now < last_admission_time_ + kEvidenceLifetime ? throttled_size_ : kMaxSize;
}

Duration RequestWindow::GetMaxTimelyDelay() const {
  return last_answer_time_ == kNever
             ? kMaxTimelyDelay
             : std::max(kMaxTimelyDelay, kLateDelayFactor * min_delay_.Get());
}

Duration RequestWindow::GetRecentDelay(TimePoint now) const {
  return now < last_answer_time_ + last_delay_ + kEvidenceLifetime ? last_delay_ : Duration::zero();
}

// A store that answers late has no outage, and frequent probes would only lengthen its queue.
Duration RequestWindow::GetProbeInterval(TimePoint now) const {
  const Duration stall = requests_.empty() ? Duration::zero() : now - stall_start_time_;
  return std::max(GetRecentDelay(now), std::clamp(stall / kStallsPerProbeInterval,
                                                  kMinProbeInterval, kMaxProbeInterval));
}

}  // namespace deed
