#include "sim/erasure_oracle.h"

#include <ranges>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "log/segment.h"

namespace deed::sim {

void ErasureOracle::ObserveChange(const pb::Change& change, const pb::Slot& slot,
                                  const NamespaceModel& shard, uint64_t announced_round) {
  segment_rounds_.try_emplace(GetSegmentId(slot).encoded(), announced_round);
  Shard& state = shards_[change.namespace_name()];
  for (const pb::CatalogRun& run : change.catalog_edit().removed_runs()) {
    state.run_generations.erase({run.tier(), run.first_name()});
  }
  for (const pb::CatalogRun& run : change.catalog_edit().added_runs()) {
    if (run.shadow_count() > 0) {
      state.run_generations[{run.tier(), run.first_name()}] =
          ObjectId::Decode(run.copies(0).object_id()).value().GetGeneration();
    }
  }
  if (change.has_erasure() || change.is_release()) {
    logs_[slot.log_id()].tail.emplace(
        slot.sequence(),
        std::pair(change.namespace_name(),
                  change.is_release() ? UINT64_MAX : change.erasure().erased_epoch()));
  }
  if (change.has_erasure()) {
    state.erased_epoch = change.erasure().erased_epoch();
    for (const pb::Part& part : std::views::values(shard.parts)) {
      CheckPart(part, state.erased_epoch);
    }
  }
  for (const pb::Part& part : change.added()) {
    CheckPart(part, state.erased_epoch);
    if (!change.is_relocation() && !change.is_move()) {
      CheckCopiedSpans(part, state.erased_epoch);
    }
  }
  for (const uint64_t generation : std::views::values(state.run_generations)) {
    reporter_.Check(generation >= state.erased_epoch,
                    "S123: {} has erased epoch {}, and a run of round {} with shadows",
                    QuoteText(change.namespace_name()), state.erased_epoch, generation);
  }
}

void ErasureOracle::CheckReport(uint64_t log_id, const pb::Head& head) {
  Log& log = logs_[log_id];
  while (!log.tail.empty() && log.tail.begin()->first < head.floor()) {
    const auto [name, epoch] = log.tail.extract(log.tail.begin()).mapped();
    log.term_epochs[name] = epoch;
  }
  for (const auto& [name, epoch] : log.term_epochs) {
    reporter_.Check(head.erasure().erased_epoch() <= epoch,
                    "S35: a head states erased epoch {}, but its term of {} has {}",
                    head.erasure().erased_epoch(), QuoteText(name), epoch);
  }
}

// Only a span that was copied has a write time when its part is bound.
void ErasureOracle::CheckCopiedSpans(const pb::Part& part, uint64_t erased_epoch) {
  for (const pb::Span& span : part.content().spans()) {
    const auto round = segment_rounds_.find(span.object_id());
    if (span.size() == 0 || span.write_time_ms() == 0 || round == segment_rounds_.end()) {
      continue;
    }
    reporter_.Check(span.erased_epoch() <= round->second,
                    "S123: copy {} states erased epoch {} for a segment of round {}",
                    QuoteText(part.name()), span.erased_epoch(), round->second);
    reporter_.Check(erased_epoch <= span.erased_epoch(),
                    "S123: copy {} states erased epoch {}, but its shard keeps epoch {}",
                    QuoteText(part.name()), span.erased_epoch(), erased_epoch);
  }
}

// The staged parts of a split precede its intent, which lowers the epoch in the same record.
void ErasureOracle::CheckPart(const pb::Part& part, uint64_t erased_epoch) {
  for (const pb::Span& span : part.content().spans()) {
    if (const auto round = segment_rounds_.find(span.object_id());
        span.size() > 0 && round != segment_rounds_.end() &&
        !part.name().starts_with(kStagedPrefix)) {
      reporter_.Check(round->second >= erased_epoch,
                      "S123: part {} is in a segment of round {}, but its erased epoch is {}",
                      QuoteText(part.name()), round->second, erased_epoch);
    }
  }
}

}  // namespace deed::sim
