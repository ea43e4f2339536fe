/*
 * A writer whose memory is restored from a snapshot (S5, S15, S29).
 *
 * Its first life continues after the snapshot, and dies. Its second life starts from the snapshot,
 * in which slot 0 is open, and gives the same slots other contents.
 *
 * Properties:
 *   - No slot is acknowledged by both lives.
 *   - A reader never takes the second life's version of a slot that the first one acknowledged.
 *   - The second life proves no read if the first one has acknowledged a slot.
 * Bounds: SEGMENT_COUNT segments in the first life, and one less in the second. Each may be repeated
 * in the next DISTANCE slots.
 * Abstractions: every segment repeats all that it may. No write of the first life is applied after
 * the restore; without that assumption no protocol can accept any one of several writes. The
 * collector deletes slots below the floor at any time, and all segments once the log is sealed. No
 * step depends on time, so pauses of the machine are covered.
 * Scenarios: in ORDERED the head is read last. In TOMBSTONES it is read in any order with the slots and
 * the writes, no witness helps, and the collector overwrites the tail of a sealed log.
 */
#define SEGMENT_COUNT 3
#define DISTANCE 2
#define SLOT_COUNT (SEGMENT_COUNT + DISTANCE + 1)

#define EMPTY 0
#define FIRST 1
#define SECOND 2
#define SEAL 3

byte slots[SLOT_COUNT];  /* The life whose segment the slot holds. */
bool is_proven[SLOT_COUNT];
byte life = FIRST, closed_count, acknowledged_count, first_life_count, floor;
/* One more than the closed count at the last read that found the slot empty, or the head own. */
byte empty_mark[SLOT_COUNT], head_mark;
bool has_read, is_sealed;
/* The same observations, made after the read arrived. */
bool is_empty_for_read[SLOT_COUNT], is_head_own_for_read;

#ifdef MUTANT_CARRIERS_NOT_CHECKED
#define CHECK_DISTANCE 0
#else
#define CHECK_DISTANCE DISTANCE
#endif
#ifdef MUTANT_READ_IGNORES_CARRIERS
#define READ_DISTANCE 0
#else
#define READ_DISTANCE DISTANCE
#endif

#define is_durable(slot) (is_proven[slot] || is_proven[slot + 1] || is_proven[slot + 2])
#define is_clear(slot, distance) \
    (distance > CHECK_DISTANCE || is_proven[slot + distance] || empty_mark[slot + distance] > slot + 1)
#ifdef MUTANT_OWN_SLOT_NOT_CHECKED
#define is_checked(slot) (is_clear(slot, 1) && is_clear(slot, 2))
#else
#define is_checked(slot) (is_clear(slot, 0) && is_clear(slot, 1) && is_clear(slot, 2))
#endif
#define is_head_own (floor == 0 && !is_sealed)
/* The head is read after all other observations, which is in the step that draws the conclusion. */
#if defined(MUTANT_HEAD_NOT_READ)
#define is_confirmed(slot) true
#elif defined(MUTANT_HEAD_READ_PRECEDES_WRITE) || defined(SCENARIO_TOMBSTONES)
#define is_confirmed(slot) (head_mark > slot + 1)
#else
#define is_confirmed(slot) is_head_own
#endif
#if defined(MUTANT_HEAD_READ_PRECEDES_SLOT_READS) || defined(SCENARIO_TOMBSTONES)
#define is_read_confirmed is_head_own_for_read
#else
#define is_read_confirmed is_head_own
#endif
#ifdef MUTANT_READ_CHECKS_ONLY_HEAD
#define is_end(slot) true
#else
#define is_end(slot) (is_empty_for_read[slot] && \
    (READ_DISTANCE == 0 || (is_empty_for_read[slot + 1] && is_empty_for_read[slot + 2])))
#endif
#ifdef MUTANT_READ_SKIPS_CLOSED_SLOTS
#define proves_read(slot) (slot <= closed_count && is_end(slot))
#else
#define proves_read(slot) (slot <= closed_count && is_end(slot) && \
    (slot < 1 || is_checked(0)) && (slot < 2 || is_checked(1)))
#endif

#define has_version(owner) (slots[0] == owner || slots[1] == owner || slots[2] == owner)
#ifdef MUTANT_FORK_NOT_DETECTED
#define reads_second_version (slots[0] == SECOND)
#else
#define reads_second_version (has_version(SECOND) && !has_version(FIRST))
#endif

#define apply(slot) \
    :: d_step { slot < closed_count && slots[slot] == EMPTY -> \
                slots[slot] = life; is_proven[slot] = true }
#define check(slot) \
    :: d_step { life == SECOND && slots[slot] == EMPTY -> \
                empty_mark[slot] = closed_count + 1; is_empty_for_read[slot] = has_read }
#if defined(MUTANT_TOMBSTONES_ARE_OMITTED)
#define needs_tombstone(slot) false
#elif defined(SCENARIO_TOMBSTONES)
#define needs_tombstone(slot) (slot >= floor)
#else
#define needs_tombstone(slot) false
#endif
#define collect(slot) \
    :: d_step { (slot < floor || is_sealed) && slots[slot] == FIRST -> \
                slots[slot] = (needs_tombstone(slot) -> SEAL : EMPTY) }

active proctype run_writer() {
    byte slot;
    do
    :: d_step { closed_count < (life == FIRST -> SEGMENT_COUNT : SEGMENT_COUNT - 1) -> closed_count++ }
    apply(0) apply(1) apply(2)
    check(0) check(1) check(2) check(3) check(4)
    collect(0) collect(1) collect(2)
    :: d_step { life == FIRST && acknowledged_count < closed_count &&
                is_durable(acknowledged_count) -> acknowledged_count++ }
    :: d_step { life == FIRST && floor < acknowledged_count && is_proven[floor] -> floor++ }
    :: d_step { life == FIRST ->
                life = SECOND;
                first_life_count = acknowledged_count;
                acknowledged_count = 0;
                closed_count = 0;
                for (slot : 0 .. SLOT_COUNT - 1) { is_proven[slot] = false }
                slot = 0 }
    :: d_step { life == SECOND && slots[0] == FIRST && slots[1] == FIRST && slots[2] == FIRST ->
                is_sealed = true; slots[3] = SEAL; slots[4] = SEAL; slots[5] = SEAL }
    :: d_step { life == SECOND && is_head_own ->
                head_mark = closed_count + 1; is_head_own_for_read = has_read }
    :: d_step { life == SECOND && is_head_own && reads_second_version ->
                assert(first_life_count == 0) }
    :: d_step { life == SECOND && !has_read -> has_read = true }
    :: d_step { life == SECOND && acknowledged_count < closed_count &&
                is_durable(acknowledged_count) && is_checked(acknowledged_count) &&
                is_confirmed(acknowledged_count) ->
                acknowledged_count++;
#ifdef REACH_SECOND_LIFE_ACKNOWLEDGES
                assert(false);
#endif
                assert(first_life_count == 0) }
    :: d_step { is_read_confirmed &&
                (proves_read(0) || proves_read(1) || proves_read(2)) ->
#ifdef REACH_READ_PROVEN
                assert(false);
#endif
                assert(first_life_count == 0) }
    od
}
