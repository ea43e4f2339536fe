# After its recovery, a pool's own backup refused it as a diverged copy

**Found by** the model-run tester `leads`.

**How it showed.** A backup was itself backed up, and then recovered. The next run to the second destination failed.

**Cause.** The recovery dropped all of `.deed-backup`, including the backup markers that the pool had as a source.

**Fix.** It keeps the prefix `markers/`.

**Test.** `test_recovered_backup_keeps_its_own_backup`.
