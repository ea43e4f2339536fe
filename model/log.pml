/*
 * Safety model of the deedstore log, takeover, receipt and read rules (S1-S15 of docs/protocol.md).
 *
 * README.md explains how to check it. The prefix of a mutant's name selects its scenario.
 *
 * Scenarios:
 *   LOG       One log at slot level: a pipelined writer, two sealers that compete for term 2, a trimmer, and one
 *             read through the leader or the store. An append to a successor's log is one atomic step.
 *   HANDOVER  One namespace across terms: release, seal, re-adoption, late bindings, checkpoints, state removal,
 *             and reads. An append is one atomic step.
 *   RECEIPT   One transaction over two namespaces: duplicates, aborts, horizons and receipt expiry.
 *
 * Bounds: LOG has 3 segments, 2 of them in flight, 3 operations on one name, and 2 head overwrites by the writer.
 * HANDOVER has 3 logs and 3 terms.
 *
 * Faults: a write that was sent can be applied at any later step, any number of times, or never. A 412 can arrive
 * at any step. There is no fairness, so every crash and unbounded pause is covered. No rule reads a clock.
 *
 * The model fixes these readings of the rules; a mutant shows that each is necessary:
 *   - A version token belongs to the revision that the attempt wrote, not to a read that finds it in the history.
 *   - A checkpoint holds only proven segments, and the floor never passes the seal.
 *   - A segment is a read proof only if it was first sent after the read arrived.
 *   - A release names its term, and the leader stops serving reads when it appends the release.
 *   - A log keeps a term's state while the binding lists it. The binding stops listing it only after a later term's
 *     head names a checkpoint that contains it. A reader of the store rereads the binding last.
 *   - A receipt lives in one home namespace until the horizon passes its id. No refusal is logged below the horizon.
 *
 * Not modelled: liveness, the collector, file contents, and overflow of the revision history (S3).
 */

/* Each property is asserted through a variable, so that a violation prints the property's name. */
hidden byte acknowledged_commits_survive;
hidden byte name_has_one_owner;
hidden byte operation_commits_once;
hidden byte reported_outcome_is_true;
hidden byte read_sees_acknowledged_commits;
hidden byte read_sees_only_commits;

#define check_property(property, condition) property = (condition); assert(property)
#define is_subset(subset, superset) (((subset) & (superset)) == (subset))

#ifdef SCENARIO_LOG

#ifndef SEGMENT_COUNT
#define SEGMENT_COUNT 3
#endif
#define SLOT_COUNT (SEGMENT_COUNT + 1)
#define PIPELINE_DEPTH 2
#define SUCCESSOR_COUNT 2
#define MAX_HEAD_ATTEMPTS 2

/* Operations 0 and 1 bind the same name to different owners. Operation 2 removes the name. */
#define REMOVE_OPERATION 2

/* Catalog state: bits 0-2 are commit receipts, bits 3-5 are refusal receipts, bit 6 is set if the name is bound. */
#define get_commit_mask(state) ((state) & 7)
#define has_commit(state, operation) (((state) >> (operation)) & 1)
#define has_receipt(state, operation) (((state) >> (operation)) & 9)
#define is_bound(state) (((state) >> 6) & 1)
#define can_commit(state, operation) (is_bound(state) == ((operation) == REMOVE_OPERATION))

/* A slot holds EMPTY, SEAL or one record: an operation and its outcome. */
#define EMPTY 0
#define SEAL 1
#define is_segment(object) ((object) > SEAL)
#define make_record(state, operation) (2 + 2 * (operation) + can_commit(state, operation))
#define get_operation(record) ((record) / 2 - 1)
#define is_commit(record) ((record) & 1)

#define OPEN 0
#define FENCED 1
#define RETIRED 2

/* Store contents. */
byte slots[SLOT_COUNT];
byte head_state, head_floor, head_checkpoint, head_revision;
byte binding_author;                 /* 0 in term 1; in term 2, the id of the successor whose attempt is stored */

