/*
 * Competing collector actors: rule S21 of docs/protocol.md. README.md explains how to check it.
 *
 * Two actors run the same rounds. Each reads gc/state, prepares the next phase (announce, cut, commit) over several
 * steps, and overwrites gc/state if its revision is unchanged. An actor can pause before any step, for any number of
 * rounds. A write can be applied late and its reply is always lost, so authorship comes from the attempt id alone.
 *
 * An actor may also fold to the cut that it proposed before it learns which cut gc/state names. This is more than the
 * protocol requires, and it makes the markers of one round differ: an actor that reads members/ after its round has
 * committed misses the logs that were unregistered since. Without this freedom all markers of a round have equal
 * content, and a deletion from an unnamed one violates no property of this model.
 *
 * Properties:
 *   referenced_object_exists  an object that a committed part references is in the store
 *   round_has_one_author      at most one actor concludes that it committed a given round
 *   index_matches_cut         the committed count is the fold of the logs up to the committed cut
 *
 * Reachability checks:
 *   REACH_LATE_DELETE                     an object that was referenced is deleted after a later round was announced
 *   REACH_IDENTICAL_LOSING_MARKER         an actor loses to a marker that differs only in its attempt id
 *   REACH_HARMFUL_MARKER                  a marker is written that condemns a referenced object
 * Mutants:
 *   MUTANT_DELETE_FROM_UNNAMED_MARKER     an actor deletes as soon as it has written its marker
 *   MUTANT_DELETE_AFTER_ANY_COMMIT        an actor deletes from its own marker once any actor committed that round
 *   MUTANT_EQUAL_BYTES_WIN                a gc/state with the actor's own content counts as its write
 *   MUTANT_MARKER_CUT_NOT_CHECKED         a commit names a marker that was folded to another cut
 *   MUTANT_CUT_WITHOUT_PRECONDITION       the cut is written although the revision of gc/state changed
 *
 * Abstractions: one object of generation 0, one shard, two logs and one writer. The index run and the marker are one
 * object. collector.pml checks generations, holds, registration and the sweep. Not modeled: the rebuild (S22).
 */

#define MAX_ROUND 3
#define MAX_ADD_COUNT 2      /* added references in total; at most 3 */
#define LOG_COUNT 2
#define NONE 255

/* A position counts the adds (bits 0-1) and the removes (bits 2-3) of a log. A cut has 4 bits for each log. */
#define get_add_unit(log) (1 << (4 * (log)))
#define get_remove_unit(log) (4 << (4 * (log)))
#define get_log_mask(log) (15 << (4 * (log)))
#define get_add_count(cut) (((cut) & 3) + (((cut) >> 4) & 3))
#define get_remove_count(cut) ((((cut) >> 2) & 3) + (((cut) >> 6) & 3))
#define get_net_count(cut) (get_add_count(cut) - get_remove_count(cut))

mtype = { OPEN, SEALED, UNREGISTERED, ANNOUNCED, CUT_FIXED, COMMITTED };

typedef CollectorState {
  byte revision;
  byte round;
  mtype phase;
  byte committed_cut;                    /* cut of the newest committed index */
  short committed_count;                 /* the object's count in that index */
  byte fixed_cut;                        /* cut of this round, in phase CUT_FIXED */
  bool names_condemning_marker;          /* in phase COMMITTED */
}

typedef Marker {
  byte round;                            /* 0 if there is no marker; the parent is index round - 1 */
  byte cut;
  short count;
  bool condemns_object;
}

/* Store contents. */
CollectorState gc_state;
bool object_exists = true;
bool is_delete_sent;
mtype log_states[LOG_COUNT] = OPEN;
byte min_epochs[LOG_COUNT];
byte log_ends;                           /* a cut at the end of each log */
bool is_counted_in_parent_index;         /* the count is positive in index gc_state.round - 1 */

/* Specification variable: bit r is set when an actor concludes that it committed round r. */
byte authored_round_mask;

