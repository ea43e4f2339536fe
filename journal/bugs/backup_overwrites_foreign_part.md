# A backup overwrote a part that was written during its run

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A part that a client published into the destination during the copying was replaced, and the run exited with 0.

**Cause.** Owners were checked only before the copying, and the switch was unconditional.

**Fix.** The switch removes each version with `if_version`, and clones without `overwrite`. It also lists each namespace again
directly before, and fails if that differs from the plan. A first backup drops nothing, so its snapshot is refused by any part.

Above 10,000 changes, a namespace is dropped and replaced, which needed [a fix of its own](backup_drops_foreign_part_in_large_update.md).

**Cost.** A second listing of each changed namespace. A replaced part counts as two changes.

**Test.** `test_part_that_another_writer_adds_during_the_run_stays` in `tests/e2e/test_backup.py`.
