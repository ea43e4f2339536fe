# `--first-import` duplicated rows in a table that had returned after a restart

**Found by** the model-run tester `copy_duckdb_fixes`.

**How it showed.** An imported and merged table was renamed, an import with `--restart` ran under its former name, and an exchange brought it back. An import with `--first-import` then bound the sources beside their merged form. The undo of a drop had the same effect.

**Cause.** The restart removed their markers, so no evidence was left.

**Fix (S104).** A restart keeps a *forgotten* marker for each of them, which counts as absent. A run that declares the record complete for a table with parts stores an *arrival marker*, which the next restart retires. Beside it, an absent name with only a forgotten or a retired marker fails, unless the run has `--if-removed import`.

**Rejected.** Skipping such a name with `--if-removed skip`: the restarted import may have yet to bind it.

**Cost.** One more marker for each restarted name, and one more lookup for each new name after `--first-import`. If a transfer, a restore or an undo interrupts a restarted import, its remaining names need `--if-removed import`, and so do those of the sources from before the restart.

**Tests.** `test_restart_does_not_apply_to_returned_parts`, `ImportTest.ARestartDoesNotApplyToAReturnedTable` and `import.pml`. The script accepts the refusal, and checks that the new part is bound.
