/*
 * Two operations use one id. Each mutates the namespace T, which is split or joined once. Its home
 * is T, or a namespace of its own, for which it needs a claim in T. Their first names may be equal.
 *
 * Properties:
 *   - An operation is executed at most once, and two with an equal first name never both (S220).
 *   - An operation is not executed, earlier or later, if its own call, or a wait or an abort with
 *     its first name, has reported it as aborted or as reused (S48, S109, S220).
 *   - No operation is executed if an abort without a first name has reported `aborted`, or if one
 *     with any first name has done so without following a claim (S45).
 *   - A wait or an abort with a first name reports only a commit with that name (S220).
 *   - A submission is reported as aborted only after an abort (S140).
 *
 * Bounds: one try of each operation and a retry of the first; one wait or one abort in T, with any
 * of three first names or none; one takeover. An earlier release may have stored a claim of
 * operation 1 in any shard of its home T.
 *
 * Abstractions:
 *   - Every reply waits for its proof (log.pml), so its record is in effect at once.
 *   - A reshard is one step (shard_map.pml). It matters only if it moves the id to a new
 *     generation. Receipts do not expire.
 *   - A shard's receipt never changes, so the shards are asked in one fixed order.
 */

#define NONE 0
#define CLAIMED(operation) (operation)
#define ABORTED 3
#define EXECUTED(operation) (4 + operation)
#define WRONG_SHARD 8
#define IS_EXECUTED(value) (value == 5 || value == 6)
#define DIGEST(value) (value % 4)
/* A claim in the home has no home to follow, and counts like an abort. */
#define IS_CLAIM(value) ((value == 1 || value == 2) && has_own_home[DIGEST(value)])
#define IS_USE(value) (IS_EXECUTED(value) || IS_CLAIM(value))

/* Shard 0 is the root of T. Shards 3 and 4 are the operations' own homes. */
#define OWN_HOME(operation) (2 + operation)
#define SHARD(name, generation) (generation == is_join -> 0 : 1 + name / 2)
#define NO_NAME 3

byte first_name[3]; /* by operation */
bit has_own_home[3];
bit is_executed[3];
bit is_rejected[3];
byte receipt[5];
byte unproven_claim_shard = 255;
bit generation;
bit is_join;
bit has_abort;

inline report_rejection(rejected) {
    is_rejected[rejected] = 1;
    assert(!is_executed[rejected])
}

