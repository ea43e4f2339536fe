#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

namespace deed {

// A thread-safe reference to the thread of a Runtime, for objects that other threads use and that
// may outlive that Runtime.
class RuntimeHandle {
 public:
  using Function = std::move_only_function<void()>;

  // Call it on the runtime's thread. `post` queues a function for that thread from another one. It
  // may be null if the program has no other thread, as in the simulator.
  explicit RuntimeHandle(std::function<void(Function)> post = nullptr);

  // Runs `function` on the runtime's thread, at once if that is the calling thread. After Detach,
  // only destroys it. In a forked child, leaks it.
  void Dispatch(Function function);

  // Call it before the Runtime is destroyed.
  void Detach();

  // Returns true in a child that fork() created after this handle. The runtime's thread does not
  // exist there, and any mutex may stay locked forever.
  bool IsInherited() const;

 private:
  const std::function<void(Function)> post_;
  const std::thread::id thread_id_ = std::this_thread::get_id();
  const uint64_t fork_depth_;
  std::mutex mutex_;
  bool is_detached_ = false;
};

// Returns a new T that is destroyed through `handle`, wherever its last reference is dropped.
template <typename T, typename... Arguments>
std::shared_ptr<T> MakeSharedOnRuntime(std::shared_ptr<RuntimeHandle> handle,
                                       Arguments&&... arguments) {
  return {new T(std::forward<Arguments>(arguments)...), [handle = std::move(handle)](T* object) {
            handle->Dispatch([owner = std::unique_ptr<T>(object)] {});
          }};
}

}  // namespace deed
