/*
 * A split that passes one run by reference (S115, S116). Its 2 shards resolve their intents
 * separately, which catalog_runs.pml abstracts away, beside takeovers and 3 compactions.
 *
 * Property: the count of each run equals its listings. A record takes effect in one step.
 */

#define MAX_RUN 4

byte reference_count[MAX_RUN + 1];
hidden byte i;

/* Shard 0 is the source. Its resolution replaces `read_run` by a narrowed listing of that run. */
mtype = { IDLE, RUNNING, COMMITTED, ABORTED };
mtype try_state = IDLE;
byte listed_run[2], intent_run[2];
byte read_run, run_count;
bit has_lock[2];

#if defined(MUTANT_COMPACTION_IGNORES_INTENT)
#define CAN_EDIT(shard) (!has_lock[shard])
#elif defined(MUTANT_COMPACTION_IGNORES_LOCK)
#define CAN_EDIT(shard) (intent_run[shard] == 0)
#else
#define CAN_EDIT(shard) (!has_lock[shard] && intent_run[shard] == 0)
#endif

inline replace_run(shard, run_id) {
    if
    :: listed_run[shard] != 0 -> reference_count[listed_run[shard]]--
    :: else
    fi;
    listed_run[shard] = run_id
}

inline resolve_intent(shard) {
    if
    :: try_state == ABORTED -> reference_count[intent_run[shard]]--
    :: else ->
        reference_count[read_run] = reference_count[read_run] - (shard == 0);
        listed_run[shard] = intent_run[shard]
    fi;
    intent_run[shard] = 0;
    has_lock[shard] = 0
}

inline assert_listings() {
    for (i : 1 .. MAX_RUN) {
        assert(reference_count[i] == (listed_run[0] == i) + (listed_run[1] == i) +
                                     (intent_run[0] == i) + (intent_run[1] == i))
    }
#ifdef REACH_TARGET_COMPACTS_BEFORE_SOURCE_RESOLVES
    assert(!(intent_run[0] != 0 && listed_run[1] > read_run));
#endif
    skip
}

#define SPLIT_STEP(guard, action) :: d_step { guard -> action; assert_listings() }

/* The last step is a takeover, which loses the lock and keeps the intent. */
#define SHARD_STEPS(shard) \
    SPLIT_STEP(listed_run[shard] != 0 && run_count < MAX_RUN && CAN_EDIT(shard), \
               run_count++; reference_count[run_count]++; replace_run(shard, run_count)) \
    SPLIT_STEP(has_lock[shard] && intent_run[shard] == 0, \
               intent_run[shard] = read_run; reference_count[read_run]++) \
    SPLIT_STEP(intent_run[shard] != 0 && try_state != RUNNING, resolve_intent(shard)) \
    SPLIT_STEP(has_lock[shard], has_lock[shard] = 0)

active proctype check_split() {
    listed_run[0] = 1; reference_count[1] = 1; run_count = 1;
    do
    SHARD_STEPS(0)
    SHARD_STEPS(1)
    SPLIT_STEP(try_state == IDLE,
               try_state = RUNNING; has_lock[0] = 1; has_lock[1] = 1; read_run = listed_run[0])
    SPLIT_STEP(try_state == RUNNING && intent_run[0] != 0 && intent_run[1] != 0,
               try_state = COMMITTED)
    SPLIT_STEP(try_state == RUNNING, try_state = ABORTED)
    :: break
    od
}
