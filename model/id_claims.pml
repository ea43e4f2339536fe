/*
 * Two operations use one id in a split namespace. The leader of the id's shard is replaced. One of
 * release 0.5 grants claims before they are in effect if it has stored a lease; a later one stores none.
 *
 * Properties:
 *   - At most one operation is executed (S48, S109, S110).
 *   - An operation is not executed, earlier or later, if a call has reported its id as aborted or
 *     as reused.
 *   - A submission is reported as aborted only after an abort (S140).
 *
 * Bounds: 3 shards, of which shard 0 is that of the id. One try of each operation, with any homes;
 * a retry of operation 1 or an abort; a wait; two changes of the leader, by takeover or by
 * release; one split or join.
 *
 * Abstractions:
 *   - Only the claims and the lease of shard 0 are appended before they are in effect. Every other
 *     reply waits for its proof (log.pml), so its record is in effect at once.
 *   - A lease either covers the id or does not. Receipts do not expire.
 *   - A reshard is one step (shard_map.pml). It matters only if it moves the id to a new
 *     generation, which has other shards after a split, and one shard after a join.
 */

#define NONE 0
#define ABORTED 3
#define CLAIMED(operation) (operation)
#define EXECUTED(operation) (4 + operation)
#define IS_EXECUTED(value) (value > 4)
#define DIGEST(value) (value % 4)
#define NEEDS_FENCE 8
#define WRONG_SHARD 12
#define IS_JOINED (generation == 1 && is_join)
#define HOME(operation) (IS_JOINED -> 0 : home[operation])

byte home[3]; /* by operation */
byte receipt[3];
bit generation;
bit is_join;
bit is_lease_stored;

/* The memory of the leader of shard 0. */
byte appended_claim;
bit is_lease_appended;
bit is_lease_inherited;
/* The memory of a replaced leader that has not noticed its seal. */
bit can_old_leader_grant;
byte old_leader_receipt;
bit old_leader_generation;

byte executed_operation;
bit is_reported_rejected[3]; /* by operation */

inline prove_log() {
    receipt[0] = (appended_claim != NONE -> appended_claim : receipt[0]);
    appended_claim = NONE;
    is_lease_stored = is_lease_stored | is_lease_appended;
    is_lease_appended = 0
}

inline report_rejection(rejected) {
    is_reported_rejected[rejected] = 1;
    assert(executed_operation != rejected)
}

#ifdef MUTANT_LOST_CLAIM_NOT_FENCED
#define REQUIRES_FENCE(shard, value) 0
#elif defined(MUTANT_HOME_OF_ID_NOT_FENCED)
#define REQUIRES_FENCE(shard, value) (shard == 0 && value < ABORTED && is_lease_inherited)
#else
#define REQUIRES_FENCE(shard, value) (shard == 0 && value != ABORTED && is_lease_inherited)
#endif

/* Logs `value` unless the shard has a receipt, and replies after the proof. */
inline request(shard, value) {
    d_step {
        if
        :: known_generation != generation -> reply = WRONG_SHARD
        :: else ->
            if
            :: shard == 0 -> prove_log(); may_have_lost_claim = is_lease_inherited
            :: else
            fi;
            if
            :: receipt[shard] == NONE && REQUIRES_FENCE(shard, value) && !is_fenced ->
                reply = NEEDS_FENCE
            :: receipt[shard] != NONE -> reply = receipt[shard]
            :: else ->
                reply = value;
                receipt[shard] = reply;
                if
                :: IS_EXECUTED(reply) ->
                    assert(executed_operation == NONE && !is_reported_rejected[DIGEST(reply)]);
                    executed_operation = DIGEST(reply);
#ifdef REACH_EXECUTED_WITH_LOST_CLAIM
                    assert(receipt[0] != NONE || appended_claim != NONE);
#endif
#ifdef REACH_EXECUTED_AFTER_FENCE
                    assert(!is_fenced);
#endif
                :: else
                fi
            fi
        fi
    }
}

#ifdef MUTANT_CLAIM_GRANTED_BEFORE_EFFECT
#define CAN_GRANT_EARLY 1
#else
#define CAN_GRANT_EARLY is_lease_stored
#endif

inline claim() {
    if
    :: request(0, CLAIMED(operation))
    :: d_step {
        known_generation == generation && CAN_GRANT_EARLY && receipt[0] == NONE &&
            (appended_claim == CLAIMED(operation) ||
             appended_claim == NONE && (is_fenced || !REQUIRES_FENCE(0, CLAIMED(operation)))) ->
        appended_claim = CLAIMED(operation);
        reply = CLAIMED(operation)
    }
    :: d_step {
        can_old_leader_grant && known_generation == old_leader_generation &&
            (old_leader_receipt == NONE || old_leader_receipt == CLAIMED(operation)) ->
        old_leader_receipt = CLAIMED(operation);
        reply = CLAIMED(operation)
    }
    fi
}

