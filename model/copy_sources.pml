/*
 * One transaction copies two tables with different leaders, while a writer renames a part from one
 * to the other and back, and the leaders change. Table 1 is absent until the first rename, and an
 * absent table is not locked. Another transaction has only snapshots, and reads both tables from the
 * store until two rounds show the same positions.
 *
 * Property (S100): the copies of a committed transaction together have the part exactly once.
 *
 * Bounds: 2 tables, 1 part, any number of renames, takeovers and tries.
 *
 * Abstractions: a rename is one step that no lock may overlap. shard_commit.pml checks its phases.
 * A position only rises, so a flag stands for its difference from the last read.
 */

bit table_of_part;
bit has_binding;   /* table 1 */
bit is_locked[2];  /* in the leader's memory */
bit has_intent[2]; /* in its log */
bit has_changed[2];

active proctype rename_part() {
    do
    :: d_step {
            !is_locked[0] && !is_locked[1] ->
            has_binding = 1; table_of_part = 1 - table_of_part;
            has_changed[0] = 1; has_changed[1] = 1
        }
    od
}

active proctype take_over() {
    do
    :: is_locked[0] = has_intent[0]
    :: is_locked[1] = has_intent[1]
    od
}

inline read_source(table) {
    d_step {
#ifndef MUTANT_SOURCES_NOT_LOCKED
        is_locked[table] = 1;
#endif
        copy_count = copy_count + (table_of_part == table)
    }
}

inline prepare_source(table) {
#ifdef MUTANT_SOURCES_NOT_LOCKED
    has_intent[table] = 1
#else
    has_intent[table] = is_locked[table] /* S40 */
#endif
}

active proctype copy_tables() {
    byte copy_count;
    bit is_absent;
    do
    :: copy_count = 0;
        is_absent = 0;
        if
        :: has_binding ->
            read_source(0); read_source(1);
            prepare_source(0); prepare_source(1)
        :: else ->
            read_source(0); prepare_source(0);
#ifdef REACH_PART_IN_NEW_TABLE
            assert(!(has_intent[0] && copy_count == 0));
#endif
            is_absent = !has_binding
        fi;
        d_step {
            assert(!(has_intent[0] && (has_intent[1] || is_absent)) || copy_count == 1);
#ifdef REACH_COMMIT_AFTER_RENAME
            assert(!(has_intent[0] && has_intent[1] && table_of_part == 1));
#endif
            has_intent[0] = 0; has_intent[1] = 0; is_locked[0] = 0; is_locked[1] = 0
        }
    od
}

inline load_source(table) {
    d_step {
#ifndef MUTANT_POSITIONS_NOT_COMPARED
        is_one_instant = is_one_instant && !has_changed[table];
#endif
        has_changed[table] = 0;
        copy_count = copy_count + (table_of_part == table)
    }
}

/* Its locks only delay the renames. */
active proctype snapshot_tables() {
    byte copy_count;
    bit is_one_instant; /* not after the first round */
    do
    :: load_source(0); load_source(1);
        d_step { assert(!is_one_instant || copy_count == 1); copy_count = 0; is_one_instant = 1 }
    od
}
