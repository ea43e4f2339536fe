# A mistaken drop destroys the backup's copy too

**Found by** a model-run review of commit e178afc.

**How it shows.** The run after a drop removes the parts from the backup, and the manual's `deed gc run --retention 0` deletes their bytes at once.

**Cause.** A switch consists of removals and permanent drops, and neither can be undone.

**Fix.** A run opens a view of each namespace before it switches it, with the undo period as its lease (S103). So does the run that completes an interrupted update.

| Option | Result |
|---|---|
| A view (chosen) | One write per changed namespace. It retains only the removed parts, and needs no new stored form. Its lease is at most a day. |
| A drop that can be undone, and then a snapshot | Every update would rewrite all manifests of the namespace. |
| Refuse to empty a namespace without a flag | One intended drop would stop the scheduled backup of all tables, and the drop of a prefix would still pass. |

**Cost.** The backup stores the parts that were replaced within the last day. A run copies only parts that are live at its instant, so that is at most what the runs of a day have replaced.

**Test.** `test_manual_undoes_a_drop_that_the_backup_has_followed` in `tests/e2e/test_backup.py`, and the simulator's backup scenario.
