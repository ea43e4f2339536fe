/*
 * A client opens a view of one part and restores that part, while a writer removes it, the leader
 * changes, the view expires and the collector runs.
 *
 * Properties (S65-S67): the part's object is not condemned while an acknowledged view contains it,
 * and no restored part refers to a condemned object.
 *
 * Bounds: 1 part, 1 view, 1 restore, 1 takeover, 4 rounds.
 *
 * Abstractions:
 *   - A record takes effect in one step, after the unproven opening that precedes it.
 *   - The lease may end at any time, so time is omitted.
 *   - A round condemns an object that had no reference at the previous cut and none since.
 *     collector.pml checks the rounds themselves.
 */

#define MAX_ROUND 4

/* The state in effect. */
bit is_bound = 1;
bit is_retained;
bit has_view;
bit is_restored;

/* The leader's memory. */
bit knows_view;
bit is_opening_unproven;

bit is_view_promised; /* its opening is acknowledged, and its lease has not ended */
bit has_lease_ended;

byte round;
bit is_candidate;
bit is_condemned;

#define IS_REFERENCED (is_bound || is_retained || is_restored)

inline prove_opening() {
    has_view = has_view || is_opening_unproven;
    is_opening_unproven = 0
}

active proctype open_view() {
    atomic { is_bound -> is_opening_unproven = 1; knows_view = 1 }
#ifndef MUTANT_OPENING_ANSWERED_UNPROVEN
    atomic { knows_view -> prove_opening() }
#endif
    is_view_promised = !has_lease_ended
}

active proctype remove_part() {
    d_step { prove_opening(); is_retained = knows_view; is_bound = 0 }
}

active proctype take_over() {
    d_step {
        is_opening_unproven = 0;
#ifdef MUTANT_TAKEOVER_FORGETS_VIEWS
        knows_view = 0
#else
        knows_view = has_view
#endif
    }
}

active proctype expire_view() {
    atomic {
        knows_view -> prove_opening();
        has_view = 0; knows_view = 0; is_view_promised = 0; has_lease_ended = 1
    }
}

active proctype sweep() {
    atomic { is_retained && !knows_view -> is_retained = 0 }
}

active proctype restore() {
    byte pin;
    pin = round;
#ifndef MUTANT_CLONE_OF_REPLACED_VERSION
    is_bound || is_retained;
#endif
    atomic {
        pin == round -> is_restored = 1; is_candidate = 0; /* S16 */
#ifdef REACH_RESTORE_AFTER_SWEEP
        assert(is_bound || is_retained || !has_lease_ended);
#endif
        assert(!is_condemned)
    }
}

active proctype collect() {
    do
    :: round == MAX_ROUND -> break
    :: else ->
        round++;
        d_step {
            is_condemned = is_condemned || is_candidate;
            is_candidate = !IS_REFERENCED;
            assert(!(is_condemned && is_view_promised))
        }
    od
}
