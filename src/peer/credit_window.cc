#include "peer/credit_window.h"

#include <algorithm>
#include <utility>

namespace deed {

CreditWindow::Credit::Credit(std::shared_ptr<CreditWindow> window, RequestKind kind)
    : window_(std::move(window)) {
  if (window_->IsIdle()) {
    window_->credit_count_ = window_->tuning_.initial_credit_count;
  }
  if (window_->used_count_ < window_->credit_count_) {
    ++window_->used_count_;
  } else {
    window_->runtime_.Count<"admission.credit_waits">();
    window_->has_had_waiter_ = true;
    entry_.emplace(window_->waiters_, FlowKey{.kind = kind}, window_->runtime_.GetTime());
  }
}

CreditWindow::Credit::~Credit() {
  window_->used_count_ -= IsGranted() ? 1 : 0;
  entry_.reset();
  window_->StartWaiters();
}

void CreditWindow::RecordGrant(const pb::Grant& grant) {
  if (grant.credit_count() == 0) {  // The reply is not from the leader.
    return;
  }
  last_grant_time_ = runtime_.GetTime();
  if (grant.reason() == pb::Grant::NONE) {
    credit_count_ = std::max<size_t>(credit_count_, grant.credit_count());
  } else {
    credit_count_ = grant.credit_count();
    last_overload_time_ = last_grant_time_;
  }
  inline_limit_bytes_ =
      grant.has_inline_limit_bytes() ? std::optional(grant.inline_limit_bytes()) : std::nullopt;
  StartWaiters();
}

void CreditWindow::EnterTerm(uint64_t term) {
  const TimePoint now = runtime_.GetTime();
  if (term <= term_ || std::exchange(term_, term) == 0 ||
      last_grant_time_ >= now - tuning_.grant_lifetime / 4) {
    return;
  }
  const bool is_repeated = std::exchange(slow_start_time_, now) > now - 2 * tuning_.grant_lifetime;
  credit_count_ = is_repeated ? tuning_.initial_credit_count : 1;
  last_grant_time_ = now;
}

bool CreditWindow::ExceedsInlineLimit(uint64_t payload_bytes) const {
  return payload_bytes > inline_limit_bytes_.value_or(payload_bytes) && !IsGrantExpired();
}

bool CreditWindow::IsLeaderOverloaded() const {
  return last_overload_time_ > runtime_.GetTime() - tuning_.grant_lifetime;
}

bool CreditWindow::IsGrantExpired() const {
  return last_grant_time_ <= runtime_.GetTime() - tuning_.grant_lifetime;
}

void CreditWindow::StartWaiters() {
  while (used_count_ < credit_count_ && waiters_.size() > 0) {
    waiters_.StartNext(runtime_.GetTime(), [](const FlowKey&) { return false; });
    ++used_count_;
  }
  if (waiters_.size() == 0 && std::exchange(has_had_waiter_, false)) {
    on_drained_();
  }
}

}  // namespace deed
