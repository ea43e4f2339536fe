/*
 * A repair abandons two zonal buckets that it cannot reach, while the writer still can (S52, S77).
 *
 * The segment is unchecked, so the head confirms it. zonal_mirror_check.pml has the other case. No step
 * depends on time, so pauses of the machine are covered.
 *
 * Property: the writer acknowledges no segment that it has written after the fence. The repair has
 * listed the earlier ones as lost.
 * Abstraction: the writes and the checks of the mirrors always succeed.
 */
bit is_fenced;

active proctype abandon_set() { is_fenced = 1 }

active proctype write_segment() {
    bit is_written_after_fence;
    !is_fenced;  /* A read of the head that precedes the write. */
    is_written_after_fence = is_fenced;
#ifndef MUTANT_ABANDON_HEAD_READ_PRECEDES_WRITE
    !is_fenced;
#endif
#ifdef REACH_SEGMENT_ACKNOWLEDGED
    assert(false);
#endif
    assert(!is_written_after_fence)
}
