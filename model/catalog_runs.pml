/*
 * Shards keep their parts in sorted runs (S113-S117), which they flush, compact, and share in
 * splits and joins, while leaders change and the collector runs.
 *
 * Properties: the owner of a name finds exactly its bound version, a listed run exists, and the
 * count of each run equals its listings. Each scenario adds one:
 *   LOOKUP   A publish that has read runs binds no bound name.
 *   READER   A reader without a leader returns a version that was bound during its call.
 *   VIEW     A view returns the versions of its opening.
 *   ERASURE  If no shard may keep removed entries, no listed run has a removed version (S35).
 *
 * Bounds: 2 names, 2 shards, 3 versions, 4 runs, 3 runs in a list, 2 splits or joins.
 *
 * Abstractions:
 *   - A record takes effect in one step. log.pml checks the logs.
 *   - A tier is one run, and a hash range is a bit mask of names. A split moves name 1 to shard 1.
 *   - The decision and the resolutions of a split are one step. catalog_split.pml checks them.
 *   - A run without a reference or a hold is deleted at once. collector.pml checks the rounds.
 *   - A retained part is a variable, since a resolve asks every former owner of its name.
 *   - A view reads the current owner of a name. Only the simulator checks the former runs.
 */

#define NAME_COUNT 2
#define MAX_VERSION 3
#define MAX_RUN 4
#define MAX_LIST_SIZE 3
#define MAX_RESHARD_COUNT 2

/* An entry is a version, plus SHADOWS if it removes an older entry. It may be SHADOWS alone. */
#define SHADOWS 4
#define VERSION(entry) ((entry) & 3)
#define BIT(name) (1 << (name))

typedef Table { byte entry[NAME_COUNT] }
typedef RunList { byte size; byte id[MAX_LIST_SIZE]; byte range[MAX_LIST_SIZE] } /* oldest first */

/* The state in effect. */
Table recent[2];
RunList list[2];
byte owned_range[2];
#define OWNER(name) ((owned_range[0] & BIT(name)) -> 0 : 1)
#define IS_EMPTY(table) (table.entry[0] == 0 && table.entry[1] == 0)

/* The store. Run 0 stands for an empty output. */
Table stored[MAX_RUN + 1];
byte written_range[MAX_RUN + 1];
byte reference_count[MAX_RUN + 1];
byte run_count;
#define EXISTS(run_id) (written_range[run_id] != 0)

/* A flush or a compaction that has written its output, and has not logged it. */
mtype = { NO_JOB, FLUSH, COMPACTION, UNLOCKED, LOCKED, PREPARED };
mtype job = NO_JOB;
byte job_shard, job_index, job_output, job_range;
bit is_output_held;
Table captured;

/* A split or a join, with the runs that it has read from its source. */
mtype reshard = UNLOCKED;
RunList moved;
byte reshard_count;
#define SOURCE OWNER(1)
#define TARGET (1 - OWNER(1))

/* The specification. */
byte bound_version[NAME_COUNT];
byte version_count;

/* The reads of name 1 that are in progress. */
bit has_lookup;
byte lookup_entry;
bit has_reader;
RunList reader_list;
byte reader_expected_version;

byte last_index[2];
byte bound_index[MAX_VERSION + 1];
bit has_view[2];
bit is_view_open;
byte view_position[NAME_COUNT];
byte view_expected_version[NAME_COUNT];
byte retained_version[NAME_COUNT];

hidden byte i, n, found, older, newer, listing_count, source, target, is_run_missing;
hidden Table output;

inline search_runs(runs, name) {
    found = 0;
    is_run_missing = 0;
    i = runs.size;
    do
    :: i > 0 && found == 0 ->
        i--;
        if
        :: runs.range[i] & BIT(name) ->
            is_run_missing = is_run_missing || !EXISTS(runs.id[i]);
            found = stored[runs.id[i]].entry[name]
        :: else
        fi
    :: else -> break
    od;
    skip
}

#define MEMORY_ENTRY(name) recent[OWNER(name)].entry[name]

inline find_version(name) {
    search_runs(list[OWNER(name)], name);
    found = VERSION((MEMORY_ENTRY(name) -> MEMORY_ENTRY(name) : found))
}

inline append_run(runs, run_id, run_range) {
    runs.id[runs.size] = run_id;
    runs.range[runs.size] = run_range;
    runs.size++
}

