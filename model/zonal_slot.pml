/*
 * One slot of a zonal log: three zonal buckets and the standard bucket (S50-S52).
 *
 * A writer, the collector, and a process that reads and seals any number of times, while the writes of
 * its earlier runs may still arrive. Each hears from any subset of
 * the buckets. Bucket 0 may lose its objects and return empty. There is no fairness, so crashes,
 * pauses and outages are covered.
 *
 * Properties:
 *   - Everyone who reports the slot's content reports the same, also after it was collected.
 *   - A read finds the slot empty only if nobody had reported its content when the read began.
 *   - A reported content survives the loss of any one zonal bucket.
 * Scenarios: in FALLBACK the writer needs two zonal buckets or the standard bucket, as in stored logs
 * of format 4. In RESTORE it needs two zonal buckets (S96). Its memory is restored from a snapshot, and
 * its second life gives the slot another segment. Those rules do not cover both together, which
 * MUTANT_RESTORE_WRITER_FALLS_BACK and REACH_RESTORE_WITH_GUARDED_FALLBACK_FAILS show. In UNANIMOUS,
 * a restored writer needs all three buckets, or one and then the standard one. Only that is written today.
 * REACH_DELETED_COPY_LOSES_SEGMENT shows the loss if a bucket drops a copy and keeps its identity.
 * Abstractions: a request and the later check of the bucket's identity are one step, since an identity
 * never returns. No step depends on time. S8 discards the reads and seals of a slot below the floor.
 */
#define EMPTY 0
#define FIRST 1
#define SECOND 2
#define SEAL 3
#define UNKNOWN 4

byte zonal[3], standard;
bit is_mirror_foreign[3];  /* It is fenced, or has a checkpoint that the second life does not know. */
bit is_seal_sent, is_lost, is_head_foreign, is_collectable;
byte life = FIRST;
byte view[3] = UNKNOWN, proposal;  /* Of read_and_seal, like `was_reported`. */
bit was_reported;
byte sent_proposal;  /* For the standard bucket, which may apply it at any later time. */
bit is_written[3], is_checked[3], has_fallback_write[2];
byte reported_value;  /* Only the assertions and the collector's precondition read it. */
bit has_outdated_identity;  /* Only the mutants set it. */

#if defined(MUTANT_EMPTY_BUCKET_COUNTS)
#define is_intact(bucket) true
#else
#define is_intact(bucket) (bucket != 0 || !is_lost || has_outdated_identity)
#endif
#define count_in(array, value) ((array[0] == value) + (array[1] == value) + (array[2] == value))
#define clear_view() view[0] = UNKNOWN; view[1] = UNKNOWN; view[2] = UNKNOWN

#ifdef MUTANT_WRITER_ACCEPTS_ONE_COPY
#define WRITE_QUORUM 1
#elif defined(SCENARIO_UNANIMOUS) && !defined(MUTANT_UNANIMOUS_WRITER_ACCEPTS_TWO_COPIES)
#define WRITE_QUORUM 3
#else
#define WRITE_QUORUM 2
#endif
#if defined(SCENARIO_UNANIMOUS) && !defined(MUTANT_UNANIMOUS_READER_ACCEPTS_TWO_COPIES)
#define READ_QUORUM 3
#else
#define READ_QUORUM 2
#endif

inline report_value(value) {
    assert(reported_value == EMPTY || reported_value == value);
    assert(is_collectable || is_lost || count_in(zonal, value) >= 2 || standard == value);
    reported_value = value
}

inline reset_writer() {
    is_written[0] = 0; is_written[1] = 0; is_written[2] = 0;
    is_checked[0] = 0; is_checked[1] = 0; is_checked[2] = 0
}

#ifdef MUTANT_RESTORE_MIRROR_NOT_READ
#define is_mirror_own(bucket) true
#else
#define is_mirror_own(bucket) !is_mirror_foreign[bucket]
#endif

#define has_write_quorum (count_in(is_written, 1) >= WRITE_QUORUM)
#ifdef MUTANT_UNANIMOUS_FALLBACK_WITHOUT_COPY
#define may_fall_back true
#else
#define may_fall_back (count_in(is_written, 1) > 0)
#endif
#ifdef MUTANT_RESTORE_OLD_CHECK_COUNTS
#define may_check_mirror true
#else
#define may_check_mirror has_write_quorum
#endif

