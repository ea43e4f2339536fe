/*
 * The store starts to ignore conditions at any time, and keeps doing so (S99).
 *
 * Two nodes race for one register, which is a binding or the collector's state. A sealer races with
 * the write of a segment.
 *
 * Properties:
 *   - At most one node uses its write of the register, to serve a term or to delete.
 *   - A seal replaces a segment only if the defect began after the sealer's check had begun.
 *   - The log ends after each segment that its writer has acknowledged (S5, S131).
 * Two flags show what remains although the writer reads its head after the write, and the sealer
 * walks after its fence:
 *   - REACH_SEAL_REPLACES_SEGMENT: the segment is unacknowledged, but another node may have read it.
 *   - REACH_STALE_HEAD_LOSES_SEGMENT: the store itself gives stale answers to the writer's reads.
 *
 * Abstractions: a check is one step, which passes only while the store is correct. A node whose check
 * fails stops. log.pml covers the rest of a takeover.
 */
#define EMPTY 0
#define SEGMENT 1
#define SEAL 2

bit ignores_conditions, is_fenced, has_fence_object, is_acknowledged, is_ended;
byte version, user_count, slot;

active proctype change_store() { ignores_conditions = 1 }

active [2] proctype write_register() {
    version == 0;
#ifdef MUTANT_CHECK_PRECEDES_BINDING
    !ignores_conditions;
#endif
    d_step { version == 0 || ignores_conditions -> version++ }
#if !defined(MUTANT_CHECK_PRECEDES_BINDING) && !defined(MUTANT_BINDING_IS_NOT_CHECKED)
    !ignores_conditions;
#endif
    user_count++;
    assert(user_count == 1)
}

#ifdef REACH_STALE_HEAD_LOSES_SEGMENT
#define reads_open_head (!is_fenced && !has_fence_object || ignores_conditions)
#elif defined(MUTANT_WRITER_IGNORES_FENCE_OBJECT)
#define reads_open_head !is_fenced
#else
#define reads_open_head (!is_fenced && !has_fence_object)
#endif

/* A delayed write of an open head, by the writer or by a node that requests a release. */
active proctype write_head() { d_step { !is_fenced || ignores_conditions -> is_fenced = 0 } }

active proctype write_segment() {
    d_step { slot == EMPTY || ignores_conditions -> slot = SEGMENT }
    d_step { reads_open_head -> is_acknowledged = 1; assert(!is_ended) }
}

active proctype seal_log() {
    bit was_unsafe;
    slot == EMPTY;  /* An earlier walk. */
    was_unsafe = ignores_conditions;
#ifdef MUTANT_WALK_PRECEDES_FENCE
    slot == EMPTY;
#endif
    is_fenced = 1;
    has_fence_object = 1;
#if !defined(MUTANT_SEAL_USES_EARLIER_WALK) && !defined(MUTANT_WALK_PRECEDES_FENCE)
    slot == EMPTY;
#endif
#ifndef MUTANT_SEAL_IS_NOT_CHECKED
    !ignores_conditions;
#endif
    d_step {
        slot == EMPTY || ignores_conditions;
#ifdef REACH_SEAL_REPLACES_SEGMENT
        assert(slot == EMPTY);
#endif
        assert(slot == EMPTY || !was_unsafe);
        assert(!is_acknowledged);
        slot = SEAL;
        is_ended = 1
    }
}
