/*
 * Two successive leaders and a member stage the parts of a backup. Any of them may be killed or
 * paused at any step, and a leader may take the member for silent at any time.
 *
 * Properties (S160):
 *   - A switch finds every part staged.
 *   - A staged name has the content of its source version.
 *
 * Bounds: 2 leaders, 1 member, 2 parts of one file each.
 *
 * Abstractions:
 *   - Both runs add the same versions. backup.pml has the switches themselves.
 *   - An upload may be damaged, and a base part may have any content.
 */

#define ABSENT 0
#define CORRECT 1
#define WRONG 2
#define NONE 0

byte claim;
byte staged[2];
byte task_run[2];   /* the run that has assigned the part to the member */
bool has_result[2];

inline stage_part(part) {
    do
    :: staged[part] != ABSENT -> break
    :: else ->
        if
        :: copy = CORRECT
        :: copy = WRONG
        fi;
#ifndef MUTANT_WORKERS_UNCOMPARED_COPY
        if
        :: copy == WRONG
        :: else ->
#endif
            atomic { staged[part] = (staged[part] == ABSENT -> copy : staged[part]) };
            break
#ifndef MUTANT_WORKERS_UNCOMPARED_COPY
        fi
#endif
    od
}

inline drop_tasks() {
    task_run[0] = NONE; task_run[1] = NONE; has_result[0] = false; has_result[1] = false
}

/* A run whose claim is lost blocks at its next fenced step. */
active [2] proctype lead_run() {
    byte index;
    byte copy;
    atomic { claim = _pid + 1; drop_tasks() };
    for (index : 0 .. 1) {
end_assignment:
        atomic { claim == _pid + 1; task_run[index] = _pid + 1 }
    };
    for (index : 0 .. 1) {
        if
        :: task_run[index] == _pid + 1 && has_result[index] ->
#ifdef REACH_WORKERS_RESULT
            assert(false);
#endif
            skip
        :: true ->
#ifndef MUTANT_WORKERS_SILENT_TASK_IS_DONE
            stage_part(index);
#endif
            skip
        fi
    };
end_switch:
    atomic { claim == _pid + 1; assert(staged[0] == CORRECT && staged[1] == CORRECT) };
end_cleanup:
    atomic { claim == _pid + 1; staged[0] = ABSENT; staged[1] = ABSENT; drop_tasks() }
}

active proctype run_member() {
    byte index;
    byte run_number;
    byte copy;
end_idle:
    do
    :: atomic {
           if
           :: task_run[0] != NONE && !has_result[0] -> index = 0
           :: task_run[1] != NONE && !has_result[1] -> index = 1
           fi;
           run_number = task_run[index]
       };
       stage_part(index);
       /* The result replaces the version of the task that the member has read. */
       atomic { has_result[index] = has_result[index] || task_run[index] == run_number }
    od
}
