/*
 * Overlapping runs update a backup of two namespaces, each with its own transaction. A run may be
 * killed at any step, and the recovery may start at any time.
 *
 * Properties (S103, S161):
 *   - The namespaces have one state of the source, unless enabled transactions remain.
 *   - No namespace returns to an earlier state.
 *   - A view has each state that a transaction replaces.
 *
 * Bounds: 3 runs, 2 namespaces, 1 recovery.
 *
 * Abstractions:
 *   - The source changes between any two openings of views, which are one step by S85.
 *   - Staging changes no namespace, so one copy stands for all. No lease ends.
 *   - A kill is a run that takes no further step, which the search of all prefixes includes.
 */

#define NONE 0

byte source_state;
byte claim;
byte stored_state[2];
byte pending_state[2];
bool is_enabled;
bool is_recovered;
bool has_staged_copy;
byte viewed_states[2]; /* one bit for each state */

#ifdef MUTANT_BACKUP_UNFENCED
#define HAS_CLAIM true
#else
#define HAS_CLAIM (claim == _pid + 1)
#endif

#ifdef MUTANT_BACKUP_ALWAYS_ENABLED
#define MAY_REPLAY true
#else
#define MAY_REPLAY is_enabled
#endif

inline commit_switch(index, state) {
    assert(state >= stored_state[index]);
    assert(stored_state[index] == NONE || (viewed_states[index] >> stored_state[index]) & 1);
    stored_state[index] = state;
    pending_state[index] = NONE
}

inline replay_switch(index) {
    if
    :: pending_state[index] != NONE && MAY_REPLAY ->
#ifdef REACH_BACKUP_REPLAY
        assert(false);
#endif
        commit_switch(index, pending_state[index])
    :: else
    fi
}

/* A run whose claim is lost blocks at its next fenced step. */
active [3] proctype run_backup() {
    byte state;
    byte index;
#ifdef MUTANT_BACKUP_VIEWS_BEFORE_CLAIM
    d_step { source_state++; state = source_state };
#endif
    d_step { !is_recovered; claim = _pid + 1 };
#ifndef MUTANT_BACKUP_NO_REPLAY
    for (index : 0 .. 1) {
        d_step { HAS_CLAIM; replay_switch(index) }
    };
#endif
    atomic { HAS_CLAIM; pending_state[0] = NONE; pending_state[1] = NONE; is_enabled = false };
#ifndef MUTANT_BACKUP_VIEWS_BEFORE_CLAIM
    d_step { source_state++; state = source_state };
#endif
    for (index : 0 .. 1) {
#ifndef MUTANT_BACKUP_NO_UNDO_VIEW
        viewed_states[index] = viewed_states[index] | 1 << stored_state[index];
#endif
        d_step { HAS_CLAIM; pending_state[index] = state }
    };
    atomic { HAS_CLAIM; is_enabled = true };
    for (index : 0 .. 1) {
        d_step { HAS_CLAIM && pending_state[index] != NONE; commit_switch(index, state) }
    };
    skip
}

#ifdef MUTANT_BACKUP_RECOVERY_WITHOUT_CLAIM
#define MAY_RECOVER true
#else
#define MAY_RECOVER HAS_CLAIM
#endif

active proctype recover_backup() {
#ifndef MUTANT_BACKUP_RECOVERY_WITHOUT_CLAIM
    claim = _pid + 1;
#endif
    d_step { MAY_RECOVER; replay_switch(0) };
    d_step { MAY_RECOVER; replay_switch(1) };
    d_step {
        MAY_RECOVER;
        pending_state[0] = NONE; pending_state[1] = NONE; is_enabled = false;
        claim = NONE; is_recovered = true; has_staged_copy = false
    }
}

#ifdef MUTANT_BACKUP_STAGING_WITHOUT_CLAIM
#define MAY_STAGE true
#else
#define MAY_STAGE (claim != NONE)
#endif

active proctype stage_copy() {
    d_step { MAY_STAGE; has_staged_copy = true }
}

active proctype check_backup() {
    assert(!is_recovered || !has_staged_copy);
    assert(stored_state[0] == stored_state[1] ||
           is_enabled && (pending_state[0] != NONE || pending_state[1] != NONE))
}