/* A write may be applied without a reply, also in a bucket that has returned empty. */
#define write_copy(bucket) \
    :: d_step { zonal[bucket] == EMPTY -> zonal[bucket] = life } \
    :: d_step { zonal[bucket] == EMPTY && is_seal_sent -> zonal[bucket] = SEAL } \
    :: d_step { zonal[bucket] == life && is_intact(bucket) -> is_written[bucket] = 1 } \
    :: d_step { may_check_mirror && is_mirror_own(bucket) && is_intact(bucket) -> \
                is_checked[bucket] = 1 }

/* The checkpoint or the fence reaches the mirrors before it permits a deletion (S52). */
#define change_mirror(bucket) \
    :: d_step { reported_value != EMPTY && !is_mirror_foreign[bucket] && is_intact(bucket) -> \
                is_mirror_foreign[bucket] = 1 }
#if defined(MUTANT_RESTORE_ONE_MIRROR_SUFFICES) || defined(SCENARIO_UNANIMOUS)
#define MIRROR_QUORUM 1
#else
#define MIRROR_QUORUM 2
#endif

#define delete_object(object) :: d_step { is_collectable && object != EMPTY -> object = EMPTY }

/* At retirement, a seal replaces each losing segment (S51). */
#ifdef MUTANT_ZONAL_SEAL_IS_DELETED
#define LOSER_REPLACEMENT EMPTY
#else
#define LOSER_REPLACEMENT SEAL
#endif
#define erase_loser(bucket) \
    :: d_step { standard == SEAL && zonal[bucket] != LOSER_REPLACEMENT -> \
                zonal[bucket] = LOSER_REPLACEMENT }

active proctype run_writer_and_collector() {
    do
    write_copy(0) write_copy(1) write_copy(2)
    :: d_step { has_write_quorum && (count_in(is_checked, 1) >= WRITE_QUORUM || !is_head_foreign) ->
#ifdef REACH_RESTORE_SECOND_LIFE_ACKNOWLEDGES
                assert(life == FIRST);
#endif
                report_value(life) }
#if defined(SCENARIO_FALLBACK) || defined(MUTANT_RESTORE_WRITER_FALLS_BACK)
    :: d_step { standard == EMPTY -> standard = life }
    :: d_step { standard == life && !is_head_foreign -> report_value(life) }
#endif
#ifdef SCENARIO_UNANIMOUS
    /* The write to the standard bucket may be applied at any later time, also after the restore. */
    :: d_step { may_fall_back -> has_fallback_write[life - FIRST] = 1 }
    :: d_step { standard == EMPTY && has_fallback_write[0] -> standard = FIRST }
    :: d_step { standard == EMPTY && has_fallback_write[1] -> standard = SECOND }
    :: d_step { has_fallback_write[life - FIRST] && standard == life && !is_head_foreign ->
#ifdef REACH_UNANIMOUS_SECOND_LIFE_FALLS_BACK
                assert(life == FIRST || count_in(zonal, FIRST) < 2);
#endif
                report_value(life) }
#endif
#ifdef REACH_RESTORE_WITH_GUARDED_FALLBACK_FAILS
    /* Only the second life falls back, in one step, and only if all that it can reach is its own. */
    :: d_step { life == SECOND && standard == EMPTY && zonal[2] == life && !is_mirror_foreign[2] &&
                !is_head_foreign && !is_seal_sent -> standard = life; report_value(life) }
#endif
#if defined(SCENARIO_RESTORE) || defined(SCENARIO_UNANIMOUS)
    :: d_step { life == FIRST -> life = SECOND; reset_writer() }
#endif
    :: d_step { standard == EMPTY && sent_proposal != EMPTY -> standard = sent_proposal }
    :: d_step { !is_lost -> is_lost = 1; zonal[0] = EMPTY; is_mirror_foreign[0] = 0 }
#ifdef MUTANT_IDENTITY_CHECK_PRECEDES_REQUEST
    :: d_step { !is_lost -> has_outdated_identity = 1 }
#endif
#ifdef MUTANT_CREATE_RESTORES_IDENTITY
    :: d_step { is_lost -> has_outdated_identity = 1 }
#endif
#ifdef REACH_DELETED_COPY_LOSES_SEGMENT
    :: d_step { !is_lost && zonal[0] == FIRST -> zonal[0] = EMPTY }
#endif
    change_mirror(0) change_mirror(1) change_mirror(2)
    :: d_step { (reported_value == FIRST || reported_value == SECOND) &&
                count_in(is_mirror_foreign, 1) >= MIRROR_QUORUM ->
                is_head_foreign = 1; is_collectable = 1;
                clear_view(); proposal = EMPTY; was_reported = 0; sent_proposal = EMPTY }
    delete_object(zonal[0]) delete_object(zonal[1]) delete_object(zonal[2]) delete_object(standard)
    erase_loser(0) erase_loser(1) erase_loser(2)
    od
}