inline clear_list(runs) {
    for (i : 0 .. MAX_LIST_SIZE - 1) { runs.id[i] = 0; runs.range[i] = 0 }
    runs.size = 0
}

/* Removes the listings without a run or without a range, and releases their references. */
inline remove_empty_listings(runs) {
    n = 0;
    for (i : 0 .. MAX_LIST_SIZE - 1) {
        older = runs.id[i]; newer = runs.range[i];
        runs.id[i] = 0; runs.range[i] = 0;
        if
        :: older != 0 && newer != 0 -> runs.id[n] = older; runs.range[n] = newer; n++
        :: older != 0 && newer == 0 -> reference_count[older]--
        :: else
        fi
    }
    runs.size = n
}

inline forget_lookup() { has_lookup = 0; lookup_entry = 0 }

inline end_job() {
    job = NO_JOB; job_shard = 0; job_index = 0; job_output = 0; job_range = 0; is_output_held = 0;
    captured.entry[0] = 0; captured.entry[1] = 0
}

inline bind(name) {
    assert(bound_version[name] == 0);
    version_count++;
    bound_version[name] = version_count;
    recent[OWNER(name)].entry[name] = recent[OWNER(name)].entry[name] | version_count;
#ifdef SCENARIO_VIEW
    last_index[OWNER(name)]++;
    bound_index[version_count] = last_index[OWNER(name)]
#endif
}

inline remove(name) {
#ifdef SCENARIO_VIEW
    if
    :: has_view[OWNER(name)] && bound_index[bound_version[name]] <= view_position[name] ->
        retained_version[name] = bound_version[name]
    :: else
    fi;
#endif
    bound_version[name] = 0;
    older = recent[OWNER(name)].entry[name];
    recent[OWNER(name)].entry[name] = (older -> older & SHADOWS : SHADOWS)
}

inline write_output(kind, shard, output_range) {
    job = kind; job_shard = shard; job_range = output_range;
    if
    :: !IS_EMPTY(output) ->
        run_count++;
        job_output = run_count;
        stored[job_output].entry[0] = output.entry[0];
        stored[job_output].entry[1] = output.entry[1];
        written_range[job_output] = job_range;
#ifndef MUTANT_OUTPUT_IS_NOT_HELD
        is_output_held = 1
#endif
    :: else
    fi
}

inline start_flush(shard) {
    for (n : 0 .. NAME_COUNT - 1) {
        captured.entry[n] = recent[shard].entry[n];
        output.entry[n] = captured.entry[n]
    }
    write_output(FLUSH, shard, owned_range[shard])
}

#define VISIBLE_ENTRY(runs, index, name) \
    ((index) < runs.size && (runs.range[index] & BIT(name)) -> stored[runs.id[index]].entry[name] : 0)

/* Merges the run at `index` with the next one, or rewrites it alone if it is the newest. */
inline start_compaction(shard, index) {
    for (n : 0 .. NAME_COUNT - 1) {
        older = VISIBLE_ENTRY(list[shard], index, n);
        newer = VISIBLE_ENTRY(list[shard], index + 1, n);
        if
        :: older != 0 && newer != 0 ->
#ifdef MUTANT_MERGE_FORGETS_OLDER_SHADOW
            output.entry[n] = VERSION(newer)
#else
            output.entry[n] = VERSION(newer) | (older & SHADOWS)
#endif
        :: else -> output.entry[n] = older | newer
        fi
    }
    job_index = index;
    write_output(COMPACTION, shard, list[shard].range[index] | list[shard].range[index + 1])
}

inline log_run_edit() {
    if
    :: job == FLUSH ->
        append_run(list[job_shard], job_output, job_range);
        for (n : 0 .. NAME_COUNT - 1) {
            newer = recent[job_shard].entry[n];
            older = captured.entry[n];
            if
            :: older == 0
            :: older != 0 && VERSION(newer) == VERSION(older) -> newer = 0
#ifdef MUTANT_FLUSH_FORGETS_REMOVAL
            :: else -> newer = VERSION(newer)
#else
            :: else -> newer = VERSION(newer) | (VERSION(older) -> SHADOWS : 0)
#endif
            fi;
            recent[job_shard].entry[n] = newer
        }
    :: else ->
        reference_count[list[job_shard].id[job_index]]--;
        list[job_shard].id[job_index] = job_output;
        list[job_shard].range[job_index] = job_range;
        list[job_shard].range[job_index + 1] = 0
    fi;
    reference_count[job_output] = (job_output != 0);
    remove_empty_listings(list[job_shard]);
#ifndef MUTANT_LOOKUP_SURVIVES_FLUSH
    forget_lookup();
#endif
    end_job()
}

