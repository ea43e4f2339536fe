#include "runtime/runtime_handle.h"

#include <pthread.h>

#include <tuple>

namespace deed {
namespace {

// Counts the fork() calls between the first caller and this process. Unlike getpid, it needs no
// system call.
uint64_t GetForkDepth() {
  static uint64_t depth = 0;  // Changes only while the process has one thread.
  [[maybe_unused]] static const int kError = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  return depth;
}

}  // namespace

RuntimeHandle::RuntimeHandle(std::function<void(Function)> post)
    : post_(std::move(post)), fork_depth_(GetForkDepth()) {}

void RuntimeHandle::Dispatch(Function function) {
  if (IsInherited()) {
    std::ignore = std::make_unique<Function>(std::move(function)).release();
    return;
  }
  std::unique_lock lock(mutex_);
  if (is_detached_) {
    return;
  }
  if (std::this_thread::get_id() != thread_id_) {
    post_(std::move(function));
    return;
  }
  lock.unlock();
  function();
}

void RuntimeHandle::Detach() {
  const std::scoped_lock lock(mutex_);
  is_detached_ = true;
}

bool RuntimeHandle::IsInherited() const { return fork_depth_ != GetForkDepth(); }

}  // namespace deed
