/*
 * Calls restore ranges of names into one target, one name in each transaction. Each may stop or
 * pause at any step, so a later call is a repetition of an interrupted or a finished one.
 *
 * SCENARIO_UNDO: three calls restore one state with `keep_existing`, and the last may restart. A
 * writer merges restored parts, and drops the target or a prefix of it.
 *   S90:  a name is bound once, and once more after a restart.
 *   S101: no call binds a name that was dropped since it began. After a successful call, each of
 *         its names is present, merged, or dropped since it began.
 *
 * SCENARIO_STATES: two calls restore different states with common parts, without `keep_existing`.
 *   S102: the target never has the own parts of both states.
 *
 * Bounds: 3 calls, 2 names in each state, 1 merge, 1 drop.
 *
 * Abstractions: a transaction is one step (shard_commit.pml), and the target has one shard.
 */

#ifdef SCENARIO_STATES
#define CALL_COUNT 2
#define NAME (position == 0 -> 0 : 1 + _pid) /* name 0 is in both states */
#else
#define CALL_COUNT 3
#define NAME position
#endif
#define NO_RUN 3

/* The target. */
bit is_bound[3];
bit was_merged[3];
bit was_dropped[3]; /* the drop history; the position of the drop is 1 */
bit drop_position;
byte bind_count[3];

/* The record. The run of a call has processed the names from `first` to before `end`. */
byte guard_version; /* the number of registered runs */
bit is_registered[3];
byte sequence[3];
byte first[3];
byte end[3];
bit restarts[3];
bit start_position[3];

#define IS_DROPPED_SINCE(run) (was_dropped[NAME] && fence > start_position[run])

/* Sets `earlier` to the latest other run that decides the name, unless that run forgets it. */
inline find_history() {
    earlier = NO_RUN;
    for (other : 0 .. CALL_COUNT - 1) {
        if
        :: other != _pid && sequence[other] > 0 && first[other] <= position &&
           (position < end[other] || restarts[other]) &&
           !(restarts[_pid] && (sequence[_pid] == 0 || sequence[other] < sequence[_pid])) &&
#ifdef MUTANT_UNDO_IGNORES_OTHER_PREFIXES
           first[other] == first[_pid] &&
#endif
           (earlier == NO_RUN || sequence[other] > sequence[earlier % 3]) -> earlier = other
        :: else
        fi
    }
    if
    :: earlier != NO_RUN ->
        has_failed = restarts[earlier] && sequence[_pid] > 0 && sequence[earlier] > sequence[_pid];
        earlier = (position < end[earlier] -> earlier : NO_RUN)
    :: else
    fi;
    other = 0
}

/* The `end` of a run stands for its version. NO_RUN marks a run that is not required. */
inline read_versions() {
    read_version = guard_version;
    for (other : 0 .. CALL_COUNT - 1) {
        next_sequence = (sequence[_pid] == 0 && sequence[other] >= next_sequence ->
                         sequence[other] + 1 : next_sequence);
        read_end[other] = (is_registered[other] && other != _pid &&
                           (first[other] <= position || restarts[other] || restarts[_pid]) ->
                           end[other] : NO_RUN)
    }
    other = 0
}

#define HAS_CHANGED(run) (read_end[run] != NO_RUN && read_end[run] != end[run])

inline commit_transaction() {
    if
    :: binds && !is_bound[NAME] ->
        assert(!was_dropped[NAME] || start_position[_pid]);
        is_bound[NAME] = 1; was_merged[NAME] = 0; bind_count[NAME]++;
        assert(bind_count[NAME] <= 1 + restarts[2]);
        assert(!(is_bound[1] && is_bound[2]))
    :: else
    fi;
    sequence[_pid] = (sequence[_pid] == 0 -> next_sequence : sequence[_pid]);
    position++;
    end[_pid] = position
}

active [CALL_COUNT] proctype restore() {
    byte position, read_version, read_end[3], next_sequence, earlier, other;
    bit fence, binds, has_failed;
    atomic {
#ifndef SCENARIO_STATES
        if :: _pid != 1 -> first[_pid] = 0 :: _pid != 0 -> first[_pid] = 1 fi;
        if :: restarts[_pid] = (_pid == 2) :: skip fi;
#endif
        position = first[_pid]; fence = drop_position; start_position[_pid] = fence;
        is_registered[_pid] = 1; guard_version++
    }
    do
    :: position == 2 -> break
    :: else ->
        d_step {
            read_versions();
#ifdef SCENARIO_STATES
            earlier = NO_RUN
#else
            find_history()
#endif
        }
        d_step { /* the listing of the target */
#ifdef SCENARIO_STATES
#ifdef MUTANT_STATES_TARGET_CHECKED_ONCE
            has_failed = position == 0 && is_bound[2 - _pid];
#else
            has_failed = is_bound[2 - _pid];
#endif
#endif
#ifdef MUTANT_UNDO_IGNORES_EARLIER_DROPS
            other = _pid;
#else
            other = (earlier == NO_RUN -> _pid : earlier);
#endif
            has_failed = has_failed || (!is_bound[NAME] && IS_DROPPED_SINCE(other));
            binds = !is_bound[NAME] && earlier == NO_RUN;
            earlier = 0; other = 0
        }
        !has_failed;
        d_step {
            if
#ifndef MUTANT_UNDO_WITHOUT_DROP_FENCE
            :: binds && was_dropped[NAME] && !fence -> fence = 1
#endif
#ifndef MUTANT_UNDO_IGNORES_GUARD
            :: read_version != guard_version
#endif
#ifndef MUTANT_UNDO_IGNORES_CONCURRENT_RUNS
            :: HAS_CHANGED(0) || HAS_CHANGED(1) || HAS_CHANGED(2)
#endif
            :: else -> commit_transaction()
            fi;
            read_version = 0; next_sequence = 0; binds = 0;
            read_end[0] = 0; read_end[1] = 0; read_end[2] = 0
        }
    od;
    skip;
#ifndef SCENARIO_STATES
    d_step {
        for (position : first[_pid] .. 1) {
            assert(is_bound[position] || was_merged[position] ||
                   (was_dropped[position] && !start_position[_pid]))
        }
#ifdef REACH_UNDO_OF_ALL_AFTER_MERGE_IN_PREFIX
        assert(!(_pid == 0 && first[0] == 0 && first[1] == 1 && sequence[1] == 1 && was_merged[1]));
#endif
        skip
    }
#endif
}

#ifndef SCENARIO_STATES
active proctype merge_part() {
    if
    :: d_step { is_bound[0] -> is_bound[0] = 0; was_merged[0] = 1 }
    :: d_step { is_bound[1] -> is_bound[1] = 0; was_merged[1] = 1 }
    fi
}

active proctype drop_parts() {
    atomic {
        drop_position = 1; is_bound[0] = 0; was_dropped[0] = 1;
        if :: is_bound[1] = 0; was_dropped[1] = 1 :: skip fi
    }
}
#endif
