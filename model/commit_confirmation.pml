/*
 * The confirmation of a segment or a read proof of a standard log, by the later read of the head or
 * by the commit witness, under each combination of faults (S5, S15, S200-S204).
 *
 * The writer has closed the batch of one slot, or has received a read. It may replace its witness
 * once. A sealer may end the log, and the collector may then remove its segments. Crashes, pauses,
 * partitions and lost replies are always possible, since any step may be delayed for ever.
 *
 * Properties:
 *   - An acknowledged segment is the content of its slot.
 *   - A proven read has missed no content that was decided before the read arrived.
 * Faults:
 *   HAS_RESTORE         An earlier run of the process may have used the slot. Its writes have ended.
 *   HAS_CLONE           That run continues beside this one.
 *   HAS_UNSAFE_STORE    The store starts to ignore the conditions of slots at any time.
 *   HAS_STOPPED_CLOCK   The writer's clock stands still during a pause.
 *   HAS_WRONG_DATE      The store's Date headers do not advance.
 *   HAS_MISSED_WITNESS  The writer reaches its witness, but the sealer or the other run does not.
 * Each scenario is a greatest set of faults that the rules tolerate, and is named after the one
 * defense that remains. Each REACH_*_LOSS flag adds one fault, and shows the resulting loss.
 * Abstractions: restored_writer.pml covers repeated segments, and unsafe_store.pml the writes of the
 * head on an unsafe store. A clone's call that has not arrived by the deletion counts as missed.
 */
#if defined(SCENARIO_TOMBSTONES) || defined(REACH_DELAY_LOSS_WITH_RESTORE)
#define HAS_RESTORE
#endif
#if defined(SCENARIO_DATE) || defined(SCENARIO_CLOCK) || defined(SCENARIO_WITNESS) || \
    defined(SCENARIO_REREAD)
#define HAS_RESTORE
#define HAS_CLONE
#endif
#if defined(SCENARIO_REVOCATION) || defined(SCENARIO_DELAY) || defined(SCENARIO_FENCE) || \
    defined(REACH_TOMBSTONES_LOSS_WITH_UNSAFE_STORE) || defined(REACH_REREAD_LOSS_WITH_UNSAFE_STORE)
#define HAS_UNSAFE_STORE
#endif
#if !(defined(SCENARIO_CLOCK) || defined(SCENARIO_DELAY)) || \
    defined(REACH_DELAY_LOSS_WITH_STOPPED_CLOCK)
#define HAS_STOPPED_CLOCK
#endif
#if !(defined(SCENARIO_DATE) || defined(REACH_DELAY_LOSS_WITH_STOPPED_CLOCK)) || \
    defined(REACH_DATE_LOSS_WITH_WRONG_DATE)
#define HAS_WRONG_DATE
#endif
#if !(defined(SCENARIO_WITNESS) || defined(SCENARIO_REVOCATION))
#define HAS_MISSED_WITNESS
#endif
/* These two scenarios have `commit-witness = false`. */
#if defined(SCENARIO_REREAD) || defined(SCENARIO_FENCE)
#define uses_witness false
#else
#define uses_witness true
#endif

#define EMPTY 0
#define OWN 1
#define OTHER 2
#define SEAL 3

byte slot, decided_content;
bit is_head_foreign, is_fenced, ignores_conditions, is_collectable, is_in_tail = 1;
bit has_started, is_read, was_decided_at_start, is_acknowledged;
bit has_observation, has_early_head, has_later_head, has_reply;
bit is_old_by_own_clock, is_old_by_store_clock;
/* The two witnesses, the one that the head names, and the state of the replacement. */
bit has_token[2] = 1, named_witness, has_stopped_first_witness;

inline decide_content(value) {
    assert(!is_acknowledged || value == OWN);
    decided_content = (decided_content == EMPTY -> value : decided_content)
}

/* A delay makes the read of the head too old for an observation that follows the delay. */
inline wait_for_head_age() {
#ifdef HAS_STOPPED_CLOCK
    skip
#else
    is_old_by_own_clock = !has_observation || is_old_by_own_clock
#endif
}

inline wait_for_deletion_delay() {
#ifndef MUTANT_DATE_NO_DELETION_DELAY
    wait_for_head_age();
#ifndef HAS_WRONG_DATE
    is_old_by_store_clock = !has_observation || is_old_by_store_clock;
#endif
#endif
    is_collectable = 1
}

inline record_early_head() {
    has_early_head = 1;
    is_old_by_own_clock = 0;
    is_old_by_store_clock = 0
}