/* Writes that were sent, and their success replies. */
byte sent_segments[SLOT_COUNT];
bit has_success_reply[SLOT_COUNT];
bit is_seal_sent[SLOT_COUNT];
bit is_binding_sent[SUCCESSOR_COUNT + 1];
bit is_fence_sent, is_head_attempt_sent, is_head_attempt_in_history;
byte attempt_floor, attempt_checkpoint;

/* Memory of the term 1 writer. */
byte sent_count, proven_count, speculative_state, proven_state, head_token, head_attempt_count;

/* Specification variables: only the property checks read them. */
byte first_objects[SLOT_COUNT + 1];  /* first object ever stored in each slot */
byte effective_count, effective_state, reported_commit_mask, reported_refusal_mask;

hidden byte new_record;

inline apply_record(state, record) {
    if
    :: is_commit(record) && get_operation(record) == REMOVE_OPERATION ->
        state = (state & 63) | (1 << REMOVE_OPERATION)
    :: is_commit(record) && get_operation(record) != REMOVE_OPERATION ->
        state = state | 64 | (1 << get_operation(record))
    :: else -> state = state | (8 << get_operation(record))
    fi
}

inline apply_effective_record(record) {
    if
    :: is_commit(record) ->
        check_property(name_has_one_owner, get_operation(record) == REMOVE_OPERATION || !is_bound(effective_state));
        check_property(operation_commits_once, !has_commit(effective_state, get_operation(record)));
        check_property(reported_outcome_is_true, !has_commit(reported_refusal_mask, get_operation(record)))
    :: else
    fi;
    apply_record(effective_state, record)
}

inline report_outcome(operation, is_committed) {
    check_property(reported_outcome_is_true, has_commit(effective_state, operation) == (is_committed));
    if
    :: is_committed -> reported_commit_mask = reported_commit_mask | (1 << (operation))
    :: else -> reported_refusal_mask = reported_refusal_mask | (1 << (operation))
    fi
}

/* Applies a create-if-absent to an empty slot, and extends the effective prefix of the log (S5). */
inline create_slot(index, object) {
    slots[index] = object;
    if
    :: first_objects[index] == EMPTY -> first_objects[index] = object
    :: else
    fi;
    do
    :: is_segment(first_objects[effective_count]) ->
        apply_effective_record(first_objects[effective_count]);
        effective_count++
    :: else -> break
    od;
    skip
}

#define apply_slot_writes(index) \
    :: d_step { index < SLOT_COUNT && sent_segments[index] != EMPTY && slots[index] == EMPTY -> \
                create_slot(index, sent_segments[index]); has_success_reply[index] = (index >= proven_count) } \
    :: d_step { index < SLOT_COUNT && is_seal_sent[index] && slots[index] == EMPTY -> create_slot(index, SEAL) }

active proctype apply_sent_writes() {
    do
    apply_slot_writes(0)
    apply_slot_writes(1)
    apply_slot_writes(2)
#if SEGMENT_COUNT > 2
    apply_slot_writes(3)
#endif
    :: d_step { is_fence_sent && head_state == OPEN -> head_state = FENCED; head_revision++ }
    :: d_step {
        is_head_attempt_sent && head_revision == head_token ->
        head_state = OPEN; head_floor = attempt_floor; head_checkpoint = attempt_checkpoint; head_revision++;
        is_head_attempt_in_history = 1; attempt_floor = 0; attempt_checkpoint = 0
    }
    :: d_step { is_binding_sent[1] && binding_author == 0 -> binding_author = 1 }
    :: d_step { is_binding_sent[2] && binding_author == 0 -> binding_author = 2 }
    od
}

/* The floor only rises, so this also covers every late DELETE (S8). */
#define delete_slot(index) :: d_step { index < head_floor && slots[index] != EMPTY -> slots[index] = EMPTY }

active proctype trim_log() {
    do
    delete_slot(0)
    delete_slot(1)
    delete_slot(2)
#if SEGMENT_COUNT > 2
    delete_slot(3)
#endif
    od
}

