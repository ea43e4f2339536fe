# The follower of a backup exited when it met an update of that backup

**Found by** the model-run tester `backups`.

**How it showed.** It exited with "the source is a backup with pending transactions", although the update took only seconds.

**Cause.** That error is `precondition_failed`, which ends a follower.

**Fix.** The error has a detail, for which a follower repeats the run. A single run still fails.

**Test.** `test_follower_of_a_backup_waits_for_its_update`.