inline lock_shards() {
    reshard = LOCKED;
    reshard_count++;
    for (i : 0 .. MAX_LIST_SIZE - 1) {
        if
        :: list[SOURCE].range[i] & BIT(1) -> append_run(moved, list[SOURCE].id[i], BIT(1))
        :: else
        fi
    }
#ifndef MUTANT_COMPACTION_SURVIVES_SPLIT
    end_job();
#endif
    skip
}

inline count_moved_runs(delta) {
#ifndef MUTANT_SHARED_RUN_IS_COUNTED_ONCE
    for (i : 1 .. moved.size) {
        reference_count[moved.id[i - 1]] = reference_count[moved.id[i - 1]] + delta
    }
#endif
    skip
}

inline resolve_reshard() {
    source = SOURCE; target = TARGET;
    for (i : 0 .. MAX_LIST_SIZE - 1) {
#ifndef MUTANT_RANGE_IS_NOT_NARROWED
        list[source].range[i] = list[source].range[i] & ~BIT(1);
#endif
        if
        :: i < moved.size -> append_run(list[target], moved.id[i], moved.range[i])
        :: else
        fi
    }
    remove_empty_listings(list[source]);
#ifdef MUTANT_SHADOW_IS_NOT_INHERITED
    recent[target].entry[1] = VERSION(recent[source].entry[1]);
#else
    recent[target].entry[1] = recent[source].entry[1];
#endif
    recent[source].entry[1] = 0;
    owned_range[source] = owned_range[source] & ~BIT(1);
    owned_range[target] = owned_range[target] | BIT(1);
#ifndef MUTANT_VIEW_IS_NOT_INHERITED
    has_view[target] = has_view[target] || has_view[source];
#endif
#ifndef MUTANT_VIEW_INDEX_IS_NOT_RAISED
    last_index[target] =
        (last_index[source] > last_index[target] -> last_index[source] : last_index[target]);
#endif
    forget_lookup();
    clear_list(moved);
    reshard = UNLOCKED
}

/* All leaders lose their memory and their holds, and an undecided split is aborted. */
inline take_over() {
#ifdef MUTANT_SUCCESSOR_LOGS_UNHELD_OUTPUT
    is_output_held = 0;
#else
    end_job();
#endif
    if
    :: reshard == PREPARED -> count_moved_runs(-1)
    :: else
    fi;
    forget_lookup();
    clear_list(moved);
    reshard = UNLOCKED
}

inline start_reader() {
    has_reader = 1;
    for (i : 1 .. list[OWNER(1)].size) {
        append_run(reader_list, list[OWNER(1)].id[i - 1], list[OWNER(1)].range[i - 1])
    }
    reader_expected_version = bound_version[1]
}

inline finish_reader() {
    search_runs(reader_list, 1);
#ifdef REACH_READER_MISSES_RUN
    assert(!is_run_missing);
#endif
#ifdef MUTANT_READER_SKIPS_MISSING_RUN
    is_run_missing = 0;
#endif
    assert(is_run_missing || VERSION(found) == reader_expected_version);
    clear_list(reader_list);
    has_reader = 0;
    reader_expected_version = 0
}

inline open_view() {
    for (n : 0 .. NAME_COUNT - 1) {
        has_view[OWNER(n)] = 1;
        view_position[n] = last_index[OWNER(n)];
        view_expected_version[n] = bound_version[n]
    }
    is_view_open = 1
}

inline check_view(name) {
    find_version(name);
    found = (found != 0 && bound_index[found] <= view_position[name] -> found : retained_version[name]);
    assert(!is_view_open || found == view_expected_version[name])
}

/* Sets `found` as MayKeepRemovedEntries does, and `older` if the shard lists a removed version. */
inline examine_erasure(shard) {
#ifndef MUTANT_ERASURE_IGNORES_RESIDENT_SHADOWS
    found = found || ((recent[shard].entry[0] | recent[shard].entry[1]) & SHADOWS);
#endif
    for (i : 1 .. list[shard].size) {
#ifndef MUTANT_ERASURE_KEEPS_SHARED_RUN
        found = found || list[shard].range[i - 1] != written_range[list[shard].id[i - 1]];
#endif
        for (n : 0 .. NAME_COUNT - 1) {
            newer = stored[list[shard].id[i - 1]].entry[n];
#ifdef MUTANT_ERASURE_IGNORES_OVERWRITES
            found = found || newer == SHADOWS;
#else
            found = found || (newer & SHADOWS);
#endif
            older = older || (VERSION(newer) != 0 && VERSION(newer) != bound_version[n])
        }
    }
    skip
}

