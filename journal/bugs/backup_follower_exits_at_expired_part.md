# The end of a TTL in the backup failed the run

**Found by** the model-run tester `backups`.

**How it showed.** With a server on the backup, `--follow` exited with "has changed during the backup" soon after the first TTL had passed.

**Cause.** The switch took the absence of an expired copy for a foreign change.

**Fix.** The checks, removals and clones of a switch accept the absence of a part that has a TTL. They still check its owner.

**Rejected.** Expiring nothing in a backup: the copies of a source that has stopped would outlast their TTLs.

**Test.** `test_ttl_ends_in_the_backup_during_a_run`.
