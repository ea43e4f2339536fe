/*
 * The exchange of two namespaces, of which a rename is a case (docs/tables.md).
 *
 * Abstractions:
 *   - Each namespace has one shard, and a step is one record. No lock or intent is lost:
 *     shard_commit.pml checks takeovers, and catalog_split.pml the ranges of hashes.
 *   - A set of parts is a bit set.
 */

#ifdef SCENARIO_PARTS
/*
 * Each committed part is in exactly one namespace, and each removed one in none (S152).
 *
 * Bounds: 4 parts; 2 exchanges; any number of flushes of namespace 0.
 */
byte resident[2], stored[2], live_parts;
byte transfer_index[2];
bool is_locked[2];

#define PARTS(n) (resident[n] | stored[n])

active [2] proctype write_parts() {
    d_step { !is_locked[_pid] -> resident[_pid] = resident[_pid] | (1 << _pid); live_parts = live_parts | (1 << _pid) }
    d_step { !is_locked[_pid] -> resident[_pid] = resident[_pid] | (4 << _pid); live_parts = live_parts | (4 << _pid) }
    d_step {
        !is_locked[_pid] && (PARTS(_pid) & 1) ->
        resident[_pid] = resident[_pid] & ~1; stored[_pid] = stored[_pid] & ~1; live_parts = live_parts & ~1
    }
}

#ifdef MUTANT_FLUSH_IGNORES_TRANSFER_LOCK
#define MAY_EDIT_RUNS true
#else
#define MAY_EDIT_RUNS !is_locked[0]
#endif
#ifdef MUTANT_COMPACTION_OUTLASTS_TRANSFER
#define HAS_SAME_RUNS true
#else
#define HAS_SAME_RUNS (read_index == transfer_index[0])
#endif

/* A flush or a compaction writes what it has captured. A removal since then leaves a shadow. */
active proctype edit_runs() {
    byte captured, read_index;
    do
    :: d_step { MAY_EDIT_RUNS -> captured = PARTS(0); read_index = transfer_index[0] }
       d_step {
           MAY_EDIT_RUNS;
           if
           :: HAS_SAME_RUNS -> stored[0] = stored[0] | (captured & live_parts); resident[0] = resident[0] & ~captured
           :: else
           fi
       }
    od
}

byte staged[2], inherited[2];

/* It removes the resident parts that it finds, and replaces the runs. */
inline resolve_intent(n) {
    d_step {
        assert(resident[n] == staged[1 - n] && stored[n] == inherited[1 - n]); /* The references. */
        resident[n] = staged[n]; stored[n] = inherited[n]; transfer_index[n]++; is_locked[n] = false
    }
}

active proctype exchange_namespaces() {
    byte count, n;
    for (count : 1 .. 2) {
        for (n : 0 .. 1) {
            d_step { is_locked[n] = true; staged[1 - n] = resident[n]; inherited[1 - n] = stored[n] }
        }
        if
        :: resolve_intent(0); resolve_intent(1)
        :: resolve_intent(1); resolve_intent(0)
        :: is_locked[0] = false; is_locked[1] = false /* An abort. */
        fi
    }
#ifdef REACH_STORED_PART_RETURNS
    assert(!(transfer_index[0] == 2 && (stored[1] & 2) && !(live_parts & 1)))
#endif
}

active proctype list_parts() {
    d_step {
        !is_locked[0] && !is_locked[1] ->
        assert((PARTS(0) | PARTS(1)) == live_parts && (PARTS(0) & PARTS(1)) == 0)
    }
}
#endif

#ifdef SCENARIO_VERSIONS
/*
 * The parts of an exchange get indexes above all that their namespace has issued (S153).
 *
 * Bounds: 4 exchanges; 3 inserts.
 */
byte last_index[2], base_index[2], least_index[2]; /* The last is 0 without a part. */

active [3] proctype insert_part() {
    bit n;
    select (n : 0 .. 1);
    d_step { last_index[n]++; least_index[n] = (least_index[n] == 0 -> last_index[n] : least_index[n]) }
}

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef MUTANT_VERSIONS_BASE_IS_OVERSTATED
#define IS_EMPTY(n) true
#else
#define IS_EMPTY(n) (least_index[n] == 0)
#endif
#ifdef MUTANT_VERSIONS_ARE_NOT_SHIFTED
#define OFFSET(source, target) 0
#else
#define OFFSET(source, target) (last_index[target] > base_index[source] -> last_index[target] - base_index[source] : 0)
#endif

