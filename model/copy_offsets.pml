/*
 * Two shares of one table's export, the export of another table and a restore with a restart choose
 * their sequence offsets in one target.
 *
 * Properties (S151): no two tables bind parts with one offset, and both shares use the same one.
 *
 * Bounds: 3 offsets. A run fails if none is left.
 *
 * Abstractions:
 *   - All ranges with one offset overlap, and all their sequences are equal.
 *   - A run binds its parts in one step. So does the restart, after it has stored its range.
 *   - A refusal and a wait are the same. No restart ends a running import.
 */

#define OFFSET_COUNT 3
#define NONE 255
#define RESTART_TABLE 3
#define BIT(offset) (offset == NONE -> 0 : 1 << offset)

byte bound_table[OFFSET_COUNT]; /* 0 if no part has the offset. */
byte claim[3] = NONE;           /* The runs 0 and 1 are the shares. */
byte decision[3] = NONE;        /* By table. */
byte share_offset = NONE;
bool is_restart_registered;
byte restart_offset = NONE;
bool has_notice; /* Since the restart has loaded its record. */

#define HAS_OTHER_PARTS(offset, table) (bound_table[offset] != 0 && bound_table[offset] != table)
#define USED_OFFSETS(table) \
    (HAS_OTHER_PARTS(0, table) | HAS_OTHER_PARTS(1, table) << 1 | HAS_OTHER_PARTS(2, table) << 2)

inline select_free_offset(offset) {
    do
    :: offset < OFFSET_COUNT && (used & BIT(offset)) -> offset++
    :: else -> break
    od
}

inline bind_parts(table) {
    assert(!HAS_OTHER_PARTS(offset, table));
    bound_table[offset] = table
}

proctype run_import(byte id; byte table) {
    byte used;
    byte offset;
    byte seen_decision;
    do
    :: d_step {
#ifndef MUTANT_IMPORT_WITHOUT_NOTICE
           has_notice = has_notice ||
                        claim[id] != NONE && is_restart_registered && restart_offset == NONE;
#endif
           used = BIT(restart_offset)
       };
       used = used | (table == 1 -> BIT(claim[2]) : BIT(claim[0]) | BIT(claim[1]));
       d_step {
           used = used | USED_OFFSETS(table);
           seen_decision = decision[table];
           offset = (seen_decision != NONE -> seen_decision : (claim[id] == NONE -> 0 : claim[id]));
#ifndef MUTANT_IMPORT_LEAVES_DECIDED_OFFSET
           if
           :: seen_decision != NONE && (used & BIT(offset)) -> offset = OFFSET_COUNT
           :: else
           fi;
#endif
           select_free_offset(offset);
           used = 0
       };
       if
       :: offset == OFFSET_COUNT -> break
       :: d_step {
              offset < OFFSET_COUNT && offset != claim[id] -> claim[id] = offset;
              offset = 0; seen_decision = 0
          }
       :: d_step {
              offset == claim[id] && decision[table] != seen_decision -> offset = 0;
              seen_decision = 0
          }
       :: d_step {
              offset == claim[id] && decision[table] == seen_decision -> decision[table] = offset;
              seen_decision = 0
          };
          d_step {
              bind_parts(table);
              assert(table != 1 || share_offset == NONE || share_offset == offset);
              share_offset = (table == 1 -> offset : share_offset)
          };
          break
       fi
    od;
    atomic { claim[id] = NONE; offset = 0; seen_decision = 0 }
}

proctype run_restart() {
    byte used;
    byte offset;
    is_restart_registered = true;
    do
    :: has_notice = false;
#ifdef MUTANT_RESTART_IGNORES_CLAIMS
       used = 0;
#else
       used = BIT(claim[0]) | BIT(claim[1]) | BIT(claim[2]);
#endif
       d_step {
           used = used | USED_OFFSETS(RESTART_TABLE);
           select_free_offset(offset);
           used = 0
       };
       if
       :: offset == OFFSET_COUNT -> break
       :: d_step { offset < OFFSET_COUNT && has_notice -> offset = 0 }
       :: d_step { offset < OFFSET_COUNT && !has_notice -> restart_offset = offset };
          d_step { bind_parts(RESTART_TABLE) };
          break
       fi
    od;
#ifdef REACH_OFFSETS_OF_ALL_TABLES
    assert(bound_table[0] == 0 || bound_table[1] == 0 || bound_table[2] == 0)
#endif
}

init {
    atomic { run run_import(0, 1); run run_import(1, 1); run run_import(2, 2); run run_restart() }
}
