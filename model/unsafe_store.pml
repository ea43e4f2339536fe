/*
 * The store starts to ignore conditions at any time, and keeps doing so (S99).
 *
 * Two nodes race for one register, which is a binding or the collector's state. A sealer races with
 * the write of a segment.
 *
 * Properties:
 *   - At most one node uses its write of the register, to serve a term or to delete.
 *   - A seal replaces a segment only if the defect began after the sealer's check had begun,
 *     and the segment was written after the sealer had begun (S131).
 * REACH_SEAL_REPLACES_SEGMENT shows the loss that remains in that case.
 *
 * Abstractions: a check is one step, which passes only while the store is correct. A node whose check
 * fails stops. log.pml covers the rest of a takeover.
 */
#define EMPTY 0
#define SEGMENT 1
#define SEAL 2

bit ignores_conditions;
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

active proctype write_segment() { d_step { slot == EMPTY -> slot = SEGMENT } }

active proctype seal_log() {
    bit was_unsafe, was_written;
    slot == EMPTY;  /* An earlier walk. */
    d_step { was_unsafe = ignores_conditions; was_written = slot == SEGMENT }
#ifndef MUTANT_SEAL_USES_EARLIER_WALK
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
        assert(slot == EMPTY || (!was_unsafe && !was_written));
        slot = SEAL
    }
}
