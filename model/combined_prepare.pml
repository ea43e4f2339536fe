/*
 * A try removes a stated version of one name. Its home chooses the time first, and the shard of
 * that name locks it and logs the intent in one step. Other transactions replace the name, and
 * the network repeats the request.
 *
 * Properties:
 *   - The try removes only the stated version, and at most once (S168).
 *   - Its commit time is at least that of the version (S260).
 *
 * Bounds: 1 try, 1 repetition of its request, 3 other transactions.
 *
 * Abstractions:
 *   - Records take effect at once, and resolutions follow shard_commit.pml.
 *   - A version is the number of bindings of the name, and 0 is an absent name.
 */

#define STATED_VERSION 2

byte clock = 1;
byte version = 1;
byte binding_count = 1;
byte commit_time;
bit has_intent;

byte try_time;
bit is_active = 1;
bit is_decided;
bit is_applied;

#ifdef MUTANT_VERSION_NOT_COMPARED
#define HAS_VERSION (version != 0)
#else
#define HAS_VERSION (version == STATED_VERSION)
#endif

#ifdef MUTANT_TIME_PRECEDES_BINDING
#define IS_LATER true
#else
#define IS_LATER (try_time >= commit_time)
#endif

inline lock_and_prepare(succeeds) {
    succeeds = !has_intent && HAS_VERSION && IS_LATER;
    has_intent = has_intent | succeeds
}

/* By the home's request, or after an inquiry. */
inline resolve() {
    if
    :: has_intent && is_decided ->
        assert(version == STATED_VERSION && !is_applied);
        assert(try_time >= commit_time);
#ifdef REACH_APPLIED
        assert(false);
#endif
        is_applied = 1;
        version = 0
    :: else
    fi;
    has_intent = 0
}

proctype repeat_request() {
    bit unused;
    atomic { lock_and_prepare(unused); unused = 0 }
    atomic { !is_active -> resolve() }
}

active proctype run_try() {
    bit is_prepared;
    atomic { clock++; try_time = clock; run repeat_request() }
    atomic { lock_and_prepare(is_prepared) }
    atomic {
        if
        :: is_prepared -> assert(has_intent); is_decided = 1
        :: skip
        fi;
        is_active = 0
    }
    atomic { resolve() }
}

active [3] proctype run_other_transaction() {
    atomic {
        !has_intent ->
        clock++;
        binding_count++; version = binding_count; commit_time = clock
    }
}
