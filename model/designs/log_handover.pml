/*
 * The handover of a whole log, which is designed in journal/log-handover.md and not yet built. One shard passes among
 * logs by releases, explicit bindings and successor pointers.
 *
 * Properties: a leader that commits has every earlier commit, and a load gets every commit that preceded it.
 *
 * Bounds: 3 logs and 3 terms, of which each commits at most once. Log 3 stays open. Only log 1 may end with a
 * record, which names log 2.
 *
 * Abstractions:
 *   - A node is its log. log.pml covers slots and authorship, and the loads of the terms before a binding's last.
 *   - A fence, a seal and an overwrite of the binding may come at any time, which covers pauses and late writes.
 *   - Node 2 or 3 resolves the binding in separate reads. Meanwhile, the others do so in one step.
 */

#define LOG_COUNT 3
#define MAX_TERM 3
#define NONE 0
#define BIT(number) (1 << (number))

hidden byte leader_has_every_commit;
hidden byte load_has_earlier_commits;
#define check_property(property, condition) property = (condition); assert(property)

/* The binding lists the terms from first_term to last_term. last_log leads the last. */
byte first_term = 1, last_term = 1, last_log = 1;

/* By log. The masks have one bit for each term. A state is the mask of the terms whose commit it includes. */
bit is_fenced[LOG_COUNT + 1], is_sealed[LOG_COUNT + 1];
byte head_successor[LOG_COUNT + 1], record_successor[LOG_COUNT + 1];
byte logged_terms[LOG_COUNT + 1], committed_terms[LOG_COUNT + 1], released_terms[LOG_COUNT + 1];
byte all_commits;

/* The memory of each log's writer. */
byte served_term[LOG_COUNT + 1], served_state[LOG_COUNT + 1], adopted_terms[LOG_COUNT + 1];
byte slow_node;  /* A node searches for the leader of a shard only once at a time. */

#define can_append(log) (!is_sealed[log] && record_successor[log] == NONE)

#ifdef MUTANT_SERVES_BEFORE_SEAL
#define has_ended(log) (is_fenced[log] || record_successor[log] != NONE)
#else
#define has_ended(log) (is_sealed[log] || record_successor[log] != NONE)
#endif

#ifdef MUTANT_FENCE_OVERRIDES_RECORD
#define get_successor(log) (is_fenced[log] -> head_successor[log] : record_successor[log])
#else
#define get_successor(log) (record_successor[log] != NONE -> record_successor[log] : head_successor[log])
#endif

#ifdef MUTANT_INHERITS_RELEASED_TERM
#define is_released(log, term) ((released_terms[log] & BIT(term)) && !(has_ended(log) && get_successor(log) != NONE))
#else
#define is_released(log, term) (released_terms[log] & BIT(term))
#endif

#ifdef MUTANT_IMPLIED_TERM_FORGOTTEN
#define UNNEEDED_TERMS (~((BIT(last_term + 1) - 1) & ~(BIT(first_term) - 1)))
#else
#define UNNEEDED_TERMS (BIT(first_term) - 1)
#endif

#ifdef MUTANT_INHERITS_TWICE
#define may_adopt(node, term) (served_term[node] == 0 && (term) <= MAX_TERM)
#else
#define may_adopt(node, term) (served_term[node] == 0 && (term) <= MAX_TERM && !(adopted_terms[node] & BIT(term)))
#endif

/* The memory of a writer that cannot append has no effect. */
inline clear_memory(node) {
    served_term[node] = 0; served_state[node] = 0; adopted_terms[node] = 0
}

inline adopt_term(node, new_term, new_state) {
    served_term[node] = new_term;
    served_state[node] = new_state;
    adopted_terms[node] = adopted_terms[node] | BIT(new_term);
    if
    :: !can_append(node) -> clear_memory(node)
    :: else
    fi
}

#define DECLARE_SEARCH byte term, log, state, visited_logs, read_first_term, read_last_term, earlier_commits; \
                       bit is_open, is_at_end

inline end_search() {
    term = 0; log = 0; state = 0; visited_logs = 0; read_first_term = 0; read_last_term = 0;
    earlier_commits = 0; is_open = 0; is_at_end = 0
}

