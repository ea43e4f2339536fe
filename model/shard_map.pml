/*
 * A namespace is split and joined while copies of one operation, and an abort, look for its home.
 *
 * Properties:
 *   - At most one shard serves a name at a time (S44).
 *   - The operation is executed at most once, and never if its abort succeeds (S45).
 *
 * Bounds: a split into 2 children and a join; 2 copies of the operation, with one of 3 timestamps.
 *
 * Abstractions:
 *   - A reshard is a transaction of shard_commit.pml, so locks become intents and are not lost.
 *   - Callers may have any map. Shard 0 is the root, and the operation's name belongs to child 1 in
 *     generation 1. Receipts do not expire: the horizon counts as the newest receipt.
 */

#define EXECUTED 1
#define ABORTED 2
#define SHARD_OF_NAME(generation) (generation == 1 -> 1 : 0)
#define GENERATION_OF_ID(shard) \
    (known[shard] >= 2 && id_time >= min_id_time[2] -> 2 : \
     (known[shard] >= 1 && id_time >= min_id_time[1] -> 1 : 0))
#define SERVES_NAME(shard) (!is_locked[shard] && SHARD_OF_NAME(known[shard]) == shard)

#ifdef MUTANT_RECEIPT_DURING_RESHARD
#define ACCEPTS_RECEIPT(shard) 1
#else
#define ACCEPTS_RECEIPT(shard) !is_locked[shard]
#endif

byte id_time;
byte min_id_time[3]; /* by generation */
byte known[3];       /* the generation of each shard's map */
bit is_locked[3];
byte receipt[3];
byte execution_count;
bit is_reported_aborted;

proctype execute_copy() {
    byte shard;
    select(shard : 0 .. 2);
    atomic {
        ACCEPTS_RECEIPT(shard) && SHARD_OF_NAME(GENERATION_OF_ID(shard)) == shard &&
            receipt[shard] == 0 ->
        receipt[shard] = EXECUTED;
        execution_count++;
        assert(execution_count == 1 && !is_reported_aborted);
#ifdef REACH_EXECUTED_IN_RETIRED_CHILD
        assert(shard == 0 || known[shard] < 2)
#endif
    }
}

inline abort_in(shard) {
    atomic {
        ACCEPTS_RECEIPT(shard) && GENERATION_OF_ID(shard) == generation ->
        receipt[shard] = (receipt[shard] == 0 -> ABORTED : receipt[shard]);
        receipt[shard] == ABORTED
    }
}

proctype abort_operation() {
    byte generation;
    select(generation : 0 .. 2);
    if
    :: generation == 1 ->
        abort_in(2);
#ifndef MUTANT_ONE_REFUSAL_ABORTS
        abort_in(1)
#endif
    :: else -> abort_in(0)
    fi;
    atomic { is_reported_aborted = 1; assert(execution_count == 0) }
}

inline lock(shard) {
    d_step {
        is_locked[shard] = 1;
#ifndef MUTANT_GENERATION_INCLUDES_RECEIPTS
        min_time = (receipt[shard] != 0 && id_time >= min_time -> id_time + 1 : min_time)
#endif
    }
}

inline resolve(shard) {
    d_step {
        known[shard] = generation;
        is_locked[shard] = 0;
        assert(SERVES_NAME(0) + SERVES_NAME(1) <= 1)
    }
}

proctype reshard() {
    byte generation;
    byte min_time;
    for (generation : 1 .. 2) {
        /* Receipts of other operations may raise it. */
        if :: skip :: min_time++ fi;
#ifdef MUTANT_OLD_OWNER_NOT_LOCKED
        if :: generation == 1 :: else -> lock(0) fi;
#else
        lock(0);
#endif
        lock(1);
        lock(2);
        min_id_time[generation] = min_time;
        if
        :: resolve(0); resolve(1); resolve(2)
        :: resolve(1); resolve(2); resolve(0)
        :: resolve(2); resolve(0); resolve(1)
        fi
    }
}

init {
    select(id_time : 0 .. 2);
    atomic { run reshard(); run execute_copy(); run execute_copy(); run abort_operation() }
}
