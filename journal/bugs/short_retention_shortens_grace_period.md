# With a retention below 10 s, revisions expire early (open)

**Found by** a model-run review of [the fix for longer periods](revision_expires_before_grace_period.md), on 2027-01-08.

**How it shows.** With a `gc-retention` of 1 s, a revision got 410 after 8 s instead of 11. The answer is a clear error, and the default period is not affected.

**Cause.** A listing reads removed parts from their segments. `GetDeletionDelayMs` keeps those for at most twice the retention period.

**Failed attempt.** A collector that kept only the segments for 10 s longer passed the script. It failed a test that drains a pool, and two budgets
of `ChurnTest` for stored bytes at a retention of 0: 2.10 times the live bytes against 2, and 1.303 against 1.3. A segment holds the files of small parts beside the records that a listing needs.

**Options that were not built.** Always adding 10 s is one line. But the simulator, the fault runs and many tests use a retention of about zero so that deletions race with references, and
would no longer reach those races. Copying the records out of each segment before its deletion needs a new kind of object. Keeping the removals in the leader's memory does not cover a takeover or a read-only node.

**Test.** `tests/reproductions/short_retention_shortens_grace_period.py`, which is expected to fail.
