/*
 * The store loses segments of a log. A node that hears positions loads it, and a repair follows.
 *
 * Properties:
 *   - A load reports a loss only if there is one.
 *   - A load that reports none ends at or after each position that its node (S97) or a server
 *     that answers it (S134) had heard at its start, and after the last record of an idle log unless
 *     its empty segment is lost too (S98).
 *   - The repair, which has heard nothing, finds each loss that a load has reported.
 *
 * Bounds: 3 records and the empty segment. Any of them may be lost, at any time before the load has
 * walked the log. A segment states its own slot as the durable position. log.pml covers checkpoints
 * and seals.
 */
#define SLOT_COUNT 4

bit is_stored[SLOT_COUNT + 1];
byte position, record_position, heard_position, peer_position, head_position;
bit is_idle, has_loss, is_walked;

#define last_slot (is_stored[3] -> 3 : (is_stored[2] -> 2 : (is_stored[1] -> 1 : 0)))
#define lose(slot) :: d_step { is_stored[slot] && !is_walked -> is_stored[slot] = 0; has_loss = 1 }

active proctype run_writer_and_store() {
    do
    :: d_step { !is_idle && position < SLOT_COUNT - 1 ->
                is_stored[position] = 1; position++; record_position = position }
    :: d_step { !is_idle -> is_idle = 1;
#ifndef MUTANT_IDLE_LOG_WRITES_NOTHING
                is_stored[position] = 1; position++
#endif
       }
#ifdef MUTANT_UNPROVEN_POSITION_IS_SENT
    :: heard_position = position + 1 - is_idle
#else
    :: heard_position = position
#endif
    :: peer_position = position
    lose(0) lose(1) lose(2) lose(3)
    od
}

active proctype load_and_repair() {
    byte end_position, witnessed_position, stated_position, min_position, known_position;
    bit is_corrupt;
    known_position = peer_position;
#ifndef MUTANT_WITNESSES_NOT_ASKED
    heard_position = (peer_position > heard_position -> peer_position : heard_position);
#endif
    d_step {
        witnessed_position = heard_position;
        min_position = (is_idle -> record_position : 0)
    }
    do
    :: is_stored[end_position] -> end_position++
    :: !is_stored[end_position] ->
#ifdef MUTANT_LATER_POSITION_COUNTS
       witnessed_position = heard_position;
#endif
       /* A later segment counts only against a read that follows it. */
       d_step { is_walked = 1; stated_position = last_slot }
       if
       :: stated_position > end_position && is_stored[end_position]
       :: else -> break
       fi
    od;
#ifdef MUTANT_WITNESS_IGNORED
    is_corrupt = end_position < stated_position;
#else
    is_corrupt = end_position < stated_position || end_position < witnessed_position;
#endif
    assert(!is_corrupt || has_loss);
    assert(is_corrupt || end_position >= witnessed_position);
    assert(is_corrupt || end_position >= known_position);
    assert(is_corrupt || end_position >= min_position ||
           (position > record_position && !is_stored[record_position]));
#ifndef MUTANT_WITNESSED_POSITION_NOT_STORED
    head_position = (is_corrupt -> witnessed_position : 0);
#endif
    assert(!is_corrupt || end_position < head_position || end_position < last_slot)
}
