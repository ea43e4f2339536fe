/*
 * One log whose segments repeat their unproven predecessors (S5-S8, S29), with a sealer, a reader
 * that has no node, and the collector.
 *
 * Properties:
 *   - The log ends at or after everything that was acknowledged or read.
 *   - A reader's walk includes every slot that was acknowledged before it began.
 *   - The bytes of an acknowledged segment stay readable: in its slot, in a carrier, or preserved.
 * Bounds: SEGMENT_COUNT segments, each of which may be repeated in the next DISTANCE slots.
 * Abstractions: a request that was sent may be applied at any later step, also repeatedly, or
 * never. There is no fairness, so crashes and pauses are covered. The writer never reads its head.
 * Each segment but the oldest may lose its references, and is then deleted below the floor.
 * restored_writer.pml has the checks of a writer whose memory was restored.
 */
#define SEGMENT_COUNT 4
#define DISTANCE 2
#define SLOT_COUNT (SEGMENT_COUNT + DISTANCE + 1)
#define UNDECIDED 255

/* A segment is SEGMENT plus a mask whose bit d - 1 repeats the slot d earlier. */
#define EMPTY 0
#define SEAL 1
#define SEGMENT 4

#define carries(object, distance) ((object) >= SEGMENT && ((distance) == 0 || ((object) & (distance))))
#define is_stored(slot) \
    (carries(slots[slot], 0) || carries(slots[slot + 1], 1) || carries(slots[slot + 2], 2))

#ifdef MUTANT_COPY_OF_UNPROVEN_CARRIER
#define is_proven_copy(slot, distance) (distance > 0 && carries(sent[slot + distance], distance) || \
                                        is_proven[slot + distance] && distance == 0)
#else
#define is_proven_copy(slot, distance) \
    (is_proven[slot + distance] && carries(sent[slot + distance], distance))
#endif
#define is_durable(slot) \
    (is_proven_copy(slot, 0) || is_proven_copy(slot, 1) || is_proven_copy(slot, 2))

#ifdef MUTANT_CHECKPOINT_OF_COPIES
#define is_foldable(slot) (slot < acknowledged_count)
#else
#define is_foldable(slot) (slot < acknowledged_count && is_proven[slot])
#endif
#ifdef MUTANT_TOO_FEW_SEALS
#define SEAL_DISTANCE (DISTANCE - 1)
#else
#define SEAL_DISTANCE DISTANCE
#endif
#ifdef MUTANT_READER_STOPS_AT_GAP
#define READ_DISTANCE 0
#else
#define READ_DISTANCE DISTANCE
#endif
#ifdef MUTANT_EXTRA_SEAL_DELETED
#define is_kept(slot) (slot == end)
#else
#define is_kept(slot) (slot >= end && slot <= end + DISTANCE && slots[slot] == SEAL)
#endif

byte slots[SLOT_COUNT], sent[SLOT_COUNT];
bool is_proven[SLOT_COUNT];
bool is_preserved;  /* The copy of slot 0. */
byte sent_count, acknowledged_count, read_count, floor;
bool is_fenced, is_retired;
byte end = UNDECIDED;

#define send(mask) \
    :: d_step { sent_count < SEGMENT_COUNT && mask < (1 << sent_count) -> \
                sent[sent_count] = SEGMENT + mask; sent_count++ }
#define apply(slot) \
    :: d_step { slot < sent_count && slots[slot] == EMPTY -> \
                slots[slot] = sent[slot]; is_proven[slot] = true }
#define collect(slot) \
    :: d_step { slots[slot] != EMPTY && (slot < floor || (is_retired && !is_kept(slot))) -> \
                slots[slot] = EMPTY }

active proctype write_log() {
    do
    send(0) send(1) send(2) send(3)
    apply(0) apply(1) apply(2) apply(3)
    :: d_step { acknowledged_count < SEGMENT_COUNT && is_durable(acknowledged_count) ->
                acknowledged_count++;
                assert(acknowledged_count <= end) }
    :: d_step { !is_fenced && is_foldable(floor) -> floor++ }
    od
}

active proctype collect_segments() {
    do
    collect(1) collect(2) collect(3) collect(4) collect(5)
    :: d_step { acknowledged_count > 0 && !is_stored(0) && !is_preserved -> assert(false) }
    od
}

active proctype seal_log() {
    byte slot, distance;
    bool has_copied_slot;
    d_step { is_fenced = true; slot = floor }
    do
    :: distance > SEAL_DISTANCE -> break
    :: d_step { distance <= SEAL_DISTANCE ->
                slots[slot + distance] =
                    (slots[slot + distance] == EMPTY -> SEAL : slots[slot + distance]);
                if
                :: carries(slots[slot + distance], distance) ->
                   has_copied_slot = has_copied_slot || (slot == 0 && distance > 0);
                   slot++;
                   distance = 0
                :: else -> distance++
                fi }
    od;
    atomic { end = slot; assert(acknowledged_count <= end && read_count <= end) }
#ifdef REACH_COPY_BEHIND_SEAL
    assert(!(slots[0] == SEAL && acknowledged_count > 0));
#endif
#ifndef MUTANT_COPY_NOT_PRESERVED
    is_preserved = has_copied_slot;
#endif
    d_step { is_retired = true; floor = end }
}

active proctype read_log() {
    byte slot, distance, required_count;
    d_step { required_count = acknowledged_count; slot = floor }
    do
    :: distance > READ_DISTANCE -> break
    :: d_step { distance <= READ_DISTANCE && carries(slots[slot + distance], distance) ->
                slot++;
                distance = 0 }
    :: d_step { distance <= READ_DISTANCE && !carries(slots[slot + distance], distance) ->
                distance++ }
    od;
    /* S8: the walk starts over if the floor has passed its end. */
    atomic { slot >= floor && !is_retired ->
             read_count = slot;
             assert(read_count >= required_count && read_count <= end) }
}