/* Logs `value` unless the shard has a receipt. NONE is a lookup. */
inline request(shard, value) {
    d_step {
        if
        :: shard < 3 && known_generation != generation -> reply = WRONG_SHARD
        :: else ->
            unproven_claim_shard = (unproven_claim_shard == shard -> 255 : unproven_claim_shard);
            if
            :: receipt[shard] == NONE && IS_EXECUTED(value) ->
                assert(!is_executed[DIGEST(value)] && !is_rejected[DIGEST(value)]);
                is_executed[DIGEST(value)] = 1;
                assert(!(is_executed[1] && is_executed[2] && first_name[1] == first_name[2]));
#ifdef REACH_TWO_OPERATIONS_EXECUTED
                assert(!(is_executed[1] && is_executed[2]));
#endif
            :: else
            fi;
#ifdef MUTANT_CLAIM_GRANTED_BEFORE_EFFECT
            unproven_claim_shard =
                (receipt[shard] == NONE && IS_CLAIM(value) -> shard : unproven_claim_shard);
#endif
            receipt[shard] = (receipt[shard] == NONE -> value : receipt[shard]);
            reply = receipt[shard]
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
start:
    if
    :: has_own_home[operation] ->
#ifdef MUTANT_CLAIM_NOT_SENT
        reply = CLAIMED(operation);
#else
        request(SHARD(first_name[operation], known_generation), CLAIMED(operation));
#endif
        if
        :: reply == CLAIMED(operation) -> request(OWN_HOME(operation), EXECUTED(operation))
        :: else
        fi
    :: else -> request(SHARD(first_name[operation], known_generation), EXECUTED(operation))
    fi;
    if
    :: atomic { reply == WRONG_SHARD -> known_generation = 1; goto start }
    :: reply == EXECUTED(operation)
    :: else -> d_step { assert(has_abort || !IS_REPORTED_AS_ABORTED); report_rejection(operation) }
    fi
}

#ifdef MUTANT_FIRST_NAME_IGNORED
#define MATCHES(value) 1
#else
#define MATCHES(value) (name == NO_NAME || first_name[DIGEST(value)] == name)
#endif

inline reject_operations(is_named) {
    if
    :: !is_named || first_name[1] == name -> report_rejection(1)
    :: else
    fi;
    if
    :: !is_named || first_name[2] == name -> report_rejection(2)
    :: else
    fi
}

inline report_commit(value) {
    assert(is_executed[DIGEST(value)] && (name == NO_NAME || first_name[DIGEST(value)] == name))
}

#define HAS_ALL_RECEIPTS (first != NONE && second != NONE)
#define HOME_REPLY (name == 2 -> second : first)
#ifdef MUTANT_OTHER_SHARD_REJECTS_OPERATION
#define IS_REUSED (IS_USE(first) || IS_USE(second))
#else
#define IS_REUSED (IS_USE(HOME_REPLY) || HAS_ALL_RECEIPTS && (IS_USE(first) || IS_USE(second)))
#endif

/* A wait if `written` is NONE, and otherwise an abort. */
proctype look_up(byte name; byte written) {
    byte reply;
    byte first;
    byte second;
    byte selected;
    bit known_generation;
    atomic { known_generation = generation; has_abort = written == ABORTED };
    atomic { request(SHARD(0, known_generation), written); first = reply };
    atomic { request(SHARD(2, known_generation), written); second = reply };
    d_step {
        if
        :: first == WRONG_SHARD || second == WRONG_SHARD
        :: else ->
            if
            :: name != NO_NAME ->
                selected = (IS_USE(HOME_REPLY) && MATCHES(HOME_REPLY) -> HOME_REPLY : NONE);
                if
                :: selected == NONE && IS_REUSED -> reject_operations(1)
                :: else
                fi
            :: else ->
                selected = (IS_EXECUTED(second) || !IS_USE(first) -> second : first);
#ifndef MUTANT_AMBIGUOUS_CLAIM_FOLLOWED
                selected = (IS_CLAIM(first) && IS_CLAIM(second) && first != second -> NONE : selected)
#endif
            fi;
#ifdef MUTANT_SHARD_OF_FIRST_NAME_ABORTS
            if
            :: name != NO_NAME && HOME_REPLY == ABORTED -> reject_operations(0)
            :: else
            fi;
#endif
            if
            :: HAS_ALL_RECEIPTS && !IS_USE(first) && !IS_USE(second) -> reject_operations(0)
            :: else
            fi
        fi
    };
    if
    :: IS_CLAIM(selected) ->
        atomic {
            request(OWN_HOME(selected), written);
            if
            :: reply == ABORTED -> reject_operations((name != NO_NAME))
            :: IS_EXECUTED(reply) -> report_commit(reply)
            :: else
            fi
        }
    :: IS_EXECUTED(selected) -> report_commit(selected)
    :: else
    fi
}

#define HAS_NO_RECEIPT (receipt[0] + receipt[1] + receipt[2] == NONE)

proctype reshard() {
    d_step { HAS_NO_RECEIPT -> generation = 1 } /* S45 */
}

/* A takeover discards the records that are not in effect. */
proctype take_over() {
    d_step { unproven_claim_shard != 255 -> receipt[unproven_claim_shard] = NONE }
}

init {
    byte choice;
    atomic {
        if :: is_join = 1 :: skip fi;
        if :: has_own_home[1] = 1 :: skip fi;
        if :: has_own_home[2] = 1 :: skip fi;
        select(choice : 0 .. 2);
        first_name[2] = choice;
        if
        :: is_join && !has_own_home[1] -> select(choice : 1 .. 2); receipt[choice] = CLAIMED(1)
        :: skip
        fi;
        run reshard();
        run take_over();
        run submit(1);
        run submit(1);
        run submit(2);
        select(choice : 0 .. NO_NAME);
        if
        :: run look_up(choice, NONE)
        :: run look_up(choice, ABORTED)
        fi
    }
}
