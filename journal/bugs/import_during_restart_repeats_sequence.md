# An import during a restore with `restart` repeated a sequence

**Found by** the model-run work on [concurrent_imports_repeat_sequences](concurrent_imports_repeat_sequences.md).

**How it showed.** An export was imported while a restore with `restart` of another table copied a part. Both parts got one sequence. So did the concurrent imports of two exports of 0.5.0 with one namespace name.

**Cause.** The claims of imports are in their markers, and those of restores in `.deed-restore`. Neither read the other's. An export of 0.5.0 has no pool id, so two tables counted as one.

**Fix (S151).** A restart lists the claims before its comparison, and an import lists the unfinished restarts. A restart has no range before its first transaction, so an import that finds one replaces the guard of the record, and stores a *notice*. That refuses the transaction, and the restart compares again.
The claim of an export without a pool id is for that export alone.

**Rejected.** Refusing a restart after each entry in the target's restore history: it would starve beside merges that state sequences.

**Cost, by reasoning.** One more listing for a restart, and two more reads for each comparison of an import. An abandoned restart gives imports an offset until the table is dropped. Concurrent imports of two exports of 0.5.0 from one table wait for each other, and fail after `--timeout`.

**Tests.** The script, which now also imports between two transactions of the restore, `ImportTest.ARestartComparesAgainAfterAnImport`, `ARestartAvoidsTheClaimOfAnImport`, `test_concurrent_exports_without_pool_ids_repeat_no_sequence` and `copy_offsets.pml`.