#define can_append(operation) (sent_count < SEGMENT_COUNT && sent_count - proven_count < PIPELINE_DEPTH && \
                               !has_receipt(speculative_state, operation))

inline append_operation(operation) {
    new_record = make_record(speculative_state, operation);
    if
#ifdef MUTANT_LOG_REFUSAL_NOT_LOGGED
    :: !is_commit(new_record) && sent_count == proven_count -> report_outcome(operation, 0)
#endif
    :: else -> apply_record(speculative_state, new_record); sent_segments[sent_count] = new_record; sent_count++
    fi
}

/* A writer that finds a seal takes no further step: the successors execute its operations again (S9). */
active proctype write_log() {
    do
    :: d_step { can_append(0) -> append_operation(0) }
    :: d_step { can_append(1) && has_receipt(speculative_state, 0) -> append_operation(1) }  /* symmetry reduction */
    :: d_step { can_append(2) -> append_operation(2) }
    :: d_step {
        proven_count < sent_count && (has_success_reply[proven_count] || is_segment(slots[proven_count])) ->
        new_record = sent_segments[proven_count];
        has_success_reply[proven_count] = 0;
        proven_count++;
        apply_record(proven_state, new_record);
        report_outcome(get_operation(new_record), is_commit(new_record))
    }
#ifdef MUTANT_LOG_412_TRUSTED
    :: d_step {
        proven_count < sent_count && slots[proven_count] != EMPTY ->
        report_outcome(get_operation(sent_segments[proven_count]), 0)
    }
#endif
#ifdef MUTANT_LOG_404_TRUSTED
    :: d_step {
        proven_count < sent_count && slots[proven_count] == EMPTY ->
        report_outcome(get_operation(sent_segments[proven_count]), 0)
    }
#endif
#ifdef MUTANT_LOG_SEAL_REPORTED_AS_REFUSAL
    :: d_step {
        proven_count < sent_count && slots[proven_count] == SEAL ->
        report_outcome(get_operation(sent_segments[proven_count]), 0)
    }
#endif
#ifdef MUTANT_LOG_ACKNOWLEDGED_OUT_OF_ORDER
    :: d_step {
        proven_count + 1 < sent_count && has_success_reply[proven_count + 1] ->
        new_record = sent_segments[proven_count + 1];
        report_outcome(get_operation(new_record), is_commit(new_record))
    }
#endif
    :: d_step {
        !is_head_attempt_sent && head_attempt_count < MAX_HEAD_ATTEMPTS && proven_count > 0 ->
        is_head_attempt_sent = 1; head_attempt_count++;
#ifdef MUTANT_LOG_SPECULATIVE_CHECKPOINT
        attempt_floor = sent_count; attempt_checkpoint = speculative_state
#else
        attempt_floor = proven_count; attempt_checkpoint = proven_state
#endif
    }
    :: d_step {
        is_head_attempt_in_history && head_attempt_count < MAX_HEAD_ATTEMPTS ->
        is_head_attempt_sent = 0; is_head_attempt_in_history = 0;
#ifdef MUTANT_LOG_TOKEN_FROM_HISTORY
        head_token = head_revision   /* token of the read that found the attempt id in the history */
#else
        head_token++                 /* token of the attempt's own revision */
#endif
    }
    od
}

#ifdef MUTANT_LOG_SEALER_FLOOR_NOT_REREAD
#define is_sealer_below_floor(index) false
#else
#define is_sealer_below_floor(index) ((index) < head_floor)
#endif

#ifdef MUTANT_LOG_EQUAL_BYTES_WIN
/* Without attempt ids, two incarnations of one node write byte-identical bindings. */
#define is_binding_proven(successor_id) (binding_author != 0)
#else
#define is_binding_proven(successor_id) (binding_author == successor_id)
#endif

