/*
 * Records that continue in the next slot: rule S5 of docs/protocol.md. README.md explains how to check it.
 *
 * log.pml treats a segment as taking effect once it and all earlier slots exist. A segment that is marked as continued
 * takes effect only with the next one that is not, and that includes the complete records that it also holds.
 *
 * The writer sends segments in order, marks any of them as continued, and acknowledges and checkpoints what is proven.
 * A sent write is applied at any later step, or never. A sealer takes the first empty slot at any step, and its
 * successor loads the log.
 *
 * Properties:
 *   acknowledged_records_survive  the successor loads every acknowledged segment
 *   records_are_atomic            the successor's state does not end within a record
 *
 * Mutants:
 *   MUTANT_CONTINUED_SEGMENT_ACKNOWLEDGED  the writer acknowledges a continued segment once it is proven
 *   MUTANT_UNFINISHED_RECORD_LOADED        the successor applies trailing continued segments
 *   MUTANT_CHECKPOINT_WITHIN_RECORD        a checkpoint ends at a continued segment
 */

#define SEGMENT_COUNT 4

mtype = { EMPTY, SEGMENT, SEAL };

mtype slots[SEGMENT_COUNT + 1] = EMPTY;
bool is_continued[SEGMENT_COUNT];
byte sent_count, proven_count, acknowledged_count, checkpoint_position;

hidden byte acknowledged_records_survive;
hidden byte records_are_atomic;

#define check_property(property, condition) property = (condition); assert(property)
#define is_record_boundary(position) (position == 0 || !is_continued[position - 1])
#define apply_write(index) :: d_step { index < sent_count && slots[index] == EMPTY -> slots[index] = SEGMENT }

active proctype apply_sent_writes() {
    do
    apply_write(0)
    apply_write(1)
    apply_write(2)
    apply_write(3)
    od
}

active proctype write_log() {
    do
    :: d_step { sent_count < SEGMENT_COUNT -> sent_count++ }
    :: d_step { sent_count < SEGMENT_COUNT -> is_continued[sent_count] = true; sent_count++ }
    :: d_step { slots[proven_count] == SEGMENT -> proven_count++ }
    :: d_step { is_record_boundary(proven_count) -> acknowledged_count = proven_count }
    :: d_step { is_record_boundary(proven_count) -> checkpoint_position = proven_count }
#ifdef MUTANT_CONTINUED_SEGMENT_ACKNOWLEDGED
    :: acknowledged_count = proven_count
#endif
#ifdef MUTANT_CHECKPOINT_WITHIN_RECORD
    :: checkpoint_position = proven_count
#endif
    od
}

active proctype take_over_log() {
    byte floor, position;
    d_step { floor = checkpoint_position; position = floor };
    do
    :: d_step { slots[position] == SEGMENT -> position++ }
    :: d_step { slots[position] == EMPTY -> slots[position] = SEAL }; break
    od;
#ifndef MUTANT_UNFINISHED_RECORD_LOADED
    do
    :: position > floor && !is_record_boundary(position) -> position--
    :: else -> break
    od;
#endif
    do
    :: d_step {
        check_property(acknowledged_records_survive, acknowledged_count <= position);
        check_property(records_are_atomic, is_record_boundary(position))
    }
    od
}
