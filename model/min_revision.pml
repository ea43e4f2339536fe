/*
 * A reader passes the revision of an acknowledged commit to a deposed leader or a lagging follower.
 *
 * Property: a node that answers without a read proof has that commit, and all earlier ones (S148).
 *
 * Bounds: 3 records, and 1 takeover, which may be a repair that discards the last record.
 *
 * Abstractions:
 *   - A record is the number of its log, so a position is an index and that number (S147).
 *   - The old node is a leader or a follower of the first log, and learns nothing after the takeover.
 *   - A process that was restored from a snapshot appends other records to the same log. They never
 *     take effect, which restored_writer.pml checks.
 */

#define RECORD_COUNT 3

byte records[RECORD_COUNT];
byte record_count;
byte current_log = 1;
byte old_effective_count, old_appended_count;
byte common_count = RECORD_COUNT; /* The records of the first log that the current history has. */

active proctype lead() {
end:
    do
    :: d_step { record_count < RECORD_COUNT -> records[record_count] = current_log; record_count++ }
    :: d_step { current_log == 1 -> current_log = 2; common_count = record_count }
    :: d_step { current_log == 1 && record_count > 0 -> current_log = 2; record_count--; common_count = record_count }
    od
}

active proctype run_old_node() {
end:
    do
    :: d_step {
        current_log == 1 && old_appended_count == old_effective_count && old_effective_count < record_count ->
        old_effective_count++; old_appended_count++
    }
    :: d_step { old_appended_count < RECORD_COUNT -> old_appended_count++ }
    od
}

#ifdef MUTANT_UNPROVEN_MIN_POSITION
#define REACHED_COUNT old_appended_count
#else
#define REACHED_COUNT old_effective_count
#endif

active proctype read_old_node() {
    byte index, log;
    d_step { record_count > 0 -> index = record_count; log = records[index - 1] }
#ifdef MUTANT_MIN_POSITION_OF_OTHER_LOG
    REACHED_COUNT >= index;
#else
    REACHED_COUNT >= index && log == 1;
#endif
    assert(old_effective_count >= index && (log == 1 || index <= common_count))
}
