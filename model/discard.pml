/*
 * Repairs that discard a loss which divides a transaction (S107, S108).
 *
 * Any repair may crash at any step, and the repairs overlap. Only the damage shows the loss and the
 * removed part, so a repair that starts after the discard finds neither.
 *
 * Properties:
 *   - A discarded loss is in a stored list, or a repair has reported it.
 *   - The removed part has a copy once the loss is discarded, unless its bytes were deleted before.
 * Bounds: one loss, one removed part, and three repairs.
 * Abstractions: the collector may have condemned the bytes of the part before the damage, and its
 * DELETE may be applied at any time.
 */
#define REPAIR_COUNT 3

bool is_damaged = true, has_bytes = true, has_copy, is_reported;
byte list_mask;  /* Bit i is set if the list of repair i is stored. */

inline copy_part() {
    is_read = has_bytes;
    has_copy = has_copy || is_read
}

active [REPAIR_COUNT] proctype run_repair() {
    bool is_read;
    byte read_mask;
    if
    :: is_damaged ->
#ifndef MUTANT_COPY_AFTER_DISCARD
       copy_part();
#endif
#ifndef MUTANT_LIST_STORED_AFTER_DISCARD
       list_mask = list_mask | 1 << _pid;
#endif
       d_step { assert(has_copy || !has_bytes); is_damaged = false }
#ifdef MUTANT_COPY_AFTER_DISCARD
       copy_part();
#endif
#ifdef MUTANT_LIST_STORED_AFTER_DISCARD
       list_mask = list_mask | 1 << _pid;
#endif
    :: else
    fi;
    read_mask = list_mask;
    is_reported = is_reported || read_mask != 0;
    list_mask = list_mask & ~read_mask
}

active proctype run_collector() {
    has_bytes = false;
}

active proctype check_loss_is_listed() {
    assert(is_damaged || list_mask != 0 || is_reported)
}
