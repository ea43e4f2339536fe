/*
 * Tries lock two shards. Each shard has one name, which tries may share, and one shard key. A try
 * first locks the shards of its earlier conflicts in their order, and then the others at once.
 *
 * Property: no tries deadlock (S49).
 *
 * Bounds: 2 tries in both shards, 1 try in one shard, 1 round of each try. A try chooses the shards
 * of its earlier conflicts and its locks freely, so that round stands for any round.
 *
 * Abstractions:
 *   - A try releases its locks at once when all its requests are answered. An intent waits for no
 *     lock, so it is such a lock too.
 *   - A request may suspend between its entry into the queue and its grant.
 *   - Key locks are exclusive. Cuts and fences refuse a try that holds a lock, and have leases.
 */

#define TRY_COUNT 3
#define SHARD_COUNT 2

#define ABSENT 0
#define QUEUED 1
#define GRANTED 2

#define UNUSED 0
#define SHARED 1
#define EXCLUSIVE 2

/* What a request may wait for. */
#define NOTHING 0
#define IN_ORDER 1
#define ANYTHING 2

typedef Lock {
    unsigned state : 2;
    unsigned name : 2;
    unsigned has_key : 1;
    unsigned earlier_tries : TRY_COUNT;
    unsigned wait : 2;
    unsigned is_requested : 1
}

Lock locks[TRY_COUNT * SHARD_COUNT];
bit is_bulk[TRY_COUNT];
byte finished_count;

#define LOCK(t, s) locks[(t) * SHARD_COUNT + (s)]
#define OWN LOCK(id, shard)
#define OTHER(t) LOCK(t, shard)
#define ANY(predicate) (predicate(0) || predicate(1) || predicate(2))

#define EXISTS(t) ((t) != id && OTHER(t).state != ABSENT)
#define NAME_OVERLAPS(t) (EXISTS(t) && OWN.name + OTHER(t).name > EXCLUSIVE)
#define KEY_OVERLAPS(t) (EXISTS(t) && OWN.has_key && OTHER(t).has_key)
#define OVERLAPS(t) (NAME_OVERLAPS(t) || KEY_OVERLAPS(t))
#define BULK_OVERLAPS(t) (OVERLAPS(t) && is_bulk[t])
#define WRITES_NAME(t) (NAME_OVERLAPS(t) && OTHER(t).name == EXCLUSIVE)

#define MAY_QUEUE \
    (!ANY(BULK_OVERLAPS) && \
     (is_bulk[id] || (OWN.wait == NOTHING -> !ANY(OVERLAPS) : !ANY(WRITES_NAME))))

#ifdef MUTANT_NAMES_WAIT_FOR_BULK
#define MAY_WAIT (OWN.wait != NOTHING)
#else
#define MAY_WAIT \
    (OWN.wait == ANYTHING || (OWN.wait == IN_ORDER && (is_bulk[id] || !ANY(BULK_OVERLAPS))))
#endif

#ifdef MUTANT_WRITER_PASSES_QUEUED_READER
#define PRECEDES(t) KEY_OVERLAPS(t)
#else
#define PRECEDES(t) OVERLAPS(t)
#endif

#define BLOCKS(t) \
    (OVERLAPS(t) && (is_bulk[id] || OTHER(t).state == GRANTED || (OWN.earlier_tries >> (t)) & 1))

/* Participant::ServeLock */
active [TRY_COUNT * SHARD_COUNT] proctype serve_lock() {
    byte id = _pid / SHARD_COUNT;
    byte shard = _pid % SHARD_COUNT;
    atomic {
        if
        :: OWN.is_requested && MAY_QUEUE ->
            OWN.state = QUEUED;
            OWN.earlier_tries = PRECEDES(0) | PRECEDES(1) << 1 | PRECEDES(2) << 2
        :: OWN.is_requested && !MAY_QUEUE && !MAY_WAIT
        fi
    }
    atomic {
        OWN.state == ABSENT || !ANY(BLOCKS) ->
#ifdef REACH_ORDERED_WAIT
        assert(OWN.wait != IN_ORDER || OWN.earlier_tries == 0);
#endif
        OWN.state = (OWN.state == ABSENT -> ABSENT : GRANTED);
        OWN.earlier_tries = 0;
        OWN.wait = NOTHING;
        OWN.is_requested = 0
    }
}

inline send_lock(s, permitted_wait) {
    if
    :: LOCK(id, s).name = EXCLUSIVE
    :: LOCK(id, s).name = EXCLUSIVE; LOCK(id, s).has_key = 1
    :: LOCK(id, s).has_key = 1
    :: !is_bulk[id] -> LOCK(id, s).name = SHARED
    :: !is_bulk[id] -> LOCK(id, s).name = SHARED; LOCK(id, s).has_key = 1
    fi;
    LOCK(id, s).wait = permitted_wait;
    LOCK(id, s).is_requested = 1
}

inline lock_in_turn(first, second, second_wait) {
    send_lock(first, ANYTHING);
    !LOCK(id, first).is_requested;
    if
    :: LOCK(id, first).state == GRANTED -> send_lock(second, second_wait)
    :: else
    fi
}

inline release_lock(s) {
    LOCK(id, s).state = ABSENT;
    LOCK(id, s).name = UNUSED;
    LOCK(id, s).has_key = 0
}

/* CommitTry::LockOnce */
active [TRY_COUNT] proctype run_try() {
    byte id = _pid - TRY_COUNT * SHARD_COUNT;
    atomic {
        if
        :: is_bulk[id] = 1
        :: skip
        fi;
        if
        :: id == 2 -> send_lock(0, ANYTHING)
        :: id == 2 -> send_lock(1, ANYTHING)
        :: id < 2 -> send_lock(0, NOTHING); send_lock(1, NOTHING)
        :: id < 2 -> lock_in_turn(0, 1, NOTHING)
        :: id < 2 -> lock_in_turn(1, 0, NOTHING)
        :: id < 2 -> lock_in_turn(0, 1, IN_ORDER)
#ifdef MUTANT_WAITS_IN_EARLIER_SHARD
        :: id < 2 -> lock_in_turn(1, 0, IN_ORDER)
#endif
        fi
    }
    atomic {
        !LOCK(id, 0).is_requested && !LOCK(id, 1).is_requested ->
        release_lock(0);
        release_lock(1);
        is_bulk[id] = 0;
        finished_count++
    }
}

active proctype detect_deadlock() {
    timeout -> assert(finished_count == TRY_COUNT)
}
