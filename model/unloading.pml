/*
 * One namespace whose terms are unloaded (S36).
 *
 * Properties: a successor and a reader of the store get every acknowledged commit, and the state that the binding
 * needs is always stored.
 *
 * Bounds: 4 terms, of which each commits at most one operation, and one reader.
 *
 * Abstractions:
 *   - Each term has a log of its own. log.pml covers slots, seals and logs with several terms.
 *   - An overwrite of a register is one step, which may come at any time after the steps that it follows. That covers
 *     pauses and late writes, because a conflict makes the writer evaluate its edit again.
 */

#define MAX_TERM 4
#define BIT(term) (1 << (term))

hidden byte state_is_stored;
hidden byte read_sees_acknowledged_commits;
#define check_property(property, condition) property = (condition); assert(property)
#define is_subset(subset, superset) (((subset) & (superset)) == (subset))

/* The binding lists the terms from first_term to last_term. Only the first can be unloaded. */
byte first_term = 1, last_term = 1;
bit is_first_unloaded;
byte marker_term = 1, marker_state;
bit has_marker_snapshot;

/* One bit for each term. A state is the mask of the terms whose commit it includes. */
byte committed_terms, snapshot_terms, released_terms, ended_terms, forgotten_terms;
byte snapshot_stored_terms;          /* their leaders have seen their snapshot in the marker */

#define get_final_state(term) (committed_terms & (BIT((term) + 1) - 1))
#define is_unloaded(term) (is_first_unloaded && (term) == first_term)
#define is_serving(term) ((term) == last_term && !is_unloaded(term) && !(ended_terms & BIT(term)))
#define has_snapshot(term) (snapshot_terms & ~forgotten_terms & BIT(term))

#define may_drop_predecessors(term) (snapshot_terms & BIT(term))

#ifdef MUTANT_SNAPSHOT_BEFORE_RELEASE
#define may_store_snapshot(term) (marker_term == (term))
#else
#ifdef MUTANT_SNAPSHOT_REPLACES_LATER_MARKER
#define may_store_snapshot(term) (released_terms & BIT(term))
#else
#define may_store_snapshot(term) ((released_terms & BIT(term)) && marker_term == (term))
#endif
#endif

#ifdef MUTANT_UNLOADED_BEFORE_SNAPSHOT
#define may_unload(term) ((released_terms & BIT(term)) && last_term == (term))
#else
#ifdef MUTANT_UNLOADED_AFTER_SUCCESSOR
#define may_unload(term) (snapshot_stored_terms & BIT(term))
#else
#define may_unload(term) ((snapshot_stored_terms & BIT(term)) && last_term == (term))
#endif
#endif

#ifdef MUTANT_MARKER_RAISED_BEFORE_CHECKPOINT
#define may_raise_marker(term) ((term) <= last_term && !is_unloaded(term))
#else
#define may_raise_marker(term) may_drop_predecessors(term)
#endif

#define run_term(term) \
    :: d_step { is_serving(term) -> committed_terms = committed_terms | BIT(term) } \
    :: d_step { is_serving(term) -> snapshot_terms = snapshot_terms | BIT(term) } \
    :: d_step { is_serving(term) -> ended_terms = ended_terms | BIT(term) } \
    :: d_step { is_serving(term) -> ended_terms = ended_terms | BIT(term); released_terms = released_terms | BIT(term) } \
    :: d_step { may_raise_marker(term) && marker_term < term -> \
                marker_term = term; has_marker_snapshot = 0; marker_state = 0 } \
    :: d_step { may_drop_predecessors(term) && marker_term >= term && first_term < term -> \
                first_term = term; is_first_unloaded = 0 } \
    :: d_step { may_store_snapshot(term) && !(snapshot_stored_terms & BIT(term)) -> \
                marker_term = term; has_marker_snapshot = 1; marker_state = get_final_state(term); \
                snapshot_stored_terms = snapshot_stored_terms | BIT(term) } \
    :: d_step { may_unload(term) && term < MAX_TERM && first_term <= term -> \
                first_term = term + 1; last_term = term + 1; is_first_unloaded = 1 } \
    :: d_step { term < first_term -> forgotten_terms = forgotten_terms | BIT(term) }

active proctype lead_terms() {
    do
    run_term(1)
    run_term(2)
    run_term(3)
    run_term(4)
    :: d_step { last_term < MAX_TERM && !is_serving(last_term) -> last_term++ }
    od
}

#ifdef MUTANT_MARKER_TERM_IGNORED
#define is_marker_usable(term) true
#else
#define is_marker_usable(term) (has_marker_snapshot && marker_term + 1 == (term))
#endif

/* Reads one object per step, from the last term back to the newest snapshot. */
inline read_term() {
    if
    :: was_first_unloaded && cursor == first ->
        is_missing = !is_marker_usable(cursor); state = state | marker_state; cursor = 0
    :: else ->
        if
        :: has_snapshot(cursor) -> state = state | get_final_state(cursor); cursor = 0
        :: else ->
            state = state | (committed_terms & ~forgotten_terms & BIT(cursor));
            is_missing = (cursor == first && first > 1);
            cursor = (cursor == first -> 0 : cursor - 1)
        fi
    fi
}

#define read_binding() first = first_term; last = last_term; was_first_unloaded = is_first_unloaded; cursor = last

active proctype read_namespace() {
    byte first, last, cursor, state, required_state;
    bit was_first_unloaded, is_missing;
    if
    :: d_step {                      /* a load that nothing interrupts must succeed */
        read_binding();
        do
        :: cursor > 0 -> read_term()
        :: else -> break
        od;
        check_property(state_is_stored, !is_missing && state == committed_terms)
       }
    :: d_step { required_state = committed_terms; read_binding() };
       do
       :: d_step { cursor > 0 -> read_term() }
       :: cursor == 0 -> break
       od;
       if                            /* the load of an unloaded term needs no second read of the binding */
       :: !is_missing && ((was_first_unloaded && first == last) || (first == first_term && last == last_term)) ->
#ifdef REACH_READ_OF_WOKEN_NAMESPACE
           assert(!(was_first_unloaded && first < last));
#endif
           check_property(read_sees_acknowledged_commits, is_subset(required_state, state))
       :: else
       fi
    fi
}
