/*
 * A zonal segment or read proof that is checked by one read of the mirror in each bucket, and by no
 * read of the head or of an identity (S210, S211, S213).
 *
 * The writer may be restored from a snapshot. Any number of buckets may return empty, and a delayed
 * create may then bring back the first revision of a mirror. A repair may abandon the set. No step
 * depends on time.
 *
 * Properties:
 *   - The writer acknowledges no segment in a slot that an earlier run or a seal has taken.
 *   - It proves no read with a slot that was taken when the read began.
 *   - It acknowledges no segment that a bucket lacked when the repair began to copy.
 * zonal_slot.pml covers readers and the copy in the standard bucket, and zonal_fence.pml a bucket that
 * ignores conditions.
 */
#define EMPTY 0
#define OWN 1
#define OTHER 2
#define SEAL 3

#define OPEN 0
#define FOREIGN 1  /* It is fenced, or has a checkpoint that this run does not know. */
#define MISSING 2
#define FIRST_REVISION 3

byte slot[3], mirror[3];
bit is_answered[3], is_checked[3], is_lost[3];
bit is_read;  /* The writer proves a read, and otherwise writes a segment. */
bit was_taken, is_taken, is_collectable, is_acknowledged, is_missed_by_repair;

#define count_in(array, value) ((array[0] == value) + (array[1] == value) + (array[2] == value))

#if defined(MUTANT_MIRROR_READ_PRECEDES_WRITE)
#define may_read_mirror(bucket) (!is_read || count_in(is_answered, 1) == 3)
#elif defined(MUTANT_MIRROR_READ_PRECEDES_SLOT_READ)
#define may_read_mirror(bucket) (is_read || count_in(is_answered, 1) == 3)
#elif defined(MUTANT_MIRROR_READ_FOLLOWS_ONLY_ITS_OWN_ANSWER)
#define may_read_mirror(bucket) is_answered[bucket]
#else
#define may_read_mirror(bucket) (count_in(is_answered, 1) == 3)
#endif
#ifdef MUTANT_FIRST_REVISION_COUNTS
#define is_mirror_open(bucket) (mirror[bucket] == OPEN || mirror[bucket] == FIRST_REVISION)
#else
#define is_mirror_open(bucket) (mirror[bucket] == OPEN)
#endif
#ifdef MUTANT_TWO_MIRRORS_SUFFICE
#define CHECK_QUORUM 2
#else
#define CHECK_QUORUM 3
#endif

#define use_bucket(bucket) \
    :: d_step { slot[bucket] == EMPTY && !is_answered[bucket] -> \
                slot[bucket] = (is_read -> EMPTY : OWN); is_answered[bucket] = 1 } \
    :: d_step { may_read_mirror(bucket) && is_mirror_open(bucket) -> is_checked[bucket] = 1 }
#define change_bucket(bucket) \
    :: d_step { !is_lost[bucket] -> is_lost[bucket] = 1; slot[bucket] = EMPTY; mirror[bucket] = MISSING } \
    :: d_step { mirror[bucket] == MISSING -> mirror[bucket] = FIRST_REVISION } \
    :: d_step { !is_lost[bucket] -> mirror[bucket] = FOREIGN } \
    :: d_step { mirror[bucket] == FOREIGN && slot[bucket] == EMPTY -> slot[bucket] = SEAL } \
    :: d_step { is_collectable && slot[bucket] == OTHER -> slot[bucket] = EMPTY }

proctype run_writer() {
    do
    use_bucket(0) use_bucket(1) use_bucket(2)
    :: d_step { count_in(is_answered, 1) == 3 && count_in(is_checked, 1) >= CHECK_QUORUM ->
#ifdef REACH_SEGMENT_ACKNOWLEDGED
                assert(is_read);
#endif
#ifdef REACH_READ_PROVEN
                assert(!is_read);
#endif
                assert(!was_taken && (is_read || (!is_taken && !is_missed_by_repair)));
                is_acknowledged = !is_read }
    od
}

proctype run_sealer_and_collector() {
    do
    change_bucket(0) change_bucket(1) change_bucket(2)
    :: d_step { count_in(slot, SEAL) >= 2 -> assert(!is_acknowledged); is_taken = 1 }
    :: d_step { is_taken && count_in(mirror, FOREIGN) > 0 -> is_collectable = 1 }
    od
}

/* A bucket that is lost counts as fenced. */
proctype abandon_set(byte bucket) {
#ifndef MUTANT_REPAIR_FENCES_NO_MIRROR
    d_step { mirror[bucket] = (is_lost[bucket] -> mirror[bucket] : FOREIGN) }
#endif
    d_step { is_missed_by_repair = count_in(is_answered, 1) < 3 }
}

init {
    byte bucket;
    atomic {
        if
        :: is_read = 1
        :: skip
        fi;
        /* The earlier run has acknowledged a segment with one zonal copy and the standard one. */
        select (bucket : 0 .. 3);
        if
        :: bucket < 3 -> slot[bucket] = OTHER; is_taken = 1; was_taken = 1
        :: else
        fi;
        select (bucket : 0 .. 2);
        run run_writer();
        run run_sealer_and_collector();
        run abandon_set(bucket)
    }
}
