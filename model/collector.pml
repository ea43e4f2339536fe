/*
 * Collector model: rules S16-S20 of docs/protocol.md.
 *
 * Safety property: every object that a committed part or a live hold references exists in the store.
 *
 * README.md explains how to check it.
 *
 * Reachability checks:
 *   REACH_DELETE                    an object that was referenced is deleted
 *   REACH_UNMERGED_GARBAGE          an object without references is evidence under S17(c)
 *   REACH_NEGATIVE_COUNT            a committed index has a negative count
 *   REACH_REFERENCED_CANDIDATE      an object is a candidate while a part references it
 * Mutants:
 *   MUTANT_NO_FENCE                 S16: the leader does not compare the pin with min_epoch
 *   MUTANT_KEEP_REFERENCE_ON_REPIN  S16: a pack or a cached location is kept under a newer pin
 *   MUTANT_TRUST_OLD_GENERATION     S17(b): an existing object of any older generation is referenced
 *   MUTANT_TRUST_MERGED_ENTRY       S17(c): an entry that a slice has merged is still evidence
 *   MUTANT_CANDIDATE_WITH_ENTRIES   S24: an object whose entries cancel is a candidate before they are merged
 *   MUTANT_KEY_REUSE                S18: the key omits the generation
 *   MUTANT_YOUNG_CANDIDATE          S18: generation g is a candidate in round g + 1
 *   MUTANT_TRUST_SEALED_HOLD        S19: a hold is read without an S15 proof
 *   MUTANT_LATE_REGISTRATION        S20: a log reads gc/state before it registers
 *   MUTANT_EARLY_UNREGISTRATION     S20: a sealed log is unregistered before a committed cut reaches its end
 *   MUTANT_NET_COUNT                step 3: "count is still zero" replaces "gained no reference"
 *   MUTANT_STALE_REMOVE             a record removes a reference that an earlier record removed
 *   MUTANT_SWEEP_OVERWRITES_COUNT   a sweep entry sets the count to 0 instead of adding 0
 *   MUTANT_REBUILD_WITHOUT_CUT      fsck replaces the counts and keeps the previous cut
 *
 * Abstractions:
 * - There is one content hash, so an object is identified by its generation. Packs behave like blobs.
 * - S1-S15 are assumed: an append is atomic, a sealed log accepts no record, and a read is linearizable.
 * - Any open log may record an operation on any part. This covers every namespace move between logs.
 * - A log is represented by its reference deltas since the last cut. Each log is cut in a separate step.
 * - The index has the sum of each object, and whether it has an entry and a positive one. A slice may merge any
 *   object after any round.
 * - A PUT or DELETE that was sent once may be applied at any later step, any number of times, or never.
 * - A pause or a crash is a process that is never scheduled again.
 * - There is one sequence of committed rounds, and a stale actor only repeats a DELETE. collector_actors.pml checks
 *   that S21 gives this.
 * Not modeled: segments as collected objects, floors, checkpoints, index runs, receipts, liveness.
 */

#ifndef MAX_ROUND
#define MAX_ROUND 4          /* last announced round */
#endif
#ifndef MAX_ADD_COUNT
#define MAX_ADD_COUNT 4      /* added references in total, holds included */
#endif
#ifndef OBJECT_COUNT
#define OBJECT_COUNT 1       /* 1 to 3; uploads use generations 0 .. OBJECT_COUNT - 1 */
#endif
#ifndef PART_COUNT
#define PART_COUNT 2         /* 2 or 3 */
#endif
#define LOG_COUNT 2          /* log 0 is open initially; log 1 registers at an arbitrary step */
#define WRITER_COUNT 2
#define HOLD_LOG 0           /* the own log of writer 0, the only writer that logs holds */
#define NONE 255

mtype = { UNREGISTERED, REGISTERED, OPEN, SEALED };

typedef Log {
  mtype state = UNREGISTERED;
  byte min_epoch;
  bool needs_cut;                        /* listed in members/ in this round and not yet cut */
  short unfolded_delta[OBJECT_COUNT];    /* adds minus removes since the last cut */
  bool has_unfolded_add[OBJECT_COUNT];
}

/* Object store. */
bool object_exists[OBJECT_COUNT];
bool put_sent[OBJECT_COUNT];
bool delete_sent[OBJECT_COUNT];

