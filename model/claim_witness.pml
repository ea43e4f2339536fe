/*
 * Two operations use one id, which is within the claim lease of its shard. The leader of that shard
 * is restored from a memory snapshot, and then may release the shard.
 *
 * Property: at most one operation is executed (S139).
 *
 * Bounds: one snapshot, one restore, one restart of the witness and one release. The operations
 * have different homes, and that of the first may be the shard of the id.
 *
 * Abstractions:
 *   - A fence is one step (id_claims.pml).
 *   - The requests that are in a snapshot time out after the restore, and leave their reservations.
 *   - A process that has forgotten one of its segments proves no record (restored_writer.pml).
 */

#define NONE 0

typedef Memory {
    byte claim;
    byte reservation;
    byte round_count;
    bit is_lease_inherited;
    bit is_closed;
    bit has_written
}

Memory leader;
Memory snapshot;
byte run_number;
byte witnessed_count = 1;
bit has_segment;
bit is_stopped[3]; /* by operation */
byte executed_operation;
bit is_executed_elsewhere; /* In another shard than that of the id. */

inline copy(from, to) {
    to.claim = from.claim;
    to.reservation = from.reservation;
    to.round_count = from.round_count;
    to.is_lease_inherited = from.is_lease_inherited;
    to.is_closed = from.is_closed;
    to.has_written = from.has_written
}

inline run_round() {
    if
    :: witnessed_count == leader.round_count -> witnessed_count++; leader.round_count++
#ifdef MUTANT_CLAIM_GRANTED_WITHOUT_WITNESS
    :: skip
#endif
    :: leader.is_lease_inherited = 1 /* Another count, or no reply. */
    fi
}

#define CAN_PROVE (leader.has_written == has_segment)

inline prove_log() {
    has_segment = 1;
    leader.has_written = 1
}

#ifdef MUTANT_EARLY_GRANT_AFTER_FAILED_ROUND
#define CAN_GRANT_EARLY 1
#else
#define CAN_GRANT_EARLY (!leader.is_lease_inherited)
#endif

inline execute() {
    assert(executed_operation == NONE);
#ifdef REACH_EXECUTED_AFTER_RESTORE
    assert(own_run == 0);
#endif
    executed_operation = operation
}

proctype submit(byte operation; bit is_home_of_id) {
    byte own_run;
    atomic {
        own_run = run_number;
#ifndef MUTANT_ROUND_WITHOUT_RESERVATION
        leader.reservation =
            (leader.reservation == NONE && !leader.is_closed -> operation : leader.reservation)
#endif
    }
    atomic {
        own_run == run_number ->
        run_round();
        if
        :: leader.reservation == 3 - operation -> leader.is_lease_inherited = 1
        :: else
        fi
    }
    atomic {
        own_run == run_number && leader.claim == NONE ->
        if
        :: leader.is_lease_inherited -> !is_executed_elsewhere; is_stopped[3 - operation] = 1
        :: else
        fi;
        leader.claim = operation;
        leader.reservation = NONE;
        if
        :: !is_home_of_id && !leader.is_closed && CAN_GRANT_EARLY -> goto granted
        :: else
        fi
    }
    atomic {
        own_run == run_number && CAN_PROVE ->
        prove_log();
        if
        :: is_home_of_id -> execute(); goto done
        :: else
        fi
    }
granted:
    atomic { !is_stopped[operation] -> execute(); is_executed_elsewhere = 1 }
done:
    skip
}

proctype release_shard() {
    byte own_run;
    atomic { own_run = run_number; leader.is_closed = 1 }
#ifndef MUTANT_LEASE_RELEASED_WITHOUT_WITNESS
    atomic { own_run == run_number -> run_round() }
#endif
    /* The successor has a chain of its own, and is not restored. */
    atomic {
        own_run == run_number && CAN_PROVE ->
        prove_log();
        run_number = 2;
        leader.is_lease_inherited = leader.is_lease_inherited | (leader.reservation != NONE);
        leader.reservation = NONE;
        leader.round_count = witnessed_count
    }
}

init {
    atomic {
        leader.round_count = 1; /* A lease follows the first round of its chain. */
        if
        :: run submit(1, 0)
        :: run submit(1, 1)
        fi;
        run submit(2, 0);
        run release_shard()
    }
    d_step { copy(leader, snapshot) }
    if
    :: witnessed_count = 0 /* The witness restarts. */
    :: skip
    fi;
    d_step { run_number == 0 -> copy(snapshot, leader); run_number = 1 }
}
