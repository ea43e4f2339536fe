/*
 * The upgrade of a pool beside paused processes of the earlier version (S105, S106).
 *
 * Each earlier process registers a log, appends to it, and commits collector rounds. It may pause
 * between a read and the write that depends on it, which also stands for a delayed request.
 *
 * Properties:
 *   - Once `pool` has the new version, no earlier process registers a log, adds a segment to one,
 *     or commits a round.
 *   - No upgrade seals the log of a new process, even if it resumes after another has finished.
 * Bounds: OLD_COUNT earlier processes with SLOT_COUNT - 1 segments each, two upgrades, and one log
 * of a new process.
 * Abstractions: there is one member shard, and each write of an upgrade is retried until it takes
 * effect. The earlier writers ignore their heads, since a segment may be in flight at the fence.
 * The claim is omitted, because it proves nothing.
 */
#define OLD_COUNT 2
#define NEW_LOG OLD_COUNT
#define SLOT_COUNT 3

bool is_pool_new, is_state_new, is_shard_new;
byte state_revision, shard_revision;
byte member_mask;  /* Bit i is set if the member shard lists log i. */
byte segment_counts[OLD_COUNT + 1];
bool is_sealed[OLD_COUNT + 1];

/* An earlier process cannot decode a register of the new version. */
#ifdef MUTANT_LATER_VERSION_ACCEPTED
#define is_readable(is_new) true
#else
#define is_readable(is_new) !is_new
#endif

active [OLD_COUNT] proctype run_old_process() {
    byte revision;
    bool is_registered;
    do
    :: d_step { !is_registered && is_readable(is_shard_new) -> revision = shard_revision }
       d_step {
           if
           :: revision == shard_revision ->
              assert(!is_pool_new);
              shard_revision++;
              member_mask = member_mask | 1 << _pid;
              is_registered = true
           :: else
           fi;
           revision = 0
       }
    :: d_step { is_registered && !is_sealed[_pid] && segment_counts[_pid] < SLOT_COUNT - 1 ->
                assert(!is_pool_new);
#ifdef REACH_SEGMENT_DURING_UPGRADE
                assert(!is_shard_new);
#endif
                segment_counts[_pid]++ }
    :: d_step { state_revision < 2 && is_readable(is_state_new) -> revision = state_revision }
       d_step {
           if
           :: revision == state_revision -> assert(!is_pool_new); state_revision++
           :: else
           fi;
           revision = 0
       }
    od
}

inline raise_version(is_new, revision) {
    d_step { revision = revision + (is_new -> 0 : 1); is_new = true }
}

active [2] proctype run_upgrade() {
    byte log_mask, log;
#ifndef MUTANT_COLLECTOR_STATE_NOT_RAISED
    raise_version(is_state_new, state_revision);
#endif
#ifdef MUTANT_MEMBERS_READ_BEFORE_RAISE
    log_mask = member_mask;
#endif
#ifndef MUTANT_MEMBER_SHARD_NOT_RAISED
    raise_version(is_shard_new, shard_revision);
#endif
#ifndef MUTANT_MEMBERS_READ_BEFORE_RAISE
    log_mask = member_mask;
#endif
#ifndef MUTANT_FINISHED_UPGRADE_IGNORED
    log_mask = (is_pool_new -> 0 : log_mask);
#endif
#ifdef MUTANT_OLD_LOGS_NOT_SEALED
    log_mask = 0;
#endif
    for (log : 0 .. NEW_LOG) {
        is_sealed[log] = is_sealed[log] || (log_mask >> log & 1)
    }
    assert(!is_sealed[NEW_LOG]);
    is_pool_new = true
}

active proctype run_new_process() {
    d_step { is_pool_new -> shard_revision++; is_shard_new = true;
             member_mask = member_mask | 1 << NEW_LOG }
#ifdef REACH_NEW_LOG_OPENED
    assert(false)
#endif
}
