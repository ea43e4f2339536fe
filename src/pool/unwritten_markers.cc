#include "pool/unwritten_markers.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/deleter.h"
#include "attempt/resolver.h"
#include "format/keys.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kUnwrittenMarkerTimeout = 2s;
constexpr size_t kMaxMarkerWritesInFlight = 64;
constexpr size_t kMaxMarkedNameCount = 1000;

std::string GetUnwrittenMarkerKey(std::string_view namespace_name) {
  return std::string(kUnwrittenMarkerPrefix) + GetBindingKey(namespace_name);
}

}  // namespace

Task<Status> EnsureUnwrittenMarker(PoolAccess& pool, std::string namespace_name,
                                   TimePoint deadline) {
  return EnsureObject(pool, GetUnwrittenMarkerKey(namespace_name), {ObjectKind::kUnwrittenMarker},
                      deadline);
}

Task<> UnwrittenMarkerWriter::CreateMarkers(std::set<std::string> namespace_names,
                                            TimePoint deadline) {
  deadline = std::min(deadline, pool_.runtime.GetTime() + kUnwrittenMarkerTimeout);
  std::erase_if(namespace_names, [&](const auto& name) { return marked_names_.contains(name); });
  auto next_name = namespace_names.begin();
  const auto create = [&](size_t /*index*/) -> Task<Status> {
    const std::string& name = *next_name++;
    DEED_CO_RETURN_IF_ERROR(co_await EnsureUnwrittenMarker(pool_, name, deadline));
    if (marked_names_.size() >= kMaxMarkedNameCount) {
      marked_names_.clear();
    }
    marked_names_.insert(name);
    co_return Status();
  };
  std::ignore = co_await RunInParallel(pool_.runtime, namespace_names.size(),
                                       kMaxMarkerWritesInFlight, create);
}

Task<> DeleteUnwrittenMarkers(PoolAccess& pool, std::vector<std::string> namespace_names,
                              TimePoint deadline) {
  std::vector<std::string> keys;
  std::ranges::transform(namespace_names, std::back_inserter(keys), GetUnwrittenMarkerKey);
  std::ignore = co_await DeleteKeys(
      pool, std::move(keys), std::min(deadline, pool.runtime.GetTime() + kUnwrittenMarkerTimeout));
}

}  // namespace deed