inline execute_operation(operation) {
    if
    :: has_receipt(state, operation)
    :: else ->
        new_record = make_record(state, operation);
        apply_record(state, new_record);
        apply_effective_record(new_record)
    fi;
    report_outcome(operation, has_commit(state, operation))
}

proctype take_over_log(byte successor_id) {
    byte index, state;
#ifndef MUTANT_LOG_SEAL_WITHOUT_FENCE
    is_fence_sent = 1;
#endif
read_head:
    atomic {
#ifdef MUTANT_LOG_SEAL_WITHOUT_FENCE
        head_state != RETIRED ->
#else
        head_state == FENCED ->
#endif
        index = head_floor; state = head_checkpoint
    };
    do
    :: d_step { is_segment(slots[index]) -> apply_record(state, slots[index]); index++ }
    :: d_step { !is_seal_sent[index] -> is_seal_sent[index] = 1 }
    :: d_step { is_seal_sent[index] && slots[index] == EMPTY -> create_slot(index, SEAL) }; break  /* success reply */
    :: slots[index] == SEAL -> break
    od;
    if
    :: d_step { is_sealer_below_floor(index) -> index = 0; state = 0 }; goto read_head
    :: d_step { !is_sealer_below_floor(index) -> is_binding_sent[successor_id] = 1 }
    :: d_step {                      /* checkpoint a sealed log, so that its segments can be trimmed */
        successor_id == 1 &&         /* symmetry reduction: this step runs at most once */
        head_state == FENCED && index > head_floor ->
        head_floor = index; head_checkpoint = state; head_revision++; index = 0; state = 0
       };
       goto read_head
    fi;
    atomic {
        is_binding_proven(successor_id) ->
        check_property(acknowledged_commits_survive, is_subset(reported_commit_mask, state))
    };
    do
    :: d_step { execute_operation(0) }
    :: d_step { execute_operation(1) }
    :: d_step { execute_operation(2) }
    :: d_step {
        head_state == FENCED ->      /* the successor's checkpoint now contains the namespace (S11) */
        head_state = RETIRED; head_checkpoint = 0; head_revision++;
#ifdef MUTANT_LOG_SEAL_DELETED
        head_floor = index + 1
#else
        head_floor = index
#endif
    }
    od
}

#ifdef MUTANT_LOG_READER_FLOOR_NOT_REREAD
#define is_reader_below_floor(index) false
#else
#define is_reader_below_floor(index) ((index) < head_floor)
#endif

inline check_read(state) {
    check_property(read_sees_acknowledged_commits, is_subset(required_mask, state));
    check_property(read_sees_only_commits, is_subset(get_commit_mask(state), effective_state))
}

/* A completed read changes no shared variable, so each check is a self-loop that adds no state. */
active proctype read_name() {
    byte required_mask, index, view;
    if
    :: d_step {                      /* read through the term 1 leader (S15) */
        required_mask = reported_commit_mask;
#ifdef MUTANT_LOG_OLD_SEGMENT_AS_READ_PROOF
        index = proven_count
#else
        index = sent_count
#endif
       };
       do
       :: d_step { proven_count > index || head_state == OPEN -> check_read(proven_state) }
#ifdef MUTANT_LOG_NO_READ_PROOF
       :: d_step { check_read(proven_state) }
#endif
       od
    :: d_step { binding_author == 0 -> required_mask = reported_commit_mask };  /* read from the store */
read_head:
       atomic { head_state != RETIRED -> index = head_floor; view = head_checkpoint };
       do
       :: d_step { is_segment(slots[index]) -> apply_record(view, slots[index]); index++ }
       :: d_step { !is_segment(slots[index]) && !is_reader_below_floor(index) -> check_read(view) }
       :: d_step { !is_segment(slots[index]) && is_reader_below_floor(index) -> index = 0; view = 0 }; goto read_head
       od
    fi
}

init {
    atomic { run take_over_log(1); run take_over_log(2) }
}

#endif /* SCENARIO_LOG */

#ifdef SCENARIO_HANDOVER

#define LOG_COUNT 3
#define MAX_TERM 3

