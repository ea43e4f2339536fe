/*
 * Three parts of journal/catalog-runs.md that catalog_runs.pml abstracts away. Each search path
 * checks one of them.
 *
 *   check_span_moves  (R10) One name in 4 tiers, with 5 spans. A lookup finds the current span,
 *                     and only that span has a reference.
 *   check_split       (R3, R6) One run and 2 shards, which resolve their intents separately,
 *                     with takeovers and 3 compactions. A run's count equals its listings.
 *   check_drops       (R6, R7) 2 names in 1 or 2 shards, with 6 version indexes. A drop hides
 *                     exactly the parts that were bound in its shard before it.
 *
 * A record takes effect in one step, and a run without a reference is deleted at once.
 */

#define TIER_COUNT 4
#define MAX_SPAN 5
#define MAX_RUN 4
#define MAX_INDEX 6

byte reference_count[MAX_SPAN + 1];
hidden byte i, found;

/* Tier 0 has the recent entries. An entry with `shadows` and no span is a tombstone. */
typedef Entry { byte span; bit shadows; bit is_patch }
Entry tier[TIER_COUNT];
byte current_span, span_count;
#define HAS_ENTRY(index) (tier[index].span != 0 || tier[index].shadows)

inline merge_entry(index, newer_span, newer_shadows, newer_is_patch) {
    if
    :: HAS_ENTRY(index) -> tier[index].is_patch = tier[index].is_patch && newer_is_patch
    :: else -> tier[index].shadows = newer_shadows; tier[index].is_patch = newer_is_patch
    fi;
    tier[index].span = newer_span
}

inline compact_tier(index) {
    merge_entry(index + 1, tier[index].span, tier[index].shadows, tier[index].is_patch);
    tier[index].span = 0; tier[index].shadows = 0; tier[index].is_patch = 0
}

inline find_span(applies_patches) {
    found = 0;
    for (i : 1 .. TIER_COUNT) {
        assert(!tier[TIER_COUNT - i].is_patch || found != 0);
        found = (HAS_ENTRY(TIER_COUNT - i) && (applies_patches || !tier[TIER_COUNT - i].is_patch)
                 -> tier[TIER_COUNT - i].span : found)
    }
    skip
}

inline add_span() { span_count++; current_span = span_count; reference_count[current_span]++ }

inline release_span() {
#ifdef MUTANT_REMOVAL_IGNORES_PATCH
    find_span(false);
#else
    find_span(true);
#endif
    assert(reference_count[found] > 0);
    reference_count[found]--;
    current_span = 0
}

inline assert_spans() {
    find_span(true);
    assert(found == current_span);
    for (i : 1 .. MAX_SPAN) { assert(reference_count[i] == (i == current_span)) }
#ifdef REACH_LOOKUP_NEEDS_THREE_RUNS
    assert(!(tier[1].is_patch && tier[2].is_patch));
#endif
    skip
}

#ifdef MUTANT_PATCH_DOES_NOT_SHADOW
#define PATCH_SHADOWS 0
#else
#define PATCH_SHADOWS 1
#endif
#define SPAN_STEP(guard, action) :: d_step { guard -> action; assert_spans() }

inline check_span_moves() {
    do
    SPAN_STEP(current_span == 0 && span_count < MAX_SPAN,
              add_span(); merge_entry(0, current_span, 0, 0))
    SPAN_STEP(current_span != 0 && span_count < MAX_SPAN,
              release_span(); add_span(); merge_entry(0, current_span, PATCH_SHADOWS, 1))
    SPAN_STEP(current_span != 0, release_span(); merge_entry(0, 0, 1, 0))
    SPAN_STEP(HAS_ENTRY(0), compact_tier(0))
    SPAN_STEP(HAS_ENTRY(1), compact_tier(1))
    SPAN_STEP(HAS_ENTRY(2), compact_tier(2))
    :: break
    od
}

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

inline check_split() {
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

/* Name 0 is always in shard 0. `drop_position` is the greatest one whose range has that name. */
byte last_index[2], part_index[2], drop_position[2];
bit is_bound[2], is_split;
#define OWNER(name) ((name) * is_split)
#define MAX(left, right) (left > right -> left : right)

inline drop_parts(shard) {
    last_index[shard]++;
    for (i : 0 .. 1) {
        if
        :: OWNER(i) == shard -> drop_position[i] = last_index[shard]; is_bound[i] = 0
        :: else
        fi
    }
    skip
}

inline move_name() {
#ifndef MUTANT_INDEX_STAYS_BELOW_DROP
    last_index[1 - is_split] = MAX(last_index[0], last_index[1]);
#endif
#ifdef MUTANT_JOIN_WIDENS_DROP
    drop_position[0] = (is_split -> MAX(drop_position[0], drop_position[1]) : drop_position[0]);
#endif
#ifdef MUTANT_DROP_IS_NOT_INHERITED
    drop_position[1] = 0;
#endif
    is_split = !is_split
}

#define DROP_STEP(guard, action) :: d_step { guard -> action; \
    assert(is_bound[0] == (part_index[0] > drop_position[0])); \
    assert(is_bound[1] == (part_index[1] > drop_position[1])) }

#define NAME_STEPS(name) \
    DROP_STEP(!is_bound[name] && last_index[OWNER(name)] < MAX_INDEX, last_index[OWNER(name)]++; \
              part_index[name] = last_index[OWNER(name)]; is_bound[name] = 1) \
    DROP_STEP(last_index[OWNER(name)] < MAX_INDEX, drop_parts(OWNER(name))) \
    DROP_STEP(part_index[name] <= drop_position[name], part_index[name] = 0; drop_position[name] = 0)

inline check_drops() {
    do
    NAME_STEPS(0)
    NAME_STEPS(1)
    DROP_STEP(true, move_name())
    od
}

active proctype run_checks() {
    if
    :: true -> check_span_moves()
    :: true -> check_split()
    :: true -> check_drops()
    fi
}
