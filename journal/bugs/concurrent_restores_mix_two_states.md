# Two concurrent restores mix their states (open)

**Found by** the model-run `test_final` test of 2027-01-09, on commit e073fb6. Version 0.3.0 has it too.

**How it shows.** Two restores of different states into one empty target both succeed without `keep_existing`, and the target has the parts of both. In turn, the second fails.
That is also so if they share an `Idempotency-Key`.

**Cause.** A restore checks its target before its first transaction, and each state has a progress record of its own, so the transactions have no common condition.

**Attempts.** None. Untried: a record for each target, which the first transaction of a restore replaces on the condition of the version that preceded its check.

**Test.** The script of this name, which is expected to fail.