/* Follows the pointers from the binding's last term. Then `node` adopts an implied term, or binds the next. */
inline search_leader(node) {
    d_step {
        earlier_commits = all_commits;
        read_first_term = first_term; read_last_term = last_term;
        term = last_term; log = last_log;
        state = all_commits & (BIT(term) - 1)
    }
    do
    :: d_step {
           !is_at_end ->
           state = state | (committed_terms[log] & BIT(term));
           visited_logs = visited_logs | BIT(log);
           is_open = !is_released(log, term) && !has_ended(log);
           if
           :: is_open || is_released(log, term) || get_successor(log) == NONE -> is_at_end = 1
           :: else ->
              if
              :: visited_logs & BIT(get_successor(log)) -> is_at_end = 1
#ifdef MUTANT_BINDS_DESPITE_POINTER
              :: !(visited_logs & BIT(get_successor(log))) && get_successor(log) != node -> is_at_end = 1
#endif
              :: else -> log = get_successor(log); term++
              fi
           fi
       }
    :: is_at_end -> break
    od;
    if
#ifndef MUTANT_BINDING_NOT_READ_AGAIN
    :: read_first_term != first_term || read_last_term != last_term
    :: else ->
#else
    :: true ->
#endif
       d_step {
           check_property(load_has_earlier_commits, (earlier_commits & ~state) == 0);
           earlier_commits = 0; read_first_term = 0; visited_logs = 0
       }
       d_step {
           if
           :: is_open && log == node && may_adopt(node, term) ->
#ifdef REACH_INHERITANCE_THROUGH_TWO_LOGS
              assert(term < read_last_term + 2);
#endif
              adopt_term(node, term, state)
           :: !is_open && read_last_term == last_term && may_adopt(node, term + 1) ->
#ifdef REACH_BINDING_AFTER_CYCLE
              assert(is_released(log, term) || get_successor(log) == NONE);
#endif
              last_term = term + 1; last_log = node;
              adopt_term(node, last_term, state)
           :: else
           fi
       }
    fi
}

active proctype search_in_steps() {
    DECLARE_SEARCH;
    if
    :: slow_node = 2
    :: slow_node = 3
    fi;
    search_leader(slow_node);
    d_step { slow_node = NONE; end_search() }
}

/* A successor serves an open term of its predecessor without any read of the binding. */
#define inherit(old_log, old_term) \
    :: d_step { node != slow_node && has_ended(old_log) && get_successor(old_log) == node && \
                (logged_terms[old_log] & BIT(old_term)) && !is_released(old_log, old_term) && \
                may_adopt(node, old_term + 1) -> \
                adopt_term(node, old_term + 1, \
                           (all_commits & (BIT(old_term) - 1)) | (committed_terms[old_log] & BIT(old_term))) }

/* A checkpoint has the state of the term, so the binding is rewritten and drops the earlier ones. */
#define rewrite_binding(new_term) \
    :: d_step { new_term > first_term && (logged_terms[node] & BIT(new_term)) -> \
                first_term = new_term; \
                last_log = (last_term < new_term -> node : last_log); \
                last_term = (last_term < new_term -> new_term : last_term) }

#ifdef MUTANT_POINTER_REPLACED
#define may_fence(log) (log != 3)
#else
#define may_fence(log) (log != 3 && !is_fenced[log])
#endif
#define fence(successor) :: d_step { may_fence(node) -> is_fenced[node] = 1; head_successor[node] = successor }

active [LOG_COUNT] proctype run_log() {
    DECLARE_SEARCH;
    byte node = _pid;
    do
    :: atomic { node != slow_node && served_term[node] == 0 -> search_leader(node); end_search() }
    inherit(1, 1) inherit(1, 2) inherit(2, 2)
    /* A commit. */
    :: d_step {
           served_term[node] > 0 && !(served_state[node] & BIT(served_term[node])) ->
           check_property(leader_has_every_commit, served_state[node] == all_commits);
           all_commits = all_commits | BIT(served_term[node]);
           served_state[node] = all_commits;
           committed_terms[node] = committed_terms[node] | BIT(served_term[node]);
           logged_terms[node] = logged_terms[node] | BIT(served_term[node])
       }
    /* The release of the one shard. */
    :: d_step {
           served_term[node] > 0 ->
           released_terms[node] = released_terms[node] | BIT(served_term[node]);
           logged_terms[node] = logged_terms[node] | BIT(served_term[node]);
           served_term[node] = 0; served_state[node] = 0
       }
    /* The last record of a writer that exits. */
    :: d_step { node == 1 && can_append(node) -> record_successor[node] = 2; clear_memory(node) }
    rewrite_binding(2) rewrite_binding(3)
    fence(NONE) fence(3) fence(3 - node)
    :: d_step { is_fenced[node] && !is_sealed[node] -> is_sealed[node] = 1; clear_memory(node) }
    /* The writer or the collector forgets terms. */
    :: d_step {
           logged_terms[node] & UNNEEDED_TERMS ->
           logged_terms[node] = logged_terms[node] & ~UNNEEDED_TERMS;
           committed_terms[node] = committed_terms[node] & ~UNNEEDED_TERMS;
           released_terms[node] = released_terms[node] & ~UNNEEDED_TERMS
       }
    /* The retirement deletes the records. */
    :: d_step {
           is_sealed[node] && logged_terms[node] == 0 ->
#if defined(MUTANT_RETIREMENT_DROPS_POINTER)
           head_successor[node] = NONE;
#elif !defined(MUTANT_RETIREMENT_DROPS_RECORD)
           head_successor[node] = get_successor(node);
#endif
           record_successor[node] = NONE
       }
    od
}
