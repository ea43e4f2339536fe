/*
 * Tables without a binding of their own, which are designed in journal/log-handover.md and not yet built. One table is
 * led by the leader of its name's range, is detached from it, and returns. An earlier release may have bound it.
 *
 * Properties: a leader that commits has every earlier commit, and a read gets every commit that preceded it.
 *
 * Bounds: 5 terms of the table, 3 commits and one reader.
 *
 * Abstractions:
 *   - The range is one shard with one leader at a time, and its records take effect in one step. log.pml and
 *     log_handover.pml cover its changes of leader, which lose all memory but `entry`. So do those of the table.
 *   - A state is the count of the commits that it includes.
 */

#define MAX_TERM 5
#define MAX_COMMIT_COUNT 3

hidden byte leader_has_every_commit;
hidden byte read_has_earlier_commits;
#define check_property(property, condition) property = (condition); assert(property)

mtype = { ABSENT, ATTACHED, DETACHED, UNCONFIRMED, SERVED, RETURNED };

/* The range's entry of the table. After a detachment, the binding continues with term entry_term + 1. */
mtype entry = ABSENT;
byte entry_term, entry_state;

/* UNCONFIRMED is the binding of an earlier release, whose logs are all sealed. */
mtype binding = ABSENT;
byte binding_term, binding_state;
bit has_late_create;

byte commit_count;

#ifdef MUTANT_OLD_RETURN_COUNTS
#define has_returned(kind, term) ((kind) == RETURNED)
#else
#define has_returned(kind, term) ((kind) == RETURNED && (term) > entry_term)
#endif

inline commit(state) {
    check_property(leader_has_every_commit, state == commit_count);
    commit_count++;
    state = commit_count
}

/* The first use of a name reads its binding, and the record of that use states the result. */
proctype lead_range() {
    mtype read_binding;
    byte read_term, read_state;
    do
    :: d_step { entry != ATTACHED -> read_binding = binding; read_term = binding_term; read_state = binding_state }
       d_step {
           if
#ifdef MUTANT_OLD_BINDING_NOT_READ
           :: entry == ABSENT -> entry = ATTACHED; entry_term = 1
#else
           :: entry == ABSENT && read_binding == ABSENT -> entry = ATTACHED; entry_term = 1
           :: entry == ABSENT && read_binding != ABSENT ->
              entry = DETACHED; entry_term = read_term; entry_state = read_state
#endif
           :: entry == DETACHED && has_returned(read_binding, read_term) ->
#ifdef REACH_SECOND_RETURN
              assert(entry_term < 3);
#endif
              entry = ATTACHED; entry_term = read_term; entry_state = read_state
           :: else
           fi;
           read_binding = 0; read_term = 0; read_state = 0
       }
    :: d_step { entry == ATTACHED && commit_count < MAX_COMMIT_COUNT -> commit(entry_state) }
    :: d_step { entry == ATTACHED && entry_term < MAX_TERM -> entry = DETACHED }
    od
}

/* A node that has seen the detachment writes the binding. It may pause before that for any time. */
proctype bind_table() {
    byte term, state;
    do
    ::
#if defined(MUTANT_BINDS_BEFORE_DETACHMENT)
       d_step { entry != ABSENT -> term = entry_term + 1; state = entry_state }
#elif defined(MUTANT_OLD_BINDING_NEEDS_NO_DETACHMENT)
       d_step { entry == DETACHED || binding == UNCONFIRMED ->
                term = (entry == DETACHED -> entry_term : binding_term) + 1;
                state = (entry == DETACHED -> entry_state : binding_state) }
#else
       d_step { entry == DETACHED -> term = entry_term + 1; state = entry_state }
#endif
       d_step {
           if
#ifdef MUTANT_LATE_BINDING_REPLACES_RETURN
           :: binding != SERVED ->
#else
           :: binding_term < term ->
#endif
              binding = SERVED; binding_term = term; binding_state = state
           :: else
           fi;
           term = 0; state = 0
       }
    od
}

proctype lead_table() {
    do
    :: d_step { binding == SERVED && commit_count < MAX_COMMIT_COUNT -> commit(binding_state) }
    /* A release, and the term that gives the table back to its range. */
    :: d_step { binding == SERVED && binding_term < MAX_TERM -> binding = RETURNED; binding_term++ }
    /* The create of an earlier release, whose sender never served the term. */
    :: d_step { has_late_create && binding == ABSENT -> binding = UNCONFIRMED; binding_term = 1 }
    od
}

/* A served binding needs no read of the range. Otherwise the range decides, between two equal reads of the binding. */
proctype read_table() {
    mtype read_binding;
    byte earlier_count, read_term, state;
    earlier_count = commit_count;
    do
    :: d_step { read_binding = binding; read_term = binding_term; state = binding_state }
       if
#ifdef MUTANT_OLD_BINDING_OVERRIDES_RANGE
       :: read_binding == SERVED || read_binding == UNCONFIRMED -> break
#else
       :: read_binding == SERVED -> break
#endif
       :: else ->
          d_step {
              if
              :: entry == ATTACHED || (entry == DETACHED && entry_term >= read_term) -> state = entry_state
              :: else
              fi
          }
          if
          :: binding == read_binding && binding_term == read_term -> break
          :: else
          fi
       fi
    od;
    check_property(read_has_earlier_commits, state >= earlier_count)
}

init {
    atomic {
        if
        :: has_late_create = 1
        :: binding = UNCONFIRMED; binding_term = 1; binding_state = 1; commit_count = 1
        fi;
        run lead_range(); run bind_table(); run bind_table(); run lead_table(); run read_table()
    }
}
