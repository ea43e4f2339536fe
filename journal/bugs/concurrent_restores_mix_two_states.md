# Two concurrent restores mixed their states

**Found by** the model-run `test_final` test of 2027-01-09, on commit e073fb6. Version 0.3.0 has it too.

**How it shows.** Two restores of different states into one empty target both succeed without `keep_existing`, and the target has the parts of both. In turn, the second fails.
That is also so if they share an `Idempotency-Key`.

**Cause.** A restore checks its target before its first transaction, and each state has a progress record of its own, so the transactions have no common condition.

**Fix.** Without `keep_existing`, a request reads a marker of its target before that check, and its first transaction replaces that version (S90). The loser checks the target again, and fails.

**Cost.** One more resolve for each such request. Restores of different prefixes into one target commit their first transactions one at a time.

**Later.** With `keep_existing`, two concurrent calls with one key still both succeeded, since each overwrote the marker of the call. The [runs](../restore-progress.md) that
replaced the markers fixed that too; see `RestoreTest.OneOfTwoConcurrentRestoresWithOneKeyIsRejected`.

**Test.** `RestoreTest.OneOfTwoConcurrentRestoresOfDifferentStatesFails`, and the script of this name.
