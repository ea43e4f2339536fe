#include "runtime/fork_descriptors.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <mutex>
#include <unordered_set>

#include "base/standard_descriptors.h"

namespace deed {
namespace {

struct DescriptorRegistry {
  static DescriptorRegistry& GetInstance() {
    // Never destroyed, because a node may run while the host program exits.
    static auto* const kInstance = new DescriptorRegistry();
    return *kInstance;
  }

  DescriptorRegistry() {
    pthread_atfork([] { GetInstance().mutex.lock(); }, [] { GetInstance().mutex.unlock(); },
                   [] {
                     DescriptorRegistry& registry = GetInstance();
                     std::ranges::for_each(registry.descriptors, close);
                     registry.descriptors.clear();
                     registry.mutex.unlock();
                   });
  }

  std::mutex mutex;  // Held during fork(), so that `descriptors` is exact in the child.
  std::unordered_set<int> descriptors;
};

}  // namespace

std::expected<int, int> OpenUninheritedDescriptor(absl::FunctionRef<int()> create_descriptor) {
  DescriptorRegistry& registry = DescriptorRegistry::GetInstance();
  const std::scoped_lock lock(registry.mutex);
  const int descriptor = MoveAboveStandardDescriptors(create_descriptor());
  if (descriptor < 0) {
    return std::unexpected(errno);
  }
  registry.descriptors.insert(descriptor);
  return descriptor;
}

void CloseUninheritedDescriptor(int descriptor) {
  DescriptorRegistry& registry = DescriptorRegistry::GetInstance();
  const std::scoped_lock lock(registry.mutex);
  registry.descriptors.erase(descriptor);
  close(descriptor);
}

}  // namespace deed
