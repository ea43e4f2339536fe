#pragma once

#include <cxxabi.h>

#include <utility>

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" void* __dso_handle;

namespace deed {

// Returns the calling thread's instance of T. Unlike a thread_local object, it can be used in the
// destructor of a static or of another thread_local object of the host program: after the instance
// has been destroyed, a call creates another.
template <typename T>
T& GetThreadContext() {
  thread_local T* context = nullptr;
  if (context == nullptr) {
    context = new T();
    abi::__cxa_thread_atexit([](void*) { delete std::exchange(context, nullptr); }, nullptr,
                             static_cast<void*>(&__dso_handle));
  }
  return *context;
}

}  // namespace deed