active [4] proctype exchange_versions() {
    byte n, next_last[2], next_base[2], next_least[2];
    d_step {
        for (n : 0 .. 1) {
            next_last[n] = MAX(last_index[n], last_index[1 - n] + OFFSET(1 - n, n));
            next_least[n] = (least_index[1 - n] == 0 -> 0 : least_index[1 - n] + OFFSET(1 - n, n));
            next_base[n] = (IS_EMPTY(1 - n) -> next_last[n] : base_index[1 - n] + OFFSET(1 - n, n));
            assert(next_least[n] == 0 || next_least[n] > last_index[n])
        }
        for (n : 0 .. 1) {
            last_index[n] = next_last[n] + 1; base_index[n] = next_base[n]; least_index[n] = next_least[n];
            next_last[n] = 0; next_base[n] = 0; next_least[n] = 0
        }
    }
}
#endif

#ifdef SCENARIO_VIEW
/*
 * A stored part of the source's view has a reference in the target while that view lasts (S154).
 *
 * Bounds: 1 part, 1 view, 1 rename.
 */
bool is_source_resolved, is_target_resolved, has_view, has_inherited_view;
bool is_bound_in_target, is_retained_in_target;

active proctype resolve_source() { is_source_resolved = true }

active proctype run_target() {
    d_step { is_target_resolved = true; is_bound_in_target = true; has_inherited_view = true }
    d_step { is_bound_in_target = false; is_retained_in_target = has_inherited_view }
}

active proctype release_inherited_view() {
    has_inherited_view;
#ifdef MUTANT_VIEW_OF_SOURCE_IS_IGNORED
    is_source_resolved;
#else
    is_source_resolved && !has_view;
#endif
    d_step { has_inherited_view = false; is_retained_in_target = false }
}

active proctype read_view() {
    d_step { !is_source_resolved -> has_view = true }
    d_step { is_target_resolved -> assert(is_bound_in_target || is_retained_in_target) }
    has_view = false
}
#endif

#ifdef SCENARIO_TRACE
/*
 * A check that succeeds has counted a stored part exactly once (S155).
 *
 * Bounds: 1 rename of namespace 0 to 1, which may abort. A record before the cut is in no log that
 * the check reads.
 */
mtype = { NONE, PREPARED, RESOLVED, ABORTED }
mtype state[2] = NONE;
bool has_decision, has_cut, is_resolution_after_cut[2];
bool is_included, is_excluded, has_traced_no_intent[2], is_undecided[2], has_traced_resolution[2];
byte part_count, traced_count;

active proctype rename_namespace() {
    bit first;
    select (first : 0 .. 1);
    state[first] = PREPARED;
    state[1 - first] = PREPARED;
    select (first : 0 .. 1);
    if
    :: has_decision = true;
       d_step { state[first] = RESOLVED; is_resolution_after_cut[first] = has_cut }
       d_step { state[1 - first] = RESOLVED; is_resolution_after_cut[1 - first] = has_cut }
       has_decision = false
    :: state[first] = ABORTED; state[1 - first] = ABORTED
    fi
}

proctype trace_namespace(bit n) {
    mtype loaded;
    bool is_decided, is_applied;
    loaded = state[n];
    if
    :: loaded == PREPARED ->
#ifndef MUTANT_TRACE_IGNORES_DECISION
       is_decided = has_decision;
#endif
       loaded = state[n]
    :: else
    fi;
    d_step {
        is_applied = loaded == RESOLVED || (loaded == PREPARED && is_decided);
        part_count = part_count + (is_applied == n);
        is_included = is_included || (loaded == PREPARED && is_decided);
        is_undecided[n] = loaded == PREPARED && !is_decided;
        has_traced_no_intent[n] = loaded == NONE;
        has_traced_resolution[n] = loaded == RESOLVED;
        traced_count++
    }
}

active proctype check_pool() {
    byte n;
    atomic { has_cut = true; run trace_namespace(0); run trace_namespace(1) }
    traced_count == 2;
    for (n : 0 .. 1) { /* The log of that namespace, from the cut on. */
        d_step {
            is_included = is_included || (has_traced_resolution[n] && is_resolution_after_cut[n]);
            is_excluded = is_excluded || (has_traced_no_intent[n] && state[n] != NONE) ||
                (is_undecided[n] && (has_decision || state[n] != PREPARED))
        }
    }
#ifdef MUTANT_TRACE_IGNORES_TRANSFERS
    is_excluded = false;
#endif
    assert((is_included && is_excluded) || part_count == 1)
}
#endif
