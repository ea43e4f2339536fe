# A pool that was recovered from a backup of 0.5.0 trusted the import markers of an exchanged table

**Found by** the model-run tester `test-restores`.

**How it showed.** The repetition of an import into the recovered pool duplicated rows.

**Cause.** 0.5.0 had copied the markers of the table that had the name before the exchange, and the recovery declared all markers complete.

**Fix.** A run copies the source's table marker as `table-copied`, and only if it is current there. The recovery converts those, and creates no other. A backup now keeps the markers of another table too, so their names stay skipped.

**Cost.** An import into a backup that was not recovered needs `--first-import`. `test_markers_of_imports_follow_their_namespace` had dropped `.deed-backup` instead, as in version 0.4, and now runs `deed recover`.

**Test.** `test_recovery_does_not_trust_the_markers_of_an_older_run`, and the mutant `recovery_keeps_copied_table_markers`.
