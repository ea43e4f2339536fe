/*
 * Two tries commit a transaction on one name in each of two shards, while leaders change, requests
 * are repeated and delayed, and a reader resolves the names.
 *
 * Properties:
 *   - A try is applied in a shard only if it is decided, at most once, and to the value that it
 *     read (S40). The intent of a decided try is never dropped (S41).
 *   - A read returns a value that the name had during the read, counted from the decisions (S42).
 *   - Each shard has applied an acknowledged try, so a read that ignores intents sees it (S47).
 *
 * Bounds: 2 tries, 2 shards, 1 change of a leader, 1 repetition of a try's requests, 1 read.
 *
 * Abstractions:
 *   - Records take effect at once. log.pml covers proofs, and reads from deposed leaders.
 *   - A name's value is the number of transactions that have changed it.
 *   - The tries belong to different operations. Those of one operation meet at its receipt.
 */

#define NONE 2
#define LATER(statement) if :: statement :: skip fi

byte holder[2] = NONE; /* the try that has the lock or the intent */
byte token[2];
byte next_token;
bit has_intent[2];
byte staged[2];
byte value[2];

bit is_active[2]; /* in the memory of the home's leader */
bit has_decision[2];
bit was_decided[2];
byte committed_value;
byte applied[2]; /* a bit for each shard */
bit may_repeat = 1;

inline resolve(target, try_id, as_committed) {
    if
    :: holder[target] == try_id ->
        if
        :: has_intent[target] && as_committed ->
            assert(was_decided[try_id] && !(applied[try_id] >> target & 1));
            assert(staged[target] == value[target] + 1);
            applied[try_id] = applied[try_id] | 1 << target;
            value[target] = staged[target]
        :: has_intent[target] && !as_committed ->
            assert(!was_decided[try_id] || applied[try_id] >> target & 1)
        :: else
        fi;
        has_intent[target] = 0;
        staged[target] = 0;
        token[target] = 0;
        holder[target] = NONE
    :: else
    fi
}

inline lock(target, try_id, granted_token) {
    if
    :: holder[target] == NONE ->
        holder[target] = try_id;
        next_token++;
        token[target] = next_token;
        granted_token = next_token
    :: else
    fi
}

inline prepare(target, try_id, sent_token, sent_value, succeeds) {
    if
#ifdef MUTANT_PREPARE_WITHOUT_TOKEN
    :: holder[target] == try_id ->
#else
    :: holder[target] == try_id && token[target] == sent_token ->
#endif
        has_intent[target] = 1;
        staged[target] = sent_value;
        succeeds = 1
    :: else -> succeeds = 0
    fi
}

/* A leader of the home answers the caller, a retry, a wait or an abort. */
inline acknowledge(try_id) {
    assert(!was_decided[try_id] || applied[try_id] == 3)
}

/* The network delivers the requests of a try to shard 0 again, at any later time. */
proctype repeat_requests(byte id; byte own_token; byte new_value) {
    byte unused;
    atomic { lock(0, id, unused); unused = 0 }
    atomic { prepare(0, id, own_token, new_value, unused); unused = 0 }
    atomic { was_decided[id] -> resolve(0, id, 1) }
}

active [2] proctype run_try() {
    byte id = _pid;
    byte tokens[2];
    byte read[2];
    bit is_prepared[2];
    is_active[id] = 1;
    /* It may wait for its first lock only. The tries take their locks in opposite orders. */
    atomic { holder[id] == NONE -> lock(id, id, tokens[id]); read[id] = value[id] }
    atomic {
        lock(1 - id, id, tokens[1 - id]);
        read[1 - id] = value[1 - id]
    }
    if
    :: tokens[1 - id] != 0 ->
        atomic {
            prepare(0, id, tokens[0], read[0] + 1, is_prepared[0]);
            LATER(may_repeat -> may_repeat = 0; run repeat_requests(id, tokens[0], read[0] + 1))
        }
        atomic { prepare(1, id, tokens[1], read[1] + 1, is_prepared[1]) }
    :: else
    fi;
    atomic {
        if
#ifdef MUTANT_DECIDED_IN_LATER_TERM
        :: is_prepared[0] && is_prepared[1] ->
#else
        :: is_prepared[0] && is_prepared[1] && is_active[id] ->
#endif
            assert(holder[0] == id && holder[1] == id);
            has_decision[id] = 1;
            was_decided[id] = 1;
            committed_value++
        :: skip
        fi;
        is_active[id] = 0
    }
#ifdef MUTANT_ACKNOWLEDGED_AT_DECISION
    acknowledge(id);
#endif
    atomic { resolve(0, id, was_decided[id]) }
#ifdef MUTANT_DECISION_REMOVED_EARLY
    has_decision[id] = 0;
#endif
    atomic { resolve(1, id, was_decided[id]) }
    atomic { has_decision[id] = 0; acknowledge(id) }
#ifdef REACH_BOTH_TRIES_COMMIT
    assert(value[0] < 2)
#endif
}

/* A participant asks the home about a lock, and acts on the answer later. */
active proctype inquire() {
    byte id;
    bit shard;
    bit is_committed;
    atomic {
        if :: shard = 0 :: shard = 1 fi;
        id = holder[shard];
        id != NONE
    }
    atomic {
#ifndef MUTANT_INTENT_TIMES_OUT
        !is_active[id];
#endif
        is_committed = has_decision[id]
    }
    atomic { resolve(shard, id, is_committed) }
}

/* A new leader has the intents and the decisions, but neither the locks nor the active tries. */
active proctype change_leader() {
    bit shard;
    atomic {
        if :: shard = 0 :: shard = 1 fi;
        if
        :: is_active[shard] = 0
        :: has_intent[shard] -> token[shard] = 0
        :: !has_intent[shard] -> token[shard] = 0; holder[shard] = NONE
        fi
    }
}

active proctype read_name() {
    byte min_value;
    byte id;
    byte undecided_id = NONE;
    min_value = committed_value;
    do
    :: atomic {
        if
#ifndef MUTANT_READ_IGNORES_INTENT
        :: has_intent[1] && holder[1] != undecided_id -> id = holder[1]
#endif
        :: else -> assert(min_value <= value[1] && value[1] <= committed_value); break
        fi
       }
       atomic {
        if
        :: has_decision[id] -> resolve(1, id, 1)
        :: else -> undecided_id = id
        fi
       }
    od
}