/* Each property is asserted through a variable, so that a violation prints the property's name. */
hidden byte referenced_object_exists;
hidden byte round_has_one_author;
hidden byte index_matches_cut;
hidden byte state_is_unreachable;

#define check_property(property, condition) property = (condition); assert(property)
#define is_referenced() (get_net_count(log_ends) > 0)

/* S16 */
#define add_reference(log) \
  :: d_step { has_reference && log_states[log] == OPEN && pin >= min_epochs[log] -> \
              log_ends = log_ends + get_add_unit(log); pin = NONE; has_reference = false; \
              check_property(referenced_object_exists, object_exists) }

#define remove_reference(log) \
  :: d_step { is_referenced() && log_states[log] == OPEN -> log_ends = log_ends + get_remove_unit(log) }

active proctype run_writer() {
  byte pin = NONE;
  bool has_reference;
  do
  :: d_step {                            /* pins, and obtains a reference under S17(b) or (c) */
       get_add_count(log_ends) < MAX_ADD_COUNT ->
       pin = gc_state.round;
       has_reference = (pin <= 1 && object_exists) || is_counted_in_parent_index
     }
  :: d_step { pin != NONE && is_referenced() -> has_reference = true }                        /* S17(d) */
  add_reference(0)
  add_reference(1)
  remove_reference(0)
  remove_reference(1)
  od
}

/* S20: a log is unregistered once a committed cut is at its seal. */
#define advance_log(log) \
  :: d_step { log_states[log] == OPEN -> min_epochs[log] = gc_state.round } \
  :: d_step { log_states[log] == OPEN -> log_states[log] = SEALED; min_epochs[log] = 0 } \
  :: d_step { log_states[log] == SEALED && ((gc_state.committed_cut ^ log_ends) & get_log_mask(log)) == 0 -> \
              log_states[log] = UNREGISTERED }

active proctype run_logs_and_store() {
  do
  advance_log(0)
  advance_log(1)
  :: d_step {
       is_delete_sent && object_exists -> object_exists = false;
#ifdef REACH_LATE_DELETE
       check_property(state_is_unreachable, log_ends == 0 || gc_state.phase == COMMITTED);
#endif
       check_property(referenced_object_exists, !is_referenced())
     }
  od
}

inline copy_state(destination, source) {
  destination.revision = source.revision; destination.round = source.round; destination.phase = source.phase;
  destination.committed_cut = source.committed_cut; destination.committed_count = source.committed_count;
  destination.fixed_cut = source.fixed_cut; destination.names_condemning_marker = source.names_condemning_marker
}

/* Resets dead variables, which merges equivalent states. */
inline clear_view() {
  view.revision = 0; view.round = 0; view.phase = 0; view.committed_cut = 0; view.committed_count = 0;
  view.fixed_cut = 0; view.names_condemning_marker = false
}

inline clear_marker() {
  marker.round = 0; marker.cut = 0; marker.count = 0; marker.condemns_object = false
}

inline apply_overwrite() {
  view.revision = gc_state.revision + 1;
  copy_state(gc_state, view)
}

#define is_view_current() (view.revision == gc_state.revision)

/* Step 2, for one log. An unregistered log is not in members/, so it keeps its previous position. */
inline read_position(log) {
  if
  :: d_step { log_states[log] == UNREGISTERED }
  :: d_step {
       log_states[log] == SEALED || (log_states[log] == OPEN && min_epochs[log] >= view.round) ->
       view.fixed_cut = (view.fixed_cut & ~get_log_mask(log)) | (log_ends & get_log_mask(log))
     }
  fi
}

/* Step 3. It reads only immutable objects, so it is one step. */
inline write_marker() {
  marker.round = view.round;
  marker.cut = view.fixed_cut;
  marker.count = view.committed_count + get_net_count(view.fixed_cut) - get_net_count(view.committed_cut);
  marker.condemns_object = view.round > 1 && view.committed_count == 0 &&
                           get_add_count(view.fixed_cut) == get_add_count(view.committed_cut);
#ifdef REACH_HARMFUL_MARKER
  check_property(state_is_unreachable, !marker.condemns_object || !is_referenced());
#endif
#ifdef MUTANT_DELETE_FROM_UNNAMED_MARKER
  is_delete_sent = is_delete_sent || marker.condemns_object;
#endif
  skip
}

