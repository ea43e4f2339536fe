# `restore --before` lacked an earlier, acknowledged rename

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** A restore to the state before a publish succeeded without a part that had been renamed into the table before
it.

**Cause.** The `prior_index` of the publish was a position before the resolution of the rename.

**Fix.** S47; see [feed_misses_acknowledged_rename](feed_misses_acknowledged_rename.md) for the design and its cost.

**Test.** `AcknowledgementTest.StateBeforeALaterOperationHasAnAcknowledgedRename`. The simulator had exempted this case in every
run with a transaction across shards; it now exempts only split namespaces, where clocks still order a restore. The reproduction
is `tests/reproductions/restore_omits_acknowledged_rename.py`.
