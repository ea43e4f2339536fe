/*
 * A listing looks for an instant of two shards, while a client publishes to one and then the other,
 * and a transaction changes both.
 *
 * Property (S43): the positions of a valid cut show the state that the namespace had at one instant
 * of the listing, in which a transaction takes effect with its decision.
 *
 * Bounds: 2 shards, 2 publishes, 1 transaction, 1 listing with any number of tries.
 *
 * Abstractions:
 *   - Records take effect at once, and leaders do not change: a position names its log, the first
 *     round waits until its position is in effect, and the last round is a read under S15.
 *   - The leases may end at any time, so they are omitted.
 */

#define PUBLISH(shard) (1 << (shard))
#define TRANSACTION(shard) (4 << (shard))

byte stored[2]; /* the changes that each shard has applied; they only grow, like its position */
bit has_intent[2];
bit has_decision;
byte visible; /* the changes that have taken effect for callers */

bit is_listing;
short seen_states; /* a bit for each value of `visible` during the listing */

inline take_effect(changes) {
    visible = visible | changes;
    seen_states = (is_listing -> seen_states | 1 << visible : 0)
}

active proctype publish() {
    bit shard;
    if :: shard = 0 :: shard = 1 fi;
    d_step { stored[shard] = stored[shard] | PUBLISH(shard); take_effect(PUBLISH(shard)) }
    shard = 1 - shard;
    d_step { stored[shard] = stored[shard] | PUBLISH(shard); take_effect(PUBLISH(shard)) }
}

active proctype commit() {
    bit shard;
    if :: shard = 0 :: shard = 1 fi;
    has_intent[shard] = 1;
    has_intent[1 - shard] = 1;
    d_step { has_decision = 1; take_effect(TRANSACTION(0) | TRANSACTION(1)) }
    if :: shard = 0 :: shard = 1 fi;
    d_step { stored[shard] = stored[shard] | TRANSACTION(shard); has_intent[shard] = 0 }
    shard = 1 - shard;
    d_step { stored[shard] = stored[shard] | TRANSACTION(shard); has_intent[shard] = 0 }
    has_decision = 0
}

inline collect(shard) {
    d_step { cut[shard] = stored[shard]; had_intent[shard] = has_intent[shard] }
}

inline verify(shard) {
#ifndef MUTANT_POSITIONS_NOT_VERIFIED
    is_valid = is_valid && cut[shard] == stored[shard];
#endif
#ifndef MUTANT_NEW_INTENT_IGNORED
    is_valid = is_valid && (had_intent[shard] || !has_intent[shard]);
#endif
    skip
}

active proctype list() {
    byte cut[2];
    bit had_intent[2];
    bit is_valid;
    d_step { is_listing = 1; take_effect(0) }
    do
    :: is_valid -> break
    :: else ->
        collect(0);
        collect(1);
#ifdef MUTANT_DECISION_NOT_CHECKED
        is_valid = 1;
#else
        is_valid = !((had_intent[0] || had_intent[1]) && has_decision);
#endif
        if
        :: d_step { verify(0) }; d_step { verify(1) }
        :: d_step { verify(1) }; d_step { verify(0) }
        fi
    od;
    assert(seen_states >> (cut[0] | cut[1]) & 1);
#ifdef REACH_CUT_WITH_UNDECIDED_INTENT
    assert(!had_intent[0])
#endif
}
