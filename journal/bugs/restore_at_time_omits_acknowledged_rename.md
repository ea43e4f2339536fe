# `restore --at` lacked an earlier, acknowledged rename

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** Two nodes crashed between the decision and the resolution. A restore to a time after the acknowledgement had
the part in neither namespace.

**Cause.** The timeline has a transaction at the time of its resolution, which came after the acknowledgement.

**Fix.** S47; see [feed_misses_acknowledged_rename](feed_misses_acknowledged_rename.md) for the design and its cost.

**Test.** `AcknowledgementTest.OutcomeIsUnresolvedWhileAShardCannotApplyTheRename`. The reproduction is
`tests/reproductions/restore_at_time_omits_acknowledged_rename.py`.
