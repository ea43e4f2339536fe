/*
 * The rules of docs/tables.md. Each scenario states its properties and bounds.
 *
 * Abstractions:
 *   - A step of a shard is one record. No lock or intent is lost: shard_commit.pml checks takeovers.
 *   - A transaction that waits for a lock may block forever, which stands for its abort.
 *   - Joins, changes of the delimiter, and the erasure of properties are not modeled.
 */

#ifdef SCENARIO_PROPERTIES
/*
 * An insert commits only if its condition holds for the last decided properties (S141), and those
 * are no deletion (S144). It reads only its own shard's copy. A listing omits exactly the deleted namespace.
 *
 * Bounds: 3 changes, each of which may be a deletion or abort; 1 split from 2 shards to 3; any
 * number of inserts in one record; 1 insert in a transaction across shards.
 */
#define SHARD_COUNT 3
#define MAX_VERSION 3

byte version, current_shard_count = 2;
bool is_deletion[MAX_VERSION + 1];
bool has_deletion_marker;
byte shard_version[SHARD_COUNT];
bool are_all_names_locked[SHARD_COUNT], is_name_locked[SHARD_COUNT];

#define CAN_LOCK_ALL(shard) (!are_all_names_locked[shard] && !is_name_locked[shard])
#ifdef MUTANT_INSERT_IGNORES_LOCK
#define CAN_INSERT(shard) (shard < current_shard_count)
#else
#define CAN_INSERT(shard) (shard < current_shard_count && !are_all_names_locked[shard])
#endif
#ifdef MUTANT_ONLY_FIRST_SHARD_CHECKS_DELETION
#define IS_DELETED(shard) (shard == 0 && is_deletion[shard_version[shard]])
#else
#define IS_DELETED(shard) is_deletion[shard_version[shard]]
#endif

inline lock_shards(count) {
    for (shard : 0 .. count - 1) {
        d_step { CAN_LOCK_ALL(shard) -> are_all_names_locked[shard] = true }
    }
}

inline resolve_intents(count, is_committed, new_version) {
    for (shard : 0 .. count - 1) {
        d_step {
            shard_version[shard] = (is_committed -> new_version : shard_version[shard]);
            are_all_names_locked[shard] = false
        }
    }
}

active proctype change_properties() {
    byte shard, locked_count, next_version;
    for (next_version : 1 .. MAX_VERSION) {
        if
        :: is_deletion[next_version] = true
        :: skip
        fi;
        locked_count = current_shard_count;
        lock_shards(locked_count);
        if
        :: locked_count == current_shard_count ->
           d_step { /* The decision. A listing that meets the intent of the marker reads it (S42). */
               version = next_version;
#if defined(MUTANT_MARKER_OUTLASTS_DELETION)
               has_deletion_marker = has_deletion_marker || is_deletion[version]
#elif !defined(MUTANT_MARKER_AFTER_DELETION)
               has_deletion_marker = is_deletion[version]
#endif
           }
        :: skip
        fi;
        resolve_intents(locked_count, version == next_version, next_version);
#ifdef MUTANT_MARKER_AFTER_DELETION
        has_deletion_marker = is_deletion[version]
#endif
    }
}

active proctype split_namespace() {
    byte shard, inherited_version;
    lock_shards(SHARD_COUNT);
#ifndef MUTANT_SPLIT_OMITS_PROPERTIES
    inherited_version = shard_version[0];
#endif
    current_shard_count = SHARD_COUNT;
    resolve_intents(SHARD_COUNT, true, inherited_version)
}

/* The shard accepts an insert without a condition, and one that requires `accepted_version`. */
#define IS_VALID_INSERT(accepted_version) (accepted_version == version && !is_deletion[version])

active proctype insert_in_one_record() {
    byte shard;
    select (shard : 0 .. 2);
    do
    :: d_step { CAN_INSERT(shard) && !IS_DELETED(shard) -> assert(IS_VALID_INSERT(shard_version[shard])) }
    od
}

active proctype insert_across_shards() {
    byte shard, read_version;
    select (shard : 0 .. 2);
    d_step {
        CAN_INSERT(shard) && !IS_DELETED(shard) ->
        is_name_locked[shard] = true; read_version = shard_version[shard]
    }
    assert(IS_VALID_INSERT(read_version)); /* The decision. */
#ifdef REACH_INSERT_IN_NEW_SHARD_AFTER_CHANGE
    assert(!(shard == 2 && read_version == MAX_VERSION));
#endif
    is_name_locked[shard] = false
}

active proctype list_namespaces() {
    assert(has_deletion_marker == is_deletion[version])
}
#endif

#ifdef SCENARIO_SEQUENCE
/*
 * After a shard has bound a part, it binds none of that key with a lower sequence (S142).
 *
 * Bounds: 1 shard key; 3 transactions across shards, which may abort; 2 inserts in one record;
 * 1 copy into the empty table, which keeps sequence 2 (S151).
 */
byte last_index, last_bound_index;
short reserved_indexes; /* A bit set. */

inline bind_part(sequence) {
    assert(sequence > last_bound_index);
    last_bound_index = sequence
}

