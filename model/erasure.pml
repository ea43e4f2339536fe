/*
 * One erasure request, while parts are copied between two shards and a shard changes its log. At
 * first, the part of shard 0 is in an object that keeps removed data.
 *
 * Property (S35, S123): once the collector finds the request executed, no part is in that object.
 *
 * Bounds: 2 logs, 2 shards with 1 part each, 3 rounds, 1 move, any number of copies.
 *
 * Abstractions: an erased epoch is one bit, which states that it has reached the epoch of the
 * request. A sealed log behaves as one that has released its terms.
 */

#define MAX_ROUND 3
#define NONE 2

byte round = 1; /* announced */
bit is_executed;

/* By shard. */
bit keeps_data[2] = {1, 0};
bit is_span_erased[2];  /* the epoch in the span of the part */
bit is_part_covered[2]; /* bound at or below the verified index */
bit is_part_scanned[2]; /* bound before the running verification began */
bit is_verified[2];
bit is_erased[2];
bit was_lowered[2]; /* since that verification began */
bit is_verifying[2];
byte leader[2] = {0, 1};
byte former_leader = NONE; /* the log whose checkpoint has the released term of shard 0 */

/* By log. */
byte min_epoch[2];
byte min_report_epoch[2];
bit report[2];

inline record_low_epoch(log) {
#ifndef MUTANT_LOW_EPOCH_FORGOTTEN
    min_report_epoch[log] = min_epoch[log] + 2
#else
    skip
#endif
}

active proctype copy_parts() {
    bit source, data, is_marked;
    byte pin;
    do
    :: source = 1 - source
    :: d_step {
            pin = round;
            data = keeps_data[source];
#ifdef MUTANT_EVERY_PART_COVERED
            is_marked = is_verified[source]
#else
            is_marked = is_erased[source] ||
                is_verified[source] && (is_part_covered[source] || is_span_erased[source])
#endif
        };
        d_step {
            if
            :: pin >= min_epoch[leader[1 - source]] -> /* S16 */
                keeps_data[1 - source] = data;
                is_span_erased[1 - source] = is_marked;
                is_part_covered[1 - source] = 0;
                is_part_scanned[1 - source] = 0;
#ifndef MUTANT_COPY_LOWERS_NOTHING
                if
                :: !is_marked ->
                    is_erased[1 - source] = 0;
                    was_lowered[1 - source] = 1;
                    record_low_epoch(leader[1 - source])
                :: else
                fi
#endif
            :: else
            fi;
            pin = 0; data = 0; is_marked = 0;
            assert(!(is_executed && keeps_data[1 - source]))
        }
    od
}

inline verify_shard(shard) {
    if
    :: d_step {
            !is_verifying[shard] && !is_erased[shard] ->
            is_verifying[shard] = 1; was_lowered[shard] = 0; is_part_scanned[shard] = 1
        }
    :: d_step { is_verifying[shard] && is_part_scanned[shard] -> keeps_data[shard] = 0 }
    :: d_step {
            is_verifying[shard] && !(is_part_scanned[shard] && keeps_data[shard]) ->
            is_verifying[shard] = 0;
            is_verified[shard] = 1;
            is_part_covered[shard] = is_part_scanned[shard];
#ifdef MUTANT_COPY_DURING_SCAN_IGNORED
            is_erased[shard] = 1
#else
            is_erased[shard] = !was_lowered[shard]
#endif
        }
    fi
}

active proctype verify_shards() {
end:
    do
    :: verify_shard(0)
    :: verify_shard(1)
    od
}

active proctype move_shard() {
    d_step {
        leader[0] = 1; former_leader = 0; is_verifying[0] = 0;
#ifndef MUTANT_ADOPTION_NOT_REPORTED
        if
        :: !is_erased[0] -> record_low_epoch(1)
        :: else
        fi
#endif
    }
}

inline write_head(log) {
    d_step {
        min_epoch[log] = round;
        report[log] = min_epoch[log] >= min_report_epoch[log] &&
            (leader[0] != log && former_leader != log || is_erased[0]) &&
            (leader[1] != log || is_erased[1]);
        former_leader = (leader[0] == log -> NONE : former_leader)
    }
}

active proctype write_heads() {
    do
    :: write_head(0)
    :: write_head(1)
    od
}

active proctype run_rounds() {
    bit is_reported, was_reported;
    do
    :: if
        :: d_step { min_epoch[0] == round -> is_reported = report[0] };
            d_step { min_epoch[1] == round -> is_reported = is_reported && report[1] }
        :: d_step { min_epoch[1] == round -> is_reported = report[1] };
            d_step { min_epoch[0] == round -> is_reported = is_reported && report[0] }
        fi;
        d_step {
#ifdef MUTANT_ONE_CUT_SUFFICES
            was_reported = 1;
#endif
            is_executed = is_executed || is_reported && was_reported;
            was_reported = is_reported;
            assert(!(is_executed && (keeps_data[0] || keeps_data[1])));
#ifdef REACH_EXECUTED_AFTER_COPY
            assert(!(is_executed && !is_part_covered[0] && !is_part_covered[1]))
#endif
        };
        if
        :: round < MAX_ROUND -> round++
        :: else -> break
        fi
    od
}
