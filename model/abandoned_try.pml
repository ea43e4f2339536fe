/*
 * A client without an operation id abandons a try at one node, and then makes a later write through
 * another. The first node can pause between any two steps.
 *
 * Properties (S92): the abandoned try replaces the later write only if the node admitted its send
 * before the client left, and the abort has not reached the leader. No copy stays executable once
 * the node has finished.
 *
 * Bounds: 1 try, which the node sends up to 3 times. The network delays and reorders all copies.
 *
 * Abstractions:
 *   - The leader is one receipt and one value. log.pml checks that they survive a takeover.
 *   - The end of the connection is visible to the node at once, and the abort is never dropped.
 */

#define MAX_SEND_COUNT 3

mtype = { NONE, COMMITTED, ABORTED };
mtype receipt = NONE;
bool has_left, has_later_write, has_finished;
/* The copies in the network, by the state of the connection when they were admitted. */
byte early_copy_count, late_copy_count;

active proctype run_client() {
    has_left = true;
    has_later_write = true
}

active proctype run_node() {
    byte send_count;
    bool is_late;
    do
    :: atomic {
#if defined(MUTANT_SEND_AFTER_DEPARTURE)
           send_count < MAX_SEND_COUNT ->
#elif defined(MUTANT_RESEND_AFTER_DEPARTURE)
           send_count < MAX_SEND_COUNT && (send_count > 0 || !has_left) ->
#else
           send_count < MAX_SEND_COUNT && !has_left ->
#endif
           is_late = has_left;
           send_count++
       };
       if
       :: is_late -> late_copy_count++
       :: else -> early_copy_count++
       fi
    :: break /* an outcome, a timeout or the departure */
    od;
#ifndef MUTANT_NO_ABORT
    atomic {
        if
        :: send_count > 0 && receipt == NONE -> receipt = ABORTED
        :: else
        fi
    };
#endif
    has_finished = true
}

inline execute_copy(is_late_copy) {
    if
    :: receipt == NONE ->
       receipt = COMMITTED;
       assert(!(is_late_copy && has_later_write));
       assert(!has_finished);
#ifdef REACH_COPY_OVERTAKES_ABORT
       assert(!has_later_write);
#endif
    :: else
    fi
}

active proctype run_leader() {
end:
    do
    :: atomic { early_copy_count > 0 -> early_copy_count--; execute_copy(false) }
    :: atomic { late_copy_count > 0 -> late_copy_count--; execute_copy(true) }
    od
}
