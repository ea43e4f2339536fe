#include "log/checkpoint_verification.h"

#include <vector>

#include "base/errors.h"
#include "log/checkpoint.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxReadsInFlight = 32;

}  // namespace

Task<Status> VerifyCheckpoint(PoolAccess& pool, LogId log, uint64_t number, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Checkpoint checkpoint,
                           co_await ReadCheckpoint(pool, log, number, deadline));
  std::vector sections(checkpoint.reference_sections().begin(),
                       checkpoint.reference_sections().end());
  for (const pb::Checkpoint::TermState& term : checkpoint.terms()) {
    for (const auto* list : GetSectionLists(term)) {
      sections.insert(sections.end(), list->begin(), list->end());
    }
  }
  const auto verify = [&](size_t index) -> Task<Status> {
    co_return (co_await ReadSection(pool, log, sections[index], TrafficClass::kBulk, deadline))
        .status();
  };
  co_return co_await RunInParallel(pool.runtime, sections.size(), kMaxReadsInFlight, verify);
}

}  // namespace deed
