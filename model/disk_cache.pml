/*
 * A node caches one block on its disk, while it crashes and an erasure deletes the block's object.
 *
 * Properties: a process serves the block only if it has not read the end of that erasure, and
 * started before it (S187). Nor does a file of the current generation keep the block. A damaged
 * record is never returned (S186), and a read that has timed out never writes the output (S189).
 *
 * Bounds: 1 erasure, 2 crashes, and 1 request to the store and 1 read of the disk at a time.
 *
 * Abstractions:
 *   - A generation is the number of finished erasures plus 1, and 0 is unknown.
 *   - The disk has at most one file of each generation. A removal may fail or be lost in a crash,
 *     so no file is ever removed.
 *   - A poll takes effect with the read of `gc/state`, which the next poll would repeat.
 */

#define UNKNOWN 0
#define ERASED 2

bool has_object = true;
byte pool_generation = 1;
bool has_block[3], is_damaged[3]; /* By generation. */

byte known_generation, served_generation;
bool is_started_after_erasure, has_reply;
byte request_generation, crash_count;
bool is_reading, is_claimed, is_answered, is_record_damaged;

active proctype erase() {
    has_object = false;
    pool_generation = ERASED
}

#ifdef MUTANT_DISK_SERVES_OLD_GENERATION
#define IS_SERVING (served_generation != UNKNOWN)
#else
#define IS_SERVING (known_generation != UNKNOWN && served_generation == known_generation)
#endif

active proctype run_node() {
end:
    do
    :: d_step { known_generation != pool_generation -> known_generation = pool_generation }
    :: d_step {
        served_generation != known_generation ->
        served_generation = known_generation;
#ifdef MUTANT_DISK_LOADS_ANY_GENERATION
        has_block[served_generation] = has_block[1];
#endif
    }
    :: d_step { has_object && !has_reply -> has_reply = true; request_generation = known_generation }
    :: d_step {
        has_reply -> has_reply = false;
#ifdef MUTANT_DISK_STORES_LATE_REPLY
        request_generation = known_generation;
#endif
        if
        :: IS_SERVING && request_generation == known_generation ->
            has_block[served_generation] = true; is_damaged[served_generation] = false
        :: else
        fi;
        assert(!has_block[ERASED])
    }
    :: d_step { has_block[1] && !is_damaged[1] -> is_damaged[1] = true }
    :: d_step {
        IS_SERVING && has_block[served_generation] && !is_reading ->
        assert(known_generation != ERASED && !is_started_after_erasure);
        is_reading = true; is_claimed = false; is_answered = false;
        is_record_damaged = is_damaged[served_generation]
    }
    :: d_step { is_reading && !is_claimed -> is_claimed = true; is_answered = true } /* A timeout. */
    :: d_step {
        is_reading -> is_reading = false;
#ifdef MUTANT_DISK_READ_IGNORES_CLAIM
        is_claimed = false;
#endif
        if
        :: !is_claimed ->
            assert(!is_answered);
#ifdef MUTANT_DISK_SKIPS_CHECKSUM
            is_answered = true;
#else
            is_answered = !is_record_damaged;
#endif
            assert(!is_answered || !is_record_damaged)
        :: else
        fi
    }
    :: d_step {
        crash_count < 2 -> crash_count++;
        known_generation = UNKNOWN; served_generation = UNKNOWN;
        has_reply = false; is_reading = false;
        is_started_after_erasure = (pool_generation == ERASED)
    }
    od
}