/* Continues only if the shard has no executed receipt, which the caller would report instead. */
inline abort_in(shard) {
    atomic { request(shard, ABORTED); reply <= ABORTED }
}

inline abort_in_all_shards() {
    abort_in(0);
    if
    :: known_generation == 1 && is_join
    :: else -> abort_in(2); abort_in(1)
    fi;
    d_step { report_rejection(1); report_rejection(2) }
}

inline fence(shard) {
    atomic {
        if
        :: shard != home[operation] && DIGEST(reply) == operation ->
            request(shard, CLAIMED(operation))
        :: else
        fi
    }
}

#ifdef MUTANT_OWN_CLAIM_REPORTED_AS_ABORT
#define IS_REPORTED_AS_ABORTED (reply == ABORTED || reply == CLAIMED(operation))
#else
#define IS_REPORTED_AS_ABORTED (reply == ABORTED)
#endif

proctype submit(byte operation) {
    byte reply;
    bit known_generation;
    bit is_fenced;
    bit may_have_lost_claim;
start:
    if
    :: home[operation] == 0 || known_generation == 1 && is_join -> request(0, EXECUTED(operation))
    :: else -> claim()
    fi;
    if
    :: atomic { reply == NEEDS_FENCE -> reply = CLAIMED(operation) };
        fence(1);
        fence(2);
        if
        :: atomic { DIGEST(reply) == operation -> is_fenced = 1; goto start }
        :: else
        fi
    :: else
    fi;
    if
    :: reply == CLAIMED(operation) ->
execute:
        request(HOME(operation), EXECUTED(operation))
    :: DIGEST(reply) == 3 - operation && home[operation] != 0 ->
        if
#ifndef MUTANT_DENIED_OPERATION_NOT_FENCED
        /* An earlier try may have had a claim that is lost. */
        :: may_have_lost_claim -> request(home[operation], CLAIMED(3 - operation))
#endif
        :: else ->
            reply = (receipt[home[operation]] == EXECUTED(operation) -> EXECUTED(operation) : reply)
        fi
    :: else
    fi;
    if
    :: atomic {
        reply == WRONG_SHARD ->
        known_generation = 1;
        is_fenced = 0;
#ifdef MUTANT_CLAIM_KEPT_IN_NEW_GENERATION
        if :: old_leader_receipt == CLAIMED(operation) -> goto execute :: else fi;
#endif
        goto start
    }
    :: IS_REPORTED_AS_ABORTED ->
#ifndef SCENARIO_ABORT
        assert(false);
#endif
        abort_in_all_shards()
    :: d_step { reply == CLAIMED(operation) -> report_rejection(operation) }
    :: d_step { DIGEST(reply) == 3 - operation -> report_rejection(operation) }
    :: else
    fi
}

proctype abort_operation() {
    byte reply;
    bit known_generation;
    bit is_fenced;
    bit may_have_lost_claim;
    known_generation = generation;
    abort_in_all_shards()
}

#define IS_REFUSED_IN(shard) (receipt[shard] != NONE && !IS_EXECUTED(receipt[shard]))

/* Receipts in effect never change, so the order of the lookups does not matter. */
proctype wait_for_operation() {
    d_step {
        IS_REFUSED_IN(0) && (IS_JOINED || IS_REFUSED_IN(1) && IS_REFUSED_IN(2)) ->
        report_rejection(1);
        report_rejection(2)
    }
}

proctype lead_shard() {
    byte term;
    do
    :: d_step { !IS_JOINED && !is_lease_stored -> is_lease_appended = 1 }
    :: d_step { prove_log() }
    :: d_step {
        term < 2 -> /* A takeover discards the records that are not in effect. */
        term++;
        if
        :: CAN_GRANT_EARLY && !is_lease_inherited ->
            can_old_leader_grant = 1;
            old_leader_receipt = (appended_claim != NONE -> appended_claim : receipt[0]);
            old_leader_generation = generation
        :: else
        fi;
        appended_claim = NONE;
        is_lease_appended = 0;
        is_lease_inherited = is_lease_stored
    }
    :: d_step {
        term < 2 -> /* A release follows all claims of its term in the log. */
        term++;
        prove_log();
        is_lease_stored = is_lease_inherited
    }
    :: atomic {
        /* S45: a new generation starts above every id that has a receipt. */
        generation == 0 && appended_claim + receipt[0] + receipt[1] + receipt[2] == NONE ->
        generation = 1;
        is_lease_appended = 0;
        is_lease_stored = 0;
        is_lease_inherited = 0;
        if :: is_join = 1 :: skip fi
    }
    od
}

init {
    byte shard;
    atomic {
        select(shard : 0 .. 1);
        home[1] = shard;
        select(shard : 0 .. 2);
        home[2] = shard;
        run lead_shard();
        run submit(1);
        run submit(2);
#ifdef SCENARIO_ABORT
        run abort_operation();
#else
        run submit(1);
#endif
        run wait_for_operation()
    }
}