/* Each term commits at most one operation. A namespace state is a mask with one bit for each term's commit. */
#define get_term_bit(term) (1 << (term))

/* Store contents. The binding lists the logs of the terms from binding_first_term to binding_term. */
byte binding_term, binding_first_term;
byte term_logs[MAX_TERM + 1];
bit is_sealed[LOG_COUNT];
byte term_contents[MAX_TERM + 1];    /* what the term's log holds for the term; 0 if nothing was logged or is kept */
bit has_checkpoint[MAX_TERM + 1];    /* the log's head names a checkpoint that includes all earlier terms */
bit has_release[MAX_TERM + 1];

#define get_binding_revision() (binding_term * 8 + binding_first_term)

/* Memory of each log's writer. */
byte leader_terms[LOG_COUNT];        /* 0 unless the writer serves the namespace */
byte leader_states[LOG_COUNT];

/* Specification variable: only the property checks read it. */
byte acknowledged_mask;

#ifdef MUTANT_HANDOVER_RELEASE_WITHOUT_TERM
#define is_release_in_log(term, log) (term <= binding_term && has_release[term] && term_logs[term] == log)
#define is_released(term) (is_release_in_log(1, term_logs[term]) || is_release_in_log(2, term_logs[term]) || \
                           is_release_in_log(3, term_logs[term]))
#else
#define is_released(term) has_release[term]
#endif

/* Reads one log per step, from the term `cursor` back to the newest checkpoint. */
inline load_state(cursor, state) {
    do
    :: d_step {
        cursor > 0 ->
        state = state | term_contents[cursor];
        cursor = (has_checkpoint[cursor] -> 0 : cursor - 1)
    }
    :: cursor == 0 -> break
    od
}

/* A log that any other actor seals takes no further step, so the unbounded pause covers that case. */
active [LOG_COUNT] proctype lead_namespace() {
    byte term, revision, cursor, state;
    do
    :: d_step {
        binding_term < MAX_TERM && !is_sealed[_pid] && _pid <= binding_term ->  /* symmetry reduction */
        term = binding_term; revision = get_binding_revision(); cursor = term
       };
       if
       :: term == 0 || is_released(term)
       :: d_step { term > 0 && term_logs[term] != _pid -> is_sealed[term_logs[term]] = 1 }
#ifdef MUTANT_HANDOVER_BINDING_WITHOUT_SEAL
       :: true
#endif
       fi;
       atomic {                      /* read_namespace checks the same load and revision test, step by step */
           if
           :: get_binding_revision() == revision -> load_state(cursor, state)
           :: get_binding_revision() == revision && is_released(term)  /* a planned move loads later */
           :: else -> cursor = 0
           fi;
           skip
       };
       if
       :: d_step { get_binding_revision() != revision -> term = 0; revision = 0; state = 0 }
       :: d_step {                   /* the overwrite can be applied after this log was sealed */
           get_binding_revision() == revision ->
           check_property(acknowledged_commits_survive, cursor > 0 || is_subset(acknowledged_mask, state));
           term++; binding_term = term; term_logs[term] = _pid; revision = 0
          };
          load_state(cursor, state);
          atomic {
           check_property(acknowledged_commits_survive, is_sealed[_pid] || is_subset(acknowledged_mask, state));
           leader_terms[_pid] = term; leader_states[_pid] = state; state = 0
          };
          do
          :: d_step {
              !is_sealed[_pid] && !(leader_states[_pid] & get_term_bit(term)) ->
              check_property(name_has_one_owner, binding_term == term);
              leader_states[_pid] = leader_states[_pid] | get_term_bit(term);
              term_contents[term] = term_contents[term] | get_term_bit(term);
              acknowledged_mask = acknowledged_mask | get_term_bit(term)
          }
          :: d_step {
              !is_sealed[_pid] && !has_checkpoint[term] ->
              term_contents[term] = leader_states[_pid]; has_checkpoint[term] = 1
          }
          :: d_step {
              !is_sealed[_pid] -> has_release[term] = 1; term = 0;
#ifndef MUTANT_HANDOVER_READ_DURING_RELEASE
              leader_terms[_pid] = 0; leader_states[_pid] = 0
#endif
             };
             break
          od
       fi
    od
}

