/*
 * A rejected design for zonal slots; see journal/zonal-logs.md. Check it as model/README.md describes.
 *
 * A slot holds what all three zonal buckets hold, or else what the standard bucket holds. Anyone may
 * create an object there once one zonal bucket has held it. Two lives of a writer and a sealer run at
 * once, and bucket 0 may lose its objects. Everyone who reports the slot's content reports the same.
 * Each MUTANT_* flag violates that.
 */
#define EMPTY 0
#define FIRST 1
#define SECOND 2
#define SEAL 3

byte zonal[3], standard, reported_value;
byte proofs[4];  /* For each value, the bit set of the buckets that were seen to hold it. */
bit is_lost;

#ifdef MUTANT_READER_ACCEPTS_TWO_COPIES
#define has_zonal_quorum(value) (proofs[value] == 3 || proofs[value] >= 5)
#else
#define has_zonal_quorum(value) (proofs[value] == 7)
#endif
#ifdef MUTANT_STANDARD_WRITE_NEEDS_NO_COPY
#define may_use_standard(value) true
#else
#define may_use_standard(value) (proofs[value] != 0)
#endif

#define use_bucket(value, bucket) \
    :: d_step { zonal[bucket] == EMPTY -> zonal[bucket] = value } \
    :: d_step { zonal[bucket] == value && (bucket != 0 || !is_lost) -> \
                proofs[value] = proofs[value] | (1 << bucket) }
#define propose(value) \
    use_bucket(value, 0) use_bucket(value, 1) use_bucket(value, 2) \
    :: d_step { standard == EMPTY && may_use_standard(value) -> standard = value } \
    :: d_step { has_zonal_quorum(value) || standard == value -> \
                assert(reported_value == EMPTY || reported_value == value); reported_value = value }

active proctype run_all() {
    do
    propose(FIRST) propose(SECOND) propose(SEAL)
    :: d_step { !is_lost -> is_lost = 1; zonal[0] = EMPTY }
    od
}