/* Committed state. */
Log logs[LOG_COUNT];
byte part_object[PART_COUNT] = NONE;
byte held_object = NONE;
byte add_count;

/* Collector state. */
byte announced_round;
short index_count[OBJECT_COUNT];
bool index_has_entry[OBJECT_COUNT];
bool index_has_positive_entry[OBJECT_COUNT];
bool is_candidate[OBJECT_COUNT];
byte positive_count_mask;                /* bit o: object o has a positive entry in index announced_round - 1 */

#ifdef REACH_DELETE
bool was_referenced[OBJECT_COUNT];
#endif

/* Loop index, used only inside d_step and excluded from the state vector. */
hidden byte i;

#ifdef MUTANT_KEY_REUSE
/* The key omits the generation: each upload rewrites object 0 and raises its generation. */
byte reused_key_generation;
#define get_generation(object) reused_key_generation
#define get_upload_object(pin) 0
#else
#define get_generation(object) (object)
#define get_upload_object(pin) (pin)
#endif

/* S16 */
#ifdef MUTANT_NO_FENCE
#define accepts_pin(log, pin) (logs[log].state == OPEN)
#else
#define accepts_pin(log, pin) (logs[log].state == OPEN && pin >= logs[log].min_epoch)
#endif

/* S17(b) */
#ifdef MUTANT_TRUST_OLD_GENERATION
#define is_recent_generation(object, pin) (get_generation(object) <= pin)
#else
#define is_recent_generation(object, pin) (get_generation(object) == pin || get_generation(object) + 1 == pin)
#endif

/* S17(d) for a hold: the S15 proof fails once the log is sealed. */
#define is_hold_live() (held_object != NONE && logs[HOLD_LOG].state == OPEN)
#ifdef MUTANT_TRUST_SEALED_HOLD
#define is_hold_readable() (held_object != NONE)
#else
#define is_hold_readable() is_hold_live()
#endif

/* S18 */
#ifdef MUTANT_YOUNG_CANDIDATE
#define is_old_enough(object) (announced_round > get_generation(object))
#else
#define is_old_enough(object) (announced_round > get_generation(object) + 1)
#endif

inline assert_references_exist() {
  for (i : 0 .. PART_COUNT - 1) {
    assert(part_object[i] == NONE || object_exists[part_object[i]])
  }
  assert(!is_hold_live() || object_exists[held_object])
}

inline append_add(log, added_object) {
  logs[log].unfolded_delta[added_object]++;
  logs[log].has_unfolded_add[added_object] = true;
  add_count++;
#ifdef REACH_DELETE
  was_referenced[added_object] = true;
#endif
  assert_references_exist()
}

inline append_remove(log, removed_object) {
  logs[log].unfolded_delta[removed_object]--
}

inline select_log(log) {
  if
  :: log = 0
  :: log = 1
  fi
}

inline select_part(part) {
  if
  :: part = 0
  :: part = 1
  :: PART_COUNT > 2 -> part = 2
  fi
}

inline select_object(selected_object) {
  if
  :: selected_object = 0
  :: OBJECT_COUNT > 1 -> selected_object = 1
  :: OBJECT_COUNT > 2 -> selected_object = 2
  fi
}

