# A backup of an interrupted backup lost moved parts

**Found by** the second model-run operator test, on commit 88ec309.

**How it showed.** An update was killed between its switches, and the backup was then copied to another bucket, as the manual's recovery said. That run exited with 0,
but the copy lacked 15 of 32 parts, and had 15 twice.

**Cause.** A run copies no stored transactions, and did not check its source for them.

**Fix.** If the source is a backup, the run also opens a view of its `.deed-backup`. Each switch removes its stored copy there, and the views divide no transaction (S85).
So that view shows whether the others are between two switches, also during a running update, and the run then fails. Completing the source's transactions
was rejected, since it would race with the run that owns them.

**Cost.** One resolve per run. With `--prefix`, a run from a backup lists all its namespaces.

**Test.** `test_interrupted_switch_is_completed` in `tests/e2e/test_backup.py`. The reproduction is `tests/reproductions/backup_of_interrupted_backup_loses_moved_parts.py`.
