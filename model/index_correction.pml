/*
 * Rebuilds that correct the index while rounds commit (S71).
 *
 * One object has a true count and an excess in the index. Each rebuild pins a state, computes the
 * excess that the corrections of that state leave, and submits it. Two actors compete for rounds.
 *
 * Property: the committed index never counts fewer references than its cut has.
 * Bounds: two rebuilds, two actors, one replacement, and MAX_ROUND commits.
 * Abstractions: the changes of the logs are omitted, because they add equally to the true count and
 * to the index. A pin may be lost at any step.
 */
#define REBUILD_COUNT 2
#define MAX_ROUND 3
#define NONE 255

/* gc/state */
byte index_id;
short excess = 1;
byte correction_count;
short corrections[REBUILD_COUNT];
byte last_correction = NONE;
bool is_pinned[REBUILD_COUNT];

#define sum_corrections() \
    ((correction_count > 0 -> corrections[0] : 0) + (correction_count > 1 -> corrections[1] : 0))

#ifdef MUTANT_CONCURRENT_CORRECTIONS
#define is_first(pinned_last) true
#else
#define is_first(pinned_last) (last_correction == pinned_last)
#endif

proctype run_rebuild(byte id) {
  short difference;
  byte pinned_last;
  d_step {
    is_pinned[id] = true;
    pinned_last = last_correction;
    difference = -(excess + sum_corrections())
  }
  if
  :: is_pinned[id] = false
  :: skip
  fi;
  d_step {
    if
    :: is_pinned[id] && is_first(pinned_last) ->
       corrections[correction_count] = difference;
       correction_count++;
       last_correction = id
    :: else
    fi
  }
}

proctype run_actor() {
  byte parent_id, folded_count;
  short new_excess;
end:
  do
  :: d_step {
       index_id < MAX_ROUND ->
       parent_id = index_id;
       folded_count = correction_count;
       new_excess = excess + sum_corrections()
     }
     d_step {
       if
       :: index_id == parent_id ->
          index_id++;
          excess = new_excess;
#ifndef MUTANT_FOLDED_CORRECTION_KEPT
          corrections[0] = corrections[folded_count % REBUILD_COUNT];
          correction_count = correction_count - folded_count;
#endif
#ifdef REACH_CORRECTED_INDEX
          assert(folded_count == 0 || excess != 0);
#endif
          assert(excess >= 0)
       :: else
       fi
     }
  od
}

proctype replace_index() {
  d_step {
    index_id++;
    excess = 0;
    correction_count = 0;
    is_pinned[0] = false;
    is_pinned[1] = false
  }
}

init {
  atomic {
    run run_rebuild(0);
    run run_rebuild(1);
    run run_actor();
    run run_actor();
    run replace_index()
  }
}
