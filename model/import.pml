/*
 * Overlapping runs import two parts, while merges replace the imported parts.
 *
 * Property (S104): no part is imported twice.
 *
 * Bounds: 3 runs, 2 parts. The namespace starts empty, or with parts whose markers are missing.
 * A transfer or a copy may once give it another table, into which both parts were imported.
 * Instead, it may leave during a restart, and return. The later runs then have --first-import.
 *
 * Abstractions:
 *   - The output of a merge stays, so a namespace never becomes empty again.
 *   - A failed and a skipped part are the same.
 */

bool is_present[2];
bool has_marker[2];
byte import_count[2];
bit table;
bool has_table_marker[2];
bool has_forgotten_marker[2];
bool has_returned;

#ifdef MUTANT_IMPORT_IGNORES_FORGOTTEN_MARKER
#define IS_FORGOTTEN(index) false
#else
#define IS_FORGOTTEN(index) has_forgotten_marker[index]
#endif

#ifdef MUTANT_IMPORT_WITHOUT_FENCE
#define IS_SAME_TABLE true
#else
#define IS_SAME_TABLE (table == own_table)
#endif

#ifdef MUTANT_IMPORT_MARKER_OVERWRITTEN
#define MAY_CREATE_MARKER(index) true
#else
#define MAY_CREATE_MARKER(index) !has_marker[index]
#endif

proctype run_import() {
    bool is_record_complete;
    bool saw_marker;
    bool saw_part;
    byte index;
    bit own_table;
    own_table = table;
    is_record_complete = import_count[0] + import_count[1] == 0 || has_returned;
#ifdef MUTANT_IMPORT_TRUSTS_ANY_MARKER
    is_record_complete = is_record_complete || has_marker[0] || has_marker[1];
#else
    is_record_complete = is_record_complete || has_table_marker[own_table];
#endif
#ifdef MUTANT_IMPORT_TRUSTS_MISSING_RECORD
    is_record_complete = true;
#endif
#ifdef MUTANT_IMPORT_STARTS_PARTIAL_RECORD
    has_table_marker[own_table] = true;
#else
    has_table_marker[own_table] = has_table_marker[own_table] || is_record_complete;
#endif
    for (index : 0 .. 1) {
        if
        :: saw_marker = has_marker[index]; saw_part = is_present[index]
        :: saw_part = is_present[index]; saw_marker = has_marker[index]
        fi;
        atomic {
            if
            :: !saw_marker && !saw_part && is_record_complete && !is_present[index] &&
               MAY_CREATE_MARKER(index) && IS_SAME_TABLE && !IS_FORGOTTEN(index) ->
                is_present[index] = true;
                has_marker[index] = true;
                import_count[index]++;
                assert(import_count[index] == 1)
            :: saw_part && is_record_complete -> has_marker[index] = true
            :: else
            fi
        }
    };
#ifdef REACH_IMPORT_MERGED
    assert(!(has_marker[0] && has_marker[1] && !is_present[0]))
#endif
}

init {
    atomic {
        if
        :: is_present[0] = true; is_present[1] = true; import_count[0] = 1; import_count[1] = 1
        :: skip
        fi;
        run run_import(); run run_import(); run run_import()
    };
    do
    :: is_present[0] -> is_present[0] = false
    :: is_present[1] -> is_present[1] = false
    :: atomic {
           table == 0 -> table = 1;
           is_present[0] = true; is_present[1] = true; import_count[0] = 1; import_count[1] = 1
       }
    :: atomic {
           table == 0 && has_table_marker[0] -> table = 1; has_returned = true;
           has_forgotten_marker[0] = has_marker[0]; has_forgotten_marker[1] = has_marker[1];
           has_marker[0] = false; has_marker[1] = false
       }
    od
}
