/*
 * The times of docs/views.md and docs/tables.md. Each scenario states its properties and bounds.
 *
 * Abstractions:
 *   - A record takes effect at once, and a transaction across shards is one step under its locks.
 *   - A cut is one step: shard_cut.pml checks its search.
 *   - The store's clock has no rounding, and a commit time that is ahead does not advance.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef SCENARIO_LABEL
/*
 * The commit time of a name never decreases, whatever the clocks show (S260).
 *
 * Bounds: 2 names, 2 shards, 5 transactions. A move stands for a split, a join or an exchange.
 */
byte shard_time[2], name_time[2];
bit owner[2];

inline read_clock(value) {
    if
    :: value = 1
    :: value = 2
    :: value = 3
    fi
}

inline change_name(name, value) {
    assert(value >= name_time[name]);
    name_time[name] = value;
    shard_time[owner[name]] = MAX(shard_time[owner[name]], value)
}

active proctype run_transactions() {
    byte count, time;
    bit name;
    do
    :: count < 5 ->
        count++;
        read_clock(time);
        if
        :: name = 0
        :: name = 1
        fi;
#ifndef MUTANT_LABEL_IS_CLOCK
        time = MAX(time, shard_time[owner[name]]);
#endif
        if
        :: change_name(name, time)
        :: /* A rename. */
#ifndef MUTANT_LABEL_OF_HOME_ONLY
            time = MAX(time, shard_time[owner[1 - name]]);
#endif
            change_name(0, time);
            change_name(1, time)
        :: /* A move. */
            owner[name] = 1 - owner[name];
#ifndef MUTANT_LABEL_STAYS_IN_SOURCE
            shard_time[owner[name]] = MAX(shard_time[owner[name]], time)
#endif
        fi
    :: else -> break
    od
}
#endif

#ifdef SCENARIO_STATE
/*
 * A client changes two shards in any order, so the states that existed are the prefixes of its
 * changes. A time selects one that had begun by then (S261), and an operation selects one that
 * lacks it (S262).
 *
 * Bounds: 3 changes, one per tick, and a cut after any of them. Each leader has one right clock.
 */
#define CHANGE_COUNT 3

byte change_count, cut_count;
byte shard_bound[2], shard_label[2];
byte change_label[CHANGE_COUNT + 1], change_bound[CHANGE_COUNT + 1];
byte cut_size[CHANGE_COUNT], cut_bound[CHANGE_COUNT], cut_label[CHANGE_COUNT];

active proctype run_client() {
    byte wrong_time, corrected_time, index, query;
    bit shard;
    do
    :: change_count < CHANGE_COUNT ->
        change_count++; /* This is the true time too. */
        if
        :: shard = 0
        :: shard = 1
        fi;
        if
        :: wrong_time = 0
        :: wrong_time = CHANGE_COUNT + 1
        :: wrong_time = change_count
        fi;
        if
        :: corrected_time = wrong_time
        :: corrected_time = change_count
        fi;
#ifdef MUTANT_STATE_BOUND_OF_ONE_CLOCK
        shard_bound[shard] = corrected_time;
#else
        shard_bound[shard] = MAX(wrong_time, change_count);
#endif
        shard_label[shard] = MAX(shard_label[shard], corrected_time);
        change_label[change_count] = shard_label[shard];
        change_bound[change_count] = shard_bound[shard];
        if
        :: cut_size[cut_count] = change_count;
            cut_bound[cut_count] = MAX(shard_bound[0], shard_bound[1]);
            cut_label[cut_count] = MAX(shard_label[0], shard_label[1]);
            cut_count++
        :: skip
        fi
    :: else -> break
    od;
    select(query: 1 .. CHANGE_COUNT);
#ifdef MUTANT_STATE_FILTERS_BY_TIME
    assert(change_bound[2] > query || change_bound[1] <= query);
#endif
    for (index: 0 .. CHANGE_COUNT - 1) {
        if
        :: index < cut_count && cut_bound[index] <= query -> assert(cut_size[index] <= query)
        :: else
        fi;
        if
#ifdef MUTANT_STATE_HAS_EQUAL_LABEL
        :: index < cut_count && cut_label[index] <= change_label[query] ->
#else
        :: index < cut_count && cut_label[index] < change_label[query] ->
#endif
#ifdef REACH_STATE_BEFORE_OPERATION
            assert(false);
#endif
            assert(cut_size[index] < query)
        :: else
        fi
    }
}
#endif

#ifdef SCENARIO_TTL
/*
 * No part is removed before its TTL has passed since its binding (S143), although pauses stop all
 * clocks of its leader, and any leader may be replaced.
 *
 * Bounds: 1 part, 6 ticks, any number of pauses and takeovers. The store's clock is right.
 */
#define TTL 2
#define MAX_TIME 6
#define NONE 255

byte time;
byte leader_time; /* The upper bound that the leader computes. A pause stops it. */
byte binding_time, start_time, timer = NONE;
bool is_bound, is_pending, has_new_reply;

active proctype run_leaders() {
    do
    :: d_step { time < MAX_TIME -> time++ } /* During a pause. */
    :: d_step {
        time < MAX_TIME -> time++; leader_time++;
        timer = (timer != NONE && timer > 0 -> timer - 1 : timer)
    }
    :: d_step { leader_time = time; has_new_reply = is_bound }
    :: d_step {
        !is_bound -> is_bound = true; binding_time = time; start_time = leader_time; timer = TTL;
#ifndef MUTANT_TTL_STARTS_AT_BINDING
        is_pending = true
#endif
    }
    :: d_step {
#ifdef MUTANT_TTL_STARTS_WITHOUT_REPLY
        is_pending ->
#else
        is_pending && has_new_reply ->
#endif
        is_pending = false; start_time = leader_time
    }
    :: d_step { /* A takeover. */
        leader_time = time; has_new_reply = false; timer = (is_pending -> TTL : NONE)
    }
    :: d_step { /* The successor has read the segment, which is not older than the binding. */
        is_pending -> leader_time = time; has_new_reply = false;
        timer = (time < binding_time + TTL -> binding_time + TTL - time : 0)
    }
    :: is_bound && (timer == 0 || (!is_pending && leader_time >= start_time + TTL)) ->
#ifdef REACH_TTL_ENDS_WITHOUT_TIMER
        assert(timer != NONE);
#endif
        assert(time >= binding_time + TTL);
        break
    od
}
#endif