#ifdef MUTANT_HANDOVER_REMOVED_WHILE_LISTED
#define is_removable(term) (term < binding_term && has_checkpoint[binding_term])
#else
#define is_removable(term) (term < binding_first_term)
#endif

#define remove_term(term) :: d_step { is_removable(term) -> term_contents[term] = 0; has_checkpoint[term] = 0 }

active proctype remove_old_terms() {
    do
#ifdef MUTANT_HANDOVER_CHECKPOINT_NOT_IN_HEAD
    :: binding_first_term = binding_term
#else
    :: d_step { has_checkpoint[binding_term] -> binding_first_term = binding_term }  /* unlist the predecessors */
#endif
    remove_term(1)
    remove_term(2)
    remove_term(3)
    od
}

#define read_from_leader(log) \
    :: d_step { leader_terms[log] != 0 && !is_sealed[log] -> \
                check_property(read_sees_acknowledged_commits, is_subset(acknowledged_mask, leader_states[log])) }

active proctype read_namespace() {
    byte required_mask, revision, cursor, view;
start_read:
    do
    read_from_leader(0)
    read_from_leader(1)
    read_from_leader(2)
    :: d_step { required_mask = acknowledged_mask; revision = get_binding_revision(); cursor = binding_term }; break
    od;
    load_state(cursor, view);
    atomic {
#ifndef MUTANT_HANDOVER_BINDING_NOT_REREAD
        get_binding_revision() == revision ->
#endif
        check_property(read_sees_acknowledged_commits, is_subset(required_mask, view));
        required_mask = 0; revision = 0; view = 0
    };
    goto start_read
}

#endif /* SCENARIO_HANDOVER */

#ifdef SCENARIO_RECEIPT

#define NO_RECEIPT 0
#define COMMITTED 1
#define REFUSED 2
#define HOME_NAMESPACE 0

byte receipts[2];
bit is_below_horizon[2];             /* the operation id is older than the namespace's logged horizon */

/* Specification variables: only the property checks read them. */
bit is_committed, is_reported_refused;

inline abort_operation(namespace) {
    if
#ifdef MUTANT_RECEIPT_ABORT_BELOW_HORIZON
    :: receipts[namespace] == NO_RECEIPT -> receipts[namespace] = REFUSED
#else
    :: receipts[namespace] == NO_RECEIPT && !is_below_horizon[namespace] -> receipts[namespace] = REFUSED
#endif
    :: else
    fi;
    is_reported_refused = is_reported_refused || receipts[namespace] == REFUSED;
    check_property(reported_outcome_is_true, !(is_reported_refused && is_committed))
}

active proctype deliver_requests() {
    do
    :: d_step {
        receipts[HOME_NAMESPACE] == NO_RECEIPT && !is_below_horizon[HOME_NAMESPACE] ->
        check_property(operation_commits_once, !is_committed);
        check_property(reported_outcome_is_true, !is_reported_refused);
        receipts[HOME_NAMESPACE] = COMMITTED; is_committed = 1
    }
    :: d_step { abort_operation(HOME_NAMESPACE) }
#ifdef MUTANT_RECEIPT_ABORT_OUTSIDE_HOME
    :: d_step { abort_operation(1) }
#endif
    :: is_below_horizon[0] = 1
    :: is_below_horizon[1] = 1
    :: d_step { is_below_horizon[HOME_NAMESPACE] -> receipts[HOME_NAMESPACE] = NO_RECEIPT }
#ifdef MUTANT_RECEIPT_EXPIRED_BY_AGE
    :: receipts[HOME_NAMESPACE] = NO_RECEIPT
#endif
    od
}

#endif /* SCENARIO_RECEIPT */
