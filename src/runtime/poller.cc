#include "runtime/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "base/errors.h"
#include "base/standard_descriptors.h"

namespace deed {
namespace {

constexpr int kMaxEventCount = 256;
constexpr Duration kMaxTimeout = 60min;

}  // namespace

Poller::Poller()
    : epoll_descriptor_(MoveAboveStandardDescriptors(epoll_create1(EPOLL_CLOEXEC))),
      interrupt_descriptor_(MoveAboveStandardDescriptors(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {
  // Each write is an edge, so the eventfd is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (epoll_descriptor_ < 0 || interrupt_descriptor_ < 0 ||
      epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, interrupt_descriptor_, &event) != 0) {
    const int error_number = errno;
    close(epoll_descriptor_);
    close(interrupt_descriptor_);
    throw std::system_error(error_number, std::generic_category(), "epoll");
  }
}

Poller::~Poller() {
  close(epoll_descriptor_);
  close(interrupt_descriptor_);
}

size_t Poller::Poll(Duration timeout) {
  const Duration wait = std::min(timeout, kMaxTimeout);
  std::array<epoll_event, kMaxEventCount> events;  // NOLINT(*-member-init): the kernel fills it.
  int count = 0;
  if (has_precise_timeouts_) {
    const timespec precise_wait{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
    count = epoll_pwait2(epoll_descriptor_, events.data(), kMaxEventCount, &precise_wait, nullptr);
    has_precise_timeouts_ = count >= 0 || errno == EINTR;  // The call needs Linux 5.11.
  } else {
    const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(wait).count();
    count = epoll_wait(epoll_descriptor_, events.data(), kMaxEventCount, static_cast<int>(wait_ms));
    DEED_CHECK(count >= 0 || errno == EINTR);
  }
  // A notification runs no Task, so every watch outlives this loop.
  for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
    if (event.data.ptr != nullptr) {
      static_cast<DescriptorWatch*>(event.data.ptr)->RecordEvents(event.events);
    }
  }
  return std::max(count, 0);
}

void Poller::Interrupt() const { DEED_CHECK(eventfd_write(interrupt_descriptor_, 1) == 0); }

DescriptorWatch::DescriptorWatch(Poller& poller, int descriptor)
    : poller_(poller), descriptor_(descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (epoll_ctl(poller.epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) != 0) {
    status_ = MakeError(StatusCode::kUnavailable, "cannot register a socket with epoll: {}",
                        std::generic_category().message(errno));
  }
}

// Closing the descriptor would not end the registration while a forked child has a copy of it.
DescriptorWatch::~DescriptorWatch() {
  epoll_ctl(poller_.epoll_descriptor_, EPOLL_CTL_DEL, descriptor_, nullptr);
}

void DescriptorWatch::RecordEvents(uint32_t events) {
  const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  is_hung_up_ = is_hung_up_ || has_failed || (events & EPOLLRDHUP) != 0;
  if (is_hung_up_ || (events & EPOLLIN) != 0) {
    readable_.is_set = true;
    readable_.condition.NotifyAll();
  }
  if (has_failed || (events & EPOLLOUT) != 0) {
    writable_.is_set = true;
    writable_.condition.NotifyAll();
  }
}

}  // namespace deed