/* Pins an epoch, obtains one reference under S17, and commits it or abandons it. */
proctype run_writer(bool logs_holds) {
  byte pin = NONE;
  byte object = NONE;
  byte pinned_positive_mask;             /* index pin - 1 is immutable, so it is copied when pinning */
  byte source, log, part;

end:
  do
  :: d_step {
       pin == NONE && add_count < MAX_ADD_COUNT ->
       pin = announced_round;
       pinned_positive_mask = positive_count_mask
     }
  :: d_step {                            /* upload; the reference follows from the existence check */
       pin != NONE && object == NONE && get_upload_object(pin) < OBJECT_COUNT ->
       put_sent[get_upload_object(pin)] = true;
#ifdef MUTANT_KEY_REUSE
       reused_key_generation = (pin > reused_key_generation -> pin : reused_key_generation)
#endif
     }
  :: atomic {
       pin != NONE && object == NONE ->
       if
       :: select_object(source);
          if
          :: object_exists[source] && is_recent_generation(source, pin) -> object = source    /* S17(a), (b) */
          :: pinned_positive_mask & (1 << source) -> object = source                          /* S17(c) */
          :: else
          fi
       :: select_part(part); object = part_object[part]                                       /* S17(d), clone */
       :: logs_holds && is_hold_readable() -> object = held_object                            /* S17(d), hold */
       fi;
       pinned_positive_mask = (object == NONE -> pinned_positive_mask : 0);
       source = 0; part = 0
     }
  :: atomic {                            /* publish or clone; replacing a part's object also covers relocate */
       object != NONE && add_count < MAX_ADD_COUNT ->
       select_log(log); select_part(part);
       if
       :: d_step {
            accepts_pin(log, pin) ->
            if
            :: part_object[part] != NONE -> append_remove(log, part_object[part])
            :: else
            fi;
            part_object[part] = object;
            append_add(log, object);
            pin = NONE; object = NONE
          }
       :: else
       fi;
       log = 0; part = 0
     }
  :: d_step {                            /* S19 */
       logs_holds && object != NONE && held_object == NONE && add_count < MAX_ADD_COUNT &&
       accepts_pin(HOLD_LOG, pin) ->
       held_object = object;
       append_add(HOLD_LOG, object);
       pin = NONE; object = NONE
     }
  :: d_step {
       logs_holds && is_hold_live() ->
       append_remove(HOLD_LOG, held_object);
       held_object = NONE
     }
#ifdef MUTANT_KEEP_REFERENCE_ON_REPIN
  :: d_step {                            /* pins again and keeps the reference obtained under the previous pin */
       object != NONE -> pin = announced_round
     }
#endif
  :: d_step {                            /* abandons the operation in order to pin again */
       pin != NONE -> pin = NONE; object = NONE; pinned_positive_mask = 0
     }
  od
}

proctype remove_parts() {
  byte log, part;
#ifdef MUTANT_STALE_REMOVE
  byte previous_object = NONE;
#endif

end:
  do
  :: atomic {
       select_log(log); select_part(part);
       if
       :: logs[log].state == OPEN && part_object[part] != NONE ->
          append_remove(log, part_object[part]);
#ifdef MUTANT_STALE_REMOVE
          previous_object = part_object[part];
#endif
          part_object[part] = NONE
#ifdef MUTANT_STALE_REMOVE
       /* A relocate record that was prepared before the removal removes the same reference again. */
       :: logs[log].state == OPEN && previous_object != NONE ->
          append_remove(log, previous_object);
          previous_object = NONE
#endif
       :: else
       fi;
       log = 0; part = 0
     }
  od
}

/* Registers the log (S20), raises its min_epoch, and seals it at an arbitrary step. */
proctype run_log(byte log) {
  if
  :: logs[log].state == UNREGISTERED ->
#ifdef MUTANT_LATE_REGISTRATION
     logs[log].min_epoch = announced_round;
     logs[log].state = OPEN
#else
     logs[log].state = REGISTERED;
     d_step { logs[log].min_epoch = announced_round; logs[log].state = OPEN }
#endif
  :: else
  fi;

end:
  do
  :: d_step { logs[log].min_epoch < announced_round -> logs[log].min_epoch = announced_round }
  :: d_step {
       if
       :: log == HOLD_LOG && held_object != NONE ->
          append_remove(log, held_object);
#ifndef MUTANT_TRUST_SEALED_HOLD
          held_object = NONE
#endif
       :: else
       fi;
       logs[log].state = SEALED;
       logs[log].min_epoch = 0           /* unused after the seal; the reset merges equivalent states */
     };
#ifdef MUTANT_EARLY_UNREGISTRATION
     !logs[log].needs_cut -> logs[log].state = UNREGISTERED;
#endif
     break
  od
}

/* Applies PUT and DELETE requests at arbitrary steps, and enters listed keys into the index. */
proctype run_store_and_sweep(byte object) {
end:
  do
  :: d_step { put_sent[object] && !object_exists[object] -> object_exists[object] = true }
  :: d_step {
       delete_sent[object] && object_exists[object] ->
       object_exists[object] = false;
#ifdef REACH_DELETE
       assert(!was_referenced[object]);
#endif
       assert_references_exist()
     }
  :: d_step {                            /* the listing may be arbitrarily old; the entry is a delta of 0 */
       put_sent[object] ->
       index_has_entry[object] = !is_candidate[object];
#ifdef MUTANT_SWEEP_OVERWRITES_COUNT
       index_count[object] = 0
#endif
     }
  od
}

#define can_cut(log) \
  (logs[log].needs_cut && (logs[log].state == SEALED || logs[log].min_epoch >= announced_round))