#ifdef MUTANT_REVOCATION_CALL_PRECEDES_WRITE
#define may_call_witness true
#else
#define may_call_witness has_observation
#endif
#ifdef MUTANT_REVOCATION_REPLACED_WITNESS_COUNTS
#define has_witness_token (has_token[0] || has_token[named_witness])
#else
#define has_witness_token (has_token[named_witness] && named_witness == has_stopped_first_witness)
#endif
#ifdef MUTANT_TOMBSTONES_HEAD_NOT_READ
#define passes_head true
#else
#define passes_head has_early_head
#endif
#ifdef MUTANT_WITNESS_NOT_CALLED
#define passes_witness true
#else
#define passes_witness has_reply
#endif
#if defined(MUTANT_CLOCK_AGE_IGNORED) || defined(MUTANT_DELAY_AGE_IGNORED)
#define passes_own_clock true
#else
#define passes_own_clock !is_old_by_own_clock
#endif
#ifdef MUTANT_DATE_IGNORED
#define passes_store_clock true
#else
#define passes_store_clock !is_old_by_store_clock
#endif
#define is_witnessed \
    (uses_witness && passes_head && passes_witness && passes_own_clock && passes_store_clock)

active proctype run_writer() {
#ifdef MUTANT_TOMBSTONES_HEAD_READ_PRECEDES_BATCH
    d_step { !is_head_foreign -> record_early_head() }
#endif
    atomic {
        has_started = 1;
        was_decided_at_start = decided_content != EMPTY;
        if
        :: is_read = 1
        :: skip
        fi
    }
    do
    :: d_step { !is_read && !has_observation && (slot == EMPTY || ignores_conditions) ->
                slot = OWN; has_observation = 1 }
    :: d_step { is_read && slot == EMPTY -> has_observation = 1 }
    :: d_step { !is_head_foreign ->
                record_early_head(); has_later_head = has_later_head || has_observation }
    :: d_step { may_call_witness && has_witness_token -> has_reply = 1 }
    :: d_step { !has_stopped_first_witness -> has_stopped_first_witness = 1 }
    :: d_step { has_stopped_first_witness && !is_head_foreign -> named_witness = 1 }
    :: d_step { has_observation && (has_later_head || is_witnessed) ->
#ifdef REACH_WITNESS_CONFIRMS
                assert(has_later_head);
#endif
                assert((is_read -> !was_decided_at_start : decided_content <= OWN));
                is_acknowledged = !is_read }
    od
}

#ifdef HAS_RESTORE
#ifdef HAS_CLONE
#define is_other_run_alive true
#else
#define is_other_run_alive !has_started
#endif
/* It commits a segment, and then names a checkpoint after it. That fails if this run has named one. */
active proctype run_other_life() provided (is_other_run_alive) {
    d_step { slot == EMPTY && !is_fenced -> slot = OTHER; decide_content(OTHER) }
#if !defined(HAS_MISSED_WITNESS) && !defined(MUTANT_WITNESS_CHECKPOINT_NOT_REPORTED)
    has_token[0] = 0;
#endif
    d_step { !is_fenced && named_witness == 0 -> is_head_foreign = 1; is_in_tail = 0 }
}
#endif

/* The revocation may precede the fence, and is repeated if the fenced head names another witness. */
active proctype seal_log() {
    byte content, revoked_witness = 2;
    if
    :: d_step { revoked_witness = named_witness; has_token[revoked_witness] = 0 }
    :: skip
    fi;
    d_step { is_fenced = 1; is_head_foreign = 1 }
#ifdef MUTANT_REVOCATION_FOLLOWS_WALK
    content = slot;
#endif
    if
#ifdef MUTANT_REVOCATION_NOT_REPEATED
    :: revoked_witness < 2
#else
    :: revoked_witness == named_witness
#endif
#ifdef MUTANT_REVOCATION_OMITTED
    :: skip
#else
    :: has_token[named_witness] = 0
#endif
#if defined(MUTANT_DELAY_OMITTED)
    :: skip
#elif defined(HAS_MISSED_WITNESS)
    :: d_step { wait_for_head_age() }
#endif
    fi;
#ifndef MUTANT_REVOCATION_FOLLOWS_WALK
    content = slot;
#endif
    d_step {
        is_in_tail ->
        if
        :: content == EMPTY && (slot == EMPTY || ignores_conditions) ->
           slot = SEAL; decide_content(SEAL)
        :: else -> content = (content == EMPTY -> slot : content); decide_content(content)
        fi
    }
    d_step { wait_for_deletion_delay() }
}

active proctype collect_slot() {
    do
    :: d_step { !is_in_tail && !is_collectable -> wait_for_deletion_delay() }
    :: d_step { is_collectable && decided_content != SEAL && (slot == OWN || slot == OTHER) ->
#ifdef MUTANT_TOMBSTONES_OMITTED
                slot = EMPTY
#else
                slot = (is_in_tail && uses_witness -> SEAL : EMPTY)
#endif
              }
#ifdef HAS_UNSAFE_STORE
    :: d_step { !ignores_conditions -> ignores_conditions = 1 }
#endif
    od
}
