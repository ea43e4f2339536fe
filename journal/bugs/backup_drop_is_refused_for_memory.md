# The drop of a large table blocked a backup that had a small node

**Found by** the model-run tester `late_fixes`.

**How it showed.** A node with a `memory-limit` of 256 MiB led the backup, and the source dropped 6,000 parts with 12 KB of attributes each. Every later run and `deed recover` failed, and a part that was moved in the same update was in no table.
An update that removed all of over 10,000 such parts failed too.

**Cause.** A gap in [the division of a switch](backup_update_is_refused_for_memory.md). An empty result becomes a drop with `if_owner_prefix`, which must load all parts, and had no fallback.

**Fix.** `CommitSwitchMutations` treats a refused drop like a refused snapshot of an empty assembly, so it exchanges the two namespaces. It works from the stored transaction, so it also completes a backup that is divided already.
The deletion of a table needed no change, since its two phases read no manifest.

**Cost.** In the case that failed, a table without properties gets empty ones.

**Tests.** The script, and `test_dropped_parts_exceed_the_memory_of_their_leader`, whose two drops fail without the fix.