#define may_have_quorum(value) (count_in(view, value) + count_in(view, UNKNOWN) >= 2)
#define lacks_quorum(value) (count_in(view, value) > 0 && count_in(view, value) < READ_QUORUM)

#define propose_value(value) sent_proposal = value

#define read_copy(bucket) \
    :: d_step { proposal == EMPTY && view[bucket] == UNKNOWN && is_intact(bucket) -> \
                view[bucket] = zonal[bucket] }
#ifdef MUTANT_SEALER_ACCEPTS_EMPTY_BUCKET
#define is_occupied(bucket) true
#else
#define is_occupied(bucket) zonal[bucket] != EMPTY
#endif
#define fill_copy(bucket) \
    :: d_step { proposal != EMPTY && zonal[bucket] == EMPTY -> zonal[bucket] = proposal } \
    :: d_step { proposal != EMPTY && view[bucket] == UNKNOWN && is_intact(bucket) && \
                is_occupied(bucket) -> view[bucket] = zonal[bucket] }

#if defined(MUTANT_SEAL_WINS_TIE)
#define is_contender(value) (count_in(view, value) >= 2)
#else
#define is_contender(value) may_have_quorum(value)
#endif
#ifdef MUTANT_RESTORE_TIE_OF_SEGMENTS_IS_DECIDED
#define has_no_rival(value) true
#else
#define has_no_rival(value) !is_contender(FIRST + SECOND - value)
#endif
#define decide_for(value) \
    :: d_step { proposal != EMPTY && count_in(view, UNKNOWN) <= 1 && lacks_quorum(value) && \
                is_contender(value) && has_no_rival(value) -> \
                propose_value(value); proposal = EMPTY; clear_view() }
#define dispute(value) \
    :: d_step { proposal == EMPTY && may_have_quorum(value) && lacks_quorum(value) && \
                count_in(view, UNKNOWN) <= 1 -> \
                resolve_dispute(value) }
#if defined(MUTANT_READER_ACCEPTS_ONE_COPY)
#define resolve_dispute(value) report_value(value)
#elif defined(MUTANT_READER_IGNORES_ONE_COPY)
#define resolve_dispute(value) assert(standard != EMPTY || !was_reported)
#elif defined(MUTANT_RESTORE_READER_SKIPS_ZONAL_WRITE)
#define resolve_dispute(value) propose_value(value)
#else
#define resolve_dispute(value) proposal = value; clear_view()
#endif

/* Reads the slot, settles disputes and seals it, in any order and any number of times (S50). */
active proctype read_and_seal() provided (!is_collectable) {
    do
    :: d_step { proposal = EMPTY; clear_view(); was_reported = reported_value != EMPTY }
    :: d_step { proposal = SEAL; is_seal_sent = 1; clear_view(); was_reported = 0 }
    read_copy(0) read_copy(1) read_copy(2)
    fill_copy(0) fill_copy(1) fill_copy(2)
    :: d_step { count_in(view, FIRST) >= READ_QUORUM -> report_value(FIRST) }
    :: d_step { count_in(view, SECOND) >= READ_QUORUM -> report_value(SECOND) }
    :: d_step { standard != EMPTY -> report_value(standard) }
#ifdef MUTANT_ZONAL_SEALS_DECIDE
    :: d_step { count_in(view, SEAL) >= 2 -> report_value(SEAL) }
#endif
    :: d_step { proposal == EMPTY && standard == EMPTY && count_in(view, UNKNOWN) <= 1 &&
                !may_have_quorum(FIRST) && !may_have_quorum(SECOND) -> assert(!was_reported) }
    dispute(FIRST) dispute(SECOND)
    decide_for(FIRST) decide_for(SECOND)
    :: d_step { proposal == SEAL && count_in(view, UNKNOWN) <= 1 &&
                !is_contender(FIRST) && !is_contender(SECOND) ->
#ifdef REACH_SEAL_WINS_AFTER_LOSS
                assert(!is_lost || count_in(zonal, FIRST) == 0);
#endif
                propose_value(SEAL); proposal = EMPTY; clear_view() }
    od
}
