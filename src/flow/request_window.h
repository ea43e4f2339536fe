// Congestion control for the requests to one key range of a store. See journal/request-window.md.
//
// The model is that of a TCP sender. The store may put requests into a queue that answers in order,
// and executes them even after their caller has left. So a request is *in flight* until it or a
// later one is answered. A queue keeps that count high, whereas a request that is lost or in the
// latency tail is soon *overtaken*, and stops counting. Three rules follow:
//
// 1. While replies are late, no more requests are in flight than usual. The rate then falls in
//    proportion to the latency, and the queue drains in a few usual round trips once the capacity
//    returns. Late replies that are far out of order show a slow store without a queue, and enlarge
//    the window instead.
// 2. A copy of a request needs evidence that it is in no queue: it must have been overtaken.
//    Any other copy is a *probe*. One passes for each round trip while replies are timely, and a
//    few a second otherwise, which find the end of an outage.
// 3. A 503 shrinks the window, and an accepted request enlarges it by a tolerated fraction of that.
//    So fewer random 503s keep it open, and windows that tolerate more take precedence without any
//    coordination between nodes. The growth accelerates with each request since the last 503.
//
// A rate limit was rejected: it says nothing about a queue, and it rises only with the replies that
// it makes rare. This class has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "flow/recent_delay.h"
#include "runtime/runtime.h"

namespace deed {

class RequestWindow {
 public:
  struct Options {
    double min_late_size = 0;       // Late replies do not shrink the window below this.
    double min_throttled_size = 0;  // Nor do 503s below this. A size below 1 spaces the requests.
    double tolerated_fraction = 0;  // A higher fraction of 503s shrinks a large window.
  };

  // Identifies a request. The indexes are in the order of sending.
  struct Ticket {
    uint64_t index = 0;
    TimePoint send_time;
  };

  explicit RequestWindow(const Options& options) : options_(options) {}

  // Each request ends with exactly one of the three following calls. The latency of one that
  // `is_large` says nothing about a queue.
  Ticket RecordSend(TimePoint now, bool is_large = false);
  // The store has executed the request.
  void RecordAnswer(TimePoint now, Ticket ticket, bool is_large = false);
  // The request has ended with an error. That may have bypassed the queue, so it overtakes nothing.
  void RecordError(Ticket ticket);
  // The caller has stopped waiting.
  void RecordCancellation(TimePoint now, Ticket ticket);

  // Records whether the store's rate limit has admitted a request.
  void RecordAdmission(TimePoint now, bool is_throttled);
  // Records that a copy passes although its request was not overtaken.
  void RecordProbe(TimePoint now) { last_probe_time_ = now; }

  // Both times can move earlier only when a request ends.
  TimePoint GetSendTime(TimePoint now) const;
  TimePoint GetProbeTime(TimePoint now) const { return last_probe_time_ + GetProbeInterval(now); }

  // Returns true if a request that was sent at `send_time` or later has been answered.
  bool IsOvertaken(TimePoint send_time) const { return send_time <= answered_send_time_; }
  // Returns true if a request that is slow, but not yet overdue, may be sent again.
  bool CanHedge(TimePoint now, TimePoint send_time) const;
  bool IsLate(TimePoint now) const;
  // Returns true if replies are late and in order.
  bool HasQueue(TimePoint now) const;
  // Returns true while 503s keep the window small, and for a few seconds after.
  bool IsThrottled(TimePoint now) const { return now < throttling_end_time_; }
  // Returns the requests per second that the window admits while it is throttled.
  double GetThrottledRate() const;
  bool IsAtMinSize() const { return throttled_size_ <= options_.min_throttled_size; }
  // Returns true if a new window would behave like this one.
  bool IsIdle(TimePoint now) const;

  size_t in_flight_count() const { return in_flight_count_; }

 private:
  static constexpr double kMaxSize = 512;
  static constexpr TimePoint kNever = TimePoint() - 60min;

  struct Request {
    TimePoint send_time;
    bool is_large = false;
    bool is_in_flight = true;
  };

  Request* FindRequest(Ticket ticket);
  void EndRequest(Request& request);
  void RemoveFirstRequest();
  double GetThrottledSize(TimePoint now) const;
  Duration GetMaxTimelyDelay() const;
  Duration GetRecentDelay(TimePoint now) const;
  Duration GetProbeInterval(TimePoint now) const;

  const Options options_;

  std::deque<Request> requests_;  // The first one is in flight.
  uint64_t first_index_ = 0;
  size_t in_flight_count_ = 0;
  double usual_count_ = 0;  // The mean of that count at timely answers.

  TimePoint last_send_time_ = kNever;
  TimePoint last_probe_time_ = kNever;
  TimePoint last_answer_time_ = kNever;
  TimePoint answered_send_time_ = kNever;
  TimePoint stall_start_time_ = kNever;  // Of the requests that no answer has followed.
  Duration last_delay_{};
  RecentMinimum min_delay_{10min};
  double reordered_fraction_ = 0;  // The recent answers that were late and far out of order.
  Duration mean_delay_ = 30ms;     // Of timely answers.

  double throttled_size_ = kMaxSize;
  TimePoint throttling_end_time_ = kNever;
  double throttled_fraction_ = 0;      // Of the recent replies.
  double run_throttled_fraction_ = 0;  // The same at the last 503.
  double accepted_count_ = 0;          // Since then.
  TimePoint last_admission_time_ = kNever;
  TimePoint paced_send_time_ = kNever;
};

}  // namespace deed
