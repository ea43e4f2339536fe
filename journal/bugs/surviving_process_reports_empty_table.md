# A surviving node of 0.2 answered that tables were empty

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** A node of 0.2 was paused during the upgrade, and a new node took its leader's peer address. The old node
then listed the table as empty, and answered 404 for an acknowledged part.

**Cause.** The new node refused with the code `UNVERIFIED`. Release 0.2 takes every code but `NOT_LEADER` and `FAILED` for an
answer.

**Fix.** A request without `caller` gets `FAILED` with `unavailable`. `unsupported_format` was rejected: 0.2 passes a
permanent error on to its client, also for an operation whose earlier try may have committed.

**Cost.** None. A node of 0.3.0 still gives the old reply.

**Test.** `UpgradeTest.CallerOfAnEarlierReleaseGetsATransientError`, and `test_resumed_process_gives_no_wrong_answer` in
tests/upgrade.
