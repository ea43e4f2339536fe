/*
 * A repair abandons two zonal buckets that it cannot reach, while the writer still can (S52, S77).
 *
 * The repair can fence only the head. No step depends on time, so pauses of the machine are covered.
 *
 * Property: the writer acknowledges no batch that it has closed after the fence. The repair has
 * listed the earlier ones as lost.
 * Abstraction: the writes and the checks of the mirrors always succeed.
 */
bit is_fenced;

active proctype abandon_set() { is_fenced = 1 }

active proctype write_segment() {
    bit is_closed_after_fence;
    !is_fenced;  /* An earlier poll of the head. */
    is_closed_after_fence = is_fenced;
#ifndef MUTANT_ABANDON_HEAD_NOT_READ
    !is_fenced;
#endif
#ifdef REACH_SEGMENT_ACKNOWLEDGED
    assert(false);
#endif
    assert(!is_closed_after_fence)
}
