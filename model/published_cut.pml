/*
 * A node that reads only the store waits for a cut that a leader publishes, while a client commits.
 *
 * Property (S46): the cut that the listing uses is an instant after the start of the listing.
 *
 * Bounds: 2 commits, 2 publications of which each may fail, 1 listing.
 *
 * Abstractions:
 *   - The search for a cut is one step, by S43.
 *   - Records take effect at once: the leader waits for that, and the reader reads under S15.
 */

#define NONE 255

byte commit_count;
byte published_id;
byte published_cut = NONE; /* a value of commit_count */

active proctype commit() {
    commit_count++;
    commit_count++
}

active proctype publish() {
    byte id;
    byte cut;
    for (id : 1 .. 2) {
#ifndef MUTANT_CUT_NOT_ANNOUNCED
        d_step { published_id = id; published_cut = NONE };
#endif
        cut = commit_count;
        if
        :: d_step { published_id = id; published_cut = cut }
        :: skip
        fi
    }
}

active proctype list() {
    byte start_count;
    byte first_id;
    start_count = commit_count;
#ifndef MUTANT_ANY_PUBLISHED_CUT
    first_id = published_id;
#endif
    atomic {
        published_id != first_id && published_cut != NONE;
        assert(published_cut >= start_count)
    }
#ifdef REACH_CUT_AFTER_COMMIT
    assert(start_count == 0)
#endif
}