inline collect_runs() {
    for (n : 1 .. MAX_RUN) {
        if
        :: reference_count[n] == 0 && !(is_output_held && job_output == n) ->
            written_range[n] = 0; stored[n].entry[0] = 0; stored[n].entry[1] = 0
        :: else
        fi;
        listing_count = 0;
        for (i : 0 .. MAX_LIST_SIZE - 1) {
            listing_count = listing_count + (list[0].id[i] == n) + (list[1].id[i] == n) +
                            (reshard == PREPARED && moved.id[i] == n)
        }
        assert(listing_count == reference_count[n]);
        assert(listing_count == 0 || EXISTS(n))
    }
    skip
}

inline end_step() {
    collect_runs();
    find_version(0);
    assert(found == bound_version[0]);
    find_version(1);
    assert(found == bound_version[1]);
#ifdef REACH_JOIN_LISTS_RUN_TWICE
    assert(!(list[0].size == 2 && list[0].id[0] == list[0].id[1]));
#endif
#ifdef SCENARIO_VIEW
    check_view(0);
    check_view(1);
#endif
#ifdef SCENARIO_ERASURE
    found = 0; older = 0;
    examine_erasure(0);
    examine_erasure(1);
    assert(found || !older);
#endif
    skip
}

#define STEP(guard, action) :: d_step { guard -> action; end_step() }
#define CAN_BIND (reshard == UNLOCKED && version_count < MAX_VERSION)
#define CAN_START_JOB (reshard == UNLOCKED && job == NO_JOB && run_count < MAX_RUN)

#define NAME_STEPS(name) \
    STEP(CAN_BIND && bound_version[name] == 0, bind(name)) \
    STEP(reshard == UNLOCKED && bound_version[name] != 0, remove(name))

#define SHARD_STEPS(shard) \
    STEP(CAN_START_JOB && !IS_EMPTY(recent[shard]) && list[shard].size < MAX_LIST_SIZE, \
         start_flush(shard)) \
    STEP(CAN_START_JOB && list[shard].size > 0, start_compaction(shard, 0)) \
    STEP(CAN_START_JOB && list[shard].size > 1, start_compaction(shard, 1))

#ifdef MUTANT_VIEW_ENDS_BEFORE_ITS_SOURCE
#define MAY_END_INHERITED_VIEW true
#else
#define MAY_END_INHERITED_VIEW (!is_view_open)
#endif

active proctype run_steps() {
    owned_range[0] = BIT(0) | BIT(1);
    do
    NAME_STEPS(0)
    NAME_STEPS(1)
    SHARD_STEPS(0)
    SHARD_STEPS(1)
    STEP(job != NO_JOB && reshard == UNLOCKED, log_run_edit())
    STEP(reshard == UNLOCKED && reshard_count < MAX_RESHARD_COUNT &&
         list[0].size + list[1].size <= MAX_LIST_SIZE, lock_shards())
    STEP(reshard == LOCKED, count_moved_runs(1); reshard = PREPARED)
    STEP(reshard == PREPARED, resolve_reshard())
    STEP(true, take_over())
#ifdef SCENARIO_LOOKUP
    STEP(!has_lookup, search_runs(list[OWNER(1)], 1); has_lookup = 1; lookup_entry = found)
    STEP(CAN_BIND && has_lookup &&
         VERSION((MEMORY_ENTRY(1) -> MEMORY_ENTRY(1) : lookup_entry)) == 0, bind(1))
#endif
#ifdef SCENARIO_READER
    STEP(!has_reader && MEMORY_ENTRY(1) == 0, start_reader())
    STEP(has_reader, finish_reader())
#endif
#ifdef SCENARIO_VIEW
    STEP(!has_view[0] && !has_view[1] && !is_view_open, open_view())
    STEP(has_view[1] && MAY_END_INHERITED_VIEW, has_view[1] = 0)
    STEP(is_view_open, is_view_open = 0)
#endif
    od
}
