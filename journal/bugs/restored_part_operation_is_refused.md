# The operation of a restored part, and the key of a restore, were reported as refused

**Found by** a model-run review of 2027-01-08, and reproduced by the second model-run `clients` test, on commit 88ec309.

**How it showed.** `deed operation TABLE ID --abort` answered `refused` for the `operation_id` of a restored, live part. So did an abort of the `Idempotency-Key` of a finished restore.

**Cause.** Each transaction of a restore also writes its record in `.deed-restore`, which sorts first and so is the home. The key is no operation id, and had no receipt anywhere.

**Fix.** The transactions leave [claims](operation_id_reused_in_other_namespace.md) in the target, which lead to their outcome. Before its first transaction, a restore also claims its key
in the source and the target. A wait or an abort of that key is a 400 that says so, because a restore has several transactions and no single outcome. A restore whose key was aborted
first gets 422 and binds nothing.

**Rejected.** Renaming `.deed-restore` so that it sorts last would have hidden the records of running restores, and left the key unchanged.

Refusing a key below the horizon made restores fail for a caller with a slow clock, as simulator seed 670 showed. So an abort of a key stops a restore only until its receipt expires.

**Cost.** One more store write for each transaction of a restore, and one for its key. Once the receipts have expired, the id of a restored part is still `committed` in its table (S14).

**Tests.** `IdClaimTest.ARestoreIsNeverReportedAsRefused` and `ARestoreWithAnAbortedKeyBindsNothing`. The scripts are `restored_part_operation_is_refused.py` and `abort_refuses_committed_operation.py`.
