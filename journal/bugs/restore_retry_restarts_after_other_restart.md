# The retry of a committed restore call restarted the restore of a split table

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e.

**How it showed.** A call with `before` and `restart` committed, and its reply was lost. A second call restarted the restore, and a server merged two restored parts.
The retry of the first call then bound both sources again, beside the merge's output.

**Cause.** The [earlier fix](restarted_restore_of_split_table_binds_twice.md) was incomplete. The second call found another revision, whose record started without `call_ids`.
The first call's id stayed only in the superseded record, which the point no longer names.

**Fix (S90).** The transaction that supersedes a record copies its `call_ids` into the new record. The limit of 32 ids for each record is unchanged.

**Cost.** No further request.

**Test.** `SplitRestoreTest.ARetryBindsNothingAfterARestartWithAnotherRevision`.