inline fold_log(log) {
  logs[log].needs_cut = false;
  for (i : 0 .. OBJECT_COUNT - 1) {
    index_count[i] = index_count[i] + logs[log].unfolded_delta[i];
    index_has_entry[i] = index_has_entry[i] || logs[log].has_unfolded_add[i] || logs[log].unfolded_delta[i] != 0;
    index_has_positive_entry[i] = index_has_positive_entry[i] || logs[log].unfolded_delta[i] > 0;
#ifndef MUTANT_NET_COUNT
    is_candidate[i] = is_candidate[i] && !logs[log].has_unfolded_add[i] && logs[log].unfolded_delta[i] == 0;
#endif
    logs[log].unfolded_delta[i] = 0;
    logs[log].has_unfolded_add[i] = false
  }
  skip
}

/* Replaces the entries of an object with their sum, or with an entry in the candidates. */
inline merge_object(merged_object) {
#ifndef MUTANT_TRUST_MERGED_ENTRY
  index_has_positive_entry[merged_object] = (index_count[merged_object] > 0);
#endif
  index_has_entry[merged_object] = (index_count[merged_object] != 0);
  is_candidate[merged_object] = (index_count[merged_object] == 0)
}

proctype run_collector() {
end:
  do
  :: d_step { index_has_entry[0] -> merge_object(0) }
#if OBJECT_COUNT > 1
  :: d_step { index_has_entry[1] -> merge_object(1) }
#endif
#if OBJECT_COUNT > 2
  :: d_step { index_has_entry[2] -> merge_object(2) }
#endif
  :: d_step {                            /* step 1 */
       announced_round < MAX_ROUND ->
       announced_round++;
       positive_count_mask = 0;
       for (i : 0 .. OBJECT_COUNT - 1) {
         positive_count_mask = positive_count_mask | (index_has_positive_entry[i] << i);
#ifdef MUTANT_CANDIDATE_WITH_ENTRIES
         is_candidate[i] = is_candidate[i] || (index_has_entry[i] && index_count[i] == 0);
#endif
#ifdef REACH_UNMERGED_GARBAGE
         assert(!index_has_positive_entry[i] || index_count[i] > 0);
#endif
       }
#ifdef REACH_REFERENCED_CANDIDATE
       assert(part_object[0] == NONE || !is_candidate[part_object[0]]);
#endif
       skip
     };
     d_step {                            /* step 2: read members/ */
       logs[0].needs_cut = (logs[0].state != UNREGISTERED);
       logs[1].needs_cut = (logs[1].state != UNREGISTERED)
     };
     do                                  /* steps 2 and 3 */
     :: d_step { can_cut(0) -> fold_log(0) }
     :: d_step { can_cut(1) -> fold_log(1) }
     :: d_step {                         /* step 4 */
          !logs[0].needs_cut && !logs[1].needs_cut ->
          for (i : 0 .. OBJECT_COUNT - 1) {
#ifdef REACH_NEGATIVE_COUNT
            assert(index_count[i] >= 0);
#endif
#ifdef MUTANT_NET_COUNT
            is_candidate[i] = is_candidate[i] && index_count[i] == 0;
#endif
            if
            :: is_candidate[i] && is_old_enough(i) ->
               delete_sent[i] = true; index_has_entry[i] = false; is_candidate[i] = false
            :: else
            fi
          }
          skip
        };
        break
     od
#ifdef MUTANT_REBUILD_WITHOUT_CUT
  :: d_step {                            /* fsck replaces the counts with a trace and keeps the previous cut */
       for (i : 0 .. OBJECT_COUNT - 1) { index_count[i] = (is_hold_live() && held_object == i) }
       for (i : 0 .. PART_COUNT - 1) {
         if
         :: part_object[i] != NONE -> index_count[part_object[i]]++
         :: else
         fi
       }
       skip
     }
#endif
  od
}

init {
  atomic {
    logs[0].state = OPEN;
    run run_log(0);
    run run_log(1);
    run run_writer(true);
    run run_writer(false);
    run remove_parts();
    run run_collector();
    run run_store_and_sweep(0);
    if
    :: OBJECT_COUNT > 1 -> run run_store_and_sweep(1)
    :: else
    fi;
    if
    :: OBJECT_COUNT > 2 -> run run_store_and_sweep(2)
    :: else
    fi
  }
}
