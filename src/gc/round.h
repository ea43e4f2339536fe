// One round of the collector, from its announcement to its commit.
#pragma once

#include "gc/actor_context.h"

namespace deed {

struct RoundOutcome {
  bool is_author = false;        // This actor's root took effect. Otherwise another actor's did.
  bool is_idle = false;          // The round found nothing, and left nothing for the next.
  bool is_behind = false;        // It reached a size limit, so the next round should start at once.
  bool has_lost_marker = false;  // It wrote a marker, and another actor's root took effect.
};

// Announces a round, or joins the announced one, and tries to commit it. After an error the round
// may still be committed, and `gc/state` holds the reason if the store allows.
Task<Result<RoundOutcome>> RunRound(ActorContext& actor, TimePoint deadline);

// Returns the garbage that the pool would have after a round. Writes nothing.
Task<Result<GarbageTotals>> PreviewRound(ActorContext& actor, TimePoint deadline);

}  // namespace deed