#ifdef MUTANT_SEQUENCE_INTENTS_IN_ANY_ORDER
#define HAS_EARLIER_INTENT false
#else
#define HAS_EARLIER_INTENT ((reserved_indexes & ((1 << index) - 1)) != 0)
#endif

active proctype copy_part() {
    d_step {
        last_index == 0;
        bind_part(2);
#ifdef MUTANT_SEQUENCE_COPY_DOES_NOT_RAISE_INDEX
        last_index++
#else
        last_index = 3
#endif
    }
}

active [3] proctype bind_across_shards() {
    byte index;
    d_step { last_index++; index = last_index; reserved_indexes = reserved_indexes | (1 << index) }
    atomic {
        if
        :: !HAS_EARLIER_INTENT -> bind_part(index)
        :: skip
        fi;
        reserved_indexes = reserved_indexes & ~(1 << index)
    }
}

active [2] proctype bind_in_one_record() {
    d_step {
#ifndef MUTANT_SEQUENCE_RECORD_IGNORES_INTENT
        reserved_indexes == 0;
#endif
        last_index++; bind_part(last_index)
    }
}
#endif

#ifdef SCENARIO_ORDER
/*
 * The transactions that bind names in two shard keys of different shards have the same order of
 * sequences in both (S142).
 *
 * Bounds: 3 transactions, which lock the keys and reserve their indexes in any order.
 */
bool is_key_locked[2];
byte last_index[2];

#ifdef MUTANT_ORDER_KEYS_NOT_LOCKED
#define CAN_LOCK(key) true
#else
#define CAN_LOCK(key) (!is_key_locked[key])
#endif

inline lock_key(key) {
    d_step { CAN_LOCK(key) -> is_key_locked[key] = true }
}

inline reserve_index(key) {
    d_step { last_index[key]++; sequence[key] = last_index[key]; is_key_locked[key] = false }
}

active [3] proctype bind_in_two_keys() {
    byte first, sequence[2];
    select (first : 0 .. 1);
    lock_key(first);
    lock_key(1 - first);
    select (first : 0 .. 1);
    reserve_index(first);
    reserve_index(1 - first);
    assert(sequence[0] == sequence[1])
}
#endif

#ifdef SCENARIO_EXPIRY
/*
 * No version is removed before its own TTL has passed, and a renewal with `if_version` commits only
 * while that version exists (S143).
 *
 * Bounds: 1 name; 2 renewals; 6 clock ticks. One of the two clocks may be ahead by any amount.
 * The start of a TTL is exact. timestamps.pml checks how a leader bounds it.
 */
#define TTL 2
#define MAX_TIME 6

byte time, leader_time, store_time;
byte expiry_time = TTL;
bool is_bound = true, is_name_locked;

active proctype advance_clocks() {
    if
    :: leader_time = MAX_TIME + TTL
    :: store_time = MAX_TIME + TTL
    :: skip
    fi;
    do
    :: d_step { time < MAX_TIME -> time++; leader_time++; store_time++ }
    od
}

/* A renewal in one record is the case in which the two steps are adjacent. */
active [2] proctype renew_part() {
    d_step { is_bound && !is_name_locked -> is_name_locked = true }
    d_step { assert(is_bound); expiry_time = time + TTL; is_name_locked = false }
}

#define IS_DUE (leader_time >= expiry_time && store_time >= expiry_time)

active proctype expire_part() {
    IS_DUE; /* The scan of a catalog run, whose entry may be stale by the next step. */
    d_step {
#if defined(MUTANT_EXPIRY_IGNORES_LOCK)
        IS_DUE;
#elif defined(MUTANT_EXPIRY_USES_STALE_ENTRY)
        !is_name_locked;
#else
        IS_DUE && !is_name_locked;
#endif
        assert(time >= expiry_time);
        is_bound = false
    }
#ifdef REACH_EXPIRY_AFTER_RENEWAL
    assert(expiry_time == TTL)
#endif
}
#endif

#ifdef SCENARIO_VIEW
/*
 * A restore gets the properties of its revision, or fails (S145).
 *
 * Bounds: 5 records of the first shard, and 1 view. A version is the index of its change.
 */
#define MAX_INDEX 5

byte last_index, view_index, view_version;
byte version_at[MAX_INDEX + 1];

active proctype append_records() {
    do
    :: d_step { last_index < MAX_INDEX -> last_index++; version_at[last_index] = version_at[last_index - 1] }
    :: d_step { last_index < MAX_INDEX -> last_index++; version_at[last_index] = last_index }
    :: d_step { view_index = last_index; view_version = version_at[last_index] }
    od
}

#if defined(MUTANT_VIEW_COPY_BEFORE_ITS_CHANGE)
#define IS_COPY_VALID (revision <= view_index)
#else
#define IS_COPY_VALID (view_version <= revision && revision <= view_index)
#endif

active proctype restore_properties() {
    byte revision;
    revision = last_index;
    if
    :: d_step { version_at[last_index] <= revision -> assert(version_at[last_index] == version_at[revision]) }
    :: d_step { IS_COPY_VALID -> assert(view_version == version_at[revision]) }
    fi
}
#endif
