/*
 * The fence of a zonal log in a bucket that ignores conditions (S212, S213).
 *
 * The writer overwrites its mirror once, with one or two copies of the request, which are applied at
 * any time and replace a fenced mirror. Meanwhile it writes a segment and checks it. No step depends
 * on time.
 *
 * Property: the writer acknowledges no segment that the sealer's walk has missed. The seal would
 * replace it.
 * Abstraction: the one bucket that the sealer fences. The writer needs it like the other two.
 */
#define NONE 0
#define FIRST 1
#define SECOND 2
#define FENCED 3

byte mirror = FIRST, verified_revision = FIRST;
bit has_fence_object, is_written, is_missed;

active proctype overwrite_mirror() {
    bit is_resent;
    verified_revision = NONE;
    if
    :: is_resent = 1
    :: skip
    fi;
    mirror = SECOND;
    if
#ifdef MUTANT_RESENT_REVISION_IS_VERIFIED
    :: !has_fence_object -> verified_revision = SECOND
#else
    :: !has_fence_object && !is_resent -> verified_revision = SECOND
#endif
    :: else
    fi;
    is_resent -> mirror = SECOND
}

active proctype write_segment() {
    byte revision;
    bit is_fence_absent;
#ifdef MUTANT_FENCE_READ_PRECEDES_WRITE
    is_fence_absent = !has_fence_object;
#endif
    is_written = 1;
    do
    :: revision == NONE -> revision = mirror
#ifdef MUTANT_FENCE_OBJECT_NOT_READ
    :: is_fence_absent = 1
#else
    :: !has_fence_object -> is_fence_absent = 1
#endif
    :: revision != NONE && revision != FENCED && (revision == verified_revision || is_fence_absent) ->
#ifdef REACH_ACKNOWLEDGED_WITHOUT_FENCE_READ
        assert(is_fence_absent || revision == FIRST);
#endif
        assert(!is_missed)
    od
}

active proctype seal_log() {
#ifdef MUTANT_WALK_PRECEDES_FENCE
    is_missed = !is_written;
#endif
#ifdef MUTANT_FENCE_OBJECT_FOLLOWS_MIRROR
    mirror = FENCED;
    has_fence_object = 1;
#else
    has_fence_object = 1;
    mirror = FENCED;
#endif
    is_missed = is_missed || !is_written
}
