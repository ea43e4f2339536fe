# A repeated import after a snapshot or a restore into its table brings back merged parts

**Open.** No fix has been attempted. The script of this name is an expected failure.

**Found by** the model-run tester test-restores.

**How it shows.** A table that was once imported is emptied, and filled by a snapshot of another imported table. After a merge, the repetition of that other import duplicates rows.

**Cause.** `ImportRecord::BelongsToTable` identifies the table by its base index, which only a transfer changes.

**Proposed fix.** Treat a snapshot or a restore from another namespace like a transfer.
