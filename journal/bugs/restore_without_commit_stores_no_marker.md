# The key of a restore that committed nothing does not stop a late request

**Open. Found by** the model-run test of the restore fixes.

**Symptom.** A finished restore is repeated with a new `Idempotency-Key`, and skips all parts. The target is dropped. Another request with that key binds the parts again.
`docs/views.md` permits that: an empty target restarts a restore, and S90 exempts only a call that has committed a transaction. But an
[abandoned request](python_restore_executes_again_after_failover.md) of an acknowledged call can thus undo a later drop.

**Cause.** The first transaction of a call stores its marker, and a call that finds the record finished needs no transaction.

**Attempt.** Four lines in `Restorer::Run` committed a transaction without parts for such a call. The target then stayed empty, and the other restore tests passed.
They were not merged: they do not repeat that transaction after a conflict on the record, and the added commit can change the schedules of the simulator's recorded seeds.

**Test.** `RestoreTest.KnownBugAbandonedRequestOfACallWithoutACommitBindsParts` is expected to fail.
