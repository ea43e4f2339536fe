# The key of a restore that committed nothing did not stop a late request

**Found by** the model-run test of the restore fixes.

**Symptom.** A finished restore is repeated with a new `Idempotency-Key`, and skips all parts. The target is dropped. Another request with that key binds the parts again.
`docs/views.md` permits that: an empty target restarts a restore, and S90 exempts only a call that has committed a transaction. But an
[abandoned request](python_restore_executes_again_after_failover.md) of an acknowledged call can thus undo a later drop.

**Cause.** The first transaction of a call stores its marker, and a call that finds the record finished needs no transaction.

**Fix.** Such a call commits a transaction without parts, and repeats it after a conflict on the record.

**Test.** `RestoreTest.AbandonedRequestOfACallThatSkippedAllPartsBindsNothing`.
