/*
 * A client without an operation id abandons a try at one node, and then makes a later write through
 * another. The first node can pause between any two steps, and can crash. No abort arrives.
 *
 * Property (S92): the abandoned try does not replace the later write.
 *
 * Bounds: 1 try, which the node sends up to 3 times, 1 later write, and 1 takeover. The network
 * delays, duplicates and reorders all copies and replies.
 *
 * Abstractions:
 *   - The leader is one receipt and one name. log.pml checks that they survive a takeover.
 *   - A fence is a position in the write history of one term. Positions rise across terms, which
 *     stands for their random ids.
 *   - A hold locks the name, as the intents of a transaction with two phases do, and can expire at
 *     any time.
 *   - The end of the connection is visible to the node at once, except with REACH_HIDDEN_DEPARTURE.
 *     That state has no fix: the node gets the same inputs from a client that still waits.
 */

#define MAX_SEND_COUNT 3

bool has_left, has_later_write, is_committed;

/* The leader. A fence is current if it is at least `min_position`. */
byte position = 1, min_position = 1;
byte hold_id, hold_count;

/* The fields of the copies that the node has sent. */
byte send_count;
byte sent_position[MAX_SEND_COUNT], sent_hold_id[MAX_SEND_COUNT];

/* The fields of the latest reply. The node may also have the first position from an earlier try. */
byte reply_position = 1, reply_hold_id;

active proctype run_client() {
    has_left = true;
    atomic {
#ifndef MUTANT_WRITE_PASSES_HOLD
        hold_id == 0 ->
#endif
        has_later_write = true;
#ifndef MUTANT_WRITE_IS_NOT_RECORDED
        position++;
        min_position = position
#endif
    }
}

active proctype run_node() {
    byte fence_position, fence_hold_id;
    do
    :: atomic { fence_position = reply_position; fence_hold_id = reply_hold_id }
    :: atomic {
#if defined(MUTANT_SEND_AFTER_DEPARTURE) || defined(REACH_HIDDEN_DEPARTURE)
           send_count < MAX_SEND_COUNT ->
#elif defined(MUTANT_RESEND_AFTER_DEPARTURE)
           send_count < MAX_SEND_COUNT && (send_count > 0 || !has_left) ->
#else
           send_count < MAX_SEND_COUNT && !has_left ->
#endif
           skip
       };
       atomic {
#ifdef MUTANT_FENCE_FOLLOWS_CHECK
           fence_position = reply_position;
#endif
           sent_position[send_count] = fence_position;
           sent_hold_id[send_count] = fence_hold_id;
           send_count++
       }
    :: break /* an outcome, a timeout, the departure or a crash */
    od
}

inline serve_copy(index) {
    if
#ifdef MUTANT_NO_FENCE
    :: true ->
#else
    :: (hold_id == 0 && sent_position[index] >= min_position) ||
       (hold_id != 0 && sent_hold_id[index] == hold_id) ->
#endif
       assert(!has_later_write);
#ifdef REACH_COMMIT_UNDER_HOLD
       assert(hold_id == 0);
#endif
       is_committed = true;
       hold_id = 0
    :: hold_id == 0 -> /* CHECK_CALLER */
       if
       :: hold_count < 2 -> hold_count++; hold_id = hold_count
       :: true
       fi;
       reply_position = position;
       reply_hold_id = hold_id
    :: else
    fi
}

active proctype run_leader() {
    bool has_new_term;
end:
    do
    :: atomic { !is_committed && send_count > 0 -> serve_copy(0) }
    :: atomic { !is_committed && send_count > 1 -> serve_copy(1) }
    :: atomic { !is_committed && send_count > 2 -> serve_copy(2) }
    :: atomic { hold_id != 0 -> hold_id = 0 }
    :: atomic {
           !has_new_term ->
           has_new_term = true;
           hold_id = 0;
           position++;
#ifdef MUTANT_NEW_TERM_ACCEPTS_OLD_FENCE
           min_position = 1
#else
           min_position = position
#endif
       }
    od
}
