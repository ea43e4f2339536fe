/*
 * Copies of one operation search for its receipt while the leader archives, rewrites and expires it.
 *
 * Property: the operation is executed at most once (S32).
 *
 * Bounds: 3 copies and 3 runs.
 *
 * Abstractions:
 *   - There is one leader, and its records take effect at once. log.pml covers takeovers.
 *   - The time range of every run includes the operation's id.
 *   - The collector may delete a run as soon as the state no longer lists it.
 */

#define RUN_COUNT 3
#define BIT(index) (1 << (index))

bit is_in_memory;
bit is_below_horizon;
byte listed_runs;     /* a bit for each run that the state lists */
byte runs_with_receipt;
byte execution_count;

active [3] proctype execute_copy() {
    byte searched_runs;
    byte pending_runs;
    do
    :: atomic {
        if
        :: is_in_memory -> break
        :: else -> pending_runs = listed_runs & ~searched_runs
        fi;
#ifdef MUTANT_RUNS_SELECTED_ONCE
        pending_runs = (searched_runs == 0 -> pending_runs : 0);
#endif
        if
        :: pending_runs == 0 && is_below_horizon -> break
        :: pending_runs == 0 && !is_below_horizon ->
            execution_count++;
            assert(execution_count == 1);
            is_in_memory = 1;
            break
        :: else
        fi
       }
       atomic {
        if
        :: pending_runs & runs_with_receipt ->
#ifdef REACH_RECEIPT_READ_FROM_LATER_RUN
            assert(searched_runs == 0);
#endif
            break
        :: else -> searched_runs = searched_runs | pending_runs
        fi
       }
    od
}

active proctype maintain_receipts() {
    byte next_run;
    byte input_runs;
    bit is_captured;
    do
    :: atomic {
        next_run < RUN_COUNT ->
        is_captured = is_in_memory;
        if
        :: input_runs = 0
        :: input_runs = listed_runs
        fi;
        if
        :: is_captured || (input_runs & runs_with_receipt) ->
            runs_with_receipt = runs_with_receipt | BIT(next_run)
        :: else
        fi
       }
       d_step {
        listed_runs = (listed_runs & ~input_runs) | BIT(next_run);
        next_run++;
#ifdef MUTANT_LATER_RECEIPTS_NOT_KEPT
        is_in_memory = 0
#else
        is_in_memory = is_in_memory && !is_captured
#endif
       }
    :: d_step { is_below_horizon = 1; is_in_memory = 0; listed_runs = 0 }
    :: runs_with_receipt = runs_with_receipt & listed_runs
    od
}