#ifdef MUTANT_MARKER_CUT_NOT_CHECKED
#define is_marker_usable() (marker.round == view.round)
#else
#define is_marker_usable() (marker.round == view.round && marker.cut == view.fixed_cut)
#endif

#ifdef MUTANT_CUT_WITHOUT_PRECONDITION
#define can_write_cut() (gc_state.revision <= 3 * MAX_ROUND)
#else
#define can_write_cut() is_view_current()
#endif

#define has_equal_content() \
  (gc_state.round == view.round && gc_state.phase == COMMITTED && gc_state.committed_cut == view.committed_cut && \
   gc_state.committed_count == view.committed_count && gc_state.names_condemning_marker == view.names_condemning_marker)

inline announce_round() {
  d_step {
    if
    :: is_view_current() && view.round < MAX_ROUND ->
       view.round++; view.phase = ANNOUNCED; view.names_condemning_marker = false;
       is_counted_in_parent_index = view.committed_count > 0;
       apply_overwrite()
    :: else
    fi;
    clear_view()
  }
}

inline fix_cut() {
  read_position(0);
  read_position(1);
  d_step {
    write_marker();
    view.phase = CUT_FIXED;
    if
    :: can_write_cut() -> apply_overwrite()
    :: else
    fi;
    clear_view()
  }
}

inline commit_round() {
  d_step {
    if
    :: is_marker_usable()
    :: else -> write_marker()
    fi;
    view.phase = COMMITTED; view.committed_cut = view.fixed_cut; view.committed_count = marker.count;
    view.names_condemning_marker = marker.condemns_object;
    is_attempt_stored = is_view_current();
    if
    :: is_attempt_stored ->
       apply_overwrite();
       check_property(index_matches_cut, gc_state.committed_count == get_net_count(gc_state.committed_cut))
    :: else
    fi;
    clear_marker()
  };
  d_step {                               /* reads back; is_attempt_stored is true if the history has the attempt id */
#ifdef REACH_IDENTICAL_LOSING_MARKER
    check_property(state_is_unreachable, is_attempt_stored || !has_equal_content() || !view.names_condemning_marker);
#endif
#ifdef MUTANT_EQUAL_BYTES_WIN
    is_attempt_stored = is_attempt_stored || has_equal_content();
#endif
    if
    :: is_attempt_stored ->
       check_property(round_has_one_author, (authored_round_mask & (1 << view.round)) == 0);
       authored_round_mask = authored_round_mask | (1 << view.round);
       is_delete_sent = is_delete_sent || view.names_condemning_marker
    :: else
    fi;
    is_attempt_stored = false;
    clear_view()
  }
}

proctype run_actor() {
  CollectorState view;                   /* gc/state as last read, then the payload of the next overwrite */
  Marker marker;
  bool is_attempt_stored;
  do
  :: d_step { gc_state.phase == COMMITTED && gc_state.round < MAX_ROUND -> copy_state(view, gc_state) };
     announce_round()
  :: d_step { gc_state.phase == ANNOUNCED -> copy_state(view, gc_state) };
     fix_cut()
  :: d_step { gc_state.phase == CUT_FIXED -> copy_state(view, gc_state) };
     commit_round()
  :: d_step { gc_state.names_condemning_marker -> is_delete_sent = true }  /* any actor may use a named marker */
#ifdef MUTANT_DELETE_AFTER_ANY_COMMIT
  :: d_step { gc_state.phase == COMMITTED && marker.round == gc_state.round && marker.condemns_object ->
              is_delete_sent = true }
#endif
  od
}

init {
  atomic { gc_state.phase = COMMITTED; run run_actor(); run run_actor() }
}
