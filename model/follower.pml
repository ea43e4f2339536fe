/*
 * A follower lists a shard from its replica, while the leader appends records and is replaced.
 *
 * Properties: each event of the follower is a record in effect (S61), and a listing shows the
 * records that were in effect at one instant of the call (S64).
 *
 * Bounds: 3 records, 1 takeover, 1 listing. The follower lags by any number of events.
 *
 * Abstractions:
 *   - A record is the number of its log, so a position is an index and that number.
 *   - The leader's answer is one step, at which its proof under S15 holds. log.pml checks that.
 *   - Relays only delay events, so they are omitted.
 */

#define RECORD_COUNT 3

byte records[RECORD_COUNT];
byte appended_count, effective_count;
byte current_log = 1;
byte events[RECORD_COUNT];
byte event_count;

active proctype lead() {
end:
    do
    :: d_step { appended_count < RECORD_COUNT -> records[appended_count] = current_log; appended_count++ }
    :: d_step { effective_count < appended_count -> effective_count++ }
    :: d_step { current_log == 1 -> current_log = 2; appended_count = effective_count } /* a seal */
    od
}

#ifdef MUTANT_UNPROVEN_EVENT
#define SENT_COUNT appended_count
#else
#define SENT_COUNT effective_count
#endif

active proctype follow() {
end:
    do
    :: d_step { event_count < SENT_COUNT -> events[event_count] = records[event_count]; event_count++ }
    od
}

active proctype list() {
    byte start_count, position, index;
    start_count = effective_count;
#ifdef MUTANT_FOLLOWER_POSITION
    position = event_count;
#else
    position = effective_count;
#endif
#ifndef MUTANT_LAGGING_FOLLOWER
    event_count >= position;
#endif
    d_step {
        assert(start_count <= position && position <= effective_count);
        for (index : 1 .. position) {
            assert(index <= event_count && events[index - 1] == records[index - 1])
        }
    }
}
